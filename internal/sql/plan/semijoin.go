package plan

import (
	"math"
	"slices"

	"tidewater/internal/sql/exec"
)

// lookupsOrHash is how a correlated subquery reads its one table, as EXISTS and NOT EXISTS mostly do. It looks up the rows
// of each outer row, until that has cost as much as to hash the table once. From then on it is a hash semi- or anti-join.
type lookupsOrHash struct {
	hashed *joinStep
	// A hash costs as much as worth lookups. lookups is how many come first, which the outer join settles if it is a large one.
	worth, lookups float64
}

// hashInPlaceOf returns nil unless a hash could take the place of a subquery's lookups.
func (u *Unit) hashInPlaceOf(steps []*joinStep, set *joinSet, want request) *lookupsOrHash {
	if u.Statistics == nil || !want.existence {
		return nil
	}
	direct := steps[0]
	if len(steps) > 1 || !direct.isLookup() || len(set.outer()) == 0 || len(want.locked)+len(want.order)+len(want.group) > 0 || want.summarized != nil {
		return nil
	}
	it := direct.item
	_, hashed := stepsFor(it, set.where)
	// The conditions will meet rows that no outer row asks for.
	isHarmless := func(c *expr) bool { return c.effectless() && cannotFailByRow(c) }
	if len(hashed.build) == 0 || slices.ContainsFunc(slices.Concat(hashed.inner, hashed.build), func(c *expr) bool { return !isHarmless(c) }) {
		return nil
	}
	t := u.statisticsOf(it, set)
	if t == nil {
		return nil
	}
	c, passing := &costing{unit: u}, t.estimate().withConditions(hashed.inner).atMost()
	if c.overflows(it, passing) {
		return nil
	}
	whole := c.step(it, hashed.inner, nil, 1, request{})
	hashed.path, hashed.fanout = whole.path, direct.fanout
	// A lookup by the primary key is read ahead at best, and any other is a round trip.
	each := float64(narrowCost)
	if direct.path.followsOuterRow() {
		each = aheadCost + t.rowsRead(direct.path)*rowCost
	}
	choice := &lookupsOrHash{hashed, max((whole.each+passing*buildCost)/each, 1), math.Inf(1)}
	u.Statistics.switches = append(u.Statistics.switches, choice)
	return choice
}

// cannotFailByRow reports whether an expression fails for all rows, or for none.
func cannotFailByRow(e *expr) bool {
	operation := e.operation()
	isSafe := e.kind == membership || operation != unknownOperation && operation != callsBuiltin && operation != casts
	return len(e.refs) == 0 || isSafe && !slices.ContainsFunc(e.args, func(arg *expr) bool { return !cannotFailByRow(arg) })
}

// expectLookups tells the subqueries of a join how many rows its first table is likely to ask them about.
func (s *Statistics) expectLookups(steps []*joinStep) {
	first := steps[0]
	if first.path == nil {
		return
	}
	for _, choice := range s.switches {
		choice.lookups = min(choice.lookups, choice.worth)
		if refsOf(choice.hashed.probe).within(first.item.slots) && s.tables[first.item].estimate().withConditions(first.inner).atMost() > choice.worth {
			choice.lookups = 0
		}
	}
}

// switching gives the rows of lookups at first, and later those of the hash.
func (u *Unit) switching(set *joinSet, lookups rel, choice *lookupsOrHash) rel {
	choice.hashed.eager = true
	hashed, _ := u.buildJoin(set, []*joinStep{choice.hashed}, request{})
	lookups.source = exec.AtFirst(&u.Layout, &choice.lookups, lookups.source, hashed.source)
	lookups.explain = &node{label: "Lookups or Hash Semi Join", children: []*node{lookups.explain, hashed.explain}}
	return u.measured(lookups)
}
