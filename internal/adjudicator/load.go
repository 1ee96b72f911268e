package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// One in loadSample commits is looked at closely.
const loadSample = 8

// load is what has been decided since it was last posted.
type load struct {
	since  time.Duration
	serial uint64
	tally
}

type tally struct {
	commits                      int
	sampled, spanning, scattered int
	// work counts keys and spans, by the bucket that chose their coordinator.
	work [keys.Buckets]int
}

// noteLoad counts a transaction that commits, and has yet to release its intents.
func (t *term) noteLoad(x *txn) {
	l := &t.load
	if l.commits++; l.commits%loadSample != 0 {
		return
	}
	l.sampled++
	l.work[x.bucket] += 1 + len(x.items) + len(x.spans)
	if len(x.asked) > 0 {
		l.spanning++
	}
	if t.scattered(x) {
		l.scattered++
	}
}

// scattered reports whether some split would make a transaction span two adjudicators.
func (t *term) scattered(x *txn) bool {
	since := max(t.last.Add(-tableQuietFor), t.epoch.Start)
	for i := range min(len(x.items), smallTxn) {
		item := &x.items[i]
		if item.unchecked || item.placed || item.key.Bucket() == x.bucket {
			continue
		}
		if item.exclusive || t.written(item.key.Table(), since) {
			return true
		}
	}
	for i := range min(len(x.spans), smallTxn) {
		span := &x.spans[i].Span
		if within := span.Narrow && span.Bucket == x.bucket; !within && t.written(span.Table, since) {
			return true
		}
	}
	return false
}

func (t *term) written(table keys.Table, since clock.Timestamp) bool {
	return !t.history.Untouched(table, since)
}

func (t *term) postLoad(now time.Duration) {
	l := &t.load
	elapsed := now - l.since
	if elapsed < cluster.DecidingEvery {
		return
	}
	l.serial++
	d := &cluster.Deciding{
		Epoch: t.number, Serial: l.serial, Commits: int(float64(l.commits) / elapsed.Seconds()),
		Spanning: cluster.ShareOf(l.spanning, l.sampled), Scattered: cluster.ShareOf(l.scattered, l.sampled),
	}
	if most := slices.Max(l.work[:]); most > 0 {
		d.Work = make([]byte, keys.Buckets)
		for bucket, work := range l.work {
			d.Work[bucket] = byte(255 * work / most)
		}
	}
	if t.MeasureBusy != nil {
		t.MeasureBusy(d, elapsed)
	}
	t.board.Deciding.Store(d)
	l.since, l.tally = now, tally{}
}
