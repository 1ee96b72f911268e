package conflict

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

const (
	start        = clock.Timestamp(100)
	rowsPerTable = 24
)

// model is every write that was ever made, in order. It forgets nothing.
type model []recent.Row

func (m model) valueAt(key keys.Key, at clock.Timestamp) []byte {
	for _, w := range slices.Backward(m) {
		if w.Version <= at && bytes.Equal(w.Key, key) {
			return w.Value
		}
	}
	return nil
}

// world gives a History and a model the same random writes.
type world struct {
	*rand.Rand
	history       *History
	model         model
	now           time.Duration
	last, durable clock.Timestamp
}

func rowKey(table keys.Table, row int) keys.Key {
	return append(keys.Append(nil, table, []byte{byte(row / 4)}), byte(row%4))
}

func (w *world) table() keys.Table { return keys.FirstUserTable + keys.Table(w.IntN(2)*w.IntN(3)) }

func (w *world) columns() keys.ColumnMask {
	return []keys.ColumnMask{keys.Whole, keys.NoColumns, keys.Column(0), keys.Column(1), keys.Column(1), keys.Column(2).Union(keys.Column(0))}[w.IntN(6)]
}

func (w *world) step() {
	w.last += clock.Timestamp(1 + w.IntN(3))
	write := keys.Write{Op: keys.Delete, Key: rowKey(w.table(), w.IntN(rowsPerTable))}
	if w.IntN(4) > 0 {
		write.Op, write.Value = keys.Update, []byte{byte(w.IntN(6))}
	}
	// Filters look at column 0, which is the value. The other columns are only said to change.
	if old := w.model.valueAt(write.Key, w.last); old != nil && write.Value != nil {
		if write.Changed = w.columns(); !write.Changed.Meets(keys.Column(0)) {
			write.Value = old
		}
	}
	c := commitlog.Commit{Timestamp: w.last, Writes: []keys.Write{write}}
	if w.IntN(4) == 0 || !w.history.Trail(&c, wire.Append(nil, &c)) {
		w.history.Add(write, w.last)
	}
	if w.IntN(3) == 0 {
		if work := w.history.HandOff(w.IntN(60)); work != nil && w.IntN(2) == 0 { // It may never be done.
			go work()
		}
	}
	w.model = append(w.model, recent.Row{Key: write.Key, Version: w.last, Value: write.Value, Changed: write.Changed})
	w.now += time.Duration(w.IntN(400)) * time.Millisecond
	w.durable = max(w.durable, w.last-clock.Timestamp(w.IntN(400)))
	w.history.Age(w.now, w.durable)
}

// snapshot is mostly recent, and now and then from before the history's start.
func (w *world) snapshot() clock.Timestamp {
	return w.last - clock.Timestamp(w.IntN(1<<w.IntN(10)))
}

// scan reads a random predicate from the model.
func (w *world) scan(asOf clock.Timestamp) *Predicate {
	table, from := w.table(), w.IntN(rowsPerTable)
	p := &Predicate{Span: keys.Span{Table: table}, Used: w.columns()}
	switch first := rowKey(table, from); w.IntN(3) {
	case 0:
		p.Span.Start, p.Span.End = first.Columns(), rowKey(table, from+w.IntN(8)).Columns()
	case 1:
		p.Span.Start, p.Span.End = first.Columns()[:1], keys.PrefixEnd(first.Columns()[:1])
		p.Span.Narrow, p.Span.Bucket = true, first.Bucket()
	}
	if w.IntN(2) == 0 {
		return p
	}
	wanted := byte(w.IntN(6))
	p.Used = p.Used.Union(keys.Column(0))
	p.Match = func(_ keys.Key, value []byte) bool { return value[0] == wanted }
	for row := range rowsPerTable {
		if key := rowKey(table, row); p.Span.Contains(key) && matches(p, key, w.model.valueAt(key, asOf)) {
			p.Matched = append(p.Matched, recent.Row{Key: key})
		}
	}
	return p
}

func matches(p *Predicate, key keys.Key, value []byte) bool {
	return value != nil && p.Match(key, value)
}

// judge compares a verdict with the model's. TooOld may stand for either, but only below what is durable.
func (w *world) judge(t *testing.T, got Verdict, changed bool, asOf clock.Timestamp) {
	t.Helper()
	switch {
	case got == TooOld && asOf >= max(start, w.durable):
		t.Fatalf("a read as of %d is too old, although only %d is durable", asOf, w.durable)
	case got == Commit && asOf < start:
		t.Fatalf("a read as of %d passed, from before the history's start", asOf)
	case got != TooOld && changed != (got == Conflict):
		t.Fatalf("the verdict as of %d is %v, where the model says that changed is %v", asOf, got, changed)
	}
}

func TestVerdictsAgreeWithAModel(t *testing.T) {
	var ofKeys, ofSpans [TooOld + 1]int
	for seed := range uint64(40) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), history: NewHistory(start, 0), last: start}
		for range 500 {
			w.step()
			key, asOf := rowKey(w.table(), w.IntN(rowsPerTable)), w.snapshot()
			used, written, changed := w.columns(), false, false
			for _, r := range w.model {
				if r.Version > asOf && bytes.Equal(r.Key, key) {
					written, changed = true, changed || r.Changed.Meets(used)
				}
			}
			newest, got := w.history.CheckKey(key, key.Hash(), asOf, used)
			if w.judge(t, got, changed, asOf); got != TooOld && written && newest.Changed.Meets(used) != changed {
				t.Fatalf("seed %d: the newest version of %x belies the verdict", seed, key)
			}
			if got != TooOld && written && !bytes.Equal(newest.Value, w.model.valueAt(key, w.last)) {
				t.Fatalf("seed %d: the verdict on %x came with a version that is not the newest", seed, key)
			}
			ofKeys[got]++

			p := w.scan(asOf)
			got = w.history.CheckSpan(p, asOf)
			w.judge(t, got, slices.ContainsFunc(w.model, func(r recent.Row) bool {
				if r.Version <= asOf || !p.Span.Contains(r.Key) || !r.Changed.Meets(p.Used) {
					return false
				}
				return p.Match == nil || matches(p, r.Key, r.Value) || matches(p, r.Key, w.model.valueAt(r.Key, asOf))
			}), asOf)
			ofSpans[got]++
		}
	}
	if slices.Min(ofKeys[:]) < 500 || slices.Min(ofSpans[:]) < 500 {
		t.Errorf("some verdict was hardly tried: %v of keys, and %v of spans", ofKeys, ofSpans)
	}
}

func TestOnlyALookUpWaitsForTheGoroutineThatIndexes(t *testing.T) {
	h, key := NewHistory(0, 0), keys.Append(nil, keys.FirstUserTable, []byte{1})
	trail := func(ts clock.Timestamp) {
		c := commitlog.Commit{Timestamp: ts, Writes: []keys.Write{{Op: keys.Insert, Key: key, Value: []byte{byte(ts)}}}}
		h.Trail(&c, wire.Append(nil, &c))
	}
	trail(1)
	work := h.HandOff(0)
	handed := h.trail.handed
	handed.underWay.Store(true)
	trail(2)
	h.Age(time.Minute, 2)
	if h.HandOff(0) != nil || h.trail.handed != handed {
		t.Fatal("the generation was taken back from a goroutine that was at work on it")
	}
	if row, _ := h.Newer(key, key.Hash(), 0); row.Version != 2 {
		t.Errorf("the newest version is %d", row.Version)
	}
	work()
}

func TestHistoryOfTablesThatComeAndGoStaysBounded(t *testing.T) {
	const tables = 2 * maxForgotten / 100
	h := NewHistory(0, 0)
	keyOf := func(table, row int) keys.Key {
		return keys.Append(nil, keys.FirstUserTable+keys.Table(table), []byte{byte(row)})
	}
	for table := range tables {
		for row := range 256 {
			h.Add(keys.Write{Key: keyOf(table, row)}, clock.Timestamp(table+1))
		}
		h.Age(time.Duration(table+1)*time.Minute, clock.Timestamp(table+1))
	}
	if len(h.forgotten) > maxForgotten {
		t.Errorf("it tells %d partitions apart", len(h.forgotten))
	}
	for table := range int(h.Horizon()) {
		if h.CoversKey(keyOf(table, 1), clock.Timestamp(table)) {
			t.Fatalf("it claims to remember the write to table %d", table)
		}
	}
}
