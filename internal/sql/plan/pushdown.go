package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// PostgreSQL runs a volatile query in FROM anew for each outer row, and pushes its reader's conditions below the volatile calls. So
// each lookup has values of its own, and makes no call for a row that it does not find.
//
// Here a query is compiled before its reader, so the conditions are pushed down while the sources are bound. They only leave rows
// out early: the reader still tests them all. Rows are kept from one run to the next only below the last volatile call.

// pushed is a reader's condition, put in terms of the slots of the level that it has reached.
type pushed struct {
	test  exec.Expr
	reads slots
	// key and probe are set if the condition is their equality. Only key needs reads.
	key, probe exec.Expr
	// ofColumn says that key is just the value of the one slot in reads.
	ofColumn bool
	// varies says that it also depends on an outer row.
	varies bool
}

// pushdown is what a source is told by its readers. It is empty but while that source is being bound.
type pushdown struct {
	conditions []pushed
	// repeats says that the source runs for each outer row.
	repeats bool
}

// given returns a source that is bound with more conditions. They come before those of further readers, which they may guard.
func (p *pushdown) given(more pushdown, source exec.Source) exec.Source {
	return func(next exec.Step) exec.Step {
		defer func(was pushdown) { *p = was }(*p)
		*p = pushdown{slices.Concat(more.conditions, p.conditions), more.repeats || p.repeats}
		return source(next)
	}
}

// pushable returns the conditions on some inputs that may be tested twice.
func pushable(conditions []*expr, inputs slots) (all []pushed) {
	for _, c := range conditions {
		p := pushed{test: c.eval, reads: c.refs.without(c.refs.without(inputs)), varies: !c.refs.within(inputs)}
		for _, f := range factsOf(c) {
			if f.op == "=" && c.kind == comparison && f.subject.refs.within(inputs) && !f.value.refs.meets(inputs) {
				p.key, p.probe, p.ofColumn = f.subject.eval, f.value.eval, f.subject.kind == column
			}
		}
		if len(p.reads) > 0 && (p.key != nil || c.effectless()) {
			all = append(all, p)
		}
	}
	return all
}

// through puts a condition in terms of the values from which its slots are computed. It fails if valueOf gives nil for one.
func (p pushed) through(valueOf func(slot int) *expr) (_ pushed, ok bool) {
	filled, values := p.reads, make([]*expr, len(p.reads))
	for i, slot := range filled {
		if values[i] = valueOf(slot); values[i] == nil {
			return p, false
		}
	}
	after := func(eval exec.Expr) exec.Expr {
		return func(f *exec.Frame) types.Value {
			saved := make([]types.Value, 0, 4)
			for _, slot := range filled {
				saved = append(saved, f.Slots[slot])
			}
			for i, slot := range filled {
				f.Slots[slot] = values[i].eval(f)
			}
			v := eval(f)
			for i, slot := range filled {
				f.Slots[slot] = saved[i]
			}
			return v
		}
	}
	if p.test, p.reads = after(p.test), refsOf(values); p.key != nil {
		p.key, p.ofColumn = after(p.key), p.ofColumn && values[0].kind == column
	}
	return p, true
}

func allThrough(conditions []pushed, valueOf func(slot int) *expr) (all []pushed) {
	for _, p := range conditions {
		if p, ok := p.through(valueOf); ok {
			all = append(all, p)
		}
	}
	return all
}

// pushedTo returns what some conditions on all of a join's rows imply for one of its inputs.
func (set *joinSet) pushedTo(it *item, conditions []pushed) (all []pushed) {
	others := set.slots().without(it.slots)
	for _, p := range conditions {
		if !p.reads.meets(others) && (p.ofColumn || !it.optional) { // An equality rejects an outer join's NULLs too.
			all = append(all, p)
		} else if p.ofColumn {
			all = append(all, allThrough([]pushed{p}, func(slot int) *expr { return set.equalIn(it, slot) })...)
		}
	}
	return all
}

// equalIn returns a column of an input that the join's conditions make equal to that in a slot, or nil.
func (set *joinSet) equalIn(it *item, slot int) *expr {
	equal := []int{slot}
	for i := 0; i < len(equal); i++ {
		for _, c := range slices.Concat(set.where, it.on) {
			for _, f := range factsOf(c) {
				switch {
				case f.op != "=" || f.subject.kind != column || f.value.kind != column || f.value.slot != equal[i]:
				case it.slots.has(f.subject.slot):
					return f.subject
				case !slices.Contains(equal, f.subject.slot):
					equal = append(equal, f.subject.slot)
				}
			}
		}
	}
	return nil
}

// narrowed gives the rows of a source that may meet some conditions. If kept is not nil the source gives the same rows at each
// run, in those slots, so a key is looked up in a hash of them. No lookup finds a row whose key cannot be computed.
func (u *Unit) narrowed(source exec.Source, conditions []pushed, kept slots) exec.Source {
	isLookup := func(p pushed) bool { return p.varies && p.key != nil }
	if kept != nil && slices.ContainsFunc(conditions, isLookup) {
		h, failure := &exec.Hash{Slots: kept}, u.NewSlots(1)
		var later []pushed
		for _, p := range conditions {
			switch {
			case isLookup(p):
				h.Build, h.Probe = append(h.Build, exec.KeepingFailure(p.key, failure)), append(h.Probe, p.probe)
			case p.varies:
				later = append(later, p)
			default:
				source = u.unlessRejected(source, p)
			}
		}
		h.Input = source
		source, conditions = h.Source(&u.Layout), later
	}
	for _, p := range conditions {
		source = u.unlessRejected(source, p)
	}
	return source
}

// unlessRejected passes on a row for which the condition fails with an error, since another may yet leave that row out.
func (u *Unit) unlessRejected(source exec.Source, p pushed) exec.Source {
	failure := u.NewSlots(1)
	test := exec.KeepingFailure(p.test, failure)
	return exec.Filter(source, func(f *exec.Frame) bool {
		v := test(f)
		return !v.IsNull() && v.Bool() || !f.Slots[failure].IsNull()
	})
}

// hasVolatileQuery reports whether an input is or has a volatile query that meets a test.
func (it *item) hasVolatileQuery(test func(*query) bool) bool {
	has := func(other *item) bool { return other.hasVolatileQuery(test) }
	switch {
	case it.query != nil:
		return it.query.pushdown != nil && test(it.query)
	case it.nested != nil:
		return slices.ContainsFunc(it.nested.items, has)
	case it.full != nil:
		return slices.ContainsFunc(slices.Concat(it.full.left.items, it.full.right.items), has)
	}
	return false
}

// runsAnew reports whether no row of an input may be kept from one run of its join to the next.
func (it *item) runsAnew() bool {
	return it.hasVolatileQuery(func(q *query) bool { return !q.onlyFilters })
}

// unhashedIfVolatile returns a step that runs a volatile query for each lookup, where PostgreSQL would.
func (s *joinStep) unhashedIfVolatile(set *joinSet, first bool) *joinStep {
	if q := s.item.query; !s.hashed || q == nil || q.pushdown == nil || !first && (!q.onlyFilters || len(set.outer()) == 0) {
		return s
	}
	return &joinStep{item: s.item, inner: slices.Concat(s.inner, s.keyed, s.joining), after: s.after, fanout: s.fanout}
}

// pushingDown tells the source of a volatile input what its step will test.
func (s *joinStep) pushingDown(set *joinSet, source exec.Source) exec.Source {
	it, inputs := s.item, set.slots()
	own := slices.Concat(s.inner, s.keyed, s.joining)
	if s.hashed && !it.runsAnew() {
		return it.query.pushdown.given(pushdown{conditions: pushable(s.inner, it.slots)}, source)
	} else if s.hashed {
		own = slices.DeleteFunc(own, func(c *expr) bool { return c.refs.meets(inputs.without(it.slots)) })
	}
	ofOthers := slices.DeleteFunc(slices.Clone(set.where), func(c *expr) bool { return slices.Contains(own, c) })
	conditions := slices.Concat(pushable(own, it.slots), set.pushedTo(it, pushable(ofOthers, inputs)))
	return it.given(pushdown{conditions, len(set.outer()) > 0}, source)
}

// given is that of an input's volatile query, or of those among its nested joins that run anew.
func (it *item) given(more pushdown, source exec.Source) exec.Source {
	if it.query != nil {
		more.conditions = it.withoutWitness(more.conditions)
		return it.query.pushdown.given(more, source)
	} else if it.nested == nil {
		return source
	}
	for _, part := range it.nested.items {
		if part.runsAnew() {
			source = part.given(pushdown{it.nested.pushedTo(part, more.conditions), more.repeats}, source)
		}
	}
	return source
}

// withoutWitness is for conditions on a query's own rows, which are never the NULLs of an outer join.
func (it *item) withoutWitness(conditions []pushed) []pushed {
	if it.witness == nil || it.query.outputSlots().has(it.witness.slot) {
		return conditions
	}
	return allThrough(conditions, func(slot int) *expr {
		if slot == it.witness.slot {
			return constantExpr(types.NewBool(true), types.Bool)
		}
		return slotExpr(column, slot, types.Type{})
	})
}

// joinOf plans a block's join, whose rows heed b.pushdown.
func (u *Unit) joinOf(b *block, want request) (rel, outcome) {
	set := b.from
	if b.pushdown == nil {
		return u.join(set, want)
	}
	anyQuery := func(*query) bool { return true }
	passesOn := slices.ContainsFunc(set.items, (*item).runsAnew) || len(set.items) == 1 && set.items[0].hasVolatileQuery(anyQuery)
	for _, it := range set.items {
		if it.query != nil && it.query.pushdown != nil {
			it.pushdown = it.query.pushdown
		} else if passesOn {
			it.pushdown = new(pushdown)
		}
	}
	set, postponed := set.postponable()
	r, got := u.join(set, want)
	joined := r.source
	r.source = func(next exec.Step) exec.Step {
		source, told := joined, *b.pushdown
		b.scope.repeats = b.scope.repeats || told.repeats
		switch {
		case passesOn:
			for _, it := range set.items {
				if len(set.items) == 1 || it.runsAnew() || !it.hasVolatileQuery(anyQuery) { // The hash of any other outlasts a run.
					source = it.pushdown.given(pushdown{set.pushedTo(it, told.conditions), told.repeats}, source)
				}
			}
			source = u.narrowed(source, told.conditions, nil)
		case len(b.scope.outer) > 0:
			source = u.narrowed(source, told.conditions, nil)
		case b.summary != nil:
			source = u.narrowed(source, told.conditions, u.usedOf(set.slots()).union(slots{b.summary.States}))
		default:
			source = u.narrowed(source, told.conditions, u.usedOf(set.slots()))
		}
		return postponed(source)(next)
	}
	return r, got
}

// postponable returns a set that is planned with its volatile conditions, but leaves them to be tested later.
func (set *joinSet) postponable() (_ *joinSet, testing func(exec.Source) exec.Source) {
	rest := &joinSet{items: set.items, where: slices.Clone(set.where)}
	var later []*expr
	for i, c := range set.where {
		if c.volatile {
			passed := *c
			passed.eval = constantExpr(types.NewBool(true), types.Bool).eval
			rest.where[i], later = &passed, append(later, c)
		}
	}
	return rest, func(source exec.Source) exec.Source {
		if later == nil {
			return source
		}
		return exec.Filter(source, allTrue(later))
	}
}

// earlyColumns returns, for each target, its value if a condition on it may be tested on the rows of the join, or else nil.
func (b *block) earlyColumns() []*expr {
	values := valuesOf(b.targets)
	if b.limit != nil || b.hasExcept || b.scope.groupingSets != nil || slices.ContainsFunc(b.locked, (*item).skipsLocked) {
		clear(values)
		return values
	}
	available := b.from.slots().union(b.scope.outer)
	for i, e := range values {
		splitsWindow := func(w *window) bool { return !slices.ContainsFunc(keyValues(w.partition), e.same) }
		switch {
		case e.volatile, !e.refs.within(available),
			b.grouped && !slices.ContainsFunc(b.groupBy, e.same),
			len(b.distinctOn) > 0 && !slices.ContainsFunc(b.distinctOn, e.same),
			slices.ContainsFunc(b.scope.windows, splitsWindow):
			values[i] = nil
		}
	}
	return values
}

// onlyFilters reports whether PostgreSQL would make a volatile block part of its reader's join.
func (b *block) onlyFilters() bool {
	if b.reshapesRows() {
		return false
	}
	return !slices.ContainsFunc(b.targets, func(t binding) bool { return t.value.volatile }) && !slices.ContainsFunc(b.from.items, (*item).runsAnew)
}

// having has a grouped block test the conditions on its other columns before its select list makes any volatile call. PostgreSQL moves
// those into HAVING. It returns the values of such columns, and where their conditions go.
func (u *Unit) having(b *block, r *rel, early []*expr) (late []*expr, told *pushdown) {
	if !b.grouped || b.limit != nil || b.hasExcept || b.scope.groupingSets != nil || len(b.distinctOn)+len(b.scope.windows)+len(b.scope.sets) > 0 {
		return nil, nil
	}
	late, told = valuesOf(b.targets), new(pushdown)
	for i, e := range late {
		if early[i] != nil || !e.effectless() {
			late[i] = nil
		}
	}
	groups := r.source
	r.source = func(next exec.Step) exec.Step { return u.narrowed(groups, told.conditions, nil)(next) }
	return late, told
}

// takeHaving has a block's query hand on the conditions for having.
func (b *block) takeHaving(q *query, late []*expr, having *pushdown) {
	told, source, values := q.pushdown, q.source, q.computedBy(late)
	q.source = func(next exec.Step) exec.Step {
		conditions := slices.DeleteFunc(slices.Clone(told.conditions), func(p pushed) bool {
			return b.isBarrier && !p.ofColumn || p.varies && len(b.scope.outer) > 0 // That is the condition of a lateral join.
		})
		conditions = allThrough(conditions, func(slot int) *expr { return values[slot] })
		return having.given(pushdown{conditions: conditions}, source)(next)
	}
}

// computedBy returns the values of the slots of some columns, and of their failures. Any other column is nil in the list.
func (q *query) computedBy(columns []*expr) map[int]*expr {
	values := map[int]*expr{}
	for i, e := range columns {
		values[q.first+i] = e
	}
	for _, kept := range q.failures {
		if e := columns[kept.column]; e != nil {
			values[q.first+kept.column] = compose("keep failure", e.typ, exec.KeepingFailure(e.eval, kept.slot), e)
			values[kept.slot] = slotExpr(variable, kept.slot, types.Text)
		}
	}
	return values
}

// takePushdown has a block's query hand on the conditions on its early columns.
func (b *block) takePushdown(q *query, early []*expr) {
	told, source, values := new(pushdown), q.source, q.computedBy(early)
	q.pushdown, q.source = told, func(next exec.Step) exec.Step {
		conditions := slices.DeleteFunc(slices.Clone(told.conditions), func(p pushed) bool { return b.isBarrier && !p.ofColumn })
		conditions = allThrough(conditions, func(slot int) *expr { return values[slot] })
		for i, p := range conditions {
			if p.reads.meets(b.scope.outer) {
				conditions[i] = pushed{test: p.test, reads: p.reads.without(b.scope.outer), varies: true}
			}
		}
		return b.pushdown.given(pushdown{conditions, told.repeats}, source)(next)
	}
}

// armOf is conform for an arm of a set operation, whose rows heed whole.pushdown.
func (u *Unit) armOf(whole, arm *query) exec.Source {
	values := u.conformed(arm, whole)
	source := exec.Project(arm.source, whole.first, evalsOf(values))
	told := whole.pushdown
	if told == nil {
		return source
	}
	return func(next exec.Step) exec.Step {
		switch {
		case arm.pushdown != nil:
			conditions := allThrough(told.conditions, func(slot int) *expr { return values[slot-whole.first] })
			return arm.pushdown.given(pushdown{conditions, told.repeats}, source)(next)
		case len(arm.outer) > 0:
			return source(next)
		case arm.volatile && len(told.conditions) == 0: // An EXCEPT, whose rows are kept even without a key.
			return (&exec.Hash{Input: source, Slots: whole.outputSlots()}).Source(&u.Layout)(next)
		}
		return u.narrowed(source, told.conditions, whole.outputSlots())(next)
	}
}
