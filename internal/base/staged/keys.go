package staged

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Keys is the set of a stage's keys, in eight bytes for each. It goes by their hashes, so once in about 2^56 tries it
// has a key that it should not. The zero value is empty.
type Keys struct {
	// partitions has the digests of each, in the order of their keys.
	partitions map[recent.Partition][]*Digest
	// all has them as they came.
	all   []*Digest
	count int
}

// Digest is the keys of one piece.
type Digest struct {
	// First and Last are the outer Bounds of its keys.
	First, Last keys.Key
	// Hashes are those of keys.Key.Hash, in rising order.
	Hashes []uint64
}

// NewDigest returns that of a piece's writes, of which there is one at least.
func NewDigest(writes []keys.Write) *Digest {
	d := &Digest{Hashes: make([]uint64, len(writes))}
	d.First, _ = writes[0].Key.Bounds()
	_, d.Last = writes[len(writes)-1].Key.Bounds()
	for i := range writes {
		d.Hashes[i] = writes[i].Key.Hash()
	}
	slices.Sort(d.Hashes)
	return d
}

func partitionOf(key keys.Key) recent.Partition { return recent.PartitionOf(key.Bucket(), key.Table()) }

// Add adds a piece's keys.
func (k *Keys) Add(d *Digest) {
	if k.partitions == nil {
		k.partitions = map[recent.Partition][]*Digest{}
	}
	list := k.partitions[partitionOf(d.First)]
	k.partitions[partitionOf(d.First)] = slices.Insert(list, len(list)-len(k.from(d.First)), d)
	k.all, k.count = append(k.all, d), k.count+len(d.Hashes)
}

// Digests returns one for each piece.
func (k *Keys) Digests() []*Digest { return k.all }

// Len returns the number of keys.
func (k *Keys) Len() int { return k.count }

// from returns the digests of a key's partition that end at or after it.
func (k *Keys) from(key keys.Key) []*Digest {
	list := k.partitions[partitionOf(key)]
	i, _ := slices.BinarySearchFunc(list, key, func(d *Digest, key keys.Key) int { return bytes.Compare(d.Last, key) })
	return list[i:]
}

// Has reports whether a key is in the set.
func (k *Keys) Has(key keys.Key) bool {
	list := k.from(key)
	if len(list) == 0 || bytes.Compare(key, list[0].First) < 0 {
		return false
	}
	_, found := slices.BinarySearch(list[0].Hashes, key.Hash())
	return found
}

// Meets reports whether any key of a piece is in the set.
func (k *Keys) Meets(piece *Digest) bool {
	for _, d := range k.from(piece.First) {
		if bytes.Compare(d.First, piece.Last) > 0 {
			break
		}
		for a, b := d.Hashes, piece.Hashes; len(a) > 0 && len(b) > 0; {
			switch {
			case a[0] == b[0]:
				return true
			case a[0] < b[0]:
				a = a[1:]
			default:
				b = b[1:]
			}
		}
	}
	return false
}

// Within returns a key of a span that lies between the ends of some piece, or nil if the set surely has none of the span's.
func (k *Keys) Within(span keys.Span) keys.Key {
	start := keys.Key(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(span.Table)), span.Start...))
	for bucket := range span.Buckets().Each() {
		start[0] = byte(bucket)
		switch list := k.from(start); {
		case len(list) == 0:
		case span.Contains(list[0].First):
			return list[0].First
		case bytes.Compare(list[0].First, start) < 0:
			return start
		}
	}
	return nil
}

// Partitions yields those in which the set has keys, in no order.
func (k *Keys) Partitions() iter.Seq[recent.Partition] { return maps.Keys(k.partitions) }
