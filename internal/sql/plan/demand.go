package plan

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// PostgreSQL drops the columns of a view or a subquery that nothing reads, and asks for EXECUTE on the calls that
// are left before it reads a row. Here a query is compiled before its readers. So each part that may go unread has a
// demand, and the part that reads it says so later.
//
// None of this lets a call through: each checks its own privilege as it is made.

// demand is for a column of a query in FROM, an aggregate, or a WITH query.
type demand struct {
	// wanted says that something which is computed reads it. It is settled before the statement runs.
	wanted bool
	// calls says that it calls a user's function, or reads what does. No other part is left out.
	calls bool
	// folds is that of a column's expr.
	folds bool
	uses  []use
}

// use is a part's reading of another, or else its call of a function that not everyone may call.
type use struct {
	of    *demand
	needs []need
	// doubtful says that PostgreSQL may drop it on account of a constant or a parameter.
	doubtful bool
	// listed says that it is a call in the statement's own select list, which stays even if there can be no row.
	listed bool
}

// demands is what a statement knows of them.
type demands struct {
	// root is for all that is not compiled apart, and part is the demand of what is being so compiled.
	root demand
	part *demand
	// makers has the demands of the slots that are such columns.
	makers map[int]*demand
	// restricted says that some use has needs.
	restricted bool
	// conditions are the terms of every WHERE, ON and HAVING.
	conditions []*expr
}

func (d *demands) current() *demand {
	if d.part == nil {
		return &d.root
	}
	return d.part
}

// apart compiles something that need not be computed unless it is depended on.
func (d *demands) apart(compile func()) *demand {
	defer func(outer *demand) { d.part = outer }(d.part)
	d.part = new(demand)
	compile()
	return d.part
}

// dependOn notes that what is being compiled reads a part, which has been compiled to its end or is nil.
func (d *demands) dependOn(part *demand) { d.link(d.current(), part) }

func (d *demands) link(reader, part *demand) {
	if part == nil || !part.calls {
		return
	}
	reader.calls, reader.uses = true, append(reader.uses, use{of: part})
	if reader == &d.root {
		part.want()
	}
}

func (d *demands) dependOnSlots(read slots) {
	for _, slot := range read {
		d.dependOn(d.makers[slot])
	}
}

func (d *demands) dependOnColumn(e *expr) {
	d.dependOnSlots(e.refs)
	d.dependOn(e.maker)
}

func (d *demands) setMaker(slot int, part *demand) {
	if part == nil {
		return
	}
	if d.makers == nil {
		d.makers = map[int]*demand{}
	}
	d.makers[slot] = part
}

// either returns the demand of a column whose values come from two others.
func (d *demands) either(a, b int) *demand {
	part := d.apart(func() { d.dependOnSlots(slots{a}.union(slots{b})) })
	part.folds = d.slotFolds(a) || d.slotFolds(b)
	return part
}

func (d *demands) slotFolds(slot int) bool { return d.makers[slot] != nil && d.makers[slot].folds }

// noteFolding is given the columns of an entry of FROM, before anything has used them.
func (d *demands) noteFolding(columns []*expr) {
	for _, e := range columns {
		e.folds = d.slotFolds(e.slot)
	}
}

func (part *demand) want() {
	if part == nil || part.wanted {
		return
	}
	part.wanted = true
	for _, use := range part.uses {
		use.of.want()
	}
}

// ifWanted returns code that gives NULL in the place of a part which nothing reads.
func (part *demand) ifWanted(eval exec.Expr) exec.Expr {
	if part == nil || !part.calls {
		return eval
	}
	wanted := &part.wanted
	return func(f *exec.Frame) types.Value {
		if !*wanted {
			return types.Null
		}
		return eval(f)
	}
}

// noteCall is told of each call, with the privilege that it will check.
func (u *Unit) noteCall(needs []need) {
	// A table's own expressions may never be reached, and the target of ON CONFLICT is not computed.
	if len(needs) == 0 || u.inStoredExpr || u.namesIndex {
		return
	}
	part := u.current()
	part.calls = true
	if (*needs[0].object.Grants)[catalog.Public].Privileges()&catalog.Execute == 0 {
		u.restricted, part.uses = true, append(part.uses, use{needs: needs})
	}
}

// usesFrom returns a function that gives the uses which the current part has gained since.
func (d *demands) usesFrom() (since func() []use) {
	part := d.current()
	first := len(part.uses)
	return func() []use { return part.uses[first:] }
}

func doubt(uses []use) {
	for i := range uses {
		uses[i].doubtful = true
	}
}

// mayFold reports whether PostgreSQL might know e's value before it reads a row.
func (e *expr) mayFold() bool { return e.folds || len(e.refs) == 0 && !e.volatile && e.kind != opaque }

// mayDecide reports whether it might know so that a condition is not the neutral one of an AND or an OR.
func (e *expr) mayDecide(neutral bool) bool {
	if !e.mayFold() {
		return false
	}
	e.needValue()
	if e.kind == comparison && e.op == "=" && allConstant(e.args) && e.args[0].same(e.args[1]) { // as in WHERE 1 = 1 AND …
		return e.args[0].value.IsNull() || !neutral
	}
	return e.kind != constant || e.value.IsNull() || e.value.Bool() != neutral
}

// needCalls follows all of a statement, and has it refused at its start for the calls that PostgreSQL is sure to keep.
// It is the user who needs EXECUTE, also within a view.
func (u *Unit) needCalls() {
	if !u.restricted {
		return
	}
	mayBeEmpty := slices.ContainsFunc(u.conditions, func(e *expr) bool { return e.mayDecide(true) })
	seen := map[*demand]bool{}
	for pending := slices.Clone(u.root.uses); len(pending) > 0; pending = pending[1:] {
		switch use := pending[0]; {
		case use.doubtful, mayBeEmpty && !use.listed:
		case use.of == nil:
			u.usersGuard.needs = append(u.usersGuard.needs, use.needs...)
		case !seen[use.of]:
			seen[use.of], pending = true, append(pending, use.of.uses...)
		}
	}
}
