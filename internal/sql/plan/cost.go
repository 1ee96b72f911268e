package plan

import (
	"math"
	"slices"
)

// The costs of a plan that has statistics, in about microseconds of its client's wait. journal/reports.md has the measurements.
const (
	// A row costs rowCost if it comes to the gateway, reducedCost if the stores drop or summarize it, and getCost if it is read by its key.
	rowCost, reducedCost, getCost = 0.9, 0.07, 6
	// A scan costs narrowCost to begin in one bucket, and wideCost in all. A lookup that is read ahead costs aheadCost.
	narrowCost, wideCost, aheadCost = 80, 1500, 2
	// These are for each row that is hashed, that looks in a hash, or that has to be sorted or grouped by hash.
	buildCost, probeCost, reorderCost = 0.5, 0.2, 0.7
	// A join does not spill, so it had better not hash more than maxHashed values.
	maxHashed, overflowPenalty = 4e6, 1000

	// A join keeps the plan from its keys and indexes unless that reads largeRead rows. A faster plan may read more of them,
	// and so conflict more. But a transaction that reads so many cannot count on winning anyway.
	largeRead = 10_000
	// Lookups of values that fewer than commonValue rows have are not even estimated for each run.
	commonValue = 1000
	// Rows may as well come in any order if no more than sparse of those that are read pass.
	sparse = 0.2
)

// costing orders one join by statistics.
type costing struct {
	unit *Unit
	// first is the path with which the order that is being tried begins, or nil.
	first *path
}

// revised returns the steps of a join that the statistics favour, given those that its keys and indexes suggest.
func (u *Unit) revised(guessed []*joinStep, set *joinSet, want request) []*joinStep {
	if !mayRevise(guessed, set, want) {
		return guessed
	}
	if u.WantsStatistics = true; u.Statistics == nil {
		return guessed
	}
	matter := false
	for _, s := range guessed {
		if s.path == nil {
			continue
		}
		t := u.statisticsOf(s.item, set)
		if t == nil {
			return guessed
		}
		matter = matter || t.mayReadMany(s.path) || t.rows >= largeRead && !guessed[0].isLookup()
	}
	if u.Statistics.Matter = u.Statistics.Matter || matter; !matter || u.Statistics.leastRead(guessed) < largeRead {
		return guessed
	}
	u.Statistics.Used = true
	steps := u.cheapestOrder(set, want, &costing{unit: u})
	u.Statistics.expectLookups(steps)
	return steps
}

// leastRead returns about how many rows the samples show that some steps would read.
func (s *Statistics) leastRead(steps []*joinStep) (read float64) {
	rows := 1.0
	for _, step := range steps {
		t := s.tables[step.item]
		if t == nil {
			continue
		}
		t.hopeful = true
		each := t.rowsRead(step.path)
		if step.hashed {
			read += each
		} else {
			passing := t.estimate().withConditions(step.path.residual(step.inner)).likely() / t.rows
			read, rows = read+rows*each, max(1, rows*each*passing)
		}
		t.hopeful = false
	}
	return read
}

func (s *joinStep) isLookup() bool { return s.path != nil && len(s.path.equal) > 0 && !s.hashed }

// mayRevise reports whether a join has plans to choose from that nobody could tell apart, but for the order of the rows.
// One that stops early, or runs for each row of another, would cost less than all its rows by an unknown factor.
func mayRevise(steps []*joinStep, set *joinSet, want request) bool {
	first := steps[0].path
	inOrder := first != nil && first.ordered || len(want.order) == 0 && (want.summarized == nil || first != nil && first.clustered)
	isVolatile := func(c *expr) bool { return c.volatile }
	hasChoice := func(s *joinStep) bool {
		return s.path != nil && !s.path.point() && (len(steps) > 1 || s.path.index != nil || !s.isLookup() || len(s.path.residual(s.inner)) > 0)
	}
	switch {
	case !slices.ContainsFunc(steps, hasChoice), want.expect != nil && inOrder, len(want.locked) > 0:
		return false
	case len(set.outer()) > 0, slices.ContainsFunc(set.where, isVolatile):
		return false
	}
	return !slices.ContainsFunc(set.items, func(it *item) bool {
		return it.isTarget || it.query != nil && it.query.volatile || slices.ContainsFunc(it.on, isVolatile)
	})
}

// mayReadMany reports whether one use of a path could, with any values.
func (t *tableStatistics) mayReadMany(p *path) bool {
	if t.rows < largeRead || p.point() {
		return false
	}
	if len(p.equal) == 0 {
		return true
	}
	values := t.spreadOf(subjectsOf(p.equal))
	return max(values.commonest, t.rows/values.distinct) >= commonValue
}

func subjectsOf(facts []fact) (subjects []*expr) {
	for _, f := range facts {
		subjects = append(subjects, f.subject)
	}
	return subjects
}

// step returns the cheapest way to join a table to the steps before it, which give so many rows.
func (c *costing) step(it *item, conditions []*expr, before []*joinStep, rows float64, want request) (best *joinStep) {
	t, first := c.unit.Statistics.tables[it], before == nil
	if c.first = nil; !first {
		c.first = before[0].path
	}
	direct, hashed := stepsFor(it, conditions)
	own := t.estimate().withFacts(it.inherited).withConditions(hashed.inner)
	fanout := own.likely() * math.Pow(selectivity, float64(len(hashed.joining)))
	if len(hashed.build) > 0 {
		values := t.spreadOf(hashed.build).distinct
		for _, e := range hashed.probe {
			values = max(values, c.unit.Statistics.distinct(e))
		}
		fanout /= values
	}
	if it.optional {
		fanout = max(fanout, 1)
	}
	consider := func(s joinStep) {
		if best == nil || s.price(rows) < best.price(rows) {
			best = &s
		}
	}
	for _, p := range c.unit.paths(it, direct.inner, want) {
		direct.path, direct.fanout, p.rows = p, fanout, t.rowsRead(p)
		if direct.each = c.seekCost(t, p); first {
			direct.costAsFirst(t, want)
		} else {
			direct.each += p.rows * p.rowCost()
		}
		consider(*direct)
	}
	if first {
		return best
	}
	for _, p := range c.unit.paths(it, hashed.inner, request{}) {
		hashed.path, hashed.fanout, hashed.eager, p.rows = p, fanout, rows > 1, t.rowsRead(p)
		hashed.once, hashed.each = c.seekCost(t, p)+readOnceCost(p, own.atMost())+own.likely()*buildCost, probeCost
		if len(hashed.build) == 0 {
			hashed.each *= own.likely()
		}
		if c.overflows(it, own.atMost()) {
			hashed.once *= overflowPenalty
		}
		consider(*hashed)
	}
	return best
}

// overflows reports whether so many of a table's rows are too many to hash.
func (c *costing) overflows(it *item, rows float64) bool {
	const valuesPerEntry = 3
	return rows*float64(len(c.unit.usedOf(it.slots))+valuesPerEntry) > maxHashed
}

// rowsRead returns about how many rows one use of a path goes through.
func (t *tableStatistics) rowsRead(p *path) (rows float64) {
	for _, arm := range p.arms {
		rows += t.rowsRead(arm)
	}
	if p.arms != nil {
		return rows
	}
	if p.search != nil {
		return t.estimate().withConditions([]*expr{p.search.condition}).likely()
	}
	joins := func(f fact) bool { return f.op == "=" && len(f.value.refs) > 0 }
	rows = t.estimate().withFacts(slices.DeleteFunc(p.facts(), joins)).likely()
	if joined := slices.DeleteFunc(p.facts(), func(f fact) bool { return !joins(f) }); len(joined) > 0 {
		rows /= t.spreadOf(subjectsOf(joined)).distinct
	}
	if p.point() {
		return t.prefixes(p) // A key costs as much if it has no row.
	}
	return rows
}

// prefixes returns how many keys or ranges one use of a path seeks.
func (t *tableStatistics) prefixes(p *path) float64 {
	count := 1.0
	for _, list := range p.lists {
		count *= t.alternatives(p.equal[list[0]])
	}
	return count
}

// seekCost returns what one use of a path costs beside its rows.
func (c *costing) seekCost(t *tableStatistics, p *path) (cost float64) {
	switch {
	case p.arms != nil:
		for _, arm := range p.arms {
			cost += c.seekCost(t, arm)
		}
		return cost
	case p.point():
	case len(p.equal) == 0:
		cost = wideCost
	case c.readsAhead(p):
		cost = aheadCost
	default:
		cost = narrowCost * t.prefixes(p)
	}
	if p.scattered() {
		cost *= t.partitions
	}
	return cost
}

// readsAhead reports whether the first table gives the values that a path looks up in their order, and most of them.
func (c *costing) readsAhead(p *path) bool {
	if !p.followsOuterRow() || p.pruner != nil || c.first == nil {
		return false
	}
	outer := c.first
	return !outer.unordered && len(outer.equal) < len(outer.columns) && outer.columns[len(outer.equal)].value.same(p.equal[0].value)
}

func (p *path) rowCost() float64 {
	switch {
	case p.index != nil && p.point():
		return 2 * getCost
	case p.index != nil || p.arms != nil:
		return rowCost + getCost
	case p.point():
		return getCost
	}
	return rowCost
}

// readOnceCost returns what the rows of a path cost, of which so many pass. It leaves the test to the stores if that is cheaper.
func readOnceCost(p *path, passing float64) float64 {
	if p.unordered = p.isScan() && !p.ordered && !p.clustered && passing <= sparse*p.rows; p.unordered {
		return p.rows*reducedCost + passing*rowCost
	}
	return p.rows * p.rowCost()
}

// costAsFirst adds what the rows of a join's first step cost, with what its block then has to do for their order.
func (s *joinStep) costAsFirst(t *tableStatistics, want request) {
	p := s.path
	p.unordered = true
	if by := summarizerOf(want.summarized, s); by != nil {
		// Each request sends its groups anew.
		const rowsPerRequest = 100_000
		requests := p.rows/rowsPerRequest + 16*t.partitions
		s.fanout = min(s.fanout, t.spreadOf(by.keyed).distinct*requests)
		s.each += p.rows*reducedCost + s.fanout*rowCost
	} else {
		s.each += readOnceCost(p, s.fanout)
	}
	if len(want.order) > 0 && !p.ordered || len(want.group) > 0 && !p.clustered {
		s.each += s.fanout * reorderCost
	}
}
