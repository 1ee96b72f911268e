package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

var nullExpr = constantExpr(types.Null, types.Unknown)

// isPlain reports whether nothing comes before the write but checks, which may be made twice.
func (w *write) isPlain() bool {
	return w.Table.Partitioning == nil && len(w.Before) == 0 && !slices.ContainsFunc(w.checks, func(e *expr) bool { return !e.effectless() })
}

// validate jumps if the new row fails a constraint.
func (w *write) validate(m emitter, invalid *typed.Label) {
	m.JumpIfAnyNull(invalid, w.Writer)
	for _, check := range w.checks {
		m.branch(invalid, check, typed.False, true)
	}
}

// conclude follows the instruction that writes. Whatever has jumped to gaveUp is left to the ordinary steps.
func (w *write) conclude(m emitter, none, gaveUp *typed.Label, ordinary ...exec.Step) {
	var end typed.Label
	for _, step := range w.After {
		m.Step(step, none)
	}
	m.Jump(&end)
	m.Place(gaveUp)
	for _, step := range ordinary {
		m.Step(step, none)
	}
	m.Place(&end)
}

// inserting is plainInsert.
func (w *write) inserting(ordinary exec.Step) emitRow {
	if !w.isPlain() {
		return stepping(ordinary)
	}
	return func(m emitter, none *typed.Label) {
		var gaveUp typed.Label
		w.validate(m, &gaveUp)
		m.Insert(w.Writer)
		w.conclude(m, none, &gaveUp, ordinary)
	}
}

// planPatch decides whether an UPDATE's write is an exec.Patch, and which columns it must then decode. It comes before
// the target's other columns are marked as used.
func (c *change) planPatch(w *write, returning []binding) {
	if !c.takes(exec.Patches) || !w.isPlain() || w.KeyChanges || len(w.Builds) > 0 || w.Table.Keyless() || w.Table.LogsOldRows() || c.target.guarded {
		return
	}
	w.reads = w.reads.union(refsOf(valuesOf(returning)))
	for i := range w.Table.Columns {
		if len(w.After) > 0 || len(w.Indexes) > 0 && slices.Contains(w.Table.Key, i) {
			w.reads = w.reads.union(slots{w.New + i})
		}
		// An index's old entry has the old values of the columns that are set.
		c.target.patched = append(c.target.patched, c.used[w.Old+i] || w.reads.has(w.New+i) && (!w.changes(i) || len(w.Indexes)+len(w.After) > 0))
	}
}

// makingNewRow is the step of change.assign.
func (w *write) makingNewRow(target *item, list []assignment) emitRow {
	return func(m emitter, _ *typed.Label) {
		if target.patched == nil {
			m.Copy(w.New, w.Old, w.Table.Width())
		}
		for i := range target.patched {
			if w.reads.has(w.New+i) && !w.changes(i) {
				m.Move(w.New+i, typed.Operand(w.Old+i))
			}
		}
		for _, a := range list {
			m.value(w.New+a.column, a.value)
		}
	}
}

// patching is the step of change.updating.
func (w *write) patching(target *item, ordinary exec.Step) emitRow {
	if target.patched == nil {
		return stepping(ordinary)
	}
	return func(m emitter, none *typed.Label) {
		patch := &exec.Patch{Writer: w.Writer}
		for i := range w.Table.Columns {
			patch.Set = append(patch.Set, w.changes(i))
		}
		var gaveUp typed.Label
		w.validate(m, &gaveUp)
		m.Patch(patch, &gaveUp)
		w.conclude(m, none, &gaveUp, patch.Complete, ordinary)
	}
}
