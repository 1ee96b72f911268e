package keys

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// From format 11, a commit whose writes do not tell all that subscribers must get has a journal: every Event of its published tables, from
// the first on. Those are packed, and each pack is logged under OldRowTable like an old row. See journal/every-change.md.

// JournalPartBytes is how much of a pack one key holds. A piece is named by its last key, which at OldPartBytes would add half to its size.
const JournalPartBytes = 512

// JournalID is the hash of a journal's first pack. So writers of different rows do not conflict, and they use all buckets.
type JournalID uint64

// NewJournalID returns that of the journal which begins with a pack.
func NewJournalID(pack []byte) JournalID { return JournalID(xxhash.Sum64(pack)) }

// Row returns the one under which to log pack number n.
func (id JournalID) Row(n int) Key {
	row := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{byte(id)}, uint32(eventTable)), uint32(n))
	return binary.BigEndian.AppendUint64(row, uint64(id))
}

// MostNotedTables keeps a Note within the size of other keys.
const MostNotedTables = 1000

// Note returns the key to delete in a commit that has the journal. tables are all that its events are of, or none if they are not told, as before format 12.
func (id JournalID) Note(events int, tables []Table) Key {
	note := binary.BigEndian.AppendUint64(Redefinition{Table: eventTable, Kind: Journaled}.Key(), uint64(id))
	note[0] = byte(id)
	for _, table := range tables {
		note = binary.BigEndian.AppendUint32(note, uint32(table))
	}
	return binary.BigEndian.AppendUint32(note, uint32(events))
}

// IsJournalNote reports whether Note has made the key.
func (k Key) IsJournalNote() bool {
	note, _ := k.Redefinition()
	return note.Kind == Journaled
}

func journalNote(writes []Write) Key {
	for i := range writes {
		if key := writes[i].Key; key.Table() == EmptiedTable && key.IsJournalNote() {
			return key
		}
	}
	return nil
}

// JournaledEvents returns how many the journal among some writes has, or 0 if there is none.
func JournaledEvents(writes []Write) int {
	if note := journalNote(writes); note != nil {
		return int(binary.BigEndian.Uint32(note[len(note)-4:]))
	}
	return 0
}

// JournaledTables returns those that the Note among some writes was given.
func JournaledTables(writes []Write) (tables []Table) {
	if note := journalNote(writes); note != nil {
		for table := range slices.Chunk(note[len(JournalID(0).Note(0, nil))-4:len(note)-4], 4) {
			tables = append(tables, Table(binary.BigEndian.Uint32(table)))
		}
	}
	return tables
}

// MostChanges bounds those that a subscriber is sent for some writes.
func MostChanges(writes []Write) int { return len(writes) + JournaledEvents(writes) }

// AppendToPack appends the event to a journal's pack.
func (e *Event) AppendToPack(pack []byte) []byte {
	start := len(pack)
	pack = e.Append(append(pack, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(pack[start:], uint32(len(pack)-start-4))
	return pack
}

// CutPack returns the encoding of a pack's first Event, and the rest.
func CutPack(pack []byte) (event, rest []byte) {
	end := 4 + binary.BigEndian.Uint32(pack)
	return pack[4:end], pack[end:]
}
