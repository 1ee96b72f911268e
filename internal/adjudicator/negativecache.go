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
// how far that reaches answers for all that follow. This serves where the table of rows has no filter: with several
// adjudicators, while one is being made, and for a table that is too large for one.

const (
	// An empty range is used for emptyRangeLife, which is well within what other owners remember.
	emptyRangeLife = 4 * time.Second
	// A probe of all buckets costs a site over a millisecond, and one of a single bucket very little.
	wideProbeEvery, narrowProbeEvery = 5 * time.Millisecond, 250 * time.Microsecond
	// maxEmptyRanges bounds those that one key is tried against.
	maxEmptyRanges = 256
	// maxProbedTables bounds those for one call.
	maxProbedTables = 8
)

// emptyRange is a span that had no rows at a timestamp. What has been written there since is in its owners'
// history, so a key in it is checked from that timestamp, like one that was fetched then [R1].
type emptyRange struct {
	span  keys.Span
	at    clock.Timestamp
	until time.Duration
}

// negativeCache has the ranges that are known to have been empty.
type negativeCache struct {
	// known has each scope's, oldest first.
	known       map[scope][]emptyRange
	wide, sweep actor.Every
	// narrowAt is how far ahead of their rate the narrow probes have got. A rerun asks for several at once.
	narrowAt time.Duration
}

// knownAbsent reports whether the negative cache shows that a key had no row, and as of when.
func (t *term) knownAbsent(key keys.Key) (clock.Timestamp, bool) {
	if len(t.negativeCache.known) == 0 {
		return 0, false
	}
	now := t.env.Now()
	for _, around := range scopesOf(key) {
		for _, g := range slices.Backward(t.negativeCache.known[around]) {
			if now < g.until && g.span.Contains(key) && t.history.CoversKey(key, g.at) {
				return g.at, true
			}
		}
	}
	return 0, false
}

// probeAbsent looks for empty ranges at those of a rerun's keys that had no rows at a timestamp.
//
// If the first attempt inserted into the same bucket, the counter is in a later column of the key, and
// the keys that follow will be in that bucket too. Otherwise they may be in any, and only a counter that is so
// hot that the transaction has had to retain it is worth the search.
func (t *term) probeAbsent(x *txn, fetched []recent.Row, at clock.Timestamp) {
	var probed []keys.Table
	for _, row := range fetched {
		key := row.Key
		if _, known := t.knownAbsent(key); known || row.Value != nil || len(key.Columns()) == 0 || slices.Contains(probed, key.Table()) {
			continue
		}
		probed = append(probed, key.Table())
		span := keys.Span{Table: key.Table(), Start: bytes.Clone(key.Columns())}
		if x.insertedBeside(key) {
			span.Narrow, span.Bucket = true, key.Bucket()
		}
		if span.Narrow && t.negativeCache.allowNarrow(t.env.Now()) || x.retains && t.negativeCache.wide.Due(t.env.Now(), wideProbeEvery) {
			t.probe(span, at)
		}
	}
}

// valueInEmptyRange returns the newest value of a key that the negative cache has. Only a lone adjudicator can know that.
func (t *term) valueInEmptyRange(key keys.Key) (value []byte, known bool) {
	at, known := t.knownAbsent(key)
	if !known || key.Table() < keys.FirstUserTable {
		return nil, false
	}
	if newer, written := t.history.Newer(key, key.Hash(), at); written {
		return newer.Value, true
	}
	return nil, true
}

// probeMoving is probeAbsent for a call that is about to wait for a fetch. If it misses in the same table as the last time, another call
// has probably taken the key that it had fetched. All that wait would otherwise be run in vain for each one that commits.
func (t *term) probeMoving(c *call, f *callFetch, missing []keys.Key) {
	before, now := c.missedIn, t.env.Now()
	c.missedIn = nil
	for _, key := range missing {
		inTable := func(p recent.Partition) bool { return p.Table() == key.Table() }
		if key.Table() < keys.FirstUserTable || len(c.missedIn) == maxProbedTables || slices.ContainsFunc(c.missedIn, inTable) {
			continue
		}
		partition := recent.PartitionOf(key.Bucket(), key.Table())
		c.missedIn = append(c.missedIn, partition)
		if _, wanted := f.wanted[key.Hash()]; wanted || !slices.ContainsFunc(before, inTable) {
			continue
		}
		span := keys.Span{Table: key.Table(), Start: bytes.Clone(key.Columns()), Narrow: slices.Contains(before, partition), Bucket: key.Bucket()}
		if span.Narrow && t.negativeCache.allowNarrow(now) || !span.Narrow && t.negativeCache.wide.Due(now, wideProbeEvery) {
			t.probe(span, t.fetchAt())
		}
	}
}

// insertedBeside reports whether the first attempt inserted a key that begins as this one does. One whose
// first column is the counter is in the same bucket only by chance, and then its probe is merely wasted.
func (x *txn) insertedBeside(key keys.Key) bool {
	return slices.ContainsFunc(x.writes, func(w keys.Write) bool {
		return w.Op == keys.Insert && w.Key.Table() == key.Table() && w.Key.Bucket() == key.Bucket()
	})
}

func (g *negativeCache) allowNarrow(now time.Duration) bool {
	const burst = 256 * narrowProbeEvery
	if g.narrowAt > now+burst {
		return false
	}
	g.narrowAt = max(g.narrowAt, now) + narrowProbeEvery
	return true
}

// probe looks how far a span has no rows at a timestamp. No one waits for it.
func (t *term) probe(span keys.Span, at clock.Timestamp) {
	now, q := t.env.Now(), &store.Scan{Span: span, Buckets: span.Buckets(), Limit: 1}
	read := &store.Read{Scan: q, At: at, Deadline: now + fetchTimeout}
	t.readStores(read, func() {
		if read.Err != nil {
			return
		}
		if page := q.Merge(read.Pages); len(page.Rows) > 0 {
			span.End = bytes.Clone(page.Rows[0].Key.Columns())
		} else if page.More {
			span.End = bytes.Clone(page.Edge)
		}
		t.negativeCache.add(emptyRange{span, at, now + emptyRangeLife}, now)
	})
}

func (g *negativeCache) add(found emptyRange, now time.Duration) {
	if g.sweep.Due(now, emptyRangeLife) {
		for scope, list := range g.known {
			if list[len(list)-1].until <= now {
				delete(g.known, scope)
			}
		}
	}
	if g.known == nil {
		g.known = map[scope][]emptyRange{}
	}
	list := slices.DeleteFunc(g.known[scopeOf(found.span)], func(old emptyRange) bool { return old.until <= now })
	g.known[scopeOf(found.span)] = append(list[max(len(list)+1-maxEmptyRanges, 0):], found)
}
