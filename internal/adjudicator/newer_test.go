package adjudicator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func numbered(table keys.Table, n int) keys.Key {
	return keys.Append(nil, table, binary.BigEndian.AppendUint32(nil, uint32(n)))
}

func spanOf(table keys.Table, from, to int) spanItem {
	span := keys.Span{Table: table, Start: numbered(table, from).Columns(), End: numbered(table, to).Columns()}
	return spanItem{Predicate: conflict.Predicate{Span: span}, own: keys.All}
}

func TestOwnerGathersEachVersionOnceHoweverManySpansHaveIt(t *testing.T) {
	const table, rows = keys.FirstUserTable, 1000
	owner, c := &term{history: conflict.NewHistory(0, 0)}, &intent{}
	for n := range rows {
		owner.history.Add(keys.Write{Key: numbered(table, n), Value: []byte("new")}, 1)
		c.spans = append(c.spans, spanOf(table, 0, rows+n))
	}
	if versions, complete := owner.newerInSpans(c); !complete || len(versions) != rows {
		t.Errorf("%d spans over %d rows gave %d versions; complete: %v", len(c.spans), rows, len(versions), complete)
	}
}

func TestCoordinatorTriesBoundedVersions(t *testing.T) {
	const table = keys.FirstUserTable
	x, tried := &txn{}, 0
	var newer []recent.Row
	for n := range 1000 {
		span := spanOf(table, 0, 1000)
		span.Match = func(keys.Key, []byte) bool { tried++; return false }
		x.spans, newer = append(x.spans, span), append(newer, recent.Row{Key: numbered(table, n), Version: 1, Value: []byte("new")})
	}
	if x.updateSpans(newer); tried > maxTriedInSpans || x.attempt != aborted {
		t.Errorf("it tried %d, and left the attempt in state %d", tried, x.attempt)
	}
}

// With few spans and versions or with many, each item and span must get just those of its keys.
func TestGrantReachesEveryItemAndSpan(t *testing.T) {
	const rows = 60
	random := rand.New(rand.NewPCG(1, 2))
	someTable := func() keys.Table { return keys.FirstUserTable + keys.Table(random.IntN(2)) }
	for range 500 {
		owner, x := &term{history: conflict.NewHistory(0, 0)}, &txn{program: []byte{1}}
		x.rerunnable = true
		var written []keys.Key
		for ts := range random.IntN(4 * fewNewer) {
			written = append(written, numbered(someTable(), random.IntN(rows)))
			owner.history.Add(keys.Write{Key: written[ts], Value: []byte("new")}, clock.Timestamp(ts+1))
		}
		for range random.IntN(3 * conflict.FewSpans) {
			from := random.IntN(rows)
			x.spans = append(x.spans, spanOf(someTable(), from, from+1+random.IntN(9)))
		}
		for n := range rows {
			key := numbered(keys.FirstUserTable, n)
			x.items = append(x.items, item{key: key, hash: key.Hash()})
		}
		newer, _ := owner.newerInSpans(&x.intent)
		x.updateItems(newer)
		x.updateSpans(newer)
		for _, key := range written {
			for _, span := range x.spans {
				_, taken := recent.Find(span.rows, key)
				if key.Table() == span.Span.Table && taken != span.Span.Contains(key) {
					t.Fatalf("a span has taken %x: %v", key, taken)
				}
			}
			inSpan := slices.ContainsFunc(x.spans, func(s spanItem) bool { return s.Span.Contains(key) })
			if item := x.item(key); item != nil && item.known != inSpan {
				t.Fatalf("the item of %x is updated: %v", key, item.known)
			}
		}
	}
}
