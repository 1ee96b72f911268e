package datagram

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	maxGroup = 32
	// A shard is a segment's length, the segment, and zeros up to the size of the group's largest.
	lengthPrefix = 2
	// A group that cannot be repaired holds up its stream for about a tenth of a second, and a busy stream
	// has some 150 groups a second. So at this risk for each, the stream waits for 0.03% of the time.
	risk = 2e-5
)

// shape is how many shards a group has. Any data of them are enough to make the rest.
type shape struct{ data, parity int }

func (s shape) valid() bool {
	return 0 < s.data && s.data <= maxGroup && 0 < s.parity && s.parity <= maxParity(s.data)
}

// maxParity keeps a busy stream to three times its size, however much is lost.
func maxParity(data int) int { return 2*data + 5 }

// shapeFor returns the least parity that keeps a group within the risk, if that share of datagrams is lost.
// It is at least one shard, since a link gives no warning of its first loss.
func shapeFor(data int, loss float64) shape {
	s := shape{data, 1}
	for s.parity < maxParity(data) && s.failure(min(loss, 0.9)) > risk {
		s.parity++
	}
	return s
}

// failure is the chance that more shards are lost than there is parity.
func (s shape) failure(loss float64) float64 {
	n := s.data + s.parity
	repairable, exactly := 0.0, math.Pow(1-loss, float64(n))
	for lost := range s.parity + 1 {
		repairable += exactly
		exactly *= float64(n-lost) / float64(lost+1) * loss / (1 - loss)
	}
	return 1 - repairable
}

// codes has a reedsolomon.Encoder for each shape that has been used.
var codes sync.Map

func (s shape) code() reedsolomon.Encoder {
	code, known := codes.Load(s)
	if !known {
		code = must(reedsolomon.New(s.data, s.parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithFastOneParityMatrix(),
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
		codes.Store(s, code)
	}
	return code.(reedsolomon.Encoder)
}

func fillShard(shard, segment []byte) []byte {
	binary.LittleEndian.PutUint16(shard, uint16(len(segment)))
	clear(shard[lengthPrefix+copy(shard[lengthPrefix:], segment):])
	return shard
}

// encoder makes parity, in memory that it uses again.
type encoder struct {
	memory []byte
	shards [][]byte
}

// encode returns the parity shards of a group. They last until the next call.
func (e *encoder) encode(s shape, segments [][]byte) [][]byte {
	size := 0
	for _, segment := range segments {
		size = max(size, lengthPrefix+len(segment))
	}
	total := size * (s.data + s.parity)
	e.memory = slices.Grow(e.memory[:0], total)[:total]
	e.shards = slices.AppendSeq(e.shards[:0], slices.Chunk(e.memory, size))
	for i, segment := range segments {
		fillShard(e.shards[i], segment)
	}
	if err := s.code().Encode(e.shards); err != nil {
		panic(err) // It fails only for shards of the wrong number or sizes.
	}
	return e.shards[s.data:]
}

// group is the parity that has arrived for some segments, of which one or more have not.
type group struct {
	first  uint64
	shape  shape
	size   int
	parity [][]byte
}

// repair fills in the segments that are nil, if there is enough to go by. It reports false if the parity
// cannot be that of these segments.
func (g *group) repair(segments [][]byte) bool {
	missing := countMissing(segments)
	if missing == 0 || missing+countMissing(g.parity) > g.shape.parity {
		return true
	}
	shards := append(make([][]byte, g.shape.data), g.parity...)
	for i, segment := range segments {
		if lengthPrefix+len(segment) > g.size {
			return false
		}
		if segment != nil {
			shards[i] = fillShard(make([]byte, g.size), segment)
		}
	}
	if g.shape.code().ReconstructData(shards) != nil {
		return false
	}
	for i := range segments {
		length := int(binary.LittleEndian.Uint16(shards[i]))
		if length == 0 || lengthPrefix+length > g.size {
			return false
		}
		segments[i] = shards[i][lengthPrefix:][:length]
	}
	return true
}

func countMissing(shards [][]byte) (n int) {
	for _, shard := range shards {
		if shard == nil {
			n++
		}
	}
	return n
}
