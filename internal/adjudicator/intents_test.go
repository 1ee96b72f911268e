package adjudicator

import (
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
)

// A thread has read a write-through range, which takes no lock. Before its transaction's turn, an earlier one of the batch
// ends, and that lets another coordinator be granted a write there. That write may be stamped first.
func TestSpeculationDoesNotOutliveAGrant(t *testing.T) {
	key := keys.Append(nil, keys.FirstUserTable, []byte{1})
	term := &term{history: conflict.NewHistory(0, 0)}
	granted := &intent{items: []item{{key: key, exclusive: true}}}
	for name, s := range map[string]*speculation{
		"key":  {keys: []keys.Key{key}},
		"span": {spans: []keys.Span{{Table: key.Table(), Narrow: true, Bucket: key.Bucket()}}},
	} {
		s.t = term
		term.inDoubt.count(granted, +1)
		if s.holds() {
			t.Errorf("a read of a %s holds while a write to it is in doubt", name)
		}
		term.inDoubt.count(granted, -1)
		if !s.holds() {
			t.Errorf("a read of a %s does not hold after the intent was released unused", name)
		}
	}
}
