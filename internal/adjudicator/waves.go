package adjudicator

import "tidewater/internal/base/keys"

// Left to itself, a call waits for memory twice for each row, and for longer than it computes. So the misses of a whole batch are taken
// together before any call runs, in waves. The first has the keys that follow from the arguments. Each later one has the keys that are
// in the rows of the wave before. A run may then take its keys from the list, with their hashes and places.
// Nothing here changes the table of rows, or decides anything.

const (
	// maxListed bounds the keys of one call that are looked at before it runs.
	maxListed = 64
	maxWaves  = 4
)

// Listing is a Source that has already looked for the keys which its call's Routine has listed.
type Listing interface {
	// Listed returns the list, in which those that Keys has added for these very arguments lie from first to end.
	Listed() (l *keys.List, first, end int)
	// FindListed is Find for any key of that list.
	FindListed(at int) []byte
}

// listBatch lists the keys of some calls, and of what those lead to, and takes their cache misses.
func (th *thread) listBatch(batch []call) {
	l := &th.listed
	l.Reset()
	for i := range batch {
		c := &batch[i]
		c.firstListed = int32(len(l.Keys))
		th.t.ranges.note(th.list(c), c.routine.weight)
		c.endListed = int32(len(l.Keys))
	}
	th.warm(l)
	for i := range batch {
		c := &batch[i]
		c.hashes = l.Hashes[c.firstListed:c.endListed]
	}
}

// list finds the keys that follow from a call's arguments, and returns the bucket in which the call is taken to begin.
func (th *thread) list(c *call) keys.Bucket {
	l, first := &th.listed, len(th.listed.Keys)
	if l.Room = maxListed; !c.routine.preparing {
		th.instance(c.routine).keys(c.Arguments, l)
	}
	if c.listed = l.Keys[first:]; len(c.listed) == 0 {
		return keys.Bucket(c.ID * spread)
	}
	return c.listed[0].Bucket()
}

// warm is given a list that has a first wave, and adds the others.
func (th *thread) warm(l *keys.List) {
	rows := th.t.rows
	for wave, first := 1, 0; first < len(l.Keys); wave++ {
		l.Hash()
		rows.Seek(l, first, &th.lines)
		end := len(l.Keys)
		l.Room = end - first + maxListed
		for at := first; at < end && wave < maxWaves; at++ {
			switch origin := l.Notes[at].Origin; {
			case origin == nil:
				if l.Keys[at].Table().Place() != 0 {
					th.followEntry(l, at, nil)
				}
			case origin.Owner != nil:
				th.followEntry(l, at, origin.Owner)
			case origin.Lead != nil:
				l.Notes[at].Led = len(l.Keys)
				origin.Lead.Follow(rows.Glance(l.Notes[at].Place), l)
			}
		}
		first = end
	}
}

// followEntry lists the row whose key is in an entry of a unique index.
func (th *thread) followEntry(l *keys.List, at int, owner *keys.Origin) {
	if value := th.t.rows.Glance(l.Notes[at].Place); len(value) >= keys.HeaderLen {
		l.Notes[at].Led = len(l.Keys)
		l.Add(value, owner)
	}
}

// listedSource is the callSource of a call in its batch. It implements Listing.
type listedSource struct {
	*callSource
	first, end int
}

func (s *listedSource) Listed() (_ *keys.List, first, end int) { return &s.th.listed, s.first, s.end }

func (s *listedSource) FindListed(at int) []byte {
	th := s.th
	key, hint := th.listed.Keys[at], th.listed.Notes[at].Place
	if rows := s.t.rows; rows != nil && th.sample.skip > 0 {
		if value := rows.ValueAt(key, hint); value != nil {
			th.sample.skip--
			th.hits++
			return value
		}
	}
	return s.find(key, th.listed.Hashes[at], hint)
}
