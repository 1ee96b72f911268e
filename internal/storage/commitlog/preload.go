package commitlog

import (
	"bytes"
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// A large commit ends its entry, and its writes end the commit. Its gateway has sent those very bytes to the
// voters before it asked to commit. So the entry travels without them, and no later commit waits for the link.
// This is compression, and no part of the protocol: the sender compares the bytes, the receiver makes the entry
// whole before it takes it, and one that cannot asks for it again.

// omission says what has been left off the end of an entry. The zero value says that nothing has.
type omission struct {
	preload transport.PreloadID
	// checksum is that of the whole entry.
	checksum uint32
}

func (o *omission) Fields(c *wire.Codec) {
	if o.preload.Fields(c); o.preload.Number != 0 {
		wire.Int(c, &o.checksum)
	}
}

// takePiece keeps a piece of a preload, and passes it on.
func (l *Logs) takePiece(m *transport.PreloadPiece) {
	for _, node := range m.PassOn {
		l.env.Send(node, actor.CommitLog, &transport.PreloadPiece{ID: m.ID, Size: m.Size, Offset: m.Offset, Data: m.Data})
	}
	bytes, completed := l.preloads.Add(m, l.env.Now())
	// Any voter may be the coordinator by the time that the request comes, which is after this.
	if completed != nil {
		l.env.Post(actor.Adjudicator, completed)
	}
	l.env.Send(m.ID.Origin.Node, actor.Gateway, &transport.Preloaded{ID: m.ID, Bytes: bytes})
}

// abridged returns the lane's next entry without the preload that ends it, or nil.
func (v *voter) abridged(l *lane) (Entry, omission) {
	if v.sizeOf(l.next) <= transport.PreloadAbove || l.next <= l.abridgedAt || v.disk.logs.preloads.Empty() {
		return nil, omission{}
	}
	l.abridgedAt = l.next
	entries := v.read(l.next, l.next+1, 0)
	if len(entries) == 0 {
		return nil, omission{}
	}
	entry := entries[0]
	suffix := v.disk.logs.preloads.Use(v.env.Now(), func(m *transport.Preload) bool { return bytes.HasSuffix(entry.Commits(), m.Data) })
	if suffix == nil {
		return nil, omission{}
	}
	return entry[:len(entry)-len(suffix.Data)], omission{suffix.ID, wire.Checksum(entry)}
}

// whole returns the entries of a push as they are in the log, or nil if their preload is not here.
func (v *voter) whole(m *push) *stretch {
	if m.omitted == (omission{}) {
		return &m.stretch
	}
	restored := m.stretch
	suffix := v.disk.logs.preloads.Use(v.env.Now(), m.omitted.preload.Names)
	if m.first < v.next() {
		restored.entries = nil // The other lane was quicker.
		return &restored
	}
	if suffix == nil {
		return nil
	}
	entry := wire.Extend(slices.Clip(m.entries[0]), suffix.Data)
	if wire.Checksum(entry) != m.omitted.checksum {
		return nil
	}
	restored.entries = []Entry{entry}
	return &restored
}
