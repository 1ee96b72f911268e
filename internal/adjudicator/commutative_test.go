package adjudicator

import (
	"testing"

	"tidewater/internal/base/keys"
)

func TestRowsThatHaveGrownMuchTakeNoDeltas(t *testing.T) {
	for size, want := range map[int]bool{5: true, 10 << 10: true, 10 << 20: false} {
		b := newBench(t)
		b.reruns.ApplyDelta = func(dst, _, _, _, is []byte) ([]byte, keys.ColumnMask, bool) {
			return append(dst, is...), keys.Whole, true
		}
		before := b.term.last
		b.submit(rewrite(numbered(0), size))
		small := rewrite(numbered(0), 10)
		small.Delta = []byte{1}
		b.sendRequest(1, Request{Checked: before, Accesses: []Access{small}})
		if b.Flush(); (b.Counters.Commuted.Load() == 1) != want {
			t.Errorf("a row has grown from 10 bytes to %d, and %d commits had their deltas applied", size, b.Counters.Commuted.Load())
		}
	}
}
