package keys

import "tidewater/internal/base/poison"

// List gathers the keys that some transactions are about to read, so that their cache misses can be taken together.
// The zero value has no room.
type List struct {
	// Keys, Hashes and Leads go together, and last until Reset.
	Keys   []Key
	Hashes []uint64
	Leads  []Lead
	// Room is how many more keys it takes. It drops the others.
	Room  int
	bytes []byte
}

// Lead finds in a row the keys that are likely to be read after it.
type Lead interface {
	// Follow lists them. It is only a hint, so it may be given any row. It is safe for concurrent use.
	Follow(value []byte, next *List)
}

// Reset empties the list.
func (l *List) Reset() {
	l.Keys, l.Hashes, l.Leads, l.bytes = l.Keys[:0], l.Hashes[:0], l.Leads[:0], poison.Reuse(l.bytes)
}

// Scratch returns the memory in which the next key is best made. It is then added with no copying.
func (l *List) Scratch() []byte {
	const usualKey, chunk = 64, 4 << 10
	if cap(l.bytes)-len(l.bytes) < usualKey {
		l.bytes = make([]byte, 0, max(2*cap(l.bytes), chunk))
	}
	return l.bytes[len(l.bytes):]
}

// Add adds a key, whose lead may be nil.
func (l *List) Add(key Key, lead Lead) {
	if l.Room <= 0 {
		return
	}
	start := len(l.bytes)
	if start < cap(l.bytes) && &key[0] == &l.bytes[:start+1][start] {
		l.bytes = l.bytes[:start+len(key)]
	} else {
		l.bytes = append(l.bytes, key...)
	}
	l.Room--
	l.Keys = append(l.Keys, l.bytes[start:len(l.bytes):len(l.bytes)])
	l.Hashes = append(l.Hashes, key.Hash())
	l.Leads = append(l.Leads, lead)
}
