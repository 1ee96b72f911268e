package plan

import (
	"math"
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Costs, in rows read. A point lookup is fetched in a batch, but each scan is a round trip of its own.
const (
	scanCost = 10
	hashCost = 3
	// selectivity is the share of rows guessed to pass a condition that no key serves.
	selectivity = 0.3
	// exhaustiveJoin is the most inputs for which each is tried as the first.
	exhaustiveJoin = 8
)

// joinStep is how one input is joined to those before it.
type joinStep struct {
	item *item
	path *path
	// inner are tested on the input's own rows, and the path may enforce some.
	inner []*expr
	// A hashed input is read once. Its rows are found by build = probe, and then tested by joining.
	hashed                       bool
	build, probe, keyed, joining []*expr
	// eager says that many rows are sure to look in the hash.
	eager bool
	// after are tested once an outer join has added its NULLs.
	after []*expr
	// fanout is rows for each row before it, at a cost of once + each for each of those.
	fanout, once, each float64
}

// join plans a left-deep join. The order is greedy, and the cheapest over all first inputs.
func (u *Unit) join(set *joinSet, want request) (rel, outcome) {
	if len(set.items) == 0 {
		return u.measured(oneRow()).filter(set.where), outcome{}
	}
	// A condition on none of the inputs, such as 1 = 0, is tested once, before anything is read.
	inputs := set.slots()
	gate := slices.DeleteFunc(slices.Clone(set.where), func(c *expr) bool { return c.refs.meets(inputs) || c.volatile })
	if len(gate) > 0 {
		rest := slices.DeleteFunc(slices.Clone(set.where), func(c *expr) bool { return !c.refs.meets(inputs) && !c.volatile })
		r, got := u.join(&joinSet{items: set.items, where: rest}, want)
		gated := oneRow().filter(gate).nest(r)
		r.source, r.form, r.explain = gated.source, gated.form, r.explain.note("One-Time Filter", gate)
		return r, got
	}
	if len(set.items) > 1 {
		set.spreadValues()
	}
	u.requireOrderable(set)
	best := u.revised(u.cheapestOrder(set, want, nil), set, want)
	r, got := u.buildJoin(set, best, want)
	if choice := u.hashInPlaceOf(best, set, want); choice != nil {
		r = u.switching(set, r, choice)
	}
	return r, got
}

// cheapestOrder goes by guesses, unless it is given a costing.
func (u *Unit) cheapestOrder(set *joinSet, want request, by *costing) (best []*joinStep) {
	least := math.Inf(1)
	for _, first := range set.firstInputs() {
		if steps, cost := u.orderFrom(first, set, want, by); steps != nil && (best == nil || cost < least) {
			best, least = steps, cost
			if len(set.items) > exhaustiveJoin {
				break
			}
		}
	}
	if best == nil {
		fail.With("42P10", "invalid lateral reference: the entries of FROM depend on each other")
	}
	return best
}

// firstInputs returns those that are tried as the first. Any other input may be read to its end before the join gives
// a row. So a query whose volatile functions could see what is done with its earlier rows goes first, if it can.
func (set *joinSet) firstInputs() []*item {
	for _, it := range set.items {
		if it.query != nil && it.query.callsVolatile && !it.optional && it.ready(set.slots()) {
			return []*item{it}
		}
	}
	return set.items
}

func (it *item) ready(pending slots) bool {
	others := pending.without(it.slots)
	return !it.outer.meets(others) && !refsOf(it.on).meets(others)
}

func (u *Unit) orderFrom(first *item, set *joinSet, want request, by *costing) (steps []*joinStep, cost float64) {
	all := set.slots()
	pending, left, where, rows := all, slices.Clone(set.items), slices.Clone(set.where), 1.0
	for len(left) > 0 {
		var best *joinStep
		for _, it := range left {
			if (steps != nil || it == first && !it.optional) && it.ready(pending) {
				u.paceComparing(len(where) + len(it.on))
				unknown := pending.without(it.slots)
				// A volatile condition is tested for each row of the whole join.
				usable := slices.DeleteFunc(slices.Clone(where), func(c *expr) bool { return c.refs.meets(unknown) || c.volatile && len(left) > 1 })
				var step *joinStep
				if by != nil && it.table != nil {
					step = by.step(it, usable, steps, rows, want)
				} else if step = u.planStep(it, usable, steps == nil, it.outer.meets(all), want); step.path != nil && step.path.awaitsKeys(left, where) {
					step.once += rangeRows * hashCost
				}
				if best == nil || step.price(rows) < best.price(rows) {
					best = step
				}
			}
		}
		if best == nil {
			return nil, 0
		}
		steps, cost, rows = append(steps, best), cost+best.price(rows), max(1, rows*best.fanout)
		pending = pending.without(best.item.slots)
		left = slices.DeleteFunc(left, func(it *item) bool { return it == best.item })
		where = slices.DeleteFunc(where, func(c *expr) bool { return !c.refs.meets(pending) && !c.volatile })
		want = request{}
	}
	return steps, cost
}

// awaitsKeys reports whether the path reads all rows under a prefix, though an input that is left would
// supply the next column of the key. Nothing bounds the rows under a prefix, such as a tenant's, while a
// list or a function is mostly as short as the client's request. So that input had better go first.
func (p *path) awaitsKeys(left []*item, where []*expr) bool {
	if len(p.equal) == 0 || len(p.equal) == len(p.columns) {
		return false
	}
	var supplied slots
	for _, it := range left {
		if it.query != nil && !it.optional && it.query.rows < rangeRows {
			supplied = supplied.union(it.slots)
		}
	}
	for _, c := range where {
		for _, f := range factsOf(c) {
			if f.op == "=" && f.value.refs.meets(supplied) && f.subject.same(p.columns[len(p.equal)].value) {
				return true
			}
		}
	}
	return false
}

// price returns what the step costs after so many rows.
func (s *joinStep) price(rows float64) float64 { return s.once + rows*(s.each+s.fanout) }

// stepsFor returns the step that looks an input up for each row before it, and the one that hashes it.
func stepsFor(it *item, conditions []*expr) (direct, hashed *joinStep) {
	var after []*expr
	if it.optional {
		conditions, after = it.on, conditions
	}
	conditions = guardsFirst(conditions)
	direct = &joinStep{item: it, inner: conditions, after: after}
	hashed = &joinStep{item: it, hashed: true, after: after}
	hashed.split(conditions)
	return direct, hashed
}

// planStep chooses between those.
func (u *Unit) planStep(it *item, conditions []*expr, first, lateral bool, want request) *joinStep {
	direct, hashed := stepsFor(it, conditions)
	u.estimate(direct, want)
	if lateral || first && (len(hashed.build) == 0 || len(it.outer) > 0) {
		return direct
	}
	u.estimate(hashed, request{})
	// A lookup is worth making again and again only if the outer row narrows it.
	if p := direct.path; p != nil && (p.one() || p.rows < hashed.path.rows && (len(p.equal) > 0 || len(hashed.build) == 0)) {
		return direct
	}
	hashed.once, hashed.each = hashCost*hashed.each, 1
	if len(hashed.build) > 0 {
		hashed.fanout = min(hashed.fanout, 2)
	}
	return hashed
}

// split sorts conditions into those on the input alone, the equalities that a hash can serve, and the rest.
func (s *joinStep) split(conditions []*expr) {
	own := s.item.slots
	for _, c := range conditions {
		facts := factsOf(c)
		i := slices.IndexFunc(facts, func(f fact) bool {
			return f.op == "=" && len(f.subject.refs) > 0 && f.subject.refs.within(own) && !f.value.refs.meets(own)
		})
		switch {
		case c.refs.within(own) && !c.volatile:
			s.inner = append(s.inner, c)
		case i >= 0:
			s.build, s.probe, s.keyed = append(s.build, facts[i].subject), append(s.probe, facts[i].value), append(s.keyed, c)
		default:
			s.joining = append(s.joining, c)
		}
	}
}

// estimate finds the cost and the rows of reading the input once.
func (u *Unit) estimate(s *joinStep, want request) {
	tested := len(s.inner)
	switch it := s.item; {
	case it.table != nil:
		s.path = u.bestPath(it, s.inner, want)
		s.fanout, s.each, tested = s.path.rows, s.path.cost, len(s.path.residual(s.inner))
		if !s.path.point() {
			s.each += scanCost
		}
	case it.query != nil:
		s.fanout, s.each = it.query.rows, it.query.rows
	default:
		s.fanout, s.each = tableRows, tableRows
	}
	s.fanout *= math.Pow(selectivity, float64(tested))
}

func (u *Unit) buildJoin(set *joinSet, steps []*joinStep, want request) (r rel, got outcome) {
	var filled slots
	var stale []*exec.Hash
	for i, s := range steps {
		if i == 0 && s.path != nil {
			if s.path.summary = u.summaryOf(want.summarized, s); s.path.summary != nil {
				filled = slots{s.path.summary.States}
			}
		}
		if s.path != nil && s.path.summary == nil {
			s.path.summary = u.filterOf(s)
		}
		volatile := s.item.query != nil && s.item.query.pushdown != nil
		if !want.existence { // PostgreSQL makes a join of EXISTS, which runs its inputs once.
			s = s.unhashedIfVolatile(set, i == 0)
		}
		inner, access := u.read(s)
		if (volatile || s.item.nested != nil && s.item.runsAnew()) && !want.existence {
			inner.source = s.pushingDown(set, inner.source)
		}
		if i == 0 && access != nil && !s.hashed {
			got = s.path.outcome
			got.locked = tune(access, s, want, len(steps) == 1)
		}
		label := "Nested Loop"
		if s.hashed {
			h := &exec.Hash{Input: inner.source, Slots: u.usedOf(s.item.slots), Build: evalsOf(s.build), Probe: evalsOf(s.probe), Lazy: s.path != nil && !s.eager}
			if len(s.item.outer) > 0 || s.item.query != nil && s.item.query.shrinks || s.item.runsAnew() && !want.existence {
				stale = append(stale, h)
			}
			if len(s.build) > 0 {
				label, inner = "Hash Join", inner.then("Hash", h.Source(&u.Layout))
			} else {
				inner = inner.then("Materialize", h.Source(&u.Layout))
			}
			inner.explain = inner.explain.note("Hash Cond", s.keyed)
			inner = inner.filter(s.joining)
			inner.lead = nil
		} else if i > 0 && !r.one && s.path != nil && s.path.one() {
			batches := exec.Batches{Unseen: u.joinsUnseen(steps[:i+1]), Slots: filled, Keys: access.Keys}
			r.source = batches.Apply(&u.Layout, r.source)
			if batches.Keys = access.RowKeys; access.Index != nil {
				r.source = batches.Apply(&u.Layout, r.source)
			}
		} else if s.path != nil && s.path.followsOuterRow() && (i == 0 || !r.one) && u.takes(exec.ReadingAhead) {
			access.ReadAhead(&u.Layout)
			inner.form = relForm{} // The same source now reads in another way.
		}
		if l := inner.lead; i > 0 && l != nil && (s.path == nil || !s.path.one()) && l.refs.meets(filled) && len(want.locked) == 0 {
			r = u.forecasting(r, filled, []*lead{l})
		}
		if s.item.optional {
			inner = u.orNulls(inner, s.item.slots)
			label = map[string]string{"Nested Loop": "Nested Loop Left Join", "Hash Join": "Hash Left Join"}[label]
		}
		inner.rows = max(1, s.fanout)
		if i > 0 {
			both := r.nest(inner)
			inner = rel{both.source, r.rows * inner.rows, r.one && inner.one, &node{label: label, children: []*node{r.explain, inner.explain}}, both.form, r.lead}
			inner = u.measured(inner)
		}
		r, filled = inner.filter(s.after), filled.union(u.usedOf(s.item.slots))
		if i == 0 && !volatile && s.item.pushdown != nil && len(set.outer()) == 0 {
			rows, told, kept := r.source, s.item.pushdown, filled
			r.source = func(next exec.Step) exec.Step { return u.narrowed(rows, told.conditions, kept)(next) }
		}
	}
	if len(stale) > 0 {
		r.source = before(func(f *exec.Frame) {
			for _, h := range stale {
				h.Forget(f)
			}
		}, r.source)
	}
	return r, got
}

// joinsUnseen is unseen for the rows that come to the last of some steps. Their reader may stop at any of them, so they must not
// draw or lock.
func (u *Unit) joinsUnseen(steps []*joinStep) func() bool {
	onlyRead := !slices.ContainsFunc(steps, func(s *joinStep) bool { return !s.onlyReads() })
	if onlyRead || len(u.lockedTables) > 0 {
		taken := onlyRead && u.takes(exec.RowsAhead)
		return func() bool { return taken }
	}
	return u.unseen(u.since(len(u.sites)))
}

// onlyReads reports whether the step's rows follow from the snapshot alone, whatever else the statement does.
func (s *joinStep) onlyReads() bool {
	varies := func(c *expr) bool { return c.mutable || !c.effectless() }
	return s.item.table != nil && !slices.ContainsFunc(slices.Concat(s.inner, s.keyed, s.joining, s.after), varies)
}

// read compiles one input by itself.
func (u *Unit) read(s *joinStep) (rel, *exec.Access) {
	switch {
	case s.path != nil && s.path.arms != nil:
		return u.unionOf(s.path, s.inner), nil
	case s.path != nil:
		a, r := u.access(s.path, s.path.residual(s.inner))
		return r, a
	case s.item.query != nil && s.item.query.locksAfter != nil:
		return s.item.query.locksAfter(s.inner), nil
	case s.item.query != nil:
		return u.measured(s.item.query.rel).filter(s.inner), nil
	case s.item.full != nil:
		return u.measured(u.readFull(s.item.full)).filter(s.inner), nil
	}
	r, _ := u.join(s.item.nested, request{})
	return r.filter(s.inner), nil
}

// tune passes a request on to the first table's access, and reports whether that takes the locks. It
// can if every row that it reads is returned: a row that is only passed over must not be locked.
func tune(a *exec.Access, s *joinStep, want request, alone bool) (locks bool) {
	unfiltered := alone && len(s.path.residual(s.inner)) == 0
	exact := unfiltered && (len(want.order) == 0 || s.path.ordered)
	if exact && len(want.group) == 0 {
		a.Expect = want.expect
	}
	if !alone || len(want.locked) == 0 || s.item.lock.Policy != txn.Wait || a.Split.MayMerge() {
		return false
	}
	if locks = !want.filteredLater && (exact || unfiltered && s.path.one()); locks {
		a.Mode = s.item.lock.Mode
	}
	return locks
}
