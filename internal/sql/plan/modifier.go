package plan

import (
	"cmp"
	"slices"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// PostgreSQL knows a precision or a length for some values whose type here has none: an ARRAY, or what its planner leaves of a CASE or a COALESCE.
// That shows where a query makes the columns of
// a table, which then round what is stored later. So it is kept beside the type, and only such a column heeds it. As a part of the
// type it would change what the functions under an index compute, and refuse recursive queries that gather a path in an array.

// StoredType returns the type of a table's column that is made from this one.
func (c Column) StoredType() types.Type { return withModifierOf(c.modified, c.Type) }

func (e *expr) storedType() types.Type { return withModifierOf(e.modified, e.typ) }

// withModifierOf gives t the modifier of another type, if that has one and is otherwise the same.
func withModifierOf(other, t types.Type) types.Type {
	if other != other.Base() && other.Base() == t.Base() {
		return other
	}
	return t
}

func arrayType(elem types.Type) types.Type { return fail.Must(types.ArrayOf(elem)) }

// modifiedAs returns e with the modifier of a type, if that is otherwise its own.
func (e *expr) modifiedAs(t types.Type) *expr {
	if withModifierOf(t, e.typ) == e.storedType() {
		return e
	}
	own := *e
	own.modified = t
	return &own
}

// sharedModifier returns the stored type of some values if they all have the same one, and otherwise the zero Type.
func sharedModifier(values ...*expr) types.Type {
	if len(values) == 0 || slices.ContainsFunc(values, func(e *expr) bool { return e.storedType() != values[0].storedType() }) {
		return types.Type{}
	}
	return values[0].storedType()
}

// beforePlanning is for the columns of a query whose reader goes by what PostgreSQL has parsed, and so knows only of an ARRAY's modifier.
func beforePlanning(columns []Column) []Column {
	columns = slices.Clone(columns)
	for i, c := range columns {
		if !c.Type.IsArray() {
			columns[i].modified = types.Type{}
		}
	}
	return columns
}

func isNullConstant(e *expr) bool { return e.kind == constant && e.value.IsNull() }

// coalesceModifier is that of the arguments that PostgreSQL's planner leaves.
func coalesceModifier(args []*expr) types.Type {
	left := slices.DeleteFunc(slices.Clone(args), isNullConstant)
	if last := slices.IndexFunc(left, func(e *expr) bool { return e.kind == constant }); last >= 0 {
		left = left[:last+1]
	}
	return sharedModifier(left...)
}

// caseModifier is the same for the results of a CASE, which begin with that of ELSE.
func caseModifier(tests, results []*expr) types.Type {
	var left []*expr
	for i, test := range tests {
		if truth, known := foldedTruth(test); !known {
			left = append(left, results[i+1])
		} else if !truth.IsNull() && truth.Bool() {
			return sharedModifier(append(left, results[i+1])...)
		}
	}
	return sharedModifier(append(left, results[0])...)
}

// foldedTruth returns what PostgreSQL's planner makes of a condition, if that is a constant. It may be NULL.
func foldedTruth(test *expr) (truth types.Value, known bool) {
	switch operation := test.form.operation; {
	case test.kind == constant:
		return test.value, true
	case test.kind == comparison && slices.ContainsFunc(test.args, isNullConstant):
		return types.Null, true
	case test.kind == comparison && allConstant(test.args):
		return types.NewBool(verdicts[test.op][1+cmp.Compare(types.Compare(test.args[0].value, test.args[1].value), 0)]), true
	case (operation == testsNull || operation == testsNotNull) && allConstant(test.args):
		return types.NewBool(test.args[0].value.IsNull() == (operation == testsNull)), true
	case operation == isAnd, operation == isOr:
		return foldedJunction(test.args, operation == isOr)
	case operation == isNot:
		if truth, known = foldedTruth(test.args[0]); known && !truth.IsNull() {
			truth = types.NewBool(!truth.Bool())
		}
	}
	return truth, known
}

func foldedJunction(args []*expr, decisive bool) (truth types.Value, known bool) {
	truth, known = types.NewBool(!decisive), true
	for _, arg := range args {
		switch v, folds := foldedTruth(arg); {
		case !folds:
			known = false
		case v.IsNull():
			truth = v
		case v.Bool() == decisive:
			return v, true
		}
	}
	return truth, known
}
