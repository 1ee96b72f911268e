package order

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// Delta says that a write is an update by a delta, of a row that the run has used in no other way, unless it has read that more than once.
type Delta struct {
	// Write is a place in the run's writes.
	Write int
	Code  []byte
}

// Rows finds a key's value from before the round. That must last through the round.
type Rows interface {
	Find(key keys.Key, hash uint64) []byte
}

// View is how one worker reads an Order. It notes what each run depends on, and has the memory of the worker's attempts.
type View struct {
	order *Order
	// AsOf is the timestamp up to which it shows the round's commits.
	AsOf clock.Timestamp
	// MayCatchUp lets a run move AsOf. That is worth its cost for a long one.
	MayCatchUp bool

	// These are of the present run. found goes with reads.
	reads     []read
	found     [][]byte
	spans     []keys.Span
	readClock bool

	// These last through the round.
	copies      recent.Arena
	attempts    []Attempt
	allWrites   []keys.Write
	allReads    []read
	allSpans    []keys.Span
	allDeltas   []delta
	allHashes   []uint64
	allLocks    []lock.Lock
	allVersions []version
}

// Reset is for the beginning of a round, and ends the attempts of the last.
func (v *View) Reset(o *Order) {
	v.order, v.attempts, v.allWrites, v.allReads, v.allSpans = o, v.attempts[:0], v.allWrites[:0], v.allReads[:0], v.allSpans[:0]
	v.allDeltas, v.allHashes, v.allLocks, v.allVersions = v.allDeltas[:0], v.allHashes[:0], v.allLocks[:0], v.allVersions[:0]
	v.copies.Reuse()
}

// CatchUp shows the later runs all commits so far.
func (v *View) CatchUp() { v.AsOf = v.order.Last() }

// Warm asks for what finding a key will read.
func (v *View) Warm(key keys.Key, hash uint64) { prefetch.Line(v.order.chain(key.Bucket(), hash)) }

// Begin starts a run.
func (v *View) Begin() {
	v.reads, v.found, v.spans, v.readClock = v.reads[:0], v.found[:0], v.spans[:0], false
}

// Find returns a key's value, which lasts through the round.
func (v *View) Find(key keys.Key, hash uint64, before Rows) (value []byte) {
	r := readOf(key, hash)
	if v.MayCatchUp && !v.readClock && v.order.newer(r, v.AsOf) != nil {
		// The run would be bound to lose. But if all that it has read so far still holds, it might as well have begun now.
		if last := v.order.Last(); v.order.unchanged(v.reads, v.spans, v.AsOf) {
			v.AsOf = last
		}
	}
	newest := v.order.head(r)
	for newest != nil && (newest.hash != hash || newest.Version > v.AsOf || !bytes.Equal(newest.Key, key)) {
		newest = newest.next
	}
	if newest != nil {
		value = newest.Value
	} else {
		value = before.Find(key, hash)
	}
	v.reads, v.found = append(v.reads, r), append(v.found, value)
	return value
}

// Scan returns all versions that the round has written in a span, in no order.
func (v *View) Scan(span keys.Span) []recent.Row {
	span.Start, span.End = v.copies.Copy(span.Start), v.copies.Copy(span.End)
	v.spans = append(v.spans, span)
	return v.order.appendInSpan(nil, &span, 0, v.AsOf)
}

// ReadClock notes that the run has read a time, which must be later than AsOf.
func (v *View) ReadClock() { v.readClock = true }

// End ends a run, and returns its attempt, with copies of all that it is given. hashes may be empty. Each lock must be of a key.
func (v *View) End(c commitlog.Commit, hashes []uint64, locked []lock.Lock, deltas []Delta) *Attempt {
	a := &grow(&v.attempts, 1)[0]
	*a = Attempt{Commit: c, asOf: v.AsOf, readClock: v.readClock}
	a.Answer, a.Writes, a.Hashes, a.versions = v.copy(c.Answer), grow(&v.allWrites, len(c.Writes)), grow(&v.allHashes, len(c.Writes)), grow(&v.allVersions, len(c.Writes))
	if v.readClock {
		a.Start, deltas = v.AsOf, nil // Commits that it has not seen may have read a later time.
	}
	first := len(v.allDeltas)
	for i, w := range c.Writes {
		w.Key, w.Value = v.copies.Copy(w.Key), v.copy(w.Value)
		a.Writes[i], a.Hashes[i] = w, keys.HashAt(c.Writes, hashes, i)
		at, times := v.readsOf(a.Hashes[i])
		if times == 0 { // A write says what it has changed, and so depends on its row.
			v.reads, v.found = append(v.reads, readOf(w.Key, a.Hashes[i])), append(v.found, nil)
		}
		if len(deltas) > 0 && deltas[0].Write == i {
			if times == 1 && v.found[at] != nil {
				v.allDeltas = append(v.allDeltas, delta{deltas[0], v.found[at]})
				v.forget(at)
			}
			deltas = deltas[1:]
		}
	}
	a.deltas, a.Locked, a.lockHashes = v.allDeltas[first:], grow(&v.allLocks, len(locked)), grow(&v.allHashes, len(locked))
	for i, l := range locked {
		l.Key = v.copies.Copy(l.Key)
		a.Locked[i], a.lockHashes[i] = l, l.Key.Hash()
		v.reads = append(v.reads, readOf(l.Key, a.lockHashes[i]))
	}
	a.reads, a.spans = grow(&v.allReads, len(v.reads)), grow(&v.allSpans, len(v.spans))
	copy(a.reads, v.reads)
	copy(a.spans, v.spans)
	v.copies.Warm()
	return a
}

// readsOf returns how often the run has read a hash, and the place of the last such read. Of a long run it knows nothing, which costs that its deltas.
func (v *View) readsOf(hash uint64) (at, times int) {
	const longest = 128
	for i := 0; i < len(v.reads) && len(v.reads) <= longest; i++ {
		if v.reads[i].hash == hash {
			at, times = i, times+1
		}
	}
	return at, times
}

func (v *View) forget(at int) {
	last := len(v.reads) - 1
	v.reads[at], v.found[at] = v.reads[last], v.found[last]
	v.reads, v.found = v.reads[:last], v.found[:last]
}

func (v *View) copy(b []byte) []byte {
	if b == nil {
		return nil
	}
	return v.copies.Copy(b)
}

// grow lengthens a list, and returns the new elements as they were left. Those that it has returned before stay where they are, and are not copied.
// Other threads have read the memory in the last round, so it asks for that of the next attempt but one.
func grow[T any](list *[]T, by int) []T {
	if cap(*list)-len(*list) < by {
		*list = make([]T, 0, 2*cap(*list)+by)
	}
	*list = (*list)[:len(*list)+by]
	if ahead := (*list)[len(*list):cap(*list)]; len(ahead) >= 2*by {
		prefetch.ToWrite(ahead[by : 2*by])
	}
	return slices.Clip((*list)[len(*list)-by:])
}
