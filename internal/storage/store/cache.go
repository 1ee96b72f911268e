package store

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	cacheShards = 64
	// maxCached bounds a key and its value together. Pebble's own work is small beside copying more.
	maxCached = 2 << 10
	// A record is the batch since which it holds, the lengths of its key and its value, and these two.
	recordHeader = 12
	// A slot has a record's position, and above that part of its key's hash. A key may be in any of ways.
	ways, positionBits = 4, 48
	// Positions begin with this lap of the ring, so that an empty slot seems to have been overwritten.
	firstLap = 2
)

// batchNumber counts an Engine's batches. A snapshot shows those up to some number.
type batchNumber uint64

// rowCache keeps the newest values of keys that have been read, since a Get costs Pebble a dozen cache
// misses for each level even when it has all blocks in memory.
//
// Invariant: a record that can be found, and is not from before cleared, has its key's value in every
// snapshot from its batch on. So each batch updates the cache before any snapshot shows it.
type rowCache struct {
	shards  [cacheShards]cacheShard
	cleared atomic.Uint64
}

// cacheShard is a ring of records, in which the newest overwrite the oldest, and an index of them.
type cacheShard struct {
	mu    sync.Mutex
	ring  []byte
	slots []uint64
	// end is the position after the newest record. Positions go on rising as the ring turns.
	end uint64
}

type record []byte

var le = binary.LittleEndian

func (r record) since() batchNumber { return batchNumber(le.Uint64(r)) }
func (r record) key() []byte        { return r[recordHeader:][:le.Uint16(r[8:])] }
func (r record) value() []byte      { return r[recordHeader+len(r.key()):][:le.Uint16(r[10:])] }

func (r record) set(since batchNumber, key, value []byte) {
	le.PutUint64(r, uint64(since))
	le.PutUint16(r[8:], uint16(len(key)))
	le.PutUint16(r[10:], uint16(len(value)))
	copy(r[recordHeader:], key)
	copy(r.value(), value)
}

func newRowCache(rings []byte, slots []uint64) *rowCache {
	c := new(rowCache)
	ringSize, slotCount := len(rings)/cacheShards, len(slots)/cacheShards
	for i := range c.shards {
		s := &c.shards[i]
		s.ring, s.slots, s.end = rings[i*ringSize:][:ringSize], slots[i*slotCount:][:slotCount], firstLap*uint64(ringSize)
	}
	return c
}

func (c *rowCache) lock(hash uint64) *cacheShard {
	s := &c.shards[hash%cacheShards]
	s.mu.Lock()
	return s
}

// get returns a copy of the key's value in the snapshot after a batch, or nil if that is not known.
func (c *rowCache) get(key []byte, hash uint64, at batchNumber) []byte {
	s := c.lock(hash)
	defer s.mu.Unlock()
	if _, r := s.find(key, hash); r != nil && batchNumber(c.cleared.Load()) <= r.since() && r.since() <= at {
		return bytes.Clone(r.value())
	}
	return nil
}

// fill adds a value that a snapshot had, if no later batch has written the key. Batches must make
// newest false before they call update.
func (c *rowCache) fill(key []byte, hash uint64, value []byte, at batchNumber, newest func() bool) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	if newest() {
		slot, _ := s.find(key, hash)
		s.add(slot, hash, at, key, value)
	}
}

// update follows a write. A nil value is a deletion. Many rows are never read, so a key that is not here
// is added only while the cache is less than half full.
func (c *rowCache) update(key []byte, hash uint64, value []byte, batch batchNumber) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	switch slot, r := s.find(key, hash); {
	case r == nil:
		if room := uint64(len(s.ring)); *slot == 0 && s.end < firstLap*room+room/2 {
			s.add(slot, hash, batch, key, value)
		}
	case value != nil && len(value) == len(r.value()) && s.age(*slot) < uint64(len(s.ring))/2:
		r.set(batch, key, value)
	default:
		s.add(slot, hash, batch, key, value)
	}
}

// clear follows a batch whose writes are not known key by key.
func (c *rowCache) clear(batch batchNumber) { c.cleared.Store(uint64(batch)) }

// age returns how many bytes ago a slot's record was added.
func (s *cacheShard) age(slot uint64) uint64 { return (s.end - slot) % (1 << positionBits) }

// find returns the key's slot and record. If it has none, it returns the slot that it should take.
func (s *cacheShard) find(key []byte, hash uint64) (*uint64, record) {
	set := s.slots[hash/cacheShards%uint64(len(s.slots)/ways)*ways:][:ways]
	oldest := &set[0]
	for i, slot := range set {
		if age := s.age(slot); age <= uint64(len(s.ring)) && slot>>positionBits == hash>>positionBits {
			if r := record(s.ring[(s.end-age)%uint64(len(s.ring)):]); bytes.Equal(r.key(), key) {
				return &set[i], r
			}
		} else if age > s.age(*oldest) {
			oldest = &set[i]
		}
	}
	return oldest, nil
}

// add puts a new record in a slot, or empties the slot if the value is not one to keep.
func (s *cacheShard) add(slot *uint64, hash uint64, since batchNumber, key, value []byte) {
	size, room := uint64(recordHeader+len(key)+len(value)), uint64(len(s.ring))
	if value == nil || size > min(maxCached, room) {
		*slot = 0
		return
	}
	if left := room - s.end%room; size > left {
		s.end += left
	}
	record(s.ring[s.end%room:]).set(since, key, value)
	*slot = hash>>positionBits<<positionBits | s.end%(1<<positionBits)
	s.end += size
}
