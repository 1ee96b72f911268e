package plan

import (
	"tidewater/internal/base/governor"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// These limits keep the compiling of a statement short, and the stack shallow, whatever
// the statement: nested recursive queries would otherwise double the work at each level.
const (
	// maxParams is the most that the protocol can bind, and maxWidth is PostgreSQL's limit on a list.
	maxParams = 65535
	maxWidth  = 1664
	// maxJoin bounds the entries of one FROM clause, and so the work of ordering them.
	maxJoin = 64
	// maxWeighings bounds the work of ordering them too, since each pair of entries is weighed against every condition.
	// weighingsPerRest take a few milliseconds.
	maxWeighings, weighingsPerRest = 32 << 20, 32 << 10
	// maxNodes bounds the expressions and slots of a statement or a function, maxDepth the height of one
	// expression, and maxQueries a statement's queries and tables.
	maxDepth   = 16 << 10
	maxNodes   = 2 << 20
	maxQueries = 10_000
	// maxFolded bounds the work of a call that is made while compiling.
	maxFolded = 4096
	// queryHeight estimates the closures through which a row passes in one query or join.
	queryHeight = 16
	// nodeBytes estimates the memory of a node or a slot, and restEvery of them take a few milliseconds to compile.
	nodeBytes, restEvery = 256, 8 << 10
)

func requireSimple(nodes int) {
	if nodes > maxNodes {
		fail.With("54001", "the statement is too complex: it comes to more than %d operations", maxNodes)
	}
}

func requireNarrow(entries int) {
	if entries > maxWidth {
		fail.With("54011", "a list of columns or a row can have at most %d entries", maxWidth)
	}
}

// descend counts an expression that is entered. The parser's limit on nesting is not enough, since views and
// defaults are compiled in place, and a parameter's default may call its own function.
func (u *Unit) descend() {
	u.nesting++
	requireShallow(u.nesting)
	u.nodes++
	u.checkSize()
	u.Height = max(u.Height, u.nesting+queryHeight*u.queries)
}

// Memory estimates the bytes of what has been compiled.
func (u *Unit) Memory() int { return (u.nodes + u.Slots) * nodeBytes }

// checkSize refuses a unit that is too large, and has a large one give way to others.
func (u *Unit) checkSize() {
	size := u.nodes + u.Slots
	requireSimple(size)
	if size >= u.restedAt+restEvery {
		u.restedAt = size
		u.rest()
		fail.If(governor.CheckHeap())
	}
}

// Interrupt raises an error if whoever waits for a compilation has been cancelled, and does so again whenever it is
// called after that. It may be nil.
type Interrupt func()

// CompileCalls compiles the functions that the unit can reach, which is otherwise done when they are first needed.
func (u *Unit) CompileCalls(interrupt Interrupt) { reachableUnless(interrupt, u.calls) }

// requireOrderable comes before a join is ordered.
func (u *Unit) requireOrderable(set *joinSet) {
	conditions := len(set.where)
	for _, it := range set.items {
		conditions += len(it.on)
	}
	if u.weighings += len(set.items) * len(set.items) * conditions; u.weighings > maxWeighings {
		fail.With("54001", "the statement is too complex: its joins have too many conditions")
	}
}

// folded returns a constant that was computed while compiling, which may be far larger than its text.
func (u *Unit) folded(v types.Value, t types.Type) *expr {
	u.Grow(v.Size())
	u.noteConstant(v)
	return constantExpr(v, t)
}

// Grow counts compiled code or data that is neither an expression nor a slot.
func (u *Unit) Grow(bytes int) {
	u.nodes += bytes / nodeBytes
	u.checkSize()
}

func requireShallow(depth int) {
	if depth > maxDepth {
		fail.With("54001", "an expression comes to more than %d levels of operations", maxDepth)
	}
}

// countQuery counts a query or a table, given the lengths of its lists.
func (u *Unit) countQuery(lists ...int) {
	u.checkSize()
	if u.queries++; u.queries > maxQueries {
		fail.With("54001", "the statement is too complex: it has more than %d queries and tables", maxQueries)
	}
	u.Height = max(u.Height, u.nesting+queryHeight*u.queries)
	for _, entries := range lists {
		requireNarrow(entries)
	}
}
