package commitlog

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// A large commit ends its entry, and its writes end the commit. Its gateway has sent those very bytes to both
// ends of each route before it asked to commit. So the entry travels without them, and no later commit waits
// for the link. This is compression, and no part of the protocol: the sender compares the bytes, the receiver
// makes the entry whole before it takes it, and one that cannot asks for it whole.

// preloads are the writes that gateways have sent ahead.
type preloads = transport.Preloads[[]byte]

// EncodeWrites returns the bytes with which a Commit of these writes ends.
func EncodeWrites(writes []keys.Write, sizeHint int) []byte {
	c := wire.Encoder(make([]byte, 0, sizeHint))
	wire.Slice(&c, &writes)
	return c.Buffer()
}

// abridged returns the route's next entry without the preload that ends it, or nil.
func (v *voter) abridged(l *route) (Entry, transport.PreloadID) {
	if v.preloads.Empty() || l.next == l.unabridged {
		return nil, transport.PreloadID{}
	}
	var entries []Entry
	id, suffix, found := v.preloads.Find(func(suffix []byte) bool {
		if entries == nil && len(suffix) < v.sizeOf(l.next) {
			entries = v.read(l.next, l.next+1, 0)
		}
		return len(entries) == 1 && bytes.HasSuffix(entries[0].Commits(), suffix)
	})
	if !found {
		l.unabridged = l.next
		return nil, id
	}
	return entries[0][:len(entries[0])-len(suffix)], id
}

// whole returns the entries of a push as they are in the log, or false if their preload is not here.
func (v *voter) whole(m *push) (*stretch, bool) {
	if m.suffix.Number == 0 {
		return &m.stretch, true
	}
	restored := m.stretch
	if m.first < v.next() {
		restored.entries = nil // The other route was quicker.
		return &restored, true
	}
	suffix, ok := v.preloads.Get(m.suffix)
	if ok {
		restored.entries = []Entry{slices.Concat(m.entries[0], suffix)}
	}
	return &restored, ok
}
