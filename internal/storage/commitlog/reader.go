package commitlog

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Reader decodes commits one at a time, into the same memory.
type Reader struct {
	// Commit is the one that was read last. It points into the data, and its list of writes lasts until the next.
	Commit Commit
	data   []byte
	at     int
	// used is the most writes that any of the data's commits has had.
	used int
}

// Reset begins with the commits in data, and lets go of those before.
func (r *Reader) Reset(data []byte) {
	const keptWrites = 8 << 10
	writes := r.Commit.Writes[:r.used]
	if clear(writes); cap(writes) > keptWrites {
		writes = nil
	}
	*r = Reader{Commit: Commit{Writes: writes[:0]}, data: data}
}

// Next reads a commit. It reports false at the end, or if the data is malformed.
func (r *Reader) Next() bool {
	if r.at == wire.Bad || r.at == len(r.data) {
		return false
	}
	r.at = r.Commit.decode(r.data, r.at)
	r.used = max(r.used, len(r.Commit.Writes))
	return r.at != wire.Bad
}

// Err reports whether Next has met malformed data.
func (r *Reader) Err() error {
	if r.at == wire.Bad {
		return wire.ErrMalformed
	}
	return nil
}

// Room has the lists of writes of commits that are decoded to be kept. They go to a few allocations, each for about as many as are left.
type Room struct{ writes []keys.Write }

// Decode reads the commit at a place in data, which it points into, and returns the next place, or wire.Bad.
func (r *Room) Decode(c *Commit, data []byte, at int) int {
	const leastRoom, mostRoom, smallWrite = 4, 8 << 10, 32
	if cap(r.writes)-len(r.writes) < leastRoom {
		r.writes = make([]keys.Write, 0, min(max((len(data)-at)/smallWrite+leastRoom, 2*len(r.writes)), mostRoom))
	}
	used := len(r.writes)
	c.Writes = r.writes[used:]
	at = c.decode(data, at)
	if n := len(c.Writes); used+n <= cap(r.writes) {
		c.Writes, r.writes = c.Writes[:n:n], r.writes[:used+n]
	}
	return at
}

// Reuse says that no list is needed any more.
func (r *Room) Reuse() {
	clear(r.writes)
	r.writes = r.writes[:0]
}

// DecodeCommits appends the commits in data, which they point into.
func DecodeCommits(commits []Commit, data []byte) ([]Commit, error) {
	var room Room
	for at := 0; at < len(data); {
		var commit Commit
		if at = room.Decode(&commit, data, at); at == wire.Bad {
			return commits, wire.ErrMalformed
		}
		commits = append(commits, commit)
	}
	return commits, nil
}
