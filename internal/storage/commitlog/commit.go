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

// A commit's flags.
const (
	// Most of a feed's commits are another gateway's, and have only their writes.
	hasOrigin = 1 << iota
	commuted
	wrote
	onlyName
	stamped
	countsStaged
	encrypted
)

// Fields implements wire.Value.
func (m *Commit) Fields(c *wire.Codec) {
	if c.Decoding() {
		c.Scan(m.decode)
		return
	}
	c.Print(m.AppendTo)
}

// AppendTo appends the commit's encoding.
func (m *Commit) AppendTo(b []byte) []byte { return keys.AppendWrites(m.appendHeader(b), m.Writes) }

// encodeHeader writes all but the writes.
func (m *Commit) encodeHeader(c *wire.Codec) { c.Print(m.appendHeader) }

func (m *Commit) appendHeader(b []byte) []byte {
	span := m.Timestamp - m.Start
	flags := flagIf(m.Origin != 0, hasOrigin) | flagIf(m.Commuted, commuted) | flagIf(m.Wrote, wrote) | flagIf(m.OnlyName, onlyName) |
		flagIf(m.Format >= stampedSince, stamped) | flagIf(m.Format >= wire.Format10 && m.StagedWrites != 0, countsStaged) | flagIf(m.Encrypted, encrypted)
	b = binary.LittleEndian.AppendUint64(b, uint64(m.Timestamp))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(span)), flags)
	if flags&stamped != 0 {
		b = binary.AppendUvarint(b, uint64(m.Format))
	}
	if flags&hasOrigin != 0 {
		b = binary.LittleEndian.AppendUint64(b, uint64(m.Origin))
		b = wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(b, m.Request), uint64(m.Reruns)), m.Answer)
	}
	if flags&countsStaged != 0 {
		b = binary.AppendUvarint(b, uint64(m.StagedWrites))
	}
	return b
}

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

// decode reads the commit at a place in data, and returns the next place, or wire.Bad. It uses the room of m.Writes again.
func (m *Commit) decode(data []byte, at int) int {
	timestamp, at := wire.FixedAt(data, at)
	span, at := wire.IntAt(data, at)
	flags, at := wire.IntAt(data, at)
	var format, origin, request, reruns, staged uint64
	var answer []byte
	if flags&stamped != 0 {
		if format, at = wire.IntAt(data, at); wire.Format(format) < stampedSince {
			at = wire.Bad
		}
	}
	if flags&hasOrigin != 0 {
		origin, at = wire.FixedAt(data, at)
		request, at = wire.IntAt(data, at)
		reruns, at = wire.IntAt(data, at)
		answer, at = wire.BytesAt(data, at)
	}
	if flags&countsStaged != 0 && wire.Format(format) >= wire.Format10 {
		staged, at = wire.IntAt(data, at)
	}
	m.Format, m.Timestamp, m.Start = wire.Format(format), clock.Timestamp(timestamp), clock.Timestamp(timestamp-span)
	m.Origin, m.Request, m.Reruns, m.Answer, m.StagedWrites = cluster.Boot(origin), request, int(reruns), answer, int(staged)
	m.Commuted, m.Wrote, m.OnlyName, m.Encrypted = flags&commuted != 0, flags&wrote != 0, flags&onlyName != 0, flags&encrypted != 0

	// Every write takes a byte at least, so a lying count cannot cost much memory.
	count, at := wire.IntAt(data, at)
	if count > uint64(len(data)-at) {
		count, at = 0, wire.Bad
	}
	if count > uint64(cap(m.Writes)) {
		m.Writes = make([]keys.Write, count)
	}
	m.Writes = m.Writes[:count]
	for i := range m.Writes {
		at = m.Writes[i].DecodeAt(data, at)
	}
	return at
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
