package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// variadicCallOf is callOf for a call whose last argument is marked VARIADIC. A user's function is given the array as it is.
// For a built-in one the elements of ARRAY[…] are taken for arguments. PostgreSQL dumps calls of some of them so.
func (u *Unit) variadicCallOf(n *pg.FuncCall, s *scope) (*call, []string) {
	u.RequireFinalized("VARIADIC")
	last, name := len(n.Args)-1, lastName(n.Funcname)
	if slices.ContainsFunc(u.candidatesOf(n).routines, func(r *Routine) bool { return r.native == nil }) {
		u.RequireFormat11("VARIADIC")
		c, argNames := u.callOf(&pg.FuncCall{Funcname: n.Funcname, Args: n.Args, Location: n.Location}, s)
		c.givesArray = true
		return c, argNames
	}
	elements := n.Args[last].GetAArrayExpr().GetElements()
	if len(elements) == 0 || !builtin.RepeatsArgument(name, last) {
		fail.Unsupported("VARIADIC in this call of %s", name)
	}
	c, argNames := u.callOf(&pg.FuncCall{Funcname: n.Funcname, Args: n.Args[:last], Location: n.Location}, s)
	if c.args = append(c.args, u.unify("ARRAY", u.exprs(elements, s))...); c.args[last].typ.IsArray() {
		fail.Unsupported("VARIADIC with an array of arrays")
	}
	return c, append(argNames, make([]string, len(elements))...)
}

// gathers reports whether the call's last arguments are the elements of a function's last parameter.
func (c *call) gathers(def *catalog.Function) bool {
	return def.Variadic && !c.givesArray && len(c.args) >= len(def.Args)
}

// wantedAt returns the type of an argument for a function's parameter.
func (c *call) wantedAt(def *catalog.Function, position int) types.Type {
	if t := def.Args[position].Type; position < len(def.Args)-1 || !c.gathers(def) {
		return t
	}
	return def.Args[position].Type.Elem()
}

// match says which of a function's parameters each argument is for.
func (c *call) match(def *catalog.Function, argNames []string) (positions []int, ok bool) {
	named := len(argNames) > 0 && argNames[len(argNames)-1] != ""
	switch {
	case named && def.Variadic && !c.givesArray:
		return nil, false
	case c.gathers(def):
		for i := range c.args {
			positions = append(positions, min(i, len(def.Args)-1))
		}
		return positions, true
	}
	positions, ok = matchArguments(def, argNames)
	return positions, ok && (!c.givesArray || positions[len(positions)-1] == len(positions)-1)
}

// gatherArguments makes one array of the call's last arguments. A stored call is rewritten likewise, as PostgreSQL shows it,
// so that it means the same if the function is replaced by one that is not variadic, or a dump has another overload.
func (u *Unit) gatherArguments(n *pg.FuncCall, c *call, def *catalog.Function) {
	if len(c.args) > catalog.MaxArguments {
		fail.With("54023", "cannot pass more than %d arguments to a function", catalog.MaxArguments)
	}
	last := len(def.Args) - 1
	array := def.Args[last].Type
	elements := u.arguments(slices.Repeat([]types.Type{array.Elem()}, len(c.args)-last), c.args[last:])
	c.args = append(c.args[:last:last], arrayOf(array, elements))
	if d := u.defining(); d != nil {
		written := n.Args
		d.edit(func() {
			list := &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: written[last:]}}}
			n.Args, n.FuncVariadic = append(written[:last:last], list), true
		})
	}
}
