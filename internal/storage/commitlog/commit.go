// Package commitlog makes accepted commits durable in two sites, and hands them to those who ask.
//
// Each adjudicator of each epoch has a log of its own, and nobody else ever makes an entry of it. So two
// nodes never differ on an entry, a log is never truncated, and there is nothing to elect. What is left of
// consensus is to spread entries (lane.go), to count who has them (voter.go), and to stop counting when
// the council asks (seal.go). cluster.Quorum says how many are enough.
//
// A holder is any node that has a log on disk: a voter, a former one, or a node to which its end was
// copied at the seal. Each node's frontier subscribes to a holder, and is sent its share of the commits as a feed
// (feed.go). That is not the change feed, tidewater.changes, which is answered as history.
package commitlog

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// stampedSince is the first format whose commits name it. All earlier ones have one layout.
const stampedSince = wire.Format9

// Commit is an accepted transaction. One that declined or failed has no writes, and is logged all
// the same, because its answer may rest on writes that are not yet durable [R1].
type Commit struct {
	// Format is that of the epoch in which it was accepted, or 0 if that was before stampedSince. Each commit names its own, since
	// commits outlive their epochs, and leave their entries for feeds and histories.
	Format           wire.Format
	Timestamp, Start clock.Timestamp
	// Origin is the gateway that waits for it, and Request its number there.
	Origin  cluster.Boot
	Request uint64
	// Reruns counts the attempts made beside the adjudicator. If there were any, Answer is the
	// last one's answer [R6], unless it Commuted: then only the deltas of the gateway's attempt were applied, and its answer stands.
	Reruns   int
	Commuted bool
	Answer   []byte
	// Encrypted says that Answer is, by the AnswerKey of its Origin. None is before format 12.
	Encrypted bool
	// Wrote stays true where a feed has left out the writes that its reader does not store.
	// OnlyName says that its one write is that of its name.
	Wrote, OnlyName bool
	Writes          []keys.Write
	// StagedWrites counts those in the pieces that it links, since format 10.
	StagedWrites int
}

// Fields implements wire.Value.
func (m *Commit) Fields(c *wire.Codec) {
	outer := m.header(c)
	wire.Slice(c, &m.Writes)
	c.Use(outer)
}

// header codes all but the writes, for which it leaves the Codec in the commit's format. It returns the format that was in use.
func (m *Commit) header(c *wire.Codec) (outer wire.Format) {
	wire.Fixed(c, &m.Timestamp)
	span := m.Timestamp - m.Start
	wire.Int(c, &span)
	if c.Decoding() {
		m.Start = m.Timestamp - span
	}
	// Most of a feed's commits are another gateway's, and have only their writes.
	hasOrigin, stamped, counts := m.Origin != 0, m.Format >= stampedSince, m.Format >= wire.Format10 && m.StagedWrites != 0
	wire.Flags(c, &hasOrigin, &m.Commuted, &m.Wrote, &m.OnlyName, &stamped, &counts, &m.Encrypted)
	if outer = c.Use(stampedSince - 1); stamped {
		wire.Stamp(c, &m.Format)
		c.Require(m.Format >= stampedSince)
	}
	if hasOrigin {
		wire.Fixed(c, &m.Origin)
		wire.Int(c, &m.Request)
		wire.Int(c, &m.Reruns)
		wire.Bytes(c, &m.Answer)
	}
	if counts && c.Since(wire.Format10) {
		wire.Int(c, &m.StagedWrites)
	}
	return outer
}

// Entry is the content of a log entry: a closed timestamp, and then commits in timestamp order. The
// adjudicator will accept nothing more at or below the closed timestamp, and no commit of the entry
// lies above it.
type Entry []byte

// emptyEntry is the size of an entry without commits.
const emptyEntry = 8

// NewEntry returns an entry to append encoded commits to, with room for about size bytes.
func NewEntry(size int) Entry { return make(Entry, 8, 8+size) }

// Close sets the closed timestamp.
func (e Entry) Close(closed clock.Timestamp) { binary.LittleEndian.PutUint64(e, uint64(closed)) }

// Closed returns the closed timestamp, or 0 if the entry is malformed.
func (e Entry) Closed() clock.Timestamp {
	if len(e) < 8 {
		return 0
	}
	return clock.Timestamp(binary.LittleEndian.Uint64(e))
}

// Commits returns the encoded commits.
func (e Entry) Commits() []byte { return e[min(len(e), 8):] }

func totalSize(entries []Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry)
	}
	return bytes
}

// smallCommit is about the size of one with a short row or two.
const smallCommit = 80

// maxReused bounds the commits, and the writes, for which room is made at once or kept.
const maxReused = 8 << 10

// DecodeCommits appends the commits in data, which they point into.
func DecodeCommits(commits []Commit, data []byte) ([]Commit, error) {
	return decodeCommits(commits, nil, data)
}

// Decoder is DecodeCommits into memory that is used again.
type Decoder struct {
	commits []Commit
	writes  []keys.Write
}

// Decode returns the commits in data. They, and their lists of writes, last until the next call.
func (d *Decoder) Decode(data []byte) ([]Commit, error) {
	if len(d.writes) < likelyWrites(data) {
		d.writes = make([]keys.Write, min(2*likelyWrites(data), maxReused))
	}
	commits, err := decodeCommits(d.commits[:0], d.writes, data)
	d.commits = commits
	return commits, err
}

// Release lets go of the data that the last commits point into.
func (d *Decoder) Release() {
	writes := 0
	for i := range d.commits {
		writes += len(d.commits[i].Writes)
	}
	clear(d.writes[:min(writes, len(d.writes))])
	if clear(d.commits); cap(d.commits) > maxReused {
		d.commits = nil
	}
}

func likelyWrites(data []byte) int { return min(len(data)/32+4, maxReused) }

// decodeCommits puts the commits' writes in room while that lasts, and then in a few allocations.
func decodeCommits(commits []Commit, room []keys.Write, data []byte) ([]Commit, error) {
	commits = slices.Grow(commits, min(len(data)/smallCommit, maxReused))
	c := wire.Decoder(data)
	for c.More() {
		if len(room) < 4 {
			room = make([]keys.Write, likelyWrites(c.Buffer()))
		}
		commits = append(commits, Commit{Writes: room})
		commit := &commits[len(commits)-1]
		commit.Fields(&c)
		if n := len(commit.Writes); n <= len(room) {
			commit.Writes, room = commit.Writes[:n:n], room[n:]
		}
	}
	return commits, c.Err()
}
