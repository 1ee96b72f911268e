package plan

import (
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Shower returns a value as one whose text is what COPY would give.
type Shower func(run *exec.Run, v types.Value) types.Value

// Shower returns nil if the text of a type's values follows from them alone.
func (s *Schema) Shower(t types.Type) Shower {
	if !ShowsByCast(t) {
		return nil
	}
	u := NewUnit(s)
	slot := u.NewSlots(1)
	shown := u.shown(slotExpr(variable, slot, t))
	return func(run *exec.Run, v types.Value) types.Value {
		f := run.Push(&u.Layout)
		f.Slots[slot] = v
		v = shown.eval(f)
		run.Pop()
		return v
	}
}
