package adjudicator

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// BenchmarkReadTail reads 400 ms of peak, which a successor must have done by the time that the council has agreed.
func BenchmarkReadTail(b *testing.B) {
	const entries, perEntry = 100, 600
	random, tail := rand.New(rand.NewPCG(1, 1)), &commitlog.Tail{After: 1, Cut: 1}
	for range entries {
		out := wire.Encoder(commitlog.NewEntry(0))
		for range perEntry {
			tail.Cut++
			c := commitlog.Commit{Format: wire.Spoken.Newest, Timestamp: tail.Cut, Start: tail.Cut, Origin: cluster.Boot(1 + tail.Cut%12), Request: uint64(tail.Cut / 12)}
			for table := range keys.Table(3) {
				key := keys.Append(nil, keys.FirstUserTable+table, binary.BigEndian.AppendUint64(nil, random.Uint64()))
				c.Writes = append(c.Writes, keys.Write{Op: keys.Update, Key: key, Value: make([]byte, 24)})
			}
			c.Fields(&out)
		}
		entry := commitlog.Entry(out.Buffer())
		entry.Close(tail.Cut)
		tail.Entries = append(tail.Entries, entry)
	}
	for b.ReportAllocs(); b.Loop(); {
		if readTail(tail, 0).history == nil {
			b.Fatal("the tail is malformed")
		}
	}
}
