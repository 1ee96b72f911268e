// Package order puts in one order the calls that an adjudicator's workers run side by side [R15].
//
// While they do, in a round, the rows from before the round stand still. An attempt reads those, overlaid with the round's commits up to
// one timestamp (view.go), and takes no lock for that. It joins the order only if all that it read is still the newest. So it has done what it
// would have done alone at that place. The one exception is a row that it has only added to, whose delta is applied to the newest value.
//
// The package knows no clock, no table of rows and no SQL.
package order

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// ApplyDelta appends what an attempt would write to a row that holds is, given that it wrote wrote when the
// row held was. delta is the attempt's own. It reports false if only a rerun can tell.
type ApplyDelta func(dst, delta, was, wrote, is []byte) (value []byte, changed keys.ColumnMask, ok bool)

// Order has the commits of a round. Any number of goroutines may read it through their Views, while one at a time calls Holds and Add.
type Order struct {
	// tables says which may have been written, and spares the readers of all others the chains.
	tables [256]atomic.Bool
	// chains has the versions, newest first. They are divided by bucket, so that those of a range stay in its worker's cache.
	chains [keys.Buckets][chainsInBucket]atomic.Pointer[version]
	// Invariant: the chains have every write of the commits up to last, whose timestamps rise.
	last    atomic.Int64
	commits []*Attempt
}

const chainsInBucket = 32

// version is a write of a commit. It never changes once it is on a chain.
type version struct {
	hash uint64
	next *version
	recent.Row
}

// Attempt is what a run has read and written. Its memory is its View's.
type Attempt struct {
	commitlog.Commit
	// Hashes has those of the written keys. Locked are the other rows that it has locked.
	Hashes []uint64
	Locked []lock.Lock
	// These are for the caller: which call it is, and what it must be stamped above.
	Call  int32
	Floor clock.Timestamp

	// asOf is the timestamp of the state that it has read.
	asOf      clock.Timestamp
	reads     []read
	spans     []keys.Span
	deltas    []delta
	readClock bool
	// lockHashes goes with Locked, and versions is room for its writes.
	lockHashes []uint64
	versions   []version
}

// read is a key on which an attempt depends. Two keys with one hash only make it lose in vain.
type read struct {
	hash   uint64
	bucket keys.Bucket
	table  uint8
}

func readOf(key keys.Key, hash uint64) read { return read{hash, key.Bucket(), tableSlot(key.Table())} }

// tableSlot keeps a table apart from its indexes.
func tableSlot(table keys.Table) uint8 { return uint8(table) + 67*uint8(table.Place()) }

// delta is a write that can be made again on another value than was.
type delta struct {
	Delta
	was []byte
}

// Begin starts a round that follows a timestamp.
func (o *Order) Begin(last clock.Timestamp) {
	if len(o.commits) > 0 {
		*o = Order{commits: o.commits[:0]}
	}
	o.last.Store(int64(last))
}

// Last returns the timestamp of the newest commit.
func (o *Order) Last() clock.Timestamp { return clock.Timestamp(o.last.Load()) }

// Commits returns them in order.
func (o *Order) Commits() []*Attempt { return o.commits }

// Warm asks for the memory of some commits, which is in other processors' caches, a wave at a time.
func Warm(commits []*Attempt) {
	for _, a := range commits {
		prefetch.First(a, unsafe.Offsetof(a.asOf))
	}
	for _, a := range commits {
		prefetch.Slice(a.Writes)
		prefetch.Slice(a.Hashes)
	}
	for _, a := range commits {
		for i := range a.Writes {
			prefetch.Slice(a.Writes[i].Key)
			prefetch.Slice(a.Writes[i].Value)
		}
	}
}

func (o *Order) chain(bucket keys.Bucket, hash uint64) *atomic.Pointer[version] {
	return &o.chains[bucket][hash%chainsInBucket]
}

// head returns the chain that has the versions of a key, among others.
func (o *Order) head(r read) *version {
	if !o.tables[r.table].Load() {
		return nil
	}
	return o.chain(r.bucket, r.hash).Load()
}

// newer returns the newest version with a read's hash, if that is above a timestamp.
func (o *Order) newer(r read, than clock.Timestamp) *version {
	for v := o.head(r); v != nil && v.Version > than; v = v.next {
		if v.hash == r.hash {
			return v
		}
	}
	return nil
}

// appendInSpan appends the versions of a span's keys that lie in (after, upTo], in no order.
func (o *Order) appendInSpan(rows []recent.Row, span *keys.Span, after, upTo clock.Timestamp) []recent.Row {
	if !o.tables[tableSlot(span.Table)].Load() {
		return rows
	}
	buckets := o.chains[:]
	if span.Narrow {
		buckets = buckets[span.Bucket:][:1]
	}
	for b := range buckets {
		for c := range buckets[b] {
			for v := buckets[b][c].Load(); v != nil && v.Version > after; v = v.next {
				if v.Version <= upTo && span.Contains(v.Key) {
					rows = append(rows, v.Row)
				}
			}
		}
	}
	return rows
}

// unchanged reports whether no commit above a timestamp has written any of some keys and spans.
func (o *Order) unchanged(reads []read, spans []keys.Span, since clock.Timestamp) bool {
	for _, r := range reads {
		if o.newer(r, since) != nil {
			return false
		}
	}
	for i := range spans {
		if len(o.appendInSpan(nil, &spans[i], since, math.MaxInt64)) > 0 {
			return false
		}
	}
	return true
}

// Holds reports whether an attempt may be the next commit. It then has brought its deltas' writes up to date, with values that it appends to a buffer.
func (o *Order) Holds(a *Attempt, apply ApplyDelta, values *[]byte) bool {
	if a.asOf == o.Last() {
		return true
	}
	if !o.unchanged(a.reads, a.spans, a.asOf) || a.readClock && o.followsAnUnseenHolder(a) {
		return false
	}
	for _, d := range a.deltas {
		w := &a.Writes[d.Write]
		is := o.newer(readOf(w.Key, a.Hashes[d.Write]), a.asOf)
		if is == nil {
			continue
		}
		if is.Value == nil || !bytes.Equal(is.Key, w.Key) {
			return false
		}
		grown, changed, ok := apply(*values, d.Code, d.was, w.Value, is.Value)
		if !ok {
			return false
		}
		w.Value, w.Changed, *values = slices.Clip(grown[len(*values):]), changed, grown
	}
	return true
}

// followsAnUnseenHolder reports whether a commit that an attempt has not seen had one of its rows locked.
// The attempt may then have read an earlier time than that holder, though no write shows it.
func (o *Order) followsAnUnseenHolder(a *Attempt) bool {
	for i := len(o.commits) - 1; i >= 0 && o.commits[i].Timestamp > a.asOf; i-- {
		for _, hash := range o.commits[i].lockHashes {
			if slices.ContainsFunc(a.reads, func(r read) bool { return r.hash == hash }) {
				return true
			}
		}
	}
	return false
}

// Add appends an attempt that Holds, and has been stamped above the Last.
func (o *Order) Add(a *Attempt) {
	if a.Timestamp <= o.Last() {
		panic("order: a commit is not above the one before it")
	}
	for i := range a.Writes {
		w, v := &a.Writes[i], &a.versions[i]
		chain := o.chain(w.Key.Bucket(), a.Hashes[i])
		*v = version{a.Hashes[i], chain.Load(), recent.Row{Key: w.Key, Version: a.Timestamp, Value: w.Value}}
		chain.Store(v)
		if written := &o.tables[tableSlot(w.Key.Table())]; !written.Load() {
			written.Store(true)
		}
	}
	o.commits = append(o.commits, a)
	o.last.Store(int64(a.Timestamp))
}
