package keys

import "tidewater/internal/base/poison"

// List gathers the keys that some transactions are about to read, so that their cache misses can be taken together, and so that each
// is encoded, hashed and looked for only once. The zero value has no room.
type List struct {
	// Keys, Hashes and Notes go together, and last until Reset. Hashes lacks those that were added since Hash was last called.
	Keys   []Key
	Hashes []uint64
	Notes  []Note
	// Room is how many more keys it takes. It drops the others.
	Room  int
	bytes []byte
}

// Note is what is known of a listed key.
type Note struct {
	// Origin may be nil. From is the integer of which a Lead has made the key.
	Origin *Origin
	From   int64
	Place  Place
	// Led is where the keys begin to which its row has led, or 0.
	Led int
}

// Place is a hint of where a table of rows has a key. Only that table can read it, and checks it. The zero Place says nothing.
type Place uint64

// Origin stands for one way in which a program makes a key. By its address the program knows that key again. It never changes.
type Origin struct {
	// Lead is nil unless the key's row leads to others.
	Lead Lead
	// Owner is that of the row's key, if the key is an entry of a unique index.
	Owner *Origin
}

// Lead finds in a row the keys that are likely to be read after it.
type Lead interface {
	// Follow lists them. It is only a hint, so it may be given any row, or nil. It is safe for concurrent use.
	Follow(value []byte, next *List)
}

// Reset empties the list.
func (l *List) Reset() {
	l.Keys, l.Hashes, l.Notes, l.bytes = l.Keys[:0], l.Hashes[:0], l.Notes[:0], poison.Reuse(l.bytes)
}

// Draft is the memory in which the next key is best made.
type Draft [72]byte

// Draft returns that.
func (l *List) Draft() *Draft {
	const chunk = 4 << 10
	if cap(l.bytes)-len(l.bytes) < len(Draft{}) {
		l.bytes = make([]byte, 0, max(2*cap(l.bytes), chunk))
	}
	return (*Draft)(l.bytes[len(l.bytes):cap(l.bytes)])
}

// AddDraft adds the key that takes so many bytes of the Draft, with the first fields of its Note.
func (l *List) AddDraft(size int, origin *Origin, from int64) {
	if start := len(l.bytes); l.Room > 0 {
		l.Room--
		l.bytes = l.bytes[:start+size]
		l.Keys = append(l.Keys, l.bytes[start:start+size:start+size])
		l.Notes = append(l.Notes, Note{Origin: origin, From: from})
	}
}

// Add adds a key, whose origin may be nil.
func (l *List) Add(key Key, origin *Origin) {
	if l.Room > 0 {
		l.bytes = append(l.bytes, key...)[:len(l.bytes)]
		l.AddDraft(len(key), origin, 0)
	}
}

// Hash completes Hashes. To hash a key as it is added would wait for the stores that have just made it.
func (l *List) Hash() {
	hashes := l.Hashes
	for _, key := range l.Keys[len(hashes):] {
		hashes = append(hashes, key.Hash())
	}
	l.Hashes = hashes
}
