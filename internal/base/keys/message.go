package keys

import "encoding/binary"

// Message is what pg_logical_emit_message sends to the subscribers of a database. It is of format 11.
type Message struct {
	Database        uint32
	Transactional   bool
	Prefix, Content string
}

// MessageNote returns a key to delete for a message. Two that have one random number would conflict.
func MessageNote(random uint64) Key {
	note := binary.BigEndian.AppendUint64(Redefinition{Table: eventTable, Kind: Emitted}.Key(), random)
	note[0] = byte(random)
	return note
}

// Event returns the message as one.
func (m Message) Event() *Event {
	prefix := []byte{0}
	if m.Transactional {
		prefix[0] = 1
	}
	return &Event{Kind: Emission, Write: Write{Op: Insert, Key: append(prefix, m.Prefix...), Value: []byte(m.Content)}, Tables: []Table{eventTable}, Definition: int(m.Database)}
}

// Message undoes Message.Event.
func (e *Event) Message() Message {
	return Message{uint32(e.Definition), e.Key[0] == 1, string(e.Key[1:]), string(e.Value)}
}
