package commitlog

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Reader decodes commits one at a time, into the same memory. An entry's worth of structs would be three times its size, and not in
// the processor's cache, so to decode an entry twice this way costs less than to keep them.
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

// Rest returns the commits that have yet to be read.
func (r *Reader) Rest() []byte { return r.data[max(r.at, 0):] }

// Err reports whether Next has met malformed data.
func (r *Reader) Err() error {
	if r.at == wire.Bad {
		return wire.ErrMalformed
	}
	return nil
}

// DecodeCommits appends the commits in data, which they point into.
func DecodeCommits(commits []Commit, data []byte) ([]Commit, error) {
	// The writes go to a few allocations, each for about as many as are left.
	const leastRoom, mostRoom, smallWrite = 4, 8 << 10, 32
	var room []keys.Write
	for at := 0; at < len(data); {
		if len(room) < leastRoom {
			room = make([]keys.Write, min((len(data)-at)/smallWrite+leastRoom, mostRoom))
		}
		commit := Commit{Writes: room[:0]}
		if at = commit.decode(data, at); at == wire.Bad {
			return commits, wire.ErrMalformed
		}
		if n := len(commit.Writes); n <= len(room) {
			commit.Writes, room = commit.Writes[:n:n], room[n:]
		}
		commits = append(commits, commit)
	}
	return commits, nil
}
