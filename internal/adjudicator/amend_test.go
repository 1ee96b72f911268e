package adjudicator

import (
	"testing"

	"tidewater/internal/base/keys"
)

func TestRowsThatHaveGrownMuchAreNotAmended(t *testing.T) {
	for size, want := range map[int]bool{5: true, 10 << 10: true, 10 << 20: false} {
		b := newBench(t)
		b.reruns.Amend = func(dst, _, _, _, is []byte) ([]byte, keys.Parts, bool) { return append(dst, is...), keys.Whole, true }
		before := b.term.last
		b.submit(rewrite(numbered(0), size))
		small := rewrite(numbered(0), 10)
		small.Recipe = []byte{1}
		b.sendRequest(1, Request{Checked: before, Accesses: []Access{small}})
		if b.Flush(); (b.Counters.Amended.Load() == 1) != want {
			t.Errorf("a row has grown from 10 bytes to %d, and %d commits were amended", size, b.Counters.Amended.Load())
		}
	}
}
