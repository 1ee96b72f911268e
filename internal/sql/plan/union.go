package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// maxArms bounds the terms of an OR that are looked up one by one.
const maxArms = 16

// unionPath returns the path that reads the rows for each term of an OR by the key or the index that fits it. It is nil
// unless every term has one.
func (u *Unit) unionPath(it *item, either *expr, conditions []*expr) *path {
	if !u.takes(exec.IndexUnions) {
		return nil
	}
	terms := either.terms("or")
	if len(terms) < 2 || len(terms) > maxArms || !either.effectless() || !either.refs.meets(it.slots) || it.lock.Mode.Locks() {
		return nil
	}
	u.paceComparing(len(terms) * len(conditions))
	others := slices.DeleteFunc(slices.Clone(conditions), func(c *expr) bool { return len(c.terms("or")) > 1 })
	union := &path{item: it, terms: terms}
	for _, term := range terms {
		var own []*expr
		for _, c := range term.terms("and") {
			unwritten := *c // EXPLAIN is to show only what the arm uses.
			unwritten.syntax, own = nil, append(own, &unwritten)
		}
		arm := u.bestPath(it, slices.Concat(own, others), request{})
		// The value of a later term must not fail where an earlier term would have spared it.
		used := slices.DeleteFunc(arm.facts(), func(f fact) bool { return !slices.Contains(own, f.source) })
		if len(used) == 0 || slices.ContainsFunc(used, func(f fact) bool { return !cannotFailByRow(f.value) }) {
			return nil
		}
		union.arms, union.rows, union.cost = append(union.arms, arm), union.rows+arm.rows, union.cost+arm.cost+scanCost
	}
	if alternatives(either) != nil && !slices.ContainsFunc(union.arms, func(arm *path) bool { return arm.index != union.arms[0].index }) {
		return nil // A list of values does the same, and in order.
	}
	return union
}

// unionOf compiles such a path. A row that several arms find is given by the first whose term it meets.
func (u *Unit) unionOf(p *path, conditions []*expr) rel {
	all, current := rel{rows: p.rows, explain: &node{label: "Index Union"}}, u.NewSlots(1)
	for i, arm := range p.arms {
		_, r := u.access(arm, nil)
		r.source = before(func(f *exec.Frame) { f.Slots[current] = types.NewInt(int64(i)) }, r.source)
		if all.explain.children = append(all.explain.children, r.explain); i > 0 {
			r.source = exec.Concat(all.source, r.source)
		}
		all.source = r.source
	}
	terms := evalsOf(p.terms)
	isNew := compose("first arm", types.Bool, func(f *exec.Frame) types.Value {
		first := slices.IndexFunc(terms, func(term exec.Expr) bool { return term(f).Bool() })
		return types.NewBool(int64(first) == f.Slots[current].Int())
	})
	return u.measured(all).filter(append(slices.Clip(conditions), isNew))
}
