package exec

import (
	"bytes"
	"slices"
	"sort"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Split is what an Access of a partitioned table has beside any other. The table is planned once, by a key or an index
// that all its partitions have, and the partitions are chosen each time that it is read.
type Split struct {
	*Partitions
	// Parts has the Access as it is for each partition.
	Parts []Access
	// Router is set if the equalities name one partition. Otherwise Pruner has the conditions on the partition key, as
	// if that were an index.
	Router *Router
	Pruner *Access
	// Ordered says that the rows are wanted in the order of the key or index. InOrder says that they have it if the
	// partitions but the default one are read in turn, which is from the last if Backward.
	Ordered, InOrder, Backward bool
}

// MayMerge reports whether rows may be read ahead of those that are wanted.
func (s *Split) MayMerge() bool {
	return s != nil && s.Router == nil && s.Ordered && (!s.InOrder || s.Default != NoPartition)
}

// keyOf returns the key, or the start of the keys, for the values of the equalities. It is nil if no partition takes those.
func (a *Access) keyOf(r *Run, dst []byte, values []types.Value) keys.Key {
	if a.ByCTID {
		return values[0].AppendRowKey(dst, a.Table.ID)
	}
	return a.Router().appendKey(r, dst, a.ID(), a.Orders, values)
}

// Router returns that of the Split, if there is one.
func (a *Access) Router() *Router {
	if a.Split == nil {
		return nil
	}
	return a.Split.Router
}

// partOf returns the Access for the partition that has a key. Table.own refuses a key that none has.
func (a *Access) partOf(key keys.Key) *Access {
	if a.Split == nil || len(key) < keys.HeaderLen {
		return a
	}
	return &a.Split.Parts[a.Split.places[key.Table()]]
}

// Prune returns the places, in order, of the partitions that may have rows which meet the conditions.
func (s *Split) Prune(f *Frame) (places []int) {
	a := s.Pruner
	// A row with a NULL in its partition key is in no range, wherever its encoding lies.
	tested := len(a.Equal) - len(a.Nulls)
	if a.Low.Value != nil || a.High.Value != nil {
		tested++
	}
	needsDefault := false
	a.eachPrefix(f, func(prefix keys.Key) bool {
		f.Tick()
		span, _, _, ok := a.span(f, prefix)
		if span.End == nil {
			span.End = catalog.BeyondKeys
		}
		covered := false
		if ok && (s.Strategy == catalog.ByList || a.Nulls == nil) {
			places, covered = s.appendWithin(places, span.Start, span.End)
		}
		needsDefault = needsDefault || ok && (!covered || tested < len(s.Columns) && s.Strategy == catalog.ByRange)
		return true
	})
	if f.Spend(len(places)); needsDefault && s.Default != NoPartition {
		places = append(places, s.Default)
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// scan is Frame.readSpan with the Access's filter, through all the partitions that may have keys in the span.
func (a *Access) scan(f *Frame, prefix keys.Key, span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) bool) bool {
	s := a.Split
	if s == nil || s.Router != nil {
		return a.partOf(prefix).scanOne(f, span, opts, visit)
	}
	places := s.Prune(f)
	hasDefault := len(places) > 0 && places[len(places)-1] == s.Default
	var runs [][]int
	switch {
	case !s.Ordered || len(places) < 2 || s.InOrder && !hasDefault:
		runs = [][]int{places}
	case s.InOrder:
		runs = [][]int{places[:len(places)-1], places[len(places)-1:]}
	default:
		runs = slices.Collect(slices.Chunk(places, 1))
	}
	if s.Backward {
		slices.Reverse(runs[0])
	}
	if len(runs) > 1 {
		return (&merge{Split: s, span: span, opts: opts}).run(f, runs, visit)
	}
	for count := 1; len(places) > 0; count = partitionsAtOnce { // The first often has all that is wanted.
		some := places[:min(len(places), count)]
		if places = places[len(some):]; !s.scanInTurn(f, some, span, opts, visit) {
			return false
		}
	}
	return true
}

// partitionsAtOnce bounds those that are fetched in vain, if an earlier one has all the rows that are wanted.
const partitionsAtOnce = 32

// scanInTurn reads one partition after another. If the span lies in one bucket, and another node has that, each would be a round trip,
// though most may have nothing. So their first pages are fetched together.
func (s *Split) scanInTurn(f *Frame, places []int, span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) bool) bool {
	if span.Narrow && len(places) > 2 && opts.Summarizer == nil && f.Shortcuts.Takes(Forecasts) {
		if r := f.Tx.Resources(); r != nil && !r.HasBucket(span.Bucket) {
			c, spans := forecaster{forecast: r.NewForecast()}, slices.Repeat([]keys.Span{span}, len(places))
			defer c.drop(f)
			for i, place := range places {
				spans[i].Table = s.Parts[place].ID()
			}
			f.Check(c.forecast.Scans(spans, txn.ScanOptions{Reverse: opts.Reverse, Expect: opts.Expect}, func([]byte) {}))
			c.charged = c.forecast.Bytes()
			f.charge(c.charged)
		}
	}
	return !slices.ContainsFunc(places, func(place int) bool { return !s.Parts[place].scanOne(f, span, opts, visit) })
}

// scanOne is scan for an Access without a Split.
func (a *Access) scanOne(f *Frame, span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) bool) bool {
	if span.Table = a.ID(); a.Index == nil {
		opts.Use = a.Use
	}
	if a.Sieve != nil {
		a.Sieve.apply(f, &opts)
	}
	if s, ok := opts.Summarizer.(*summarizing); ok {
		s.table, s.states = a.Table, types.Null
	}
	return f.readSpan(span, opts, visit)
}

// merge reads one span of several runs of partitions, in the order of the keys' columns. A scan cannot be left open, so
// each run is read a batch at a time.
type merge struct {
	*Split
	span keys.Span
	opts txn.ScanOptions
	// runBytes bounds the batch of each run.
	runBytes int
}

// mergeRun is how far a merge has come in partitions whose rows are in order if they are read in turn.
type mergeRun struct {
	// rest is what has yet to be read of the first of places.
	places []int
	rest   keys.Span
	rows   []storedRow
	batch  int
}

func (m *merge) run(f *Frame, runs [][]int, visit func(keys.Key, []byte) bool) bool {
	m.runBytes = f.Shortcuts.BatchBytes / len(runs)
	// waiting has the runs that have rows, with the next row's last.
	var waiting []*mergeRun
	wait := func(r *mergeRun) {
		if m.refill(f, r); len(r.rows) > 0 {
			f.Spend(len(waiting))
			waiting = slices.Insert(waiting, sort.Search(len(waiting), func(i int) bool { return m.precedes(waiting[i], r) }), r)
		}
	}
	for _, places := range runs {
		wait(&mergeRun{places: places, rest: m.span, batch: f.firstBatchOf(m.opts)})
	}
	for len(waiting) > 0 {
		r := waiting[len(waiting)-1]
		if !visit(r.rows[0].key, r.rows[0].value) {
			return false
		}
		waiting, r.rows = waiting[:len(waiting)-1], r.rows[1:]
		wait(r)
	}
	return true
}

func (m *merge) precedes(a, b *mergeRun) bool {
	return bytes.Compare(a.rows[0].key.Columns(), b.rows[0].key.Columns()) < 0 != m.opts.Reverse
}

// refill leaves a run without rows only at its end.
func (m *merge) refill(f *Frame, r *mergeRun) {
	for len(r.rows) == 0 && len(r.places) > 0 {
		opts, size := m.opts, 0
		opts.Expect = r.batch
		ended := m.Parts[r.places[0]].scanOne(f, r.rest, opts, func(key keys.Key, value []byte) bool {
			r.rows, size = append(r.rows, storedRow{key, value}), size+len(key)+len(value)
			return len(r.rows) < r.batch && size < m.runBytes
		})
		if ended {
			r.places, r.rest = r.places[1:], m.span
			continue
		}
		if last := r.rows[len(r.rows)-1].key.Columns(); opts.Reverse {
			r.rest.End = last
		} else {
			r.rest.Start = append(slices.Clip(last), 0)
		}
		r.batch = min(4*len(r.rows), f.Shortcuts.MaxBatch)
	}
}

func (r *Run) firstBatchOf(opts txn.ScanOptions) int {
	if opts.Expect > 0 {
		return min(opts.Expect, r.Shortcuts.MaxBatch)
	}
	return r.Shortcuts.FirstBatch
}
