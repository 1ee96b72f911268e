package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
)

// maxParamKeys bounds the keys that are listed for one statement.
const maxParamKeys = 32

// ParamKeys returns the keys that a client's statement, and the start of each function that it calls, will read, as far as
// their columns are just parameters and constants. Like AllEffects, it must not be used while a function is being compiled.
func (u *Unit) ParamKeys() (found []exec.ParamKey) {
	params := u.Params[:len(u.Params)-len(u.Conversions)]
	add := func(lookups []*Lookup, outer func(*expr) *expr) {
		for _, l := range lookups {
			k := exec.ParamKey{Table: l.Table, Router: l.Router, Orders: l.Orders}
			for _, e := range l.values {
				if e = outer(unwidened(e)); e == nil || !e.typ.KeyKeepsValue() || e.typ.IsEnum() {
					break
				}
				param := slices.IndexFunc(params, func(p Variable) bool { return e.kind == variable && p.Slot == e.slot })
				if param >= 0 || e.kind == constant {
					k.Columns = append(k.Columns, exec.ParamColumn{Param: param, Constant: e.value})
				}
			}
			if len(k.Columns) == len(l.values) && len(found) < maxParamKeys {
				found = append(found, k)
			}
		}
	}
	add(u.Lookups, func(e *expr) *expr { return e })
	for _, c := range u.clientsCalls {
		c.routine.compile()
		add(c.routine.unit.FirstLookups, func(e *expr) *expr {
			switch {
			case e.kind == constant:
				return e
			case e.kind == variable && e.slot < len(c.args):
				return unwidened(c.args[e.slot])
			}
			return nil
		})
	}
	u.clientsCalls = nil
	return found
}

// unwidened looks beneath a cast between integers, whose keys are alike.
func unwidened(e *expr) *expr {
	if e.kind == computed && e.op == "cast" && e.typ.IsInteger() && e.args[0].typ.IsInteger() {
		return e.args[0]
	}
	return e
}
