package txn

import (
	"slices"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A request brings along the rows that its attempt has read, in case it is run again. But all commits wait behind those bytes on the
// way to the adjudicator, which can also find the rows in its memory or at its own site. So a request brings many only while its
// gateway's allowance lasts. This only schedules. See journal/answers.md.

// limitBrought takes out of a request the rows for which there is no room.
func (g *Gateway) limitBrought(r *adjudicator.Request) {
	if r.Program == nil {
		return
	}
	room, size := g.Sizes.BroughtBytes, broughtBytes(r)
	if size <= room || g.bringing.take(g.Sizes.MoreBrought, size, g.gateways(), g.env.Now()) {
		return
	}
	fits := func(bytes int) bool {
		if bytes > room {
			return false
		}
		room -= bytes
		return true
	}
	for i := range r.Accesses {
		if a := &r.Accesses[i]; !fits(broughtFor(a)) {
			a.Seen, a.Old = false, nil
		}
	}
	r.Accesses = slices.DeleteFunc(r.Accesses, func(a adjudicator.Access) bool { return a.Unchecked && !a.Seen })
	for i := range r.Spans {
		if span := &r.Spans[i]; !fits(broughtIn(span)) {
			makeBare(span)
		}
	}
}

func broughtBytes(r *adjudicator.Request) (size int) {
	for i := range r.Accesses {
		size += broughtFor(&r.Accesses[i])
	}
	for i := range r.Spans {
		size += broughtIn(&r.Spans[i])
	}
	return size
}

// broughtFor returns the bytes that an access can do without. A delta needs its old row, and a rerun must have the schema that its plans were made for.
func broughtFor(a *adjudicator.Access) int {
	if a.Delta != nil || a.Key.Table() < keys.FirstUserTable {
		return 0
	}
	return len(a.Old)
}

func broughtIn(span *adjudicator.SpanRead) (size int) {
	for i := 0; i < len(span.Rows) && !span.Bare; i++ {
		size += len(span.Rows[i].Key) + len(span.Rows[i].Value)
	}
	return size
}

// makeBare leaves a span what its check needs: with a filter, the keys of the rows that matched.
func makeBare(span *adjudicator.SpanRead) {
	rows := span.Rows
	if span.Bare, span.Rows = true, nil; span.Filter == nil {
		return
	}
	span.Rows = make([]recent.Row, len(rows))
	for i := range rows {
		span.Rows[i].Key = rows[i].Key
	}
}
