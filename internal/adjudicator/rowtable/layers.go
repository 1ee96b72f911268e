package rowtable

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
)

const (
	// A block has keysPerBlock at 16 bits each, and then lets about one absent key in 700 through.
	blockBytes, keysPerBlock = 32, 16
	// Nobody knows how large a table will be, so a filter grows by layers. Each is four times the last, or sixteen times up to smallLayer blocks.
	firstLayer, smallLayer = 4, 256 << 10
	// A layer takes at most one part in largestPart of its filter's share of the memory, so that most keys stay when one is retired.
	largestPart = 4
	// An outline is allowed one part in outlinePart. Smaller layers have none, and are never retired.
	outlinePart = 128
	leastRanges = 64
	// A filter that cannot grow fills its last layer up to overfill times, at which a third of absent keys get through.
	overfill = 4
)

// layer is a blocked Bloom filter. Its outline, if it has one, covers all the keys for which it answers.
type layer struct {
	blocks  []block
	outline *outline.Outline
}

type block [4]uint64

func (l *layer) block(hash uint64) *block {
	i, _ := bits.Mul64(hash, uint64(len(l.blocks)))
	return &l.blocks[i]
}

// capacity is halved for a small layer, which would otherwise let as many absent keys through as a large one, and for good.
func (l *layer) capacity() int {
	if l.outline == nil {
		return keysPerBlock / 2 * len(l.blocks)
	}
	return keysPerBlock * len(l.blocks)
}

// pattern returns the bits that stand for a hash in its block, two in each word. An array would pass through memory.
func pattern(hash uint64) (first, second, third, fourth uint64) {
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	mixed := high ^ low
	return twoBits(mixed), twoBits(mixed >> 12), twoBits(mixed >> 24), twoBits(mixed >> 36)
}

func twoBits(n uint64) uint64 { return 1<<(n&63) | 1<<(n>>6&63) }

func (l *layer) add(hash uint64) {
	b := l.block(hash)
	first, second, third, fourth := pattern(hash)
	b[0], b[1], b[2], b[3] = b[0]|first, b[1]|second, b[2]|third, b[3]|fourth
}

func (s *filters) outlineBytes() int {
	return min(s.limit/outlinePart, outline.MostRanges*outline.RangeBytes)
}

func (s *filters) maxRanges() int { return max(s.outlineBytes()/outline.RangeBytes, leastRanges) }

// review readies a filter's next layer when the last is nearly full, and goes on to it when that is full. key is the one that
// is being added. It reports false if the filter is of no more use.
func (s *filters) review(f *filter, key keys.Key) bool {
	last := *f.last()
	capacity := last.capacity()
	for f.next.blocks == nil {
		if f.next = s.newLayer(len(last.blocks), s.largestLayer(f)); f.next.blocks == nil && !s.makeRoom(f, key, f.inLast >= overfill*capacity) {
			break
		}
	}
	if f.next.blocks == nil && last.outline != nil && f.inLast >= capacity && f.gainsByRetiring(last, key, f.inLast >= overfill*capacity) {
		s.emptyLast(f)
		return true
	}
	if f.next.blocks == nil || f.inLast < capacity {
		f.reviewAt += capacity / 8
		return f.inLast < overfill*capacity
	}
	s.grow(f, f.next)
	return true
}

func (s *filters) grow(f *filter, l layer) {
	if l.outline != nil {
		*l.outline = f.newest.Successor()
		f.newest = l.outline
	}
	f.layers, f.next, f.grownAt = append(f.layers, l), layer{}, s.added
	f.inLast, f.reviewAt = 0, l.capacity()/8*7
}

// largestLayer returns the most blocks for a filter's next layer. Its share of the memory is its share of the keys that have
// come since it began its last layer, so all filters reach about as far back in time.
func (s *filters) largestLayer(f *filter) int {
	// The first few keys of a layer would tell nothing.
	benefit := f.last().capacity() / 8
	share := float64(f.inLast+benefit) / float64(s.added-f.grownAt+uint64(benefit))
	return max(int(min(share, 1)*float64(s.limit/largestPart/blockBytes)), s.outlineBytes()/blockBytes+1, firstLayer)
}

func (f *filter) last() *layer { return &f.layers[len(f.layers)-1] }

// newLayer returns the layer to follow one of so many blocks. It is empty if there is no room for one that is worth its cost to each look-up.
func (s *filters) newLayer(last, largest int) (l layer) {
	blocks := min(max(4*last, min(16*last, smallLayer), firstLayer), largest)
	// A quarter of what is left stays for other tables.
	if blocks = min(blocks, (s.limit-s.bytes-s.outlineBytes())/blockBytes*3/4); blocks < max(min(last, largest/2), 1) {
		return l
	}
	if l.blocks = take[block](s.memory, blocks); l.blocks == nil {
		return l
	}
	prepare(s.memory, l.blocks, 0, math.MaxInt)
	if s.bytes += blocks * blockBytes; blocks*blockBytes >= s.outlineBytes() {
		l.outline = new(outline.Outline)
		s.bytes += s.outlineBytes()
	}
	return l
}

// makeRoom frees some memory for a filter that is being given a key, and reports whether it did. It only schedules.
func (s *filters) makeRoom(f *filter, key keys.Key, overfull bool) bool {
	oldest, canRetire := f.oldest()
	if canRetire && f.gainsByRetiring(f.layers[oldest], key, overfull) {
		s.retire(f, oldest)
		return true
	}
	other := s.largestYielding(f)
	if other == nil || canRetire && other.size() <= f.size() {
		return false
	}
	if oldest, canRetire = other.oldest(); canRetire {
		s.retire(other, oldest)
	} else if s.isIdle(other, f) {
		s.drop(other)
	} else {
		s.shrinkLast(other)
	}
	return true
}

// gainsByRetiring judges a layer by the key that is being added. Random keys are better served by a crowded layer than by
// an outline. Those of a scan are old, and tell nothing of the new ones.
func (f *filter) gainsByRetiring(l layer, key keys.Key, overfull bool) bool {
	return overfull || f.complete != keys.All || !f.isIn(l.outline, key)
}

// isIdle reports whether a filter of some size has had no key for all of a busy one's last layer, as that of last week's partition.
func (s *filters) isIdle(f, busy *filter) bool {
	return f.addedAt < busy.grownAt && f.size()*blockBytes >= s.limit/maxFilters
}

// largestYielding returns the largest other filter that can retire a layer, is idle, or has a last layer from a time when
// fewer shared the memory. It may be nil.
func (s *filters) largestYielding(f *filter) (largest *filter) {
	for other := range s.each() {
		_, canRetire := other.oldest()
		oversized := other.layers != nil && len(other.last().blocks) > 2*s.largestLayer(other)
		if other == f || !canRetire && !oversized && !s.isIdle(other, f) {
			continue
		}
		if largest == nil || cmp.Or(other.size()-largest.size(), cmp.Compare(largest.Table, other.Table), largest.Prefix-other.Prefix) > 0 {
			largest = other
		}
	}
	return largest
}

// size counts the blocks.
func (f *filter) size() (blocks int) {
	for _, l := range f.layers {
		blocks += len(l.blocks)
	}
	return blocks
}

// oldest returns the first layer that can be retired, and reports whether there is one before the last.
func (f *filter) oldest() (int, bool) {
	i := slices.IndexFunc(f.layers, func(l layer) bool { return l.outline != nil })
	return i, i >= 0 && i < len(f.layers)-1
}

// retire keeps only the outline of a layer.
func (s *filters) retire(f *filter, i int) {
	l := f.layers[i]
	s.keepOutline(f, l)
	f.layers = slices.Delete(f.layers, i, i+1)
	s.releaseLayer(l)
}

func (s *filters) keepOutline(f *filter, l layer) {
	if f.retired == nil {
		f.retired = new(outline.Outline)
		s.bytes += s.outlineBytes()
	}
	f.retired.Absorb(l.outline, s.maxRanges())
}

// emptyLast retires a filter's last layer, and begins the next in the same memory.
func (s *filters) emptyLast(f *filter) {
	last := *f.last()
	s.keepOutline(f, last)
	clear(last.blocks)
	f.layers = f.layers[:len(f.layers)-1]
	s.grow(f, layer{last.blocks, new(outline.Outline)})
}

// shrinkLast retires a filter's last layer, and begins one of its present share.
func (s *filters) shrinkLast(f *filter) {
	blocks := s.largestLayer(f)
	s.retire(f, len(f.layers)-1)
	s.releaseLayer(f.next)
	if f.next = s.newLayer(blocks, blocks); f.next.blocks == nil {
		s.giveUp(f)
		return
	}
	s.grow(f, f.next)
}

func (s *filters) releaseLayer(l layer) {
	if l.outline != nil {
		s.bytes -= s.outlineBytes()
	}
	if l.blocks != nil {
		s.bytes -= len(l.blocks) * blockBytes
		release(s.memory, l.blocks)
	}
}

func (s *filters) releaseLayers(f *filter) {
	for _, l := range append(f.layers, f.next, layer{outline: f.retired}) {
		s.releaseLayer(l)
	}
	f.layers, f.next, f.retired, f.newest = nil, layer{}, nil, nil
	s.forgetStored(f)
}
