package rowtable

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
)

// A Bloom filter takes bits for each key, so none lasts. But most keys that arrive without end have a part that rises: a sequence,
// a time, or a counter for each sender. Zone maps say in bounded memory where the old keys lie, and new ones then lie elsewhere.
// They tell nothing of random keys. See journal/years.md.

const zoneNameBytes = 16

// zoneMap covers a set of byte strings. Those whose first width bytes are the same share a zone, which has the bounds of their next eight bytes.
type zoneMap struct {
	width int
	zones map[zoneName]zone
}

type (
	zoneName [zoneNameBytes]byte
	zone     struct{ least, most uint64 }
)

func (m *zoneMap) locate(text []byte) (name zoneName, offset uint64) {
	var rest [8]byte
	copy(rest[:], text[copy(name[:m.width], text):])
	return name, binary.BigEndian.Uint64(rest[:])
}

func (m *zoneMap) covers(text []byte) bool {
	name, offset := m.locate(text)
	z, found := m.zones[name]
	return found && z.least <= offset && offset <= z.most
}

func (m *zoneMap) add(text []byte, maxZones int) {
	if m.zones == nil {
		m.width, m.zones = zoneNameBytes, map[zoneName]zone{}
	}
	name, offset := m.locate(text)
	m.include(name, zone{offset, offset})
	m.fit(maxZones)
}

func (m *zoneMap) include(name zoneName, z zone) {
	old, found := m.zones[name]
	if found {
		z = zone{min(z.least, old.least), max(z.most, old.most)}
	}
	if !found || z != old {
		m.zones[name] = z
	}
}

// fit joins zones until there are at most so many. It finds the width first, since to try one after another would stop commits for 60 ms.
func (m *zoneMap) fit(maxZones int) {
	if len(m.zones) <= maxZones {
		return
	}
	names := slices.SortedFunc(maps.Keys(m.zones), func(a, b zoneName) int { return bytes.Compare(a[:], b[:]) })
	// partings counts the neighbours that first differ in each byte.
	var partings [zoneNameBytes]int
	for i := 1; i < len(names); i++ {
		at := 0
		for names[i][at] == names[i-1][at] {
			at++
		}
		partings[at]++
	}
	width := 0
	for count := 1 + partings[0]; count <= maxZones; count += partings[width] {
		width++
	}
	m.narrow(width)
}

func (m *zoneMap) narrow(width int) {
	wider := *m
	*m = zoneMap{width, map[zoneName]zone{}}
	m.includeAll(&wider)
}

// includeAll takes the zones of a map whose names are at least as wide.
func (m *zoneMap) includeAll(other *zoneMap) {
	var text [zoneNameBytes + 8]byte
	for wide, z := range other.zones {
		copy(text[:], wide[:])
		name, least := m.locate(binary.BigEndian.AppendUint64(text[:other.width], z.least))
		_, most := m.locate(binary.BigEndian.AppendUint64(text[:other.width], z.most))
		m.include(name, zone{least, most})
	}
}

// absorb makes the map cover what another does, which must not be used again.
func (m *zoneMap) absorb(other *zoneMap, maxZones int) {
	if other.zones == nil {
		return
	}
	if m.zones == nil || other.width < m.width {
		*m, *other = *other, *m
	}
	m.includeAll(other)
	m.fit(maxZones)
}

// outline covers a set of keys twice: by all their columns, and by those after the first, as for an account and a time.
type outline struct{ whole, tails zoneMap }

// covers takes a nil tail for one that is unknown, and so does add.
func (o *outline) covers(columns, tail []byte) bool {
	return (tail == nil || o.tails.covers(tail)) && o.whole.covers(columns)
}

func (o *outline) add(columns, tail []byte, maxZones int) {
	if o.whole.add(columns, maxZones); tail != nil {
		o.tails.add(tail, maxZones)
	}
}

func (o *outline) absorb(other *outline, maxZones int) {
	o.whole.absorb(&other.whole, maxZones)
	o.tails.absorb(&other.tails, maxZones)
}

const maxShapes, maxStrays = 1024, 8

// shapes guesses where keys' first columns end, by their lengths and first bytes. A wrong guess only makes an outline cover more.
// Invariant: once it has learnt a key, it always gives that key the same tail.
type shapes map[uint32]shape

type shape struct {
	// first is the length of the first column, or 0 until a key has shown it.
	first int
	// strays are the hashes of the keys that came before then. They have no tail.
	strays []uint64
}

func shapeOf(columns []byte) uint32 {
	if len(columns) == 0 {
		return 0
	}
	return uint32(len(columns))<<8 | uint32(columns[0])
}

// tail returns the columns after the first, or nil if there are none or they are unknown.
func (s shape) tail(columns []byte, hash uint64) []byte {
	if s.first == 0 || s.first >= len(columns) || slices.Contains(s.strays, hash) {
		return nil
	}
	return columns[s.first:]
}

// learn returns a key's tail. Its bucket is the hash of its first column, but by chance also that of one other beginning in 256.
func (all shapes) learn(bucket keys.Bucket, columns []byte, hash uint64) []byte {
	s, found := all[shapeOf(columns)]
	if s.first == 0 && (found || len(all) < maxShapes) {
		matches := 0
		for end := len(columns); end > 0; end-- {
			if end <= maxPart && keys.BucketOf(columns[:end]) == bucket {
				s.first, matches = end, matches+1
			}
		}
		if matches == 0 {
			s.first = len(columns)
		} else if matches > 1 && len(s.strays) < maxStrays {
			s.first, s.strays = 0, append(s.strays, hash)
		}
		all[shapeOf(columns)] = s
	}
	return s.tail(columns, hash)
}
