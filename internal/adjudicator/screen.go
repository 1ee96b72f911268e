package adjudicator

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater/internal/base/keys"
)

// To run a call is a dear way to learn that a key which follows from its arguments has no record. So once that has been all that a run
// has shown, the routine's next calls are screened: only the keys in the same places of their lists are looked up, and a call that
// lacks one waits for it untried. It is then run once, like any other. This only schedules. See journal/misses.md.

// Each run in vain pays for screenedPerRun calls, up to maxScreened. Screening pays for none, since a listed key may never be read.
const screenedPerRun, maxScreened = 32, 4096

// screening is what a routine's runs in vain have shown.
type screening struct {
	// left counts the calls that are still to be screened, and places has a bit for each of their listed keys that is looked up.
	left   int
	places uint64
}

// noteRunInVain is given the places of the listed keys that a call has lacked.
func (s *screening) noteRunInVain(lacked uint64) {
	if s.left == 0 {
		s.places = 0
	}
	s.left, s.places = min(s.left+screenedPerRun, maxScreened), s.places|lacked
}

// hasListed reports whether some keys all follow from the call's arguments.
func (c *call) hasListed(some []keys.Key) bool {
	for _, key := range some {
		if !slices.ContainsFunc(c.listed, func(listed keys.Key) bool { return bytes.Equal(listed, key) }) {
			return false
		}
	}
	return true
}

// sieve has the keys that are looked up for a batch.
type sieve struct {
	listed keys.List
	// keys and hashes go together. Those of the batch's call number i end at ends[i].
	keys   []keys.Key
	hashes []uint64
	ends   [maxBatch]int
}

// screen sets aside those of some calls that are found to lack rows, and returns the others, in the same memory.
func (t *term) screen(calls []call) []call {
	first := slices.IndexFunc(calls, func(c call) bool { return c.isToBeScreened() })
	if first < 0 || t.rows == nil {
		return calls
	}
	s, kept := &t.calls.sieve, calls[:first]
	for batch := range slices.Chunk(calls[first:], maxBatch) {
		t.fillSieve(batch)
		from := 0
		for i := range batch {
			if !t.awaitLacking(&batch[i], s.keys[from:s.ends[i]], s.hashes[from:s.ends[i]]) {
				kept = append(kept, batch[i])
			}
			from = s.ends[i]
		}
	}
	t.Counters.Rows.Screened.Add(uint64(len(calls) - len(kept)))
	return kept
}

func (c *call) isToBeScreened() bool {
	return c.fetches == 0 && c.routine.screening.left > 0 && c.isFit()
}

// fillSieve also takes the keys' cache misses.
func (t *term) fillSieve(batch []call) {
	s := &t.calls.sieve
	s.listed.Reset()
	s.keys, s.hashes = s.keys[:0], s.hashes[:0]
	for i := range batch {
		if c, first := &batch[i], len(s.listed.Keys); c.isToBeScreened() {
			places := c.routine.screening.places
			c.routine.screening.left--
			s.listed.Room = bits.Len64(places)
			t.own.instance(c.routine).keys(c.Arguments, &s.listed)
			for at := first; at < len(s.listed.Keys); at, places = at+1, places>>1 {
				if places&1 != 0 {
					s.keys, s.hashes = append(s.keys, s.listed.Keys[at]), append(s.hashes, s.listed.Keys[at].Hash())
				}
			}
		}
		s.ends[i] = len(s.keys)
	}
	t.rows.Warm(s.hashes)
	for _, key := range s.keys {
		t.rows.WarmFilter(key, &t.own.lines)
	}
	t.own.lines.Flush()
}

// awaitLacking has a call wait for those of some keys that the table of rows lacks, and reports whether there are any.
func (t *term) awaitLacking(c *call, listed []keys.Key, hashes []uint64) bool {
	var f *callFetch
	for i, key := range listed {
		if !t.rows.Wants(key, hashes[i]) {
			continue
		}
		if f == nil {
			if f = t.gatheringFetch(); !t.setAside(c, &f.calls) {
				return true
			}
		}
		f.want(key, hashes[i])
	}
	return f != nil
}
