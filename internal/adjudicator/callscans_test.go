package adjudicator

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

func TestRunThatHasMissedARowSearchesNoWholeTable(t *testing.T) {
	const parents, children = keys.FirstUserTable, keys.FirstUserTable + 1
	b := newBench(t)
	all, filter := &store.Scan{Span: keys.Span{Table: children}, Buckets: keys.All, Limit: 1}, []byte("filter")
	for _, missed := range []bool{false, true} {
		s := b.term.own.callSource.begin(b.term.own, &call{gateway: b.term.gateway(b.gateway)})
		if missed {
			s.Get(keys.Append(nil, parents, []byte("cold")))
		}
		if s.Scan(all, filter); !s.Missed() || s.needsMore || (len(s.missingScans) == 0) != missed {
			t.Errorf("a run that had missed a row (%v) asks for %d scans, and needs a request: %v", missed, len(s.missingScans), s.needsMore)
		}
	}
}
