package adjudicator

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func numbered(n int) keys.Key {
	return keys.Append(nil, keys.FirstUserTable, binary.BigEndian.AppendUint32(nil, uint32(n)))
}

func spanOf(from, to int) spanItem {
	span := keys.Span{Table: keys.FirstUserTable, Start: numbered(from).Columns(), End: numbered(to).Columns()}
	return spanItem{Predicate: conflict.Predicate{Span: span}, own: keys.All}
}

func TestOwnerGathersEachVersionOnceHoweverManySpansHaveIt(t *testing.T) {
	const rows = 200
	owner, h := &term{history: conflict.NewHistory(0, 0)}, &intent{}
	for n := range 2 * rows {
		owner.history.Add(keys.Write{Key: numbered(n), Value: []byte("new")}, 1)
	}
	for n := range rows {
		h.spans = append(h.spans, spanOf(n/2, rows))
	}
	if versions, complete := owner.newerInSpans(h); !complete || len(versions) != rows {
		t.Errorf("%d spans over %d rows gave %d versions; complete: %v", len(h.spans), rows, len(versions), complete)
	}
}

func TestCoordinatorTriesBoundedVersions(t *testing.T) {
	x, tried := &txn{}, 0
	var newer []recent.Row
	for n := range 1000 {
		span := spanOf(0, 1000)
		span.Match = func(keys.Key, []byte) bool { tried++; return false }
		x.spans, newer = append(x.spans, span), append(newer, recent.Row{Key: numbered(n), Version: 1, Value: []byte("new")})
	}
	if x.updateSpans(newer); tried > maxTriedInSpans || x.attempt != aborted {
		t.Errorf("it tried %d, and left the attempt in state %d", tried, x.attempt)
	}
}

func TestGrantReachesJustTheItemsAndSpansOfItsKeys(t *testing.T) {
	const rows = 60
	for _, step := range []int{2, 20} { // Many versions, and few.
		x := &txn{program: []byte{1}}
		var newer []recent.Row
		for n := range rows {
			x.items, x.spans = append(x.items, item{key: numbered(n), hash: numbered(n).Hash()}), append(x.spans, spanOf(n, n+1))
			if n%step == 0 {
				newer = append([]recent.Row{{Key: numbered(n), Version: 1, Value: []byte("new")}}, newer...)
			}
		}
		x.updateItems(newer)
		x.updateSpans(newer)
		for n := range rows {
			if written := n%step == 0; x.items[n].known != written || (len(x.spans[n].rows) == 1) != written {
				t.Errorf("with one row in %d written, row %d is known: %v, and its span has %d", step, n, x.items[n].known, len(x.spans[n].rows))
			}
		}
	}
}
