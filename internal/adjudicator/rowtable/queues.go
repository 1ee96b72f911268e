package rowtable

import "tidewater/internal/base/prefetch"

// Records are appended to the newest segment of a queue, and evicted from its oldest. One that has been used meanwhile is moved
// to the end of the queue used instead. So a hit costs only a count in the record, and memory never falls into fragments.

type queueID uint8

const (
	// written has what small commits have inserted or deleted, and keys that were found absent. It has a small, fixed share.
	written queueID = iota
	// spare has the rows of loads and scans, in memory that the other two do not need.
	spare
	// used has the rows that were read or updated.
	used
	queueCount
)

const (
	// To empty a segment of maxSegmentBytes takes about 100 µs.
	maxSegmentBytes = 64 << 10
	leastSegments   = 16
	// The queue written has an eighth of the segments, up to maxWrittenBytes.
	maxWrittenBytes = 64 << 20
)

// segments is the memory of the records. A record's place is its offset in arena.
type segments struct {
	memory               *memory
	arena                []byte
	segmentBytes, maxRow int
	// lent is how much of the arena stays untouched until the index has made its last move.
	lent int
	// all has those that have ever been in a queue, and free the numbers of those that are in none now.
	all    []segment
	free   []int
	queues [queueCount]queue
	// writtenShare is the most segments that the queue written has.
	writtenShare int
	scratch      []byte
}

type segment struct {
	filled int32
	queue  queueID
}

type queue struct {
	// numbers are those of its segments, oldest first. live is the bytes of their records that are not vacant.
	numbers []int
	live    int
}

func newSegments(m *memory, arena []byte, lent int) segments {
	size := min((len(arena)-lent)/leastSegments, maxSegmentBytes) &^ (alignment - 1)
	return segments{
		memory: m, arena: arena, segmentBytes: size, maxRow: min(size/2-headerLen, maxRowBytes),
		writtenShare: min((len(arena)-lent)/8, maxWrittenBytes) / size, lent: lent,
	}
}

func (s *segments) record(place int) record { return s.arena[place:] }

func (s *segments) content(number int) []byte {
	return s.arena[number*s.segmentBytes:][:s.all[number].filled]
}

// unused returns how many segments are in no queue.
func (s *segments) unused() int {
	return len(s.free) + (len(s.arena)-s.lent)/s.segmentBytes - len(s.all)
}

func (s *segments) fits(id queueID, size int) bool {
	numbers := s.queues[id].numbers
	return len(numbers) > 0 && int(s.all[numbers[len(numbers)-1]].filled)+size <= s.segmentBytes
}

// claim returns the place for a record at the end of a queue. Unless it fits there, some segment must be unused.
func (s *segments) claim(id queueID, size int) int {
	q := &s.queues[id]
	if !s.fits(id, size) {
		if len(s.free) == 0 {
			if taken := len(s.all) * s.segmentBytes; taken > 0 && taken%piece == 0 {
				prepare(s.memory, s.arena, taken+piece, taken+3*piece)
			}
			s.free, s.all = append(s.free, len(s.all)), append(s.all, segment{})
		}
		number := s.free[len(s.free)-1]
		s.free, s.all[number], q.numbers = s.free[:len(s.free)-1], segment{queue: id}, append(q.numbers, number)
	}
	place := s.extend(id, size)
	prefetch.Ahead(s.arena, place)
	return place
}

// extend is claim for a record that fits.
func (s *segments) extend(id queueID, size int) int {
	q := &s.queues[id]
	number := q.numbers[len(q.numbers)-1]
	place := number*s.segmentBytes + int(s.all[number].filled)
	s.all[number].filled += int32(size)
	q.live += size
	return place
}

func (s *segments) vacate(place int) {
	r := s.record(place)
	r[atKind] = byte(vacant)
	s.queues[s.all[place/s.segmentBytes].queue].live -= r.size()
}

// sparse reports whether over half of a queue is vacant.
func (s *segments) sparse(id queueID) bool {
	return (len(s.queues[id].numbers)-2)*s.segmentBytes > 2*s.queues[id].live
}

// HasRoom reports whether the table can take more rows, and evict none for them now or soon.
func (t *Table) HasRoom() bool {
	return t.unused() > t.writtenShare-len(t.queues[written].numbers) && t.index.count < t.index.limit-t.keptForWritten()
}

// keptForWritten returns how many of the index's slots are.
func (t *Table) keptForWritten() int { return min(t.index.limit/8, maxWrittenBytes/headerLen) }

// makeRoom evicts until a record can be added to a queue. The longer that takes, the more uses a record needs to stay,
// so a table in which every row is in use does not keep its caller waiting.
func (t *Table) makeRoom(to queueID, size int) {
	for round := 0; t.index.count == t.index.limit || !t.fits(to, size); round++ {
		haste := uint8(min(round/2, maxUses))
		switch {
		case to == written && len(t.queues[written].numbers) >= t.writtenShare:
			t.recycle(written, used, 1)
		case round < 2 && to != written && t.sparse(to):
			t.recycle(to, to, 0)
		case t.index.count < t.index.limit && t.unused() > 0:
			return
		case len(t.queues[spare].numbers) > 0:
			t.recycle(spare, used, 1+haste)
		case len(t.queues[used].numbers) > 0:
			t.recycle(used, used, usesOfOneVisit+1+haste)
		default:
			t.recycle(written, used, 1+haste)
		}
	}
}

// recycle empties a queue's oldest segment. It moves the records that have had enough uses, and evicts the others.
func (t *Table) recycle(from, to queueID, enough uint8) {
	q := &t.queues[from]
	number := q.numbers[0]
	t.recycled++
	// The records that stay may need this very segment.
	t.scratch = append(t.scratch[:0], t.content(number)...)
	q.numbers, t.free, t.all[number] = q.numbers[1:], append(t.free, number), segment{}

	t.hashes = t.hashes[:0]
	for _, r := range records(t.scratch) {
		t.hashes = append(t.hashes, r.key().Hash())
	}
	t.index.warmToChange(t.hashes)
	hashes := t.hashes
	for offset, r := range records(t.scratch) {
		hash, place := hashes[0], number*t.segmentBytes+offset
		hashes, q.live = hashes[1:], q.live-r.size()
		if r.uses() < enough {
			t.index.remove(hash, place)
			t.horizon = max(t.horizon, r.asOf())
			t.evicted++
			continue
		}
		if enough > 0 {
			r[atUses] = max(r.uses()-1, usesOfOneVisit)
		}
		moved := t.claim(to, r.size())
		copy(t.record(moved), r[:r.size()])
		t.index.move(hash, place, moved)
	}
}
