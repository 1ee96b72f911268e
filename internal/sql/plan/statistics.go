package plan

import (
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"tidewater/internal/base/recent"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Statistics lets a unit plan one run of a client's query by samples of its tables, and by the values of its parameters.
// A plan that is kept never has any, so it is the same at every node, as reruns and calls need.
type Statistics struct {
	Run    *exec.Run
	Params []types.Value
	From   txn.Resources
	// Matter is set if some run might read many rows by the plan that is kept, and Used if this one would.
	Matter, Used bool

	tables map[*item]*tableStatistics
	// switches are those of the correlated subqueries so far.
	switches []*lookupsOrHash
}

// sampledPartitions bounds those of one table that are sampled for a query.
const sampledPartitions = 4

// tableStatistics estimates by trying expressions on a sample of one input of a join.
type tableStatistics struct {
	unit *Unit
	porter
	// rows is about how many the table has, in so many partitions that are not pruned.
	rows, partitions float64
	parts            []sampledPart
	sampled          int
	// hopeful is set while what is too rare for the sample is taken to be one row.
	hopeful bool

	passing map[test]*big.Int
	spreads map[string]spread
}

type sampledPart struct {
	table *exec.Table
	rows  []recent.Row
}

// test is a condition, or one of its facts.
type test struct {
	source, subject *expr
	op              string
}

// spread tells of the values of some expressions.
type spread struct {
	distinct float64
	// commonest is about how many rows have the value that most have, or 0 if the sample cannot tell.
	commonest float64
}

// trial runs work that may fail, in a frame that has only the parameters.
func (u *Unit) trial(work func(f *exec.Frame)) (ok bool) {
	return fail.Try(func() {
		f := u.Statistics.Run.TrialFrame(&u.Layout)
		for i, param := range u.Params[:min(len(u.Params), len(u.Statistics.Params))] {
			f.Slots[param.Slot] = u.Statistics.Params[i]
		}
		work(f)
	}) == nil
}

// statisticsOf samples a table, or some of the partitions that the conditions leave of it.
func (u *Unit) statisticsOf(it *item, set *joinSet) *tableStatistics {
	t := &tableStatistics{unit: u, porter: porter{it, set.slots()}, passing: map[test]*big.Int{}, spreads: map[string]spread{}}
	tables := []*exec.Table{it.table}
	if it.table.Partitions() != nil {
		tables = u.unpruned(it, set)
	}
	count := min(len(tables), sampledPartitions)
	for i := range count {
		table := tables[(2*i+1)*len(tables)/(2*count)]
		sample := u.Statistics.From.Sample(table.ID)
		if sample == nil {
			return nil
		}
		t.parts, t.sampled = append(t.parts, sampledPart{table, sample.Rows}), t.sampled+len(sample.Rows)
		t.rows += sample.Total * float64(len(tables)) / float64(count)
	}
	if t.rows, t.partitions = max(t.rows, 1), float64(len(tables)); u.Statistics.tables == nil {
		u.Statistics.tables = map[*item]*tableStatistics{}
	}
	u.Statistics.tables[it] = t
	return t
}

func (u *Unit) unpruned(it *item, set *joinSet) []*exec.Table {
	conditions := set.where
	if it.optional {
		conditions = it.on
	}
	facts := slices.DeleteFunc(it.factsOf(conditions), func(f fact) bool { return !f.isKnown() })
	split := exec.Split{Partitions: it.table.Partitions(), Pruner: u.bareAccess(it.pruner(facts))}
	var left []*exec.Table
	if !u.trial(func(f *exec.Frame) {
		for _, place := range split.Prune(f) {
			left = append(left, split.Tables[place])
		}
	}) {
		return split.Tables
	}
	return left
}

// isKnown reports whether the fact's value can be had before the query runs.
func (f fact) isKnown() bool { return len(f.value.refs) == 0 && f.value.effectless() }

// classify shows the place and the keys of each sampled row that passes a reduction's conditions.
func (t *tableStatistics) classify(r reduction, visit func(place int, keys []byte)) (ok bool) {
	t.unit.paceComparing(t.sampled)
	return t.unit.trial(func(f *exec.Frame) {
		place := 0
		for _, part := range t.parts {
			reducer := r.boundTo(f, part.table).compile()
			for _, row := range part.rows {
				if keys, passes := reducer.Classify(row.Key, row.Value); passes {
					visit(place, keys)
				}
				place++
			}
		}
	})
}

// passes returns the set of the sampled rows that pass a test, or nil if it cannot be tried.
func (t *tableStatistics) passes(id test, condition func() *expr) *big.Int {
	set, known := t.passing[id]
	if known {
		return set
	}
	// A view may hide rows, and the plan must tell no more of those than how the values of one column are spread.
	e := condition()
	if ported, ok := t.port(e); ok && (t.item.views == nil || len(e.refs) == 1 && isPlain(e)) {
		if set = new(big.Int); !t.classify(reduction{where: []portable{ported}}, func(place int, _ []byte) { set.SetBit(set, place, 1) }) {
			set = nil
		}
	}
	t.passing[id] = set
	return set
}

// isPlain reports whether a condition only compares columns.
func isPlain(e *expr) bool {
	compares := e.kind == column || e.kind == comparison || e.kind == membership || e.operation() == testsNull || e.operation() == isNot
	return len(e.refs) == 0 || compares && !slices.ContainsFunc(e.args, func(arg *expr) bool { return !isPlain(arg) })
}

// condition returns one that is true where the fact is. It is only for porting.
func (f fact) condition() *expr {
	switch f.op {
	case "is null":
		return isNull(f.subject, true)
	case "in":
		e := compose("= any", types.Bool, nil, f.subject, f.value)
		e.kind = membership
		return e
	}
	return compared(f.op, []*expr{f.subject, f.value})
}

// estimate gathers tests that all hold.
type estimate struct {
	*tableStatistics
	// common has the sampled rows that pass those which could be tried. A view's table has a set for each column.
	common map[int]*big.Int
	// apart is the share that would pass those if they were independent, and guessed the share that passes the others.
	apart, guessed float64
}

func (t *tableStatistics) estimate() *estimate {
	return &estimate{tableStatistics: t, common: map[int]*big.Int{}, apart: 1, guessed: 1}
}

func countOf(set *big.Int) (count float64) {
	for _, word := range set.Bits() {
		count += float64(bits.OnesCount(uint(word)))
	}
	return count
}

// trustedHits is how many sampled rows it takes to tell a share.
const trustedHits = 2

// add takes the rows that pass a test of some columns, and the facts that the test implies.
func (e *estimate) add(set *big.Int, tested slots, facts []fact) {
	share := 1.0
	for _, f := range facts {
		if (f.op == "=" || f.op == "in") && (set == nil || countOf(set) < trustedHits) {
			share = min(share, e.alternatives(f)/e.spreadOf([]*expr{f.subject}).distinct)
		}
	}
	if set == nil {
		e.guessed *= min(share, selectivity)
		return
	}
	e.apart *= min(share, max(countOf(set), 0.5)/float64(max(e.sampled, 1)))
	column := 0
	if e.item.views != nil {
		column = tested[0]
	}
	if before := e.common[column]; before != nil {
		set = new(big.Int).And(before, set)
	}
	e.common[column] = set
}

func (e *estimate) withFacts(facts []fact) *estimate {
	for _, f := range facts {
		e.add(e.passes(test{f.source, f.subject, f.op}, f.condition), f.subject.refs, []fact{f})
	}
	return e
}

func (e *estimate) withConditions(conditions []*expr) *estimate {
	for _, c := range conditions {
		facts := slices.DeleteFunc(factsOf(c), func(f fact) bool { return f.value.refs.meets(e.item.slots) })
		e.add(e.passes(test{source: c}, func() *expr { return c }), c.refs, facts)
	}
	return e
}

// atMost returns about how many rows pass the tests that could be tried.
func (e *estimate) atMost() float64 {
	share, isRare := 1.0, false
	for _, set := range e.common {
		share, isRare = min(share, max(countOf(set), 1)/float64(max(e.sampled, 1))), isRare || countOf(set) < trustedHits
	}
	if isRare && e.hopeful {
		return 1
	} else if isRare {
		share = min(share, e.apart)
	}
	return e.rows * share
}

// likely returns about how many pass all.
func (e *estimate) likely() float64 { return e.atMost() * e.guessed }

// alternatives returns how many values a fact allows.
func (t *tableStatistics) alternatives(f fact) float64 {
	if f.op != "in" {
		return 1
	}
	count := listLength
	if f.isKnown() {
		t.unit.trial(func(frame *exec.Frame) {
			if list := f.value.eval(frame); !list.IsNull() {
				count = len(list.Array())
			}
		})
	}
	return max(float64(count), f.value.rows)
}

// spreadOf takes expressions that cannot be tried to have as many values as a key's prefix is guessed to.
func (t *tableStatistics) spreadOf(values []*expr) spread {
	var id string
	for _, e := range values {
		if e.kind == column {
			id += fmt.Sprint(e.slot, " ")
		} else {
			id += fmt.Sprintf("%p ", e)
		}
	}
	s, known := t.spreads[id]
	if known {
		return s
	}
	s, counts := spread{distinct: max(t.rows/prefixRows, 1)}, map[string]float64{}
	isHidden := t.item.views != nil && slices.ContainsFunc(values, func(e *expr) bool { return e.kind != column })
	if keys, ok := t.portAll(values); ok && !isHidden && t.classify(reduction{keys: keys}, func(_ int, key []byte) { counts[string(key)]++ }) && len(counts) > 0 {
		var drawn, once, most float64
		for _, count := range counts {
			if drawn, most = drawn+count, max(most, count); count == 1 {
				once++
			}
		}
		// This is the first-order jackknife of Haas and Stokes.
		s.distinct = drawn * float64(len(counts)) / (drawn - once + once*drawn/max(t.rows, drawn))
		if most > 2*trustedHits {
			s.commonest = t.rows * most / drawn
		}
	}
	t.spreads[id] = s
	return s
}

// distinct returns about how many values an expression of any one sampled table has, or 1.
func (s *Statistics) distinct(e *expr) float64 {
	for it, t := range s.tables {
		if len(e.refs) > 0 && e.refs.within(it.slots) {
			return t.spreadOf([]*expr{e}).distinct
		}
	}
	return 1
}
