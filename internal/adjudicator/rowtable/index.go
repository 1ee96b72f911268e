package rowtable

import (
	"math"
	"math/bits"
	"runtime"
)

const (
	// An index is in parts of up to about partBytes, which grow one at a time, so that nobody waits long for that.
	partBytes = 2 << 20
	// A part's size is a power of two, so leastParts waste little. But those of under leastPartBytes would fill unevenly.
	leastParts, leastPartBytes = 16, 256 << 10
	firstLevel                 = 3

	slotBytes, tagBits = 8, 28
)

// slot has a record's place above some bits of its key's hash, or is 0. Those bits also say where in its part the slot
// belongs, so slots are moved with no look at their records.
type slot uint64

func tagOf(hash uint64) uint64 { return hash & (1<<tagBits - 1) }

func slotOf(hash uint64, place int) slot {
	return slot(uint64(place/alignment+1)<<tagBits | tagOf(hash))
}

func (s slot) tag() uint64 { return tagOf(uint64(s)) }
func (s slot) place() int  { return int(s>>tagBits-1) * alignment }

// index finds records by the hashes of their keys, with open addressing and linear probing.
//
// The hash differs from one process to the next. So what is evicted goes by count alone, and a simulation repeats.
type index struct {
	memory *memory
	parts  []part
	// levels[n] has room for every part at 1<<n slots. All parts grow at about the same time, so they can share huge pages.
	levels [tagBits + 1]level
	// Invariant: count <= limit.
	count, limit, bytes int
	// lastBytes is the size of the last level. The index needs half as much again as it moves there.
	lastBytes int
	// prepared is the highest level whose pages have been asked for. The next one's are when count reaches prepareAt.
	prepared, prepareAt int
}

type part struct {
	slots []slot
	count int
}

type level struct {
	slots []slot
	// left counts the parts that have outgrown it.
	left int
}

// noSlots is shared by the parts that have had no record, and stays empty.
var noSlots = make([]slot, 1)

// newIndex returns one whose last level has at most so many bytes.
func newIndex(m *memory, bytes int) index {
	each := 1 << (bits.Len(uint(bytes)) - 1)
	each = min(each, max(each/leastParts, leastPartBytes), partBytes)
	bytes -= bytes % each
	x := index{memory: m, parts: make([]part, bytes/each), limit: nearlyFull(bytes/slotBytes) - 1, lastBytes: bytes, prepared: firstLevel}
	x.prepareAt = nearlyFull(len(x.parts) << firstLevel)
	for i := range x.parts {
		x.parts[i].slots = noSlots
	}
	return x
}

// nearlyFull returns how many records so many slots have shortly before they must grow, which is at three quarters.
func nearlyFull(slots int) int { return slots * 7 / 10 }

// hasMoved reports whether there are so many records that every part has outgrown the level before the last.
func (x *index) hasMoved() bool { return x.count > x.lastBytes/slotBytes*2/5 }

// level returns the memory of a level, or nil if the system has none to give.
func (x *index) level(n int) []slot {
	l := &x.levels[n]
	if l.slots == nil {
		l.slots = take[slot](x.memory, len(x.parts)<<n)
		x.bytes += slotBytes * len(l.slots)
	}
	return l.slots
}

func (x *index) partNumber(hash uint64) int { return int(hash >> 32 * uint64(len(x.parts)) >> 32) }
func (x *index) part(hash uint64) *part     { return &x.parts[x.partNumber(hash)] }

// home returns the slot at which a search begins.
func (x *index) home(hash uint64) *slot {
	slots := x.part(hash).slots
	return &slots[hash&uint64(len(slots)-1)]
}

func (x *index) first(hash uint64) slot { return *x.home(hash) }

// likelyPlace returns the place of the first record that may have a hash.
func (x *index) likelyPlace(hash uint64) (place int, found bool) {
	slots, tag := x.part(hash).slots, tagOf(hash)
	for i, mask := tag, uint64(len(slots)-1); slots[i&mask] != 0; i++ {
		if s := slots[i&mask]; s.tag() == tag {
			return s.place(), true
		}
	}
	return 0, false
}

// warmToChange takes the cache misses of adding or removing some hashes. Both go on to the next free slot, which is often in the next line.
func (x *index) warmToChange(hashes []uint64) {
	const usualSteps = 7
	var sum slot
	for _, hash := range hashes {
		slots := x.part(hash).slots
		mask := uint64(len(slots) - 1)
		sum += slots[hash&mask] + slots[(hash+usualSteps)&mask]
	}
	runtime.KeepAlive(sum)
}

// search returns where a slot is, or with 0 the first free one, from where a tag belongs.
func (p *part) search(tag uint64, wanted slot) uint64 {
	mask := uint64(len(p.slots) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		switch p.slots[i] {
		case wanted:
			return i
		case 0:
			panic("rowtable: a record is not in the index")
		}
	}
}

func (p *part) isFull() bool { return 4*(p.count+1) > 3*len(p.slots) }

// makeRoom comes before add. It reports false if the system has no memory to give.
func (x *index) makeRoom(hash uint64) bool {
	p := x.part(hash)
	if !p.isFull() {
		return true
	}
	n, old := max(bits.Len(uint(len(p.slots))), firstLevel), p.slots
	grown := x.level(n)
	if grown == nil {
		return false
	}
	p.slots = grown[x.partNumber(hash)<<n:][:1<<n]
	for _, s := range old {
		if s != 0 {
			p.slots[p.search(s.tag(), 0)] = s
		}
	}
	l := &x.levels[n-1]
	if l.left++; l.left == len(x.parts) && l.slots != nil {
		release(x.memory, l.slots)
		x.bytes, l.slots = x.bytes-slotBytes*len(l.slots), nil
	}
	return true
}

func (x *index) add(hash uint64, place int) {
	p := x.part(hash)
	x.put(p, &p.slots[p.search(tagOf(hash), 0)], slotOf(hash, place))
}

// vacancy returns the slot that add would fill, or nil if the part has to grow first, or if some record may have the hash.
func (p *part) vacancy(hash uint64) *slot {
	slots, tag := p.slots, tagOf(hash)
	if p.isFull() {
		return nil
	}
	for i, mask := tag, uint64(len(slots)-1); ; i++ {
		if s := &slots[i&mask]; *s == 0 {
			return s
		} else if s.tag() == tag {
			return nil
		}
	}
}

func (x *index) put(p *part, free *slot, s slot) {
	*free = s
	p.count++
	if x.count++; x.count == x.prepareAt {
		x.prepareNext()
	}
}

func (x *index) prepareNext() {
	x.prepared++
	x.prepareAt = nearlyFull(len(x.parts) << x.prepared)
	if next := x.level(x.prepared); next != nil {
		prepare(x.memory, next, 0, math.MaxInt)
	}
}

func (x *index) move(hash uint64, from, to int) {
	p := x.part(hash)
	p.slots[p.search(tagOf(hash), slotOf(hash, from))] = slotOf(hash, to)
}

// remove closes the gap with the slots that follow, so that no tombstones gather.
func (x *index) remove(hash uint64, place int) {
	p := x.part(hash)
	mask, gap := uint64(len(p.slots)-1), p.search(tagOf(hash), slotOf(hash, place))
	for i := (gap + 1) & mask; p.slots[i] != 0; i = (i + 1) & mask {
		// Each is copied to the gap, which moves on only if the slot may lie there. A branch would be mispredicted half of the time.
		s := p.slots[i]
		p.slots[gap] = s
		_, stays := bits.Sub64((i-s.tag())&mask, (i-gap)&mask, 0)
		gap = i ^ (i^gap)&-stays
	}
	p.slots[gap] = 0
	p.count--
	x.count--
}
