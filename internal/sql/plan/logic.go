package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// condition compiles an expression that must be a boolean.
func (u *Unit) condition(n *pg.Node, s *scope, construct string) *expr {
	e := u.expr(n, s)
	if e.typ != types.Bool && e.typ != types.Unknown {
		fail.With("42804", "argument of %s must be type boolean, not type %s", construct, e.typ.Base())
	}
	written := *u.coerce(e, types.Bool, builtin.Implicit, construct)
	written.syntax = n
	return &written
}

// clause compiles a WHERE or an ON, which may be nil, into the conditions that must all hold.
func (u *Unit) clause(n *pg.Node, s *scope, name string) []*expr {
	if n == nil {
		return nil
	}
	saved := s.clause
	s.clause = name
	e := u.condition(n, s, name)
	s.clause = saved
	terms := e.terms("and")
	u.conditions = append(u.conditions, terms...)
	return terms
}

// terms flattens nested ANDs, or ORs.
func (e *expr) terms(op string) []*expr {
	if e.kind != computed || e.op != op {
		return []*expr{e}
	}
	var all []*expr
	for _, arg := range e.args {
		for _, term := range arg.terms(op) {
			if term.syntax == nil && e.syntax != nil {
				part := *term
				part.syntax = e.syntax
				term = &part
			}
			all = append(all, term)
		}
	}
	return all
}

func allTrue(conditions []*expr) exec.Step {
	evals := evalsOf(conditions)
	return func(f *exec.Frame) bool {
		for _, e := range evals {
			if !e(f).Bool() {
				return false
			}
		}
		return true
	}
}

func (u *Unit) boolExpr(n *pg.BoolExpr, s *scope) *expr {
	name := map[pg.BoolExprType]string{pg.BoolExprType_AND_EXPR: "AND", pg.BoolExprType_OR_EXPR: "OR", pg.BoolExprType_NOT_EXPR: "NOT"}[n.Boolop]
	args, uses := make([]*expr, len(n.Args)), u.usesFrom()
	for i, arg := range n.Args {
		args[i] = u.condition(arg, s, name)
	}
	if u.restricted && name != "NOT" && slices.ContainsFunc(args, func(arg *expr) bool { return arg.mayDecide(name == "AND") }) {
		doubt(uses())
	}
	switch name {
	case "AND":
		return and(args...)
	case "OR":
		return or(args...)
	}
	return negate(args[0])
}

func and(args ...*expr) *expr { return junction("and", false, args) }
func or(args ...*expr) *expr  { return junction("or", true, args) }

func junction(op string, decisive bool, args []*expr) *expr {
	if len(args) == 1 {
		return args[0]
	}
	evals := evalsOf(args)
	e := compose(op, types.Bool, func(f *exec.Frame) types.Value {
		result := types.NewBool(!decisive)
		for _, e := range evals {
			if v := e(f); v.IsNull() {
				result = v
			} else if v.Bool() == decisive {
				return v
			}
		}
		return result
	}, args...)
	if e.folds = slices.ContainsFunc(args, (*expr).mayFold); decisive {
		return e.does(exprForm{operation: isOr})
	}
	return e.does(exprForm{operation: isAnd})
}

func negate(e *expr) *expr {
	arg := e.eval
	return compose("not", types.Bool, func(f *exec.Frame) types.Value {
		if v := arg(f); !v.IsNull() {
			return types.NewBool(!v.Bool())
		}
		return types.Null
	}, e).does(exprForm{operation: isNot})
}

func isNull(e *expr, want bool) *expr {
	arg := e.eval
	return compose(map[bool]string{true: "is null", false: "is not null"}[want], types.Bool, func(f *exec.Frame) types.Value {
		return types.NewBool(arg(f).IsNull() == want)
	}, e).does(exprForm{operation: map[bool]operation{true: testsNull, false: testsNotNull}[want]})
}

func (u *Unit) nullTest(n *pg.NullTest, s *scope) *expr {
	want, marker := n.Nulltesttype == pg.NullTestType_IS_NULL, u.recordMarker(n.Arg, s)
	var fields []*expr
	if row := u.asWhole(func() []binding { return u.rowNamed(n.Arg, s) }); len(row) > 0 {
		fields = valuesOf(row)
	} else if marker != nil {
		return compose(n.Nulltesttype.String(), types.Bool, func(f *exec.Frame) types.Value {
			if !marker.eval(f).IsNull() {
				fail.Unsupported("testing a record for NULL whose columns are not known at that line")
			}
			return types.NewBool(want)
		}, marker)
	} else if fields = u.row(n.Arg, s); n.Arg.GetRowExpr() == nil && fields[0].typ.IsRow() {
		return recordIsNull(fields[0], want)
	}
	for i, field := range fields {
		fields[i] = isNull(field, want)
	}
	test := and(fields...)
	if marker == nil {
		return test
	}
	return compose(n.Nulltesttype.String(), types.Bool, func(f *exec.Frame) types.Value {
		if marker.eval(f).IsNull() {
			return types.NewBool(want)
		}
		return test.eval(f)
	}, marker, test)
}

// recordMarker returns the Marker of the RECORD that n names, or nil if it names none.
func (u *Unit) recordMarker(n *pg.Node, s *scope) *expr {
	ref := n.GetColumnRef()
	if u.Variables == nil || len(ref.GetFields()) != 1 || isStar(ref) {
		return nil
	}
	name := lastName(ref.Fields)
	marker, ok := u.Variables.Marker([]string{name})
	if r, _ := s.findRelation(name); !ok || r != nil || u.findColumn([]string{name}, ref.Location, s) != nil {
		return nil
	}
	return variableExpr(marker)
}

// rowNamed returns the fields of the relation or record that n names, or nil if it names none.
func (u *Unit) rowNamed(n *pg.Node, s *scope) []binding {
	ref := n.GetColumnRef()
	switch {
	case isStar(ref):
		row := u.star(ref, s)
		u.followWholeRow(ref, u.starred(ref, s), s)
		return row
	case len(ref.GetFields()) == 1 && u.findColumn(parse.Names(ref.Fields), ref.Location, s) == nil:
		row := u.wholeRow(parse.Names(ref.Fields), s)
		if row != nil {
			u.followWholeRow(ref, parse.Names(ref.Fields), s)
		}
		return row
	}
	return nil
}

func (u *Unit) booleanTest(n *pg.BooleanTest, s *scope) *expr {
	// The results for NULL, false and true.
	results := map[pg.BoolTestType][3]bool{
		pg.BoolTestType_IS_TRUE: {false, false, true}, pg.BoolTestType_IS_NOT_TRUE: {true, true, false},
		pg.BoolTestType_IS_FALSE: {false, true, false}, pg.BoolTestType_IS_NOT_FALSE: {true, false, true},
		pg.BoolTestType_IS_UNKNOWN: {true, false, false}, pg.BoolTestType_IS_NOT_UNKNOWN: {false, true, true},
	}[n.Booltesttype]
	arg := u.condition(n.Arg, s, "IS")
	return compose(n.Booltesttype.String(), types.Bool, func(f *exec.Frame) types.Value {
		switch v := arg.eval(f); {
		case v.IsNull():
			return types.NewBool(results[0])
		case !v.Bool():
			return types.NewBool(results[1])
		}
		return types.NewBool(results[2])
	}, arg)
}

func (u *Unit) caseExpr(n *pg.CaseExpr, s *scope) *expr {
	defer s.forbidSets("CASE", len(s.sets))
	var held *expr
	var fill exec.Expr
	var written, tests []*expr
	uses := u.usesFrom()
	if n.Arg != nil {
		subject := u.known(u.expr(n.Arg, s))
		held, fill = u.hold(subject)
		written = append(written, subject)
	}
	// As in PostgreSQL, ELSE comes first in the choice of a type.
	results := []*expr{constantExpr(types.Null, types.Unknown)}
	for _, arm := range n.Args {
		when := arm.GetCaseWhen()
		if held == nil {
			tests = append(tests, u.condition(when.Expr, s, "CASE/WHEN"))
			written = append(written, tests[len(tests)-1])
		} else {
			value := u.expr(when.Expr, s)
			tests, written = append(tests, u.binary("=", held, value, when.Location)), append(written, value)
		}
		results = append(results, u.expr(when.Result, s))
	}
	if n.Defresult != nil {
		results[0] = u.expr(n.Defresult, s)
	}
	modifier, domain := caseModifier(tests, results), sharedDomain(results...)
	results = u.unify("CASE", results)
	e := caseOf(fill, written, tests, results).modifiedAs(modifier).ofDomain(domain)
	if held != nil {
		e.folds = written[0].mayFold()
	} else {
		e.folds = slices.ContainsFunc(tests, (*expr).mayFold)
	}
	if e.folds {
		doubt(uses())
	}
	return u.oneOf(e, results)
}

// caseOf compiles a CASE, whose results begin with that of ELSE. fill, if not nil, comes before the tests.
func caseOf(fill exec.Expr, written, tests, results []*expr) *expr {
	whens, thens := evalsOf(tests), evalsOf(results)
	return compose("case", results[0].typ, func(f *exec.Frame) types.Value {
		if fill != nil {
			fill(f)
		}
		for i, when := range whens {
			if when(f).Bool() {
				return thens[i+1](f)
			}
		}
		return thens[0](f)
	}, slices.Concat(written, results)...).hiding(tests...)
}

// forbidSets follows a construct that skips some of its parts, given the count of sets before it.
func (s *scope) forbidSets(construct string, before int) {
	if len(s.sets) > before {
		fail.Unsupported("a set-returning function in %s", construct)
	}
}

func (u *Unit) coalesce(n *pg.CoalesceExpr, s *scope) *expr {
	defer s.forbidSets("COALESCE", len(s.sets))
	uses := u.usesFrom()
	written := u.exprs(n.Args, s)
	args := u.unify("COALESCE", written)
	e := coalesceOf(args).modifiedAs(coalesceModifier(written)).ofDomain(sharedDomain(written...))
	if e.folds = slices.ContainsFunc(args[:len(args)-1], (*expr).mayFold); e.folds {
		doubt(uses())
	}
	return u.oneOf(e, args)
}

func coalesceOf(args []*expr) *expr {
	evals := evalsOf(args)
	return compose("coalesce", args[0].typ, func(f *exec.Frame) types.Value {
		for _, e := range evals {
			if v := e(f); !v.IsNull() {
				return v
			}
		}
		return types.Null
	}, args...)
}

func (u *Unit) extreme(n *pg.MinMaxExpr, s *scope) *expr {
	name, sign := "LEAST", -1
	if n.Op == pg.MinMaxOp_IS_GREATEST {
		name, sign = "GREATEST", 1
	}
	written := u.exprs(n.Args, s)
	args := u.unify(name, written)
	requireOrdered(args[0].typ)
	evals, k := evalsOf(args), u.keyerOf(args[0].in(commonCollation(written...)))
	if k != nil {
		name += " in " + k.name
	}
	return compose(name, args[0].typ, func(f *exec.Frame) (best types.Value) {
		var bestKey types.Value
		for _, e := range evals {
			v := e(f)
			f.Handle(v.Size())
			key := v
			if k != nil {
				f.Spend(collation.Work(v.Size()))
				key = k.key(v)
			}
			if !v.IsNull() && (best.IsNull() || sign*types.Compare(key, bestKey) > 0) {
				best, bestKey = v, key
			}
		}
		return best
	}, args...).modifiedAs(sharedModifier(written...)).ofDomain(sharedDomain(written...))
}

func (u *Unit) arrayExpr(n *pg.A_ArrayExpr, s *scope) *expr {
	if len(n.Elements) == 0 {
		u.failAt(n.Location, "42P18", "cannot determine type of empty array")
	}
	written := u.exprs(n.Elements, s)
	elems := u.unify("ARRAY", written)
	array := arrayOf(arrayType(elems[0].typ.Base()), elems)
	return array.modifiedAs(arrayType(withModifierOf(sharedModifier(written...), elems[0].typ.Base())))
}

func arrayOf(t types.Type, elems []*expr) *expr {
	if allConstant(elems) {
		values := make([]types.Value, len(elems))
		for i, e := range elems {
			values[i] = e.value
		}
		return constantExpr(types.NewArray(values), t)
	}
	evals := evalsOf(elems)
	return compose("array", t, func(f *exec.Frame) types.Value {
		values, size := make([]types.Value, len(evals)), 0
		for i, e := range evals {
			values[i] = e(f)
			size += values[i].Size()
			exec.RequireSize(size)
		}
		f.Handle(size)
		return types.NewArray(values)
	}, elems...)
}
