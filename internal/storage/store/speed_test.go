package store

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// timedStore is a Store on a real disk, with timedRows rows of 40 bytes, which have been flushed.
type timedStore struct {
	*Store
	env    *actortest.Env
	random *rand.Rand
}

const timedRows = 1 << 20

func timedKey(buf []byte, n int) keys.Key {
	var columns [8]byte
	binary.BigEndian.PutUint64(columns[:], uint64(n))
	return keys.Append(buf, testTable, columns[:])
}

func newTimedStore(b *testing.B) *timedStore {
	engine, err := OpenEngine(vfs.Default, b.TempDir(), 512<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	s := &timedStore{env: actortest.NewEnv(b), random: rand.New(rand.NewPCG(1, 2))}
	if s.Store, err = Open(s.env, engine, time.Hour); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		s.Close()
		engine.Close()
	})
	for n := range timedRows {
		s.commit(n)
	}
	s.FlushSoon()
	for range 2 {
		s.env.Settle()
		s.Tend(&cluster.View{})
	}
	s.env.Settle()
	return s
}

// commit applies one write, as if there were 200,000 a second.
func (s *timedStore) commit(row int) {
	const every = 5 * time.Microsecond
	s.env.Time += every
	at := s.Frontier().Add(every)
	s.Advance(at, func(apply func(clock.Timestamp, []keys.Write)) {
		apply(at, []keys.Write{{Key: timedKey(nil, row), Value: make([]byte, 40)}})
	})
	if s.env.Time%time.Millisecond == 0 {
		s.Tend(&cluster.View{})
		s.env.Settle()
	}
}

// uneven draws one row in five from a thousand.
func (s *timedStore) uneven() int {
	if s.random.IntN(5) == 0 {
		return s.random.IntN(1000)
	}
	return s.random.IntN(timedRows)
}

// BenchmarkStore's figures are for one row, but for those of the top ten. Writes include their share of the batches and flushes.
func BenchmarkStore(b *testing.B) {
	s := newTimedStore(b)
	get := func(row func() int, present bool) func(*testing.B) {
		return func(b *testing.B) {
			var key keys.Key
			for b.ReportAllocs(); b.Loop(); {
				key = timedKey(key[:0], row())
				if r, refusal := s.Get(key, s.Frontier()); refusal != Answered || (r.Value != nil) != present {
					b.Fatalf("%x is %v (refusal %d)", key, r, refusal)
				}
			}
		}
	}
	b.Run("get", get(s.uneven, true))
	b.Run("get-absent", get(func() int { return timedRows + s.uneven() }, false))
	b.Run("scan", func(b *testing.B) {
		rows := 0
		for b.Loop() {
			rows += s.scanFrom(b, s.random.IntN(timedRows/2), 8192)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(rows), "ns/op")
	})
	b.Run("packed", func(b *testing.B) {
		var rows []recent.Row
		count := 0
		for b.Loop() {
			span := keys.Span{Table: testTable, Narrow: true, Bucket: keys.Bucket(s.random.Uint32())}
			page, _ := s.pack(&Scan{Span: span, Buckets: span.Buckets(), Limit: 4096}, s.Frontier())
			rows, _ = page.Unpack(rows[:0])
			count += len(rows)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(count), "ns/op")
	})
	b.Run("top-ten", func(b *testing.B) {
		for b.Loop() {
			s.scanFrom(b, s.random.IntN(timedRows/2), 10)
		}
	})
	b.Run("update", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			s.commit(s.uneven())
		}
	})
	next := timedRows
	b.Run("insert", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); next++ {
			s.commit(next)
		}
	})
}

func (s *timedStore) scanFrom(b *testing.B, row, limit int) int {
	page, refusal := s.Scan(&Scan{Span: keys.Span{Table: testTable, Start: timedKey(nil, row).Columns()}, Buckets: keys.All, Limit: limit}, s.Frontier())
	if refusal != Answered || len(page.Rows) < limit {
		b.Fatalf("a scan gave %d rows of %d (refusal %d)", len(page.Rows), limit, refusal)
	}
	return len(page.Rows)
}
