package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
)

// maxArms bounds an OR that is read arm by arm, since each arm's rows are tested against all arms before it.
// maxUnions bounds the ORs of one table for which that is weighed, since planning cannot be cancelled.
const maxArms, maxUnions = 16, 3

// union reads a table once for each arm of an OR, each time by the key or the index that suits that arm.
type union struct {
	arms       []*expr
	paths      []*path
	rows, cost float64
}

// bestUnion returns the cheapest union for some conditions, or nil if no OR among them has a key for every arm.
func (u *Unit) bestUnion(it *item, conditions []*expr) (best *union) {
	for i, weighed := 0, 0; i < len(conditions) && weighed < maxUnions; i++ {
		c := conditions[i]
		arms := c.terms("or")
		if len(arms) < 2 || len(arms) > maxArms || !c.effectless() {
			continue
		}
		weighed++
		candidate, others := &union{arms: arms}, slices.Delete(slices.Clone(conditions), i, i+1)
		for _, arm := range arms {
			p := u.bestPath(it, slices.Concat(arm.terms("and"), others), request{})
			candidate.paths = append(candidate.paths, p)
			candidate.rows, candidate.cost = candidate.rows+p.rows, candidate.cost+p.cost+scanCost
		}
		scansAll := slices.ContainsFunc(candidate.paths, func(p *path) bool { return len(p.facts()) == 0 })
		if !scansAll && (best == nil || candidate.cost < best.cost) {
			best = candidate
		}
	}
	return best
}

// readUnion gives each row for the first arm that is true of it, and so need not remember any.
func (u *Unit) readUnion(it *item, o *union) rel {
	u.mentions[it.table]++ // A later arm could meet what the statement has written for an earlier one.
	all := rel{rows: o.rows, explain: &node{label: "Append"}}
	for i, p := range o.paths {
		_, r := u.access(p, p.residual(o.arms[i].terms("and")))
		all.explain = all.explain.with(r.explain)
		if i == 0 {
			all.source = r.source
			continue
		}
		earlier := or(o.arms[:i]...).eval
		all.source = exec.Concat(all.source, exec.Filter(r.source, func(f *exec.Frame) bool { return !earlier(f).Bool() }))
	}
	return all
}
