package store

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// maxRangesAtOnce is how many ranges in quarantine one request may span.
const maxRangesAtOnce = 256

// outvotedRows lets the copy of a bucket fetch the rows of many ranges in quarantine by one round trip. It asks for a chunk that spans
// them, and drops the rows in between, which must come from its own Engine [R13].
type outvotedRows struct {
	// asked are those that the request under way spans, or nil. fetched are those whose rows have been written ahead of their turn.
	asked, fetched ranges
	// singly says that a store has refused such a chunk. It may have withheld only the rows in between.
	singly bool
}

// aim sets the keys of a new request.
func (o *outvotedRows) aim(m *copyRequest, q *quarantine) {
	if rest := o.fetched.from(m.from); len(rest) > 0 && rest[0].Contains(m.from) {
		m.from = rest[0].To
	}
	m.to, o.asked = q.nextEdge(m.from), nil
	if o.singly || !q.has(m.from) || !isUserRow(m.from) {
		return
	}
	rest, n := q.all().from(m.from), 0
	for n < min(len(rest), maxRangesAtOnce) && bytes.HasPrefix(rest[n].To, m.from[:keys.HeaderLen]) {
		n++
	}
	if n > 1 {
		m.to, o.asked = rest[n-1].To, rest[:n]
	}
}

// take returns the rows of a chunk that were wanted, and moves the request on.
func (o *outvotedRows) take(m *copyRequest, chunk *copyReply) []recent.Row {
	end := keys.Key(m.to)
	if chunk.more {
		end = successor(chunk.rows[len(chunk.rows)-1].Key)
	}
	o.fetched = o.asked[:len(o.asked)-len(o.asked.from(end))]
	if m.from = end; len(o.fetched) > 0 {
		m.from = o.fetched[0].To
	}
	return slices.DeleteFunc(slices.Clone(chunk.rows), func(row recent.Row) bool { return !o.asked.overlaps(RangeOfKey(row.Key)) })
}
