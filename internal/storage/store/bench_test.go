package store

import (
	"bytes"
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	benchRows     = flag.Int("rows", 3_000_000, "how many rows BenchmarkLedger begins with")
	benchCacheMiB = flag.Int64("cache-mib", 512, "its engine's cache")
)

// BenchmarkLedger gives an engine a second's work in each second, and reports its CPU time, compactions included. In
// that second 75,000 rows are updated at random, as many are inserted, and a quarter as many of each are read.
// With 30 million rows that is one node of twelve, at Ferrolink's peak:
//
//	go test ./internal/storage/store -run - -bench Ledger -benchtime 180x -rows 30000000
func BenchmarkLedger(b *testing.B) {
	const buckets, perSecond, balances, entries = 128, 75_000, 16, 17
	engine, err := OpenPebble(vfs.Default, b.TempDir(), *benchCacheMiB<<20, slog.New(slog.DiscardHandler))
	check(b, err)
	defer engine.Close()
	perBucket := uint64(*benchRows / buckets)
	key := func(bucket int, table byte, ids ...uint64) []byte {
		key := append(make([]byte, 0, 24), byte(bucket), 0, 0, 0, table)
		for _, id := range ids {
			key = binary.BigEndian.AppendUint64(key, id)
		}
		return key
	}
	value := make([]byte, 24)
	fill := func(batch Batch, keys [][]byte) {
		for _, key := range keys {
			le.PutUint64(value, rand.Uint64())
			batch.Set(key, value[:16+len(key)/21*8])
		}
	}
	const loadStep = 4096
	for first := uint64(0); first < perBucket; first += loadStep {
		batch := engine.NewBatch()
		for bucket := range buckets {
			for id := first; id < min(first+loadStep, perBucket); id++ {
				fill(batch, [][]byte{key(bucket, balances, id)})
			}
		}
		check(b, batch.Commit())
	}
	check(b, engine.Flush())

	var writing, reading time.Duration
	before, clock := cpuTime(b), time.NewTicker(time.Second)
	defer clock.Stop()
	for second := 1; b.Loop(); second++ {
		var written [][]byte
		for bucket := range buckets {
			first := len(written)
			for range perSecond / buckets {
				id := rand.Uint64N(perBucket)
				written = append(written, key(bucket, balances, id), key(bucket, entries, id, rand.Uint64()))
			}
			slices.SortFunc(written[first:], bytes.Compare)
		}
		start, batch := time.Now(), engine.NewBatch()
		fill(batch, written)
		check(b, batch.Commit())
		writing += time.Since(start)
		if time.Duration(second)*time.Second%FlushEvery == 0 {
			go engine.Flush()
		}

		start = time.Now()
		snapshot := engine.Snapshot()
		for range perSecond / 4 {
			bucket, id := rand.IntN(buckets), rand.Uint64N(perBucket)
			balance, err := snapshot.Get(key(bucket, balances, id))
			check(b, err)
			entry, err := snapshot.Get(key(bucket, entries, id, rand.Uint64()))
			check(b, err)
			if balance == nil || entry != nil {
				b.Fatalf("row %d of bucket %d has balance %x and entry %x", id, bucket, balance, entry)
			}
		}
		check(b, snapshot.Close())
		reading += time.Since(start)
		<-clock.C
	}
	each := func(d time.Duration) float64 { return d.Seconds() * 1000 / float64(b.N) }
	b.ReportMetric(each(cpuTime(b)-before), "cpu-ms/s")
	b.ReportMetric(each(writing), "write-ms/s")
	b.ReportMetric(each(reading), "read-ms/s")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}
