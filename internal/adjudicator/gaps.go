package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/store"
)

// When a counter's value keys the rows that a transaction inserts, each rerun must know that keys
// which it has never seen are free. Asking a store each time would keep the counter for a local round
// trip, and so allow a thousand commits a second. But such keys rise into an empty part of their
// table, so one look at how far that reaches answers for all that follow.

const (
	// A gap is used for gapLife, which is well within what other owners remember. With surveyEvery,
	// that also bounds their number.
	gapLife     = 2 * time.Second
	surveyEvery = 5 * time.Millisecond
)

// gap is a span that had no rows at a timestamp. What has been written there since is in its owners'
// memory, so a key in it is checked from that timestamp, like one that was fetched then [R1].
type gap struct {
	span  keys.Span
	at    clock.Timestamp
	until time.Duration
}

type gaps struct {
	// known is oldest first.
	known  []gap
	survey actor.Every
}

// vacant reports whether a gap shows that a key had no row, and as of when.
func (t *tenure) vacant(key keys.Key) (clock.Timestamp, bool) {
	now := t.env.Now()
	for _, g := range slices.Backward(t.gaps.known) {
		if now < g.until && g.span.Contains(key) && t.history.Covers(key.Bucket(), key.Table(), g.at) {
			return g.at, true
		}
	}
	return 0, false
}

// survey looks for the gap that begins at a key which had no row at a timestamp. No one waits for it.
func (t *tenure) survey(key keys.Key, at clock.Timestamp) {
	now := t.env.Now()
	if _, known := t.vacant(key); known || len(key.Columns()) == 0 || !t.gaps.survey.Due(now, surveyEvery) {
		return
	}
	q := &store.Scan{Span: keys.Span{Table: key.Table(), Start: bytes.Clone(key.Columns())}, Buckets: keys.All, Limit: 1}
	read := &store.Read{Scan: q, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		if read.Err != nil || t.tenure != t {
			return
		}
		page, span := q.Merge(read.Pages), q.Span
		if len(page.Rows) > 0 {
			span.End = bytes.Clone(page.Rows[0].Key.Columns())
		} else if page.More {
			span.End = bytes.Clone(page.Edge)
		}
		t.gaps.known = slices.DeleteFunc(t.gaps.known, func(g gap) bool { return g.until <= now })
		t.gaps.known = append(t.gaps.known, gap{span, at, now + gapLife})
	}
	t.stores.Start(read)
}
