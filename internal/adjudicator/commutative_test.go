package adjudicator

import (
	"testing"

	"tidewater/internal/base/keys"
)

func TestDeltaIsNotAppliedToARowThatHasGrownMuch(t *testing.T) {
	keep := func(dst, _, _, _, is []byte) ([]byte, keys.ColumnMask, bool) {
		return append(dst, is...), keys.Whole, true
	}
	term := &term{Adjudicator: &Adjudicator{reruns: Reruns{ApplyDelta: keep}}}
	was := make([]byte, 10)
	for size, want := range map[int]bool{5: true, 100: true, 1 << 20: false} {
		if _, _, ok := term.applyDelta(nil, &commutativeWrite{was: was}, was, make([]byte, size)); ok != want {
			t.Errorf("a row has grown from %d bytes to %d, and its delta is applied: %v", len(was), size, ok)
		}
	}
}
