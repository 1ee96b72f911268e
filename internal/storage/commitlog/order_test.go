package commitlog

import (
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

func entryStamped(closed clock.Timestamp, stamps ...clock.Timestamp) Entry {
	out := wire.Encoder(NewEntry(0))
	write := keys.Write{Op: keys.Insert, Key: keys.Append(nil, keys.FirstUserTable, []byte("some key")), Value: make([]byte, 30)}
	for _, at := range stamps {
		c := Commit{Format: wire.Spoken.Newest, Timestamp: at, Start: at - 1, Origin: 1, Answer: []byte("answer"), Writes: []keys.Write{write, write, write}}
		c.Fields(&out)
	}
	entry := Entry(out.Buffer())
	entry.Close(closed)
	return entry
}

func TestOrderOfAnEntryIsChecked(t *testing.T) {
	const lastClosed = 10
	whole := entryStamped(20, 11, 12, 20)
	for name, c := range map[string]struct {
		entry Entry
		right bool
	}{
		"in order":              {whole, true},
		"empty":                 {entryStamped(lastClosed), true},
		"closed below the last": {entryStamped(9), false},
		"a closed timestamp":    {entryStamped(20, lastClosed), false},
		"a repeated timestamp":  {entryStamped(20, 11, 12, 12), false},
		"a falling timestamp":   {entryStamped(20, 12, 11), false},
		"above its own close":   {entryStamped(20, 11, 21), false},
		"cut short":             {whole[:len(whole)-1], false},
	} {
		if err := c.entry.CheckOrder(lastClosed); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkCheckOrder(b *testing.B) {
	var stamps []clock.Timestamp
	for at := range clock.Timestamp(300) {
		stamps = append(stamps, at+1)
	}
	entry := entryStamped(300, stamps...)
	for b.Loop() {
		if err := entry.CheckOrder(0); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(stamps)), "ns/commit")
}
