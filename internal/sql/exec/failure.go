package exec

import (
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// failureWork is that of raising an error and catching it.
const failureWork = 1024

// KeepingFailure puts in a slot the data exception of an expression that calls no user's function, or else NULL.
// That is a value like any other, and so goes with its row through sorts and joins.
func KeepingFailure(e Expr, slot int) Expr {
	return func(f *Frame) (v types.Value) {
		f.Slots[slot] = types.Null
		if err := f.early(func() { v = e(f) }); err != nil {
			kept := pgerr.From(err)
			if !strings.HasPrefix(string(kept.Code), "22") {
				fail.Raise(err)
			}
			f.Spend(failureWork)
			parts := []types.Value{types.NewText(string(kept.Code)), types.NewText(kept.Message), types.NewText(kept.Detail), types.NewText(kept.Hint)}
			f.Slots[slot] = f.Made(types.NewArray(parts))
		}
		return v
	}
}

// RaiseFailure raises what KeepingFailure has kept, if anything.
func RaiseFailure(kept types.Value) {
	if !kept.IsNull() {
		parts := kept.Array()
		fail.Raise(&pgerr.Error{Code: pgerr.Code(parts[0].Text()), Message: parts[1].Text(), Detail: parts[2].Text(), Hint: parts[3].Text()})
	}
}
