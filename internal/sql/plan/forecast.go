package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
)

// lead is the first read of a query that runs for each row of another, if the key or the prefix of that follows from the outer row alone.
// It can then be fetched for many outer rows at once: see exec/forecast.go.
type lead struct {
	access *exec.Access
	refs   slots
}

// leadOf returns nil unless a path's access is one.
func (u *Unit) leadOf(p *path, a *exec.Access) *lead {
	var values []*expr
	for _, f := range p.facts() {
		values = append(values, f.value)
	}
	refs, hasEffects := refsOf(values), func(e *expr) bool { return !e.effectless() }
	if len(refs) == 0 || slices.ContainsFunc(values, hasEffects) || !u.takes(exec.Forecasts) || !a.Forecastable(&u.Layout) {
		return nil
	}
	return &lead{a, refs}
}

// leadsOf returns those of the subqueries that run where some expressions are evaluated, and that depend on any of some slots.
func leadsOf(list []*expr, varying slots) (all []*lead) {
	for _, top := range list {
		for pending := []*expr{top}; len(pending) > 0; {
			e := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			// Only what reads a subquery is mutable for it, and the arguments of an aggregate or a group's key have been evaluated earlier.
			if !e.mutable || e.kind == aggregated || e.kind == groupKey {
				continue
			}
			if l := e.lead; l != nil && l.refs.within(top.refs) && l.refs.meets(varying) && !slices.Contains(all, l) {
				all = append(all, l)
			}
			pending = append(pending, e.args...)
		}
	}
	return all
}

// forecasting makes the rows of r in batches, for some leads that they will meet. kept has all that is read of a row later.
// Their reader may stop at any of them, so they must not draw or lock.
func (u *Unit) forecasting(r rel, kept slots, leads []*lead) rel {
	if r.one || len(leads) == 0 || len(u.lockedTables) > 0 {
		return r
	}
	batches := exec.Batches{Unseen: u.unseen(u.since(len(u.sites))), Slots: kept}
	for _, l := range leads {
		batches.Lookups = append(batches.Lookups, l.access)
	}
	return r.followedBy(batches.Apply(&u.Layout, r.source), assigning(0, nil)) // A flat program has nothing to fetch.
}

// filterForecasting is filter, with a forecast in front of the first condition that has a subquery to make one for.
func (u *Unit) filterForecasting(r rel, kept slots, conditions []*expr) rel {
	first := slices.IndexFunc(conditions, func(c *expr) bool { return len(leadsOf([]*expr{c}, kept)) > 0 })
	if first < 0 || r.one {
		return r.filter(conditions)
	}
	told := r.explain
	if first > 0 {
		r.source = exec.Filter(r.source, allTrue(conditions[:first]))
	}
	r = u.forecasting(r, kept, leadsOf(conditions[first:], kept))
	r.source, r.explain = exec.Filter(r.source, allTrue(conditions[first:])), told.note("Filter", conditions)
	return r.measuredBy(r.explain.analysis())
}

// forecastingJoined is for the subqueries that a block runs for each row of its join, to group or to sort them.
func (u *Unit) forecastingJoined(r rel, b *block) rel {
	readers := keyValues(b.orderBy)
	if b.grouped {
		readers = slices.Clone(b.groupBy)
		for _, a := range b.scope.aggregates {
			readers = append(readers, a.result.args...)
		}
	}
	if len(b.locked) > 0 || b.summary != nil {
		return r
	}
	kept := u.usedOf(b.from.slots())
	return u.forecasting(r, kept, leadsOf(readers, kept))
}

// forecastingTargets is for those of its select list.
func (u *Unit) forecastingTargets(r rel, b *block) rel {
	targets := valuesOf(b.targets)
	kept := refsOf(targets).without(b.scope.outer)
	return u.forecasting(r, kept.union(keySlotsOf(b.returned)), leadsOf(targets, kept))
}

// forecastingAssigned is for those of an UPDATE's SET.
func (c *change) forecastingAssigned(r rel, set *joinSet, list []assignment) rel {
	var values []*expr
	for _, a := range list {
		values = append(values, a.value)
	}
	kept := c.usedOf(set.slots())
	return c.forecasting(r, kept, leadsOf(values, kept))
}
