package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// write is one kind of write that a statement makes to its table.
type write struct {
	upkeep
	event catalog.Events
	// set has the slots of the new row that the statement sets, and changed all those that may differ
	// from the old row's.
	set, changed slots

	// parts has the writes to a partitioned table's partitions. Each is at a place among the parts of through.
	parts   []*write
	through *write
	place   int
	// stays is set on a part whose updates may move the row, and tells whether one does not.
	stays exec.Expr
	// toChildren has a step for each foreign key that leads to the table. Each partition runs those to which it reacts.
	toChildren []keyStep
}

func newWrite(t *exec.Table, event catalog.Events, oldRow, newRow int, set slots) *write {
	return &write{upkeep: upkeep{Writer: &exec.Writer{Table: t, Old: oldRow, New: newRow}}, event: event, set: set, changed: set}
}

func (w *write) sets(ordinal int) bool    { return w.set.has(w.New + ordinal) }
func (w *write) changes(ordinal int) bool { return w.changed.has(w.New + ordinal) }

// write compiles the writing of one row, with all that comes before it and follows from it.
func (c *change) write(event catalog.Events, oldRow, newRow int, set slots) *write {
	if c.schema.at.Replica {
		c.RequireFormat11("session_replication_role = replica")
	}
	w := newWrite(c.target.table, event, oldRow, newRow, set)
	if w.Table.Partitioning != nil {
		c.writeThrough(w)
	} else {
		c.writeTable(w)
	}
	return w
}

// writeTable completes the write to a table that has rows of its own.
func (c *change) writeTable(w *write) {
	t, event, oldRow, newRow := w.Table, w.event, w.Old, w.New
	if t.Staging() {
		fail.With("55006", "cannot write to table %q, since a restore is filling it; let the restore finish, or drop the table", t.Name)
	}
	c.setGenerated(w)
	before := c.beforeTriggers(w)
	if len(before) > 0 {
		before, w.changed = slices.Concat(w.clearGenerated(), c.testDomains(w), before), everyColumn(t, newRow)
	}
	if event != catalog.OnDelete {
		before = append(before, c.generate(w)...)
		before = append(before, c.guardStaleKeys(w)...)
	}
	w.upkeep = c.upkeep(t, oldRow, newRow, w.changed)
	w.Before, w.Publishing = before, exec.PublishingOf(t, c.lackOfIdentity(t, event))
	if c.keepInBounds(w); event == catalog.OnInsert {
		w.noteInvented(c.invented)
	}

	c.checkPolicies(w)
	early, late := c.afterTriggers(w)
	w.After = early
	c.watchChildren(w)
	c.watchRootsChildren(w)
	c.watchParents(w)
	c.watchUniqueness(w)
	w.After = append(w.After, late...)
	c.reacts = c.reacts || len(w.After) > 0
}

// setGenerated counts generated columns as set, for the triggers of UPDATE OF. As in PostgreSQL, those are the ones whose sources
// are set, or all if the table has a trigger that could set any, or the statement is an upsert or a MERGE.
func (c *change) setGenerated(w *write) {
	if w.event != catalog.OnUpdate {
		return
	}
	all := c.setsAllGenerated || slices.ContainsFunc(w.Table.Triggers, func(g *catalog.Trigger) bool { return g.Before && g.ForEachRow && g.Events&catalog.OnUpdate != 0 })
	for i, column := range w.Table.Columns {
		if column.Generated != "" && (all || c.generatedValue(w.Table, w.New, i).refs.meets(w.changed)) {
			w.set = w.set.union(slots{w.New + i})
		}
	}
}

// clearGenerated returns the steps after which a BEFORE trigger sees NULL in the new row's generated columns, as in PostgreSQL.
func (w *write) clearGenerated() (steps []exec.Step) {
	for i, column := range w.Table.Columns {
		if column.Generated != "" && w.event == catalog.OnUpdate {
			steps = append(steps, exec.Assign(w.New+i, []exec.Expr{nullExpr.eval}, proceed))
		}
	}
	return steps
}

// generate returns the steps that compute the generated columns which a write can affect.
func (c *change) generate(w *write) (steps []exec.Step) {
	for i, column := range w.Table.Columns {
		if column.Generated == "" {
			continue
		}
		if e := c.generatedValue(w.Table, w.New, i); w.changes(i) || e.refs.meets(w.changed) || column.Stale && !c.cascading {
			steps = append(steps, exec.Assign(w.New+i, []exec.Expr{e.eval}, proceed))
			w.set, w.changed = w.set.union(slots{w.New + i}), w.changed.union(slots{w.New + i})
		}
	}
	return steps
}

// reactions are the triggers and checks that one statement sets off.
type reactions struct {
	// opening and closing run the statement triggers of the write that is being compiled.
	opening, closing []exec.Step
	// reacts says that it may queue reactions.
	reacts bool
}

// firingForStatement adds to the rows of one INSERT, UPDATE or DELETE the triggers that come before and after them all.
func (r *reactions) firingForStatement(rows exec.Source) exec.Source {
	opening, closing := r.opening, r.closing
	if r.opening, r.closing = nil, nil; len(opening)+len(closing) == 0 {
		return rows
	}
	return func(next exec.Step) exec.Step {
		run := rows(next)
		return func(f *exec.Frame) bool {
			exec.All(f, opening)
			more := run(f)
			exec.All(f, closing)
			return more
		}
	}
}

// whole adds to a statement's rows the reactions that follow all of them.
func (u *Unit) whole(source exec.Source) exec.Source {
	if u.reacts && !u.cascading {
		return exec.Reacting(source)
	}
	return source
}

// watchUniqueness checks the deferrable UNIQUE constraints. Their indexes take duplicates, so whoever
// adds an entry scans for another, and that scan is checked at both levels.
func (c *change) watchUniqueness(w *write) {
	for _, x := range w.Indexes {
		if x.Index.Deferral == catalog.NotDeferrable || w.event == catalog.OnDelete || c.schema.at.Replica {
			continue
		}
		react := nowOrLater(deferrableUnique(x), func(f *exec.Frame, values []types.Value) bool { return !x.Duplicated(f, values) })
		w.After = append(w.After, func(f *exec.Frame) bool {
			if values := x.New.Values(f); x.MustDiffer(values) {
				f.Queue(react, slices.Clone(values))
			}
			return true
		})
	}
}

// internalKey names a routine that the database has made for a constraint or a trigger.
type internalKey struct {
	oid     uint32
	purpose string
}

// internalRoutine returns a routine that build compiles when it is first needed, and makes the unit's
// effects and definitions include that routine's.
func (u *Unit) internalRoutine(key internalKey, def *catalog.Function, build func(u *Unit) func(*exec.Frame)) *Routine {
	r := u.schema.internal.intern(key, &Routine{Def: def, schema: u.schema, build: build})
	if !slices.Contains(u.calls, r) {
		u.calls = append(u.calls, r)
	}
	return r
}

// call runs an internal routine, and returns its one result.
func (r *Routine) call(f *exec.Frame, args ...[]types.Value) types.Value {
	r = r.here(f)
	callee, n := r.push(f), 0
	for _, part := range args {
		n += copy(callee.Slots[n:], part)
	}
	r.runVetted(callee)
	result := callee.Slots[len(r.Def.Args)]
	f.Pop()
	return result
}

// push returns a frame for an internal routine that here has returned. The caller must Pop it.
func (r *Routine) push(f *exec.Frame) *exec.Frame {
	f.Tick()
	callee := f.Push(&r.unit.Layout)
	if volatility(r.Def) != builtin.Volatile {
		callee.Pin(f.Snapshot())
	}
	return callee
}
