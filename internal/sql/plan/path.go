package plan

import (
	"math"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// The planner's guesses of how many rows a read finds. They need only rank the choices.
const (
	tableRows  = 1e6
	rangeRows  = 1e4
	prefixRows = 22
	listLength = 5
	// Each further column of a prefix keeps columnShare of the rows, and a bound on the next boundShare.
	// Each step gains more than indexPenalty costs, so an index that uses more of the conditions wins.
	columnShare, boundShare = 0.3, 0.55
	// indexPenalty is the cost of reading a row through an index, beside reading it directly.
	indexPenalty = 1.5
)

// path is one way to read a table.
type path struct {
	item  *item
	index *catalog.Index
	// columns are those of the key or the index.
	columns []sortKey
	// answered has what the query asks for and the index has computed beforehand.
	answered []*expr
	equal    []fact
	// lists has the members of equal that are IN, those of one condition together.
	lists [][]int
	// nulls has the members of equal that are IS NULL.
	nulls     []int
	low, high *fact
	byCTID    bool
	// search is set on the path through an inverted index, which has no columns.
	search *containment
	// pruner is set for a partitioned table.
	pruner *path
	// summary is set if the stores may reduce the rows.
	summary *exec.Summary
	// unordered says that the stores are to reduce the rows, which may then come in any order.
	unordered bool
	// arms are set on the path for an OR, which has no columns of its own. There is one for each of its terms.
	arms  []*path
	terms []*expr

	rows, cost float64
	outcome
	reverse bool
}

// request is what a query would like of the rows of its join.
type request struct {
	order []sortKey
	// group asks that rows which agree in these come together.
	group []*expr
	// expect is set if the query will stop early.
	expect func(*exec.Frame) int
	locked []*item
	// filteredLater says that further conditions will be tested before the rows are locked.
	filteredLater bool
	// summarized is the block, if all of its join's rows go straight into one exec.Group.
	summarized *block
	// existence says that only whether there is a row matters.
	existence bool
}

// outcome says which parts of a request were met.
type outcome struct{ ordered, clustered, locked bool }

// bestPath picks the key or index that fits the conditions best.
func (u *Unit) bestPath(it *item, conditions []*expr, want request) (best *path) {
	for _, p := range u.paths(it, conditions, want) {
		// Without statistics, ranges may be most of the table.
		if best == nil || p.beats(best) && !slices.ContainsFunc(p.arms, func(arm *path) bool { return len(arm.equal) == len(arm.nulls) }) {
			best = p
		}
	}
	return best
}

// factsOf returns what conditions say of the item's columns.
func (it *item) factsOf(conditions []*expr) (facts []fact) {
	for _, derive := range []func(*expr) []fact{factsOf, impliedFacts} {
		for _, c := range conditions {
			facts = append(facts, slices.DeleteFunc(derive(c), func(f fact) bool { return f.value.refs.meets(it.slots) })...)
		}
	}
	return append(facts, it.inherited...)
}

// paths returns the ways to read a table, beginning with its primary key.
func (u *Unit) paths(it *item, conditions []*expr, want request) []*path {
	facts := it.factsOf(conditions)
	if len(it.stale) > 0 { // Keys and indexes have the stored values.
		facts, want.order, want.group = slices.DeleteFunc(facts, func(f fact) bool { return f.subject.refs.meets(it.stale) }), nil, nil
	}
	primary := &path{item: it}
	for _, i := range it.paths().Key {
		primary.columns = append(primary.columns, sortKey{value: it.column(i)})
	}
	primary.fit(facts, want)
	all := []*path{primary}
	if p := it.ctidPath(facts); p != nil {
		all = append(all, p)
	}
	for _, index := range it.paths().Indexes {
		if !index.Exists() || index.Stale || !index.HasEntries() {
			continue
		}
		values, where := u.indexExprs(it.table, index, it.row)
		if refsOf(where).meets(it.stale) || slices.ContainsFunc(where, func(w *expr) bool { return !slices.ContainsFunc(conditions, w.impliedBy) }) {
			continue
		}
		if index.IsInverted() {
			all = append(all, u.invertedPaths(it, index, values, conditions)...)
			continue
		}
		p := &path{item: it, index: index, answered: slices.Clip(where)}
		for i, value := range values {
			p.columns = append(p.columns, sortKey{value, index.Columns[i].Order})
			if value.unkeyed().kind != column && (asksFor(value, facts, want) || asksFor(value.unkeyed(), facts, want)) {
				p.answered = append(p.answered, value)
			}
		}
		p.fit(facts, want)
		if where != nil {
			p.cost /= 2 * indexPenalty
		}
		if !index.Sparse || len(p.facts()) > 0 {
			all = append(all, p)
		}
	}
	if it.table.Partitioning != nil {
		pruner := it.pruner(facts)
		for _, p := range all {
			p.pruner = pruner
		}
	}
	for _, c := range conditions {
		if union := u.unionPath(it, c, conditions); union != nil {
			return append(all, union)
		}
	}
	return all
}

// asksFor reports whether a query tests, orders or groups by a value.
func asksFor(value *expr, facts []fact, want request) bool {
	return slices.ContainsFunc(facts, func(f fact) bool { return f.subject.same(value) }) ||
		slices.ContainsFunc(want.order, func(key sortKey) bool { return key.value.same(value) }) ||
		slices.ContainsFunc(want.group, value.same)
}

// impliedBy recognises the plain cases in which a condition guarantees a partial index's.
func (e *expr) impliedBy(condition *expr) bool {
	return e.same(condition) || e.op == "is not null" && condition.kind == comparison && slices.ContainsFunc(condition.args, e.args[0].same)
}

func (p *path) point() bool {
	return len(p.equal) > 0 && len(p.equal)-len(p.nulls) == len(p.columns) && (p.index == nil || p.index.Unique) && !p.scattered()
}

// isScan reports whether the path goes through a range of the table's own rows.
func (p *path) isScan() bool { return p.index == nil && p.arms == nil && !p.point() }

func (p *path) one() bool { return p.point() && p.lists == nil }

// followsOuterRow reports whether the path looks up a primary key that starts with a value of an outer row.
func (p *path) followsOuterRow() bool {
	return p.index == nil && p.lists == nil && !p.byCTID && slices.ContainsFunc(p.equal, func(f fact) bool { return len(f.value.refs) > 0 })
}

// fit uses as many facts as the columns allow, and estimates the result.
func (p *path) fit(facts []fact, want request) {
	for _, c := range p.columns {
		if c.value.keyer != nil {
			facts = slices.Concat(facts, keyedFacts(facts, c.value))
		}
		find := func(ops ...string) *fact {
			if i := slices.IndexFunc(facts, func(f fact) bool { return slices.Contains(ops, f.op) && f.subject.same(c.value) }); i >= 0 {
				return &facts[i]
			}
			return nil
		}
		f := find("=")
		if f == nil {
			if f = find("in"); f != nil {
				p.addToList(f.source)
			}
		}
		if f == nil && p.index != nil && !p.index.Sparse {
			if f = find("is null"); f != nil {
				p.nulls = append(p.nulls, len(p.equal))
			}
		}
		if f == nil {
			p.low, p.high = find(">", ">="), find("<", "<=")
			break
		}
		p.equal = append(p.equal, *f)
	}
	p.estimate()
	p.ordered = len(want.order) > 0 && p.provides(want.order)
	p.clustered = len(want.group) > 0 && p.clusters(want.group)
	if p.item.skipsLocked() && p.split().MayMerge() { // What is read ahead would conflict with those who take the next rows.
		p.ordered, p.clustered = false, false
	}
	if p.ordered && want.expect != nil {
		p.rows = min(p.rows, p.rows/1000+prefixRows-1)
	}
	p.cost = p.rows
	if p.index != nil {
		p.cost *= indexPenalty
	}
	if p.ordered || p.clustered {
		p.cost *= 0.9
	}
}

// addToList notes that the next member of equal is an IN that comes from source.
func (p *path) addToList(source *expr) {
	i := slices.IndexFunc(p.lists, func(list []int) bool { return p.equal[list[0]].source == source })
	if i < 0 {
		i, p.lists = len(p.lists), append(p.lists, nil)
	}
	p.lists[i] = append(p.lists[i], len(p.equal))
}

// beats ranks two paths to one table. A whole key bounds the rows read, where a prefix only suggests it.
func (p *path) beats(other *path) bool {
	total := func(p *path) float64 {
		if p.point() {
			return p.cost
		}
		return p.cost + scanCost
	}
	return total(p) < total(other)
}

func (p *path) estimate() {
	bounded := p.low != nil || p.high != nil
	switch {
	case p.point():
		p.rows = 1
	case len(p.equal) > 0 && len(p.equal) == len(p.nulls):
		// NULL is often the commonest value of a column.
		p.rows = 20 * rangeRows
		if bounded {
			p.rows = rangeRows
		}
	case len(p.equal) > 0:
		p.rows = prefixRows * math.Pow(columnShare, float64(len(p.equal)-1))
		if bounded {
			p.rows *= boundShare
		}
	case p.low != nil && p.high != nil:
		p.rows = rangeRows
	case bounded:
		p.rows = 10 * rangeRows
	default:
		p.rows = tableRows
	}
	if p.lists != nil {
		p.rows *= listLength
	}
}

// varying splits the columns into those that an equality fixes, and the rest, by which rows are ordered.
func (p *path) varying() (fixed []*expr, rest []sortKey) {
	for i, c := range p.columns {
		if i < len(p.equal) && p.equal[i].op != "in" {
			fixed = append(fixed, c.value.unkeyed())
		} else {
			rest = append(rest, c)
		}
	}
	// A unique index's entries lack the row's key, by which those of several partitions would have to be merged.
	if p.index != nil && !(p.index.Unique && p.scattered()) {
		for _, i := range p.item.paths().Key {
			if c := p.item.column(i); !slices.ContainsFunc(fixed, c.same) {
				rest = append(rest, sortKey{value: c})
			}
		}
	}
	return fixed, rest
}

// provides reports whether the path can give rows in this order, and if so sets its direction.
func (p *path) provides(order []sortKey) bool {
	fixed, rest := p.varying()
	matched, reverse := 0, false
	for _, key := range order {
		if slices.ContainsFunc(fixed, key.value.unkeyed().same) {
			continue
		}
		if matched == len(rest) || !rest[matched].value.same(key.value) {
			return false
		}
		have := rest[matched]
		if matched == 0 {
			reverse = have.Descending != key.Descending
		}
		neverNull := have.value.kind == column && p.item.table.Columns[have.value.slot-p.item.row].NotNull
		if (have.Descending != key.Descending) != reverse || !neverNull && (have.NullsFirst != key.NullsFirst) != reverse {
			return false
		}
		matched++
	}
	p.reverse = reverse
	return true
}

// clusters reports whether rows that agree in the keys come together.
func (p *path) clusters(keys []*expr) bool {
	fixed, rest := p.varying()
	for _, c := range rest {
		if !slices.ContainsFunc(keys, c.value.unkeyed().same) {
			break
		}
		fixed = append(fixed, c.value.unkeyed())
	}
	return !slices.ContainsFunc(keys, func(key *expr) bool { return !slices.ContainsFunc(fixed, key.same) })
}

func (p *path) facts() []fact {
	used := slices.Clone(p.equal)
	for _, bound := range []*fact{p.low, p.high} {
		if bound != nil {
			used = append(used, *bound)
		}
	}
	return used
}

// residual returns the conditions that the path does not enforce.
func (p *path) residual(conditions []*expr) []*expr {
	used := p.facts()
	return slices.DeleteFunc(slices.Clone(conditions), func(c *expr) bool { return enforces(used, c) })
}

// values returns those of the equalities.
func (p *path) values() (all []*expr) {
	for _, f := range p.equal {
		all = append(all, f.value)
	}
	return all
}

// bareAccess compiles which keys the path reads.
func (u *Unit) bareAccess(p *path) *exec.Access {
	it := p.item
	a := &exec.Access{Table: it.table, Index: p.index, Row: it.row, Lists: p.lists, Nulls: p.nulls, Reverse: p.reverse, Scratch: u.NewSlots(len(p.equal))}
	for _, c := range p.columns {
		a.Orders = append(a.Orders, c.Order)
	}
	a.Equal, a.ByCTID = evalsOf(p.values()), p.byCTID
	if s := p.search; s != nil {
		a.Contains, a.Column, a.Equal, a.Orders, a.Scratch = true, s.column, []exec.Expr{s.value.eval}, []types.Order{{}}, u.NewSlots(1)
	}
	if p.low != nil {
		a.Low = exec.Bound{Value: p.low.value.eval, Inclusive: p.low.op == ">="}
	}
	if p.high != nil {
		a.High = exec.Bound{Value: p.high.value.eval, Inclusive: p.high.op == "<="}
	}
	return a
}

// access compiles the path. Every expression that reads the table must have been compiled.
func (u *Unit) access(p *path, residual []*expr) (*exec.Access, rel) {
	it := p.item
	if p.index != nil {
		u.needToCall(p.answered)
	}
	a, values := u.bareAccess(p), p.values()
	rows := a.Rows
	refresh := u.refreshing(it.table, it.row, u.usedOf(it.stale), it.isTarget)
	if refresh != nil {
		rows = exec.Filter(rows, refresh)
	}
	for _, slot := range it.slots {
		a.Want = append(a.Want, u.used[slot])
	}
	a.Use, a.Summary = it.table.UseOf(a.Want), p.summary
	a.Use.OfTarget = it.isTarget
	if it.access = a; it.skipsLocked() {
		a.Skips = &it.lock
	}
	r := rel{source: rows, rows: p.rows, one: p.one()}
	if p.pruner != nil {
		u.splitAccess(a, p, residual)
		r.explain = p.describeSplit(a.Split, residual)
	} else if r.explain = p.describe(residual); !p.point() {
		a.Sieve = u.sieveOf(p, residual)
	}
	r.explain = u.noteIdleIndexes(r.explain, p, residual)
	if p.one() && !p.byCTID {
		u.noteLookup(a.ID(), a.Router(), a.Orders, values)
	}
	if p.one() && !p.byCTID && len(p.nulls) == 0 && refresh == nil && a.Skips == nil {
		r = r.does(readingPoint(it, a, values))
	}
	if p.summary != nil && u.Statistics != nil && u.Statistics.Used {
		r.explain.label = "Parallel " + r.explain.label
	}
	if r.lead = u.leadOf(p, a); refresh != nil || it.lock.Mode.Locks() {
		return a, u.measured(r).filter(residual)
	}
	kept := u.usedOf(it.slots)
	if p.summary != nil {
		kept = kept.union(slots{p.summary.States})
	}
	return a, u.filterForecasting(u.measured(r), kept, residual)
}
