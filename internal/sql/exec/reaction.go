package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Reaction is work that a changed row causes, such as a foreign key's action or an AFTER trigger. It is
// given some of the row's values. As in PostgreSQL it runs once the statement has made all its writes.
type Reaction func(f *Frame, values []types.Value)

// event is a reaction that waits. Its react is nil if it has been withdrawn.
type event struct {
	react  Reaction
	values []types.Value
	bytes  int
}

// eventOverhead estimates the memory of a waiting reaction, beside its values.
const eventOverhead = 64

func sizeOf(values []types.Value) int {
	size := eventOverhead
	for _, v := range values {
		size += v.Size()
	}
	return size
}

// Queue keeps values for a reaction at the end of the statement.
func (f *Frame) Queue(react Reaction, values []types.Value) {
	e := event{react, values, sizeOf(values)}
	f.Handle(e.bytes)
	f.events, f.eventBytes = append(f.events, e), f.eventBytes+e.bytes
	f.grow(e.bytes)
}

// Reacting produces the rows of a statement, and then runs the reactions that it has queued. A reaction
// may queue more, so a cascade of any length needs no stack.
func Reacting(source Source) Source {
	return func(next Step) Step {
		run := source(next)
		return func(f *Frame) bool {
			outer := f.beginReactions()
			defer f.endReactions(outer)
			more := run(f)
			f.react(outer)
			return more
		}
	}
}

// reactions says where those of the enclosing statements end.
type reactions struct {
	events, bytes int
	subjects      map[Subject]*firing
}

func (r *Run) beginReactions() reactions {
	outer := reactions{len(r.events), r.eventBytes, r.subjects}
	r.subjects = nil
	return outer
}

func (f *Frame) react(outer reactions) {
	for i := outer.events; i < len(f.events); i++ {
		f.Tick()
		e := f.events[i]
		if e.react != nil {
			e.react(f, e.values)
		}
		f.events[i].values, f.eventBytes = nil, f.eventBytes-e.bytes+eventOverhead
	}
}

func (r *Run) endReactions(outer reactions) {
	clear(r.events[outer.events:])
	r.events, r.eventBytes, r.subjects = r.events[:outer.events], outer.bytes, outer.subjects
}

// BeginReacting and EndReacting are the halves of Reacting, for a flat program. That catches no error, and is followed by ForgetReactions.
func BeginReacting(f *Frame) bool {
	f.outerReactions = f.beginReactions()
	return true
}

// EndReacting is described with BeginReacting.
func EndReacting(f *Frame) bool {
	f.react(f.outerReactions)
	f.endReactions(f.outerReactions)
	return true
}

// ForgetReactions drops those of a flat program that has failed.
func (r *Run) ForgetReactions() { r.endReactions(reactions{}) }

// Subject is what a statement trigger fires for. A statement and all the actions of foreign keys that
// follow from it count as one, though each action is compiled and run as a statement of its own.
type Subject struct {
	Table uint32
	Event catalog.Events
}

// firing is how far a statement has got with the triggers of one Subject.
type firing struct {
	opened bool
	// The events between these are of its AFTER triggers.
	first, end int
}

func (r *Run) firing(s Subject) *firing {
	if r.subjects == nil {
		r.subjects = map[Subject]*firing{}
	}
	if r.subjects[s] == nil {
		r.subjects[s] = new(firing)
	}
	return r.subjects[s]
}

// Open reports whether a subject's BEFORE triggers are to fire, which they are only the first time.
func (r *Run) Open(s Subject) bool {
	state := r.firing(s)
	first := !state.opened
	state.opened = true
	return first
}

// Closing returns a step that runs those which queue a subject's AFTER triggers. It withdraws any that
// still wait, so that they fire once, after those of the last row.
func Closing(s Subject, steps []Step) Step {
	return func(f *Frame) bool {
		state := f.firing(s)
		for i := state.first; i < state.end; i++ {
			f.events[i].react = nil
		}
		state.first = len(f.events)
		All(f, steps)
		state.end = len(f.events)
		return true
	}
}

// Pending is what a transaction has put off until its commit. It is kept in the Tx, which takes it back
// to a savepoint, so it is replaced and never changed.
type Pending struct {
	// Checks and Modes have the latest first.
	Checks *List[Deferred]
	Modes  *List[Mode]
	// Passed has one check for each side of a deferred foreign key that has had a row which needed none. PostgreSQL puts those
	// off too, and so refuses to alter the table meanwhile.
	Passed *List[Deferred]
	// Locks are those that are released when the transaction ends.
	Locks *List[advisory.Claim]
	// Loads says that a TRUNCATE ONLY has found its table empty. The transaction then keeps the locks of a loader.
	Loads bool
	// PublishedLate has the tables that it has written, and only then published.
	PublishedLate []keys.Table
	// While Sending is Net, Vacated has the published tables that it has changed and dropped.
	Sending Sending
	Vacated *List[TableName]
	// Barriers are those that an open transaction's writes have passed.
	Barriers *List[Passage]
	// NewTables counts those that it has created, emptied or rewritten.
	NewTables int64
	// Committed is the catalog from before its first change of the schema, if it has made one.
	Committed *catalog.Catalog
	// Surveys has the latest first. Copies has the table of each Copy that it has run.
	Surveys *List[Survey]
	Copies  *List[uint32]
	// Changes has the latest first.
	Changes *List[SchemaChange]
	// bytes estimates the memory of all that has ever been added.
	bytes int
}

// List is an immutable list.
type List[T any] struct {
	Head T
	Tail *List[T]
}

// Reversed returns the members of the list from last to first.
func (l *List[T]) Reversed() []T {
	n := 0
	for rest := l; rest != nil; rest = rest.Tail {
		n++
	}
	all := make([]T, n)
	for ; l != nil; l = l.Tail {
		n--
		all[n] = l.Head
	}
	return all
}

// Deferred is a reaction that waits for the commit. It names its constraint by OID, because the schema
// may change meanwhile.
type Deferred struct {
	Constraint uint32
	// Tables has the OIDs of those whose columns the values are.
	Tables [2]uint32
	Values []types.Value
	// OfParent says that it was a parent's row that changed.
	OfParent bool
	// Settle runs the reaction, if the schema is still that of the Catalog in which it was deferred.
	Settle   func(f *Frame, d Deferred)
	Catalog  *catalog.Catalog
	Deferral catalog.Deferral
	// Viewpoint is set for a trigger, and says where Settle looks up its function's names.
	Viewpoint string
	// Stable says that it is a trigger whose function is not volatile.
	Stable bool
}

// Cause returns the OID of the table whose row has changed.
func (d Deferred) Cause() uint32 {
	if d.OfParent {
		return d.Tables[1]
	}
	return d.Tables[0]
}

// Mode is what SET CONSTRAINTS has said of a constraint, or of all if its OID is 0.
type Mode struct {
	Constraint uint32
	Deferred   bool
}

// maxPendingBytes bounds what a transaction puts off.
const maxPendingBytes = 128 << 20

// HasStableTrigger reports whether any of the checks is Stable.
func (p Pending) HasStableTrigger() bool {
	for l := p.Checks; l != nil; l = l.Tail {
		if l.Head.Stable {
			return true
		}
	}
	return false
}

// Bytes returns about how much memory it takes.
func (p Pending) Bytes() int { return p.bytes }

// Pending returns a copy of what the transaction has put off.
func (r *Run) Pending() Pending { return PendingOf(r.Tx) }

// PendingOf is Pending, between statements.
func PendingOf(tx txn.Tx) Pending {
	if p, ok := tx.Pending().(*Pending); ok {
		return *p
	}
	return Pending{}
}

// SetPending replaces what the transaction has put off, to which so many bytes have been added.
func (r *Run) SetPending(p Pending, added int) {
	if p.bytes += added + eventOverhead; p.bytes > maxPendingBytes {
		fail.With(pgerr.LimitExceeded, "a transaction may put off %d MiB of constraint checks, triggers, locks and lines of the audit log until its commit; split it into several",
			maxPendingBytes>>20)
	}
	r.Tx.SetPending(&p)
}

// Defers reports whether a constraint is now deferred.
func (r *Run) Defers(constraint uint32, deferral catalog.Deferral) bool {
	if deferral == catalog.NotDeferrable {
		return false
	}
	for m := r.Pending().Modes; m != nil; m = m.Tail {
		r.Tick()
		if m.Head.Constraint == constraint || m.Head.Constraint == 0 {
			return m.Head.Deferred
		}
	}
	return deferral == catalog.InitiallyDeferred
}

// Defer puts off a reaction until the commit.
func (r *Run) Defer(d Deferred) {
	r.RefuseInRebuild("defer a trigger or a constraint")
	p := r.Pending()
	d.Catalog = r.Catalog
	p.Checks = &List[Deferred]{d, p.Checks}
	r.SetPending(p, sizeOf(d.Values))
}

// Pass is Defer for a check that is known to pass. It does nothing unless the constraint is deferred.
func (r *Run) Pass(d Deferred) {
	if !r.Defers(d.Constraint, d.Deferral) {
		return
	}
	p := r.Pending()
	for passed := p.Passed; passed != nil; passed = passed.Tail {
		if r.Tick(); passed.Head.Constraint == d.Constraint && passed.Head.OfParent == d.OfParent {
			return
		}
	}
	d.Values, d.Settle = nil, nil
	p.Passed = &List[Deferred]{d, p.Passed}
	r.SetPending(p, 0)
}
