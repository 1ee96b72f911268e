package plan

import (
	"slices"

	"tidewater/internal/sql/types"
)

// fact is what a condition says of one expression, in a form that a key can use.
type fact struct {
	subject *expr
	// op is a comparison, "is null", or "in" if value is an array. The arrays of facts that have one
	// source run side by side, as the columns of (a, b) IN (…) do.
	op     string
	value  *expr
	source *expr
	// parts is how many facts of the source together say all that it does, or 0 if they do not.
	parts int
}

var mirrored = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

func factsOf(e *expr) (facts []fact) {
	switch {
	case e.volatile:
	case e.kind == comparison && e.op != "<>":
		return []fact{{e.args[0], e.op, e.args[1], e, 1}, {e.args[1], mirrored[e.op], e.args[0], e, 1}}
	case e.kind == membership:
		return []fact{{e.args[0], "in", e.args[1], e, 1}}
	case e.kind == rowMembership:
		for pair := range slices.Chunk(e.args, 2) {
			facts = append(facts, fact{pair[0], "in", pair[1], e, len(e.args) / 2})
		}
	case e.kind == computed && e.op == "or":
		return alternatives(e)
	}
	return facts
}

// alternatives finds the expressions for which every arm of an OR names a value.
func alternatives(e *expr) (facts []fact) {
	var values [][]*expr
	longest := 0
	for i, arm := range e.terms("or") {
		var equalities []fact
		terms := arm.terms("and")
		longest = max(longest, len(terms))
		for _, term := range terms {
			if term.kind == comparison && term.op == "=" {
				equalities = append(equalities, slices.DeleteFunc(factsOf(term), func(f fact) bool { return f.subject.fixed() })...)
			}
		}
		if i == 0 {
			facts, values = equalities, make([][]*expr, len(equalities))
		}
		for j := len(facts) - 1; j >= 0; j-- {
			if k := slices.IndexFunc(equalities, func(f fact) bool { return f.subject.same(facts[j].subject) }); k >= 0 {
				values[j] = append(values[j], equalities[k].value)
			} else {
				facts, values = slices.Delete(facts, j, j+1), slices.Delete(values, j, j+1)
			}
		}
	}
	// A key that uses as many columns as the longest arm has terms has used every term of every arm.
	for j := range facts {
		facts[j] = fact{subject: facts[j].subject, op: "in", value: arrayOf(types.Type{}, values[j]), source: e, parts: longest}
	}
	return facts
}

// enforces reports whether a row of which the facts hold need not be tested for the condition.
func enforces(facts []fact, condition *expr) bool {
	var subjects []*expr
	for _, f := range facts {
		// An index may have one column twice.
		if f.source != condition || f.parts == 0 || slices.ContainsFunc(subjects, f.subject.same) {
			continue
		}
		if subjects = append(subjects, f.subject); len(subjects) == f.parts {
			return true
		}
	}
	return false
}
