package node

import (
	"testing"

	"tidewater/internal/harness/workload"
)

func TestMostCallsThatMissAreRunOnlyOnce(t *testing.T) {
	const calls = 10_000
	s := ferrolinkSite(t, workload.Schema, 50_000)
	s.rate, s.rowBytes = 10_000, 1<<20
	l := s.start(t, 1, true)
	l.play(5000) // The gates, the accounts and the entries' filter have then come.
	rows := &l.Counters.Rows
	rows.Misses.Store(0)
	rows.Screened.Store(0)
	l.Counters.Commits.Store(0)
	l.play(calls)
	s.audit(s.newReader(t))
	if commits := l.Counters.Commits.Load(); commits != calls {
		t.Errorf("of %d calls, %d committed", calls, commits)
	}
	if missed, screened := rows.Misses.Load(), rows.Screened.Load(); missed < 3000 || screened < missed*2/3 {
		t.Errorf("%d rows were missed, and %d calls waited without being run first", missed, screened)
	}
}

// BenchmarkMisses is BenchmarkRanges for a table of rows that has room for all cards, or for a tenth. Use it with -benchtime 1x.
func BenchmarkMisses(b *testing.B) {
	const cards, count = 1_000_000, 450_000
	preferHugeHeap()
	s := ferrolinkSite(b, workload.Schema, cards)
	s.rate = 50_000 // A turn then has a thousand calls, and the table outlasts the stores' lag as it does at full size.
	for _, room := range []struct {
		name  string
		bytes int
	}{{"warm", 1 << 30}, {"cold", 9 << 20}} {
		b.Run(room.name, func(b *testing.B) {
			s.rowBytes = room.bytes
			l := s.start(b, 1, true)
			l.time(b, count)
		})
	}
}
