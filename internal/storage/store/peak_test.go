package store

import (
	"bytes"
	"encoding/binary"
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
)

var peakCards = flag.Int("cards", 1_000_000, "how many cards BenchmarkPeak loads. It then applies one and a half times as many fares")

// fares makes the writes of Ferrolink's fares, in the sizes that they have.
type fares struct {
	*timedStore
	writes []keys.Write
	keys   []byte
	room   [9]byte
}

func (f *fares) key(table keys.Table, columns ...int) keys.Key {
	start := len(f.keys)
	for i, column := range columns {
		if i == 0 {
			f.keys = keys.Append(f.keys, table, binary.BigEndian.AppendUint32(f.room[:1], uint32(column)))
		} else {
			f.keys = append(f.keys, binary.BigEndian.AppendUint64(f.room[:1], uint64(column))...)
		}
	}
	return f.keys[start:len(f.keys):len(f.keys)]
}

var peakValue [32]byte

func (f *fares) write(size int, table keys.Table, columns ...int) {
	f.writes = append(f.writes, keys.Write{Key: f.key(table, columns...), Value: peakValue[:size]})
	if len(f.writes) < 900 {
		return
	}
	f.env.Time += 3 * time.Millisecond
	from := f.Frontier()
	f.Advance(from.Add(3*time.Millisecond), func(apply func(clock.Timestamp, []keys.Write)) {
		for i := 0; i < len(f.writes); i += 3 {
			apply(from+clock.Timestamp(i+1), f.writes[i:i+3])
		}
	})
	f.Tend(&cluster.View{})
	f.env.Settle()
	f.writes, f.keys = f.writes[:0], f.keys[:0]
}

// BenchmarkPeak gives one store 100,000 fares for each second of its clock. Its figures are the whole process's CPU, with
// all merges. A node has two thirds of the rows, so -cards 40000000 is its share of ten minutes at peak.
func BenchmarkPeak(b *testing.B) {
	defer poison.Set(false)()
	const cards, entries, accounts = testTable + 1, testTable + 2, testTable + 3
	f := fares{timedStore: newTimedStore(b)}
	measure := func(unit string, count int, do func(n int)) {
		before := processTime()
		for n := range count {
			do(n)
		}
		for last := before; processTime()-last > 20*time.Millisecond; time.Sleep(time.Second) {
			last = processTime()
		}
		b.ReportMetric(float64(processTime()-before)/float64(count), unit)
	}
	measure("ns/card", *peakCards, func(n int) { f.write(12, cards, n) })
	counters := CountersOf(f.writer.engine)
	written := func() uint64 { return counters.Written.Load() + counters.Merged.Load() }
	loaded := written()
	fare := func(card, n int) {
		f.write(12, cards, card)
		f.write(26, entries, card, n)
		f.write(12, accounts, f.random.IntN(2000))
	}
	measure("ns/fare", *peakCards*3/2, func(n int) { fare(f.random.IntN(*peakCards), n) })
	b.ReportMetric(float64(written()-loaded)/float64(*peakCards*3/2), "B/fare")
	read := func(present bool, table keys.Table, columns ...int) {
		f.keys = f.keys[:0]
		if row, refusal := f.Get(f.key(table, columns...), f.Frontier()); refusal != Answered || (row.Value != nil) != present {
			b.Fatalf("%v is %v (refusal %d)", columns, row, refusal)
		}
	}
	const reads = 300_000
	measure("ns/get", reads, func(int) { read(true, cards, f.random.IntN(*peakCards)) })
	measure("ns/absent", reads, func(n int) { read(false, entries, f.random.IntN(*peakCards), -n-1) })
	f.writes = f.writes[:0] // Their keys have been overwritten.
	// Fares go on meanwhile, since reads bring about merges. Only the reads are timed, by the clock.
	const fetched = 128
	server, m := NewServer(f.env, f.Store), &getRequest{gets: make([]get, fetched)}
	var took []time.Duration
	for n := range reads {
		card := f.random.IntN(*peakCards)
		m.gets[n%fetched].key = bytes.Clone(f.key(cards, f.random.IntN(*peakCards)))
		if fare(card, *peakCards*2+n); n%fetched < fetched-1 {
			continue
		}
		for i := range m.gets {
			m.at, m.gets[i].at = f.Frontier(), f.Frontier()
		}
		began := time.Now()
		server.Handle(cluster.Process{}, m)
		f.env.Settle()
		took = append(took, time.Since(began))
		if reply := f.env.Take()[0].(*getReply); slices.ContainsFunc(reply.results, func(r result) bool { return r.value == nil }) {
			b.Fatal("a card is missing")
		}
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/fetched, "ns/fetched")
	measure("ns/packed", 400*4096, func(n int) {
		if span := (keys.Span{Table: cards, Narrow: true, Bucket: keys.Bucket(n / 4096)}); n%4096 == 0 {
			f.pack(&Scan{Span: span, Buckets: span.Buckets(), Limit: 4096}, f.Frontier())
		}
	})
	all := RangeOfBuckets(0, keys.Buckets-1)
	measure("ns/MiB-visited", 200, func(int) {
		if all.From, _ = f.Visit(all, f.Frontier(), 1<<20, func(keys.Key, clock.Timestamp, []byte) {}); all.Empty() {
			all = RangeOfBuckets(0, keys.Buckets-1)
		}
	})
	measure("ns/scan", reads, func(int) {
		f.keys = f.keys[:0]
		card := f.key(entries, f.random.IntN(*peakCards))
		span := keys.Span{Table: entries, Start: card.Columns(), End: keys.PrefixEnd(card.Columns()), Narrow: true, Bucket: card.Bucket()}
		if _, refusal := f.Scan(&Scan{Span: span, Buckets: span.Buckets(), Limit: 128}, f.Frontier()); refusal != Answered {
			b.Fatalf("a scan got refusal %d", refusal)
		}
	})
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
