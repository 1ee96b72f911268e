package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// When a counter's value keys the rows that a transaction inserts, each rerun must know that keys
// which it has never seen are free. Asking a store each time would cost a second rerun, and keep a hot
// counter for a local round trip. But such keys rise into an empty part of their table, so one look at
// how far that reaches answers for all that follow.

const (
	// A gap is used for gapLife, which is well within what other owners remember.
	gapLife = 4 * time.Second
	// A survey of all buckets costs a site over a millisecond, and one of a single bucket very little.
	wideSurveyEvery, narrowSurveyEvery = 5 * time.Millisecond, 250 * time.Microsecond
	// maxGaps bounds those that one key is tried against.
	maxGaps = 256
)

// gap is a span that had no rows at a timestamp. What has been written there since is in its owners'
// history, so a key in it is checked from that timestamp, like one that was fetched then [R1].
type gap struct {
	span  keys.Span
	at    clock.Timestamp
	until time.Duration
}

type gaps struct {
	// known has each scope's, oldest first.
	known       map[scope][]gap
	wide, sweep actor.Every
	// narrowAt is how far ahead of their rate the narrow surveys have got. A rerun asks for several at once.
	narrowAt time.Duration
}

// vacant reports whether a gap shows that a key had no row, and as of when.
func (t *tenure) vacant(key keys.Key) (clock.Timestamp, bool) {
	if len(t.gaps.known) == 0 {
		return 0, false
	}
	now := t.env.Now()
	for _, around := range scopesOf(key) {
		for _, g := range slices.Backward(t.gaps.known[around]) {
			if now < g.until && g.span.Contains(key) && t.history.Covers(key.Bucket(), key.Table(), g.at) {
				return g.at, true
			}
		}
	}
	return 0, false
}

// surveyAbsent looks for gaps at those of a rerun's keys that had no rows at a timestamp.
//
// If the first attempt inserted into the same bucket, the counter is in a later column of the key, and
// the keys that follow will be in that bucket too. Otherwise they may be in any, and only a counter that is so
// hot that the transaction has had to grip it is worth the search.
func (t *tenure) surveyAbsent(x *txn, fetched []recent.Row, at clock.Timestamp) {
	var surveyed []keys.Table
	for _, row := range fetched {
		key := row.Key
		if _, known := t.vacant(key); known || row.Value != nil || len(key.Columns()) == 0 || slices.Contains(surveyed, key.Table()) {
			continue
		}
		surveyed = append(surveyed, key.Table())
		span := keys.Span{Table: key.Table(), Start: bytes.Clone(key.Columns())}
		if x.insertedBeside(key) {
			span.Narrow, span.Bucket = true, key.Bucket()
		}
		if span.Narrow && t.gaps.allowNarrow(t.env.Now()) || x.grip && t.gaps.wide.Due(t.env.Now(), wideSurveyEvery) {
			t.survey(span, at)
		}
	}
}

// insertedBeside reports whether the first attempt inserted a key that begins as this one does. One whose
// first column is the counter is in the same bucket only by chance, and then its survey is merely wasted.
func (x *txn) insertedBeside(key keys.Key) bool {
	return slices.ContainsFunc(x.writes, func(w keys.Write) bool {
		return w.Op == keys.Insert && w.Key.Table() == key.Table() && w.Key.Bucket() == key.Bucket()
	})
}

func (g *gaps) allowNarrow(now time.Duration) bool {
	const burst = 256 * narrowSurveyEvery
	if g.narrowAt > now+burst {
		return false
	}
	g.narrowAt = max(g.narrowAt, now) + narrowSurveyEvery
	return true
}

// survey looks how far a span has no rows at a timestamp. No one waits for it.
func (t *tenure) survey(span keys.Span, at clock.Timestamp) {
	now, q := t.env.Now(), &store.Scan{Span: span, Buckets: span.Buckets(), Limit: 1}
	read := &store.Read{Scan: q, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		if read.Err != nil || t.tenure != t {
			return
		}
		if page := q.Merge(read.Pages); len(page.Rows) > 0 {
			span.End = bytes.Clone(page.Rows[0].Key.Columns())
		} else if page.More {
			span.End = bytes.Clone(page.Edge)
		}
		t.gaps.add(gap{span, at, now + gapLife}, now)
	}
	t.stores.Start(read)
}

func (g *gaps) add(found gap, now time.Duration) {
	if g.sweep.Due(now, gapLife) {
		for scope, list := range g.known {
			if list[len(list)-1].until <= now {
				delete(g.known, scope)
			}
		}
	}
	if g.known == nil {
		g.known = map[scope][]gap{}
	}
	list := slices.DeleteFunc(g.known[scopeOf(found.span)], func(old gap) bool { return old.until <= now })
	g.known[scopeOf(found.span)] = append(list[max(len(list)+1-maxGaps, 0):], found)
}
