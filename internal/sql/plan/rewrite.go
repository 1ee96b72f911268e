package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// A statement chooses a row, and computes its new values, by what the row was when the statement began. So it must not
// write a row that has been written since. As in PostgreSQL it passes over one that another of its own parts has written,
// and fails if that was a function or a trigger, whose work it would undo.

// ownRows are the rows of one table that a statement has updated or deleted.
type ownRows struct {
	table *exec.Table
	// touched is nil unless the statement writes the table in several of its parts.
	touched *exec.Touched
}

func (u *Unit) ownRowsOf(t *exec.Table) *ownRows {
	i := slices.IndexFunc(u.ownRows, func(own *ownRows) bool { return own.table.MayShareRows(t) })
	if i < 0 {
		i, u.ownRows = len(u.ownRows), append(u.ownRows, &ownRows{table: t})
	}
	return u.ownRows[i]
}

// settleOwnRows follows all of a statement.
func (u *Unit) settleOwnRows() {
	for _, own := range u.ownRows {
		if u.writesTwice(own.table) {
			own.touched = new(exec.NewTouched(&u.Layout))
		}
	}
}

// prepare comes before a row is updated or deleted, and reports whether it is to be.
func (own *ownRows) prepare(f *exec.Frame, w *write) bool {
	if own.touched != nil && own.touched.Has(f, w.Table, w.Old) || w.SharesCommand(f) {
		return false
	}
	if w.requireUnchanged(f); len(w.Before) == 0 {
		return true
	}
	if w.ClaimForTriggers(f); !exec.All(f, w.Before) {
		return false
	}
	w.requireUnchanged(f)
	return true
}

func (own *ownRows) note(f *exec.Frame, w *write) {
	if own.touched != nil {
		own.touched.Add(f, w.Table, w.Old)
	}
}

// requireUnchanged must follow all that is called before a row is updated or deleted.
func (w *write) requireUnchanged(f *exec.Frame) {
	if w.Rewritten(f) {
		fail.With("27000", "tuple to be updated or deleted was already modified by an operation triggered by the current command")
	}
}

// updating returns the step that replaces the old row with the new, and reports whether it did.
func (c *change) updating(w *write) exec.Step {
	move := c.moving(w)
	return w.routing(w.Old, func(target *write) exec.Step { return c.updatingIn(target, move) })
}

// updatingIn is updating for one target. It leaves to move a row that is to be another partition's.
func (c *change) updatingIn(w *write, move exec.Step) exec.Step {
	own := c.ownRowsOf(w.Table)
	return func(f *exec.Frame) bool {
		if !own.prepare(f, w) {
			return false
		}
		if w.stays != nil && !w.stays(f).Bool() {
			w.ClaimToMove(f)
			return move(f)
		}
		w.Validate(f)
		if len(w.Checks) > 0 { // A check may call a function too.
			w.requireUnchanged(f)
		}
		own.note(f, w)
		w.Update(f)
		return exec.All(f, w.After)
	}
}

// deleting returns the step that removes the old row, and reports whether it did.
func (c *change) deleting(w *write) exec.Step { return w.routing(w.Old, c.deletingIn) }

func (c *change) deletingIn(w *write) exec.Step {
	own := c.ownRowsOf(w.Table)
	return func(f *exec.Frame) bool {
		if !own.prepare(f, w) {
			return false
		}
		own.note(f, w)
		w.Delete(f)
		return exec.All(f, w.After)
	}
}
