package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// A store forgets two things by age, and neither may turn into a wrong answer when the cluster's time leaps.
//
// Tombstones go by the cluster's time, since whoever asks about them names a timestamp. A read that
// reaches behind the horizon is told that anything may have happened there, and never that nothing did.
//
// Names carry no date, so a question about one that has gone cannot be refused. They go by the store's
// running time, which no one clock can hurry. A name that is copied to another store starts its life anew.
const (
	// tombstoneAge is longer than any transaction, so only a leap of time makes one meet the horizon.
	tombstoneAge = 10 * time.Minute
	// maxExpired bounds the rows that a queue removes with one layer, beyond as many as it was given meanwhile. So it keeps up with any rate.
	maxExpired = 100_000
)

// runningTime is time that has passed both by this node's monotonic clock and by the cluster's. The first
// drifts with the node's wall clock, and the second may leap, so it goes at the pace of the slower.
type runningTime struct {
	total time.Duration
	// monotonic and frontier are the readings up to which total counts.
	monotonic time.Duration
	frontier  clock.Timestamp
}

func (r *runningTime) advance(monotonic time.Duration, frontier clock.Timestamp) time.Duration {
	r.total += max(min(monotonic-r.monotonic, frontier.Sub(r.frontier)), 0)
	r.monotonic, r.frontier = monotonic, frontier
	return r.total
}

// nameLife returns how much running time a name is kept for. All clocks run fast together while their time
// service makes up for an error, so it allows for a fifth, and a little more.
func nameLife(age time.Duration) time.Duration { return age + age/5 + age/100 }

// KeepNames sets how long the rows of keys.NameTable live, also those that are stored already.
func (s *Store) KeepNames(age time.Duration) { s.writer.nameAge.Store(int64(age)) }

// horizon returns the timestamp at or below which a snapshot may lack tombstones.
func horizon(snapshot clock.Timestamp) clock.Timestamp { return max(snapshot.Add(-tombstoneAge), 0) }

// expiryQueue lists rows by when they are due to go, in the Engine. An entry's key is the prefix, the
// due time and the row's key. Its value is the version to remove.
type expiryQueue struct {
	prefix string
	// swept is the last entry that was removed, from which the next sweep goes on, and now that sweep's time.
	// Invariant: no entry is added below now, where a sweep might not look again.
	swept []byte
	now   int64
	// added counts the entries since the last sweep.
	added int
}

func (q *expiryQueue) key(due int64, row keys.Key) []byte {
	buf := append(make([]byte, 0, len(q.prefix)+8+len(row)), q.prefix...)
	return append(binary.BigEndian.AppendUint64(buf, uint64(due)), row...)
}

// add has a row removed at due, if it then still begins with header.
func (q *expiryQueue) add(batch Batch, due int64, row keys.Key, header []byte) {
	q.added++
	batch.Set(q.key(max(due, q.now), row), header)
}

// sweep removes the rows that are due before now, unless they were written again.
func (q *expiryQueue) sweep(snapshot Snapshot, batch Batch, now int64) error {
	limit := maxExpired + q.added
	if q.added = 0; now < q.now {
		return nil // The rows' life has been lengthened.
	}
	if q.now = now; q.swept == nil {
		q.swept = []byte(q.prefix)
	}
	it, err := snapshot.Iterate(q.swept, q.key(now, nil))
	if err != nil {
		return err
	}
	for n, ok := 0, it.First(); ok && n < limit; n, ok = n+1, it.Next() {
		row := it.Key()[len(q.prefix)+8:]
		value, err := snapshot.Get(row)
		if err != nil {
			return errors.Join(err, it.Close())
		}
		if value != nil && bytes.Equal(value[:headerLen], it.Value()) {
			batch.Delete(row)
		}
		batch.Delete(it.Key())
		q.swept = bytes.Clone(it.Key())
	}
	return it.Close()
}
