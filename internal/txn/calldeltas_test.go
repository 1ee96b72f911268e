package txn

import (
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
)

// oneRow is a Source that has the same value for every key, and counts its look-ups.
type oneRow struct {
	adjudicator.Source
	reads int
}

func (s *oneRow) Find(key keys.Key, _ uint64) []byte { return s.Get(key) }
func (s *oneRow) Get(keys.Key) []byte                { s.reads++; return []byte{1} }
func (*oneRow) Missed() bool                         { return false }

// An adjudicator takes a call's delta only if that has looked its row up once.
func TestCallHasADeltaOnlyForARowThatItHasNotLookedAt(t *testing.T) {
	key, elapsed := keys.Append(nil, keys.FirstUserTable, []byte{7}), func() time.Duration { return 0 }
	for steps, commutes := range map[string]bool{"a": true, "ga": false, "la": false, "ag": false, "al": false, "aa": false, "aw": false, "lw": false} {
		flat, call := &FlatTx{Watch: &Stopwatch{Elapsed: elapsed}}, &CallTx{Stopwatch: Stopwatch{Elapsed: elapsed}}
		sources := [...]*oneRow{{}, {}}
		flat.Begin(sources[0], nil, adjudicator.MaxWork)
		if err := call.Begin(sources[1], 1, nil, adjudicator.MaxWork); err != nil {
			t.Fatal(err)
		}
		for _, tx := range []Tx{flat, call} {
			for _, step := range steps {
				var err error
				switch step {
				case 'g':
					_, err = tx.Get(key, Plain)
				case 'l', 'a':
					_, err = tx.Get(key, ForUpdate)
				}
				if err == nil && (step == 'w' || step == 'a') {
					err = tx.Write(keys.Update, key, []byte{2})
				}
				if err != nil {
					t.Fatal(err)
				}
				if step == 'a' {
					tx.Commutative(key, []byte{})
				}
			}
		}
		for i, result := range []*adjudicator.Result{flat.Result(nil, nil), call.Result(nil, nil)} {
			if got := len(result.Deltas) > 0 && sources[i].reads == 1; got != commutes {
				t.Errorf("%s commutes is %v, where flat is %v", steps, got, i == 0)
			}
		}
	}
}
