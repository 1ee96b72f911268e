package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/types"
)

// A template is a statement whose literals have been lifted into parameters (see parse.Lifter). Its plan
// must do just what the statement's own would. So a quoted literal stays untyped as a constant does, and
// wherever the planner would have looked at a value it sets NeedsValues.

// Conversion makes the value of a further parameter from that of a quoted literal.
type Conversion struct {
	From    int
	Convert func(builtin.Env, types.Value) (types.Value, error)
}

func (u *Unit) liftedLiteral(index int) *expr {
	p := u.Params[index]
	e := slotExpr(variable, p.Slot, p.Type)
	e.liftedIn = u
	if p.Type == types.Unknown {
		e.kind, e.value = quoted, types.NewInt(int64(index))
	}
	return e
}

// convertQuoted casts a quoted literal once, before the statement runs, so that a bad one is found even
// if it is never evaluated.
func (u *Unit) convertQuoted(e *expr, to types.Type, conversion builtin.Conversion) *expr {
	u.Conversions = append(u.Conversions, Conversion{int(e.value.Int()), conversion.Convert})
	u.Params = append(u.Params, Variable{Slot: u.NewSlots(1), Type: to})
	return u.liftedLiteral(len(u.Params) - 1)
}

// fixed reports whether e is a constant, or might have been one if no literal had been lifted.
func (e *expr) fixed() bool { return e.kind == constant || e.liftedIn != nil }

// liftedIn returns the unit of the lifted literals among args, if all of them are fixed.
func liftedIn(args []*expr) *Unit {
	i := slices.IndexFunc(args, func(e *expr) bool { return e.liftedIn != nil })
	if i < 0 || slices.ContainsFunc(args, func(e *expr) bool { return !e.fixed() }) {
		return nil
	}
	return args[i].liftedIn
}

// needValue says that the plan would depend on e's value, if that were known.
func (e *expr) needValue() {
	if e.liftedIn != nil {
		e.liftedIn.NeedsValues = true
	}
}
