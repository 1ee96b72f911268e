package adjudicator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

func newHeir(t *testing.T) *Adjudicator {
	a := &Adjudicator{env: actortest.NewEnv(t), board: new(cluster.Board), RowLimits: RowLimitsFor(1 << 20)}
	a.beginRows(1, 0, 100)
	return a
}

func TestHeirLoadsTheTablesThatCallsWrite(t *testing.T) {
	const cards, entries, index, known = keys.FirstUserTable, keys.FirstUserTable + 1, keys.FirstUserTable + 2, keys.FirstUserTable + 3
	a := newHeir(t)
	a.rows.inUse, a.rows.oneIn = map[keys.Table]bool{cards: true, entries: true, known: true}, 1
	write := func(op keys.Op, table keys.Table) keys.Write {
		return keys.Write{Op: op, Key: keys.Append(nil, table, []byte("key")), Value: []byte("value")}
	}
	a.rows.Fill(write(keys.Update, known).Key, []byte("old"), 100)
	writes := []keys.Write{write(keys.Update, cards), write(keys.Insert, entries), write(keys.Insert, index), write(keys.Update, known)}
	out := wire.Encoder(commitlog.NewEntry(0))
	(&commitlog.Commit{Origin: 1, Start: 149, Timestamp: 150, Reruns: 1, Writes: writes}).Fields(&out)
	entry := commitlog.Entry(out.Buffer())
	entry.Close(200)
	a.takeDurable("", &commitlog.Durable{Asked: commitlog.AskDurable{Epoch: 1, After: 100}, Epoch: 1, Through: 200, Entries: []commitlog.Entry{entry}})
	var paid []purpose
	for _, p := range a.rows.paid {
		paid = append(paid, p.purpose)
	}
	if want := []purpose{{rowtable.FilterID{Table: cards}, false}, {rowtable.FilterID{Table: entries}, true}}; !slices.Equal(paid, want) {
		t.Errorf("it scans for %v, and not for %v", paid, want)
	}
}

// BenchmarkHeir follows commits that each update one of many rows and one of a few, and insert a third into a table that has a filter.
func BenchmarkHeir(b *testing.B) {
	const many, few, inserted = keys.FirstUserTable, keys.FirstUserTable + 1, keys.FirstUserTable + 2
	const rows, inEntry, untilEvicting = 3_000_000, 600, 2_000_000
	a := &Adjudicator{env: actortest.NewEnv(b), board: new(cluster.Board), RowLimits: RowLimitsFor(4 << 30)}
	a.beginRows(1, 0, 100)
	r, random, value := a.rows, rand.New(rand.NewPCG(1, 2)), make([]byte, 12)
	defer r.Close()
	key := func(table keys.Table, n int) keys.Key {
		return keys.Append(nil, table, binary.BigEndian.AppendUint32(nil, uint32(n)))
	}
	for n := range rows {
		r.Apply([]keys.Write{{Op: keys.Update, Key: key(many, n), Value: value}}, r.Through()+1)
	}
	r.BeginFilter(rowtable.FilterID{Table: inserted})
	r.ShowKeys(rowtable.FilterID{Table: inserted}, nil, r.Through(), keys.All)
	follow := func(count int) {
		b.StopTimer()
		var entries []commitlog.Entry
		last := r.Through()
		for ; count > 0; count -= inEntry {
			entry := commitlog.NewEntry(0)
			for range inEntry {
				row := random.IntN(1 + random.IntN(rows))
				last += 256
				entry = (&commitlog.Commit{Format: wire.Format12, Origin: 1, Request: uint64(last >> 8), Start: last - 99, Timestamp: last, Reruns: 1, Answer: value, Writes: []keys.Write{
					{Op: keys.Update, Key: key(many, row), Value: value, Changed: keys.Column(1)},
					{Op: keys.Insert, Key: binary.BigEndian.AppendUint64(key(inserted, row), uint64(last>>8)), Value: value},
					{Op: keys.Update, Key: key(few, random.IntN(300)), Value: value[:4], Changed: keys.Column(1)},
				}}).AppendTo(entry)
			}
			entry.Close(last)
			entries = append(entries, entry)
		}
		b.StartTimer()
		if !r.applyEntries(entries, last) || r.Breach() != nil {
			b.Fatal("the table was given up")
		}
	}
	follow(untilEvicting)
	b.ResetTimer()
	follow(b.N)
}
