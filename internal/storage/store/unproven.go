package store

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A store that copies rows from another gets that one's wrong rows too, and the two would then outvote a right copy. So such
// a bucket is unproven, and the store is no witness for it, until a comparison has found no dispute there [R13].

// Unproven returns those buckets.
func (s *Store) Unproven() keys.Set { return s.unproven }

// Copies counts the chunks that the store has asked of others. A comparison proves nothing of those that came after it began.
func (s *Store) Copies() int { return s.copies }

// Prove says that all copies of some buckets have been compared, and that none of their rows is in dispute.
func (s *Store) Prove(buckets keys.Set) { s.unproven = s.unproven.Without(buckets) }

// noteCopy follows a request for another store's chunk.
func (s *Store) noteCopy(bucket keys.Bucket) {
	s.unproven.Add(bucket)
	s.copies++
}

// readUnproven returns none if the note is missing or cannot be read.
func readUnproven(snapshot Snapshot) (buckets keys.Set) {
	if value, err := snapshot.Get(unprovenKey); err != nil || !decodeStamped(value, &buckets) {
		return keys.Set{}
	}
	return buckets
}

// noteUnproven adds the note to the batch that has the checkpoint, so no bucket is complete on disk without it.
func (w *writer) noteUnproven(batch Batch, buckets keys.Set) {
	if buckets != w.unproven {
		w.unproven = buckets
		batch.Set(unprovenKey, encodeStamped(&buckets))
	}
}

// encodeStamped is the inverse of decodeStamped.
func encodeStamped(value wire.Value) []byte {
	return wire.Format9.Append([]byte{byte(wire.Format9)}, value)
}
