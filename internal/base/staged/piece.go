package staged

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Piece is the value of a piece: writes to one table in one bucket, in the order of their keys. Those of a stage do not overlap.
// A write with no Op stands for a key that is only checked, since what was written to it has been taken back.
//
// A large value is committed first, in fragments. Its write is then alone in its piece, and only names those.
type Piece []byte

type entryKind uint8

const (
	onlyChecked entryKind = iota
	whole
	fragmented
)

// An entry begins with its kind and its Op in one byte, and has only what its key does not share with the one before.
const opBits = 2

// Builder makes pieces. The zero value is ready.
type Builder struct {
	piece Piece
	last  keys.Key
}

// Len returns the size of the piece so far.
func (b *Builder) Len() int { return len(b.piece) }

// Takes reports whether a key is in the table and the bucket of the piece so far, if there is one.
func (b *Builder) Takes(key keys.Key) bool {
	return len(b.piece) == 0 || bytes.Equal(b.last[:keys.HeaderLen], key[:keys.HeaderLen])
}

// Add adds a write, whose key must not change until the next.
func (b *Builder) Add(w keys.Write) {
	if w.Op == 0 {
		b.add(onlyChecked, w)
	} else {
		b.add(whole, w)
	}
}

// AddFragmented adds a write whose value is in the fragments from first up to end.
func (b *Builder) AddFragmented(w keys.Write, first, end int) {
	w.Value = binary.AppendUvarint(binary.AppendUvarint(nil, uint64(first)), uint64(end))
	b.add(fragmented, w)
}

func (b *Builder) add(kind entryKind, w keys.Write) {
	shared := 0
	for shared < min(len(b.last), len(w.Key)) && b.last[shared] == w.Key[shared] {
		shared++
	}
	c := wire.Encoder(b.piece)
	b.last, w.Key = w.Key, w.Key[shared:]
	entryFields(&c, &kind, &shared, &w)
	b.piece = c.Buffer()
}

// Finish returns the piece's row, and begins the next piece.
func (b *Builder) Finish(id ID) (keys.Key, Piece) {
	key, piece := id.PieceKey(b.last), bytes.Clone(b.piece)
	b.piece, b.last = b.piece[:0], nil
	return key, piece
}

func entryFields(c *wire.Codec, kind *entryKind, shared *int, w *keys.Write) {
	head := uint8(*kind)<<opBits | uint8(w.Op)
	wire.Int(c, &head)
	*kind, w.Op = entryKind(head>>opBits), keys.Op(head&(1<<opBits-1))
	wire.Int(c, shared)
	if wire.Bytes(c, &w.Key); w.Op == keys.Update {
		wire.Int(c, &w.Changed)
	}
	if w.Op == keys.Insert || w.Op == keys.Update {
		wire.Bytes(c, &w.Value)
		c.Require(w.Value != nil)
	}
	c.Require(*kind <= fragmented && (*kind == onlyChecked) == (w.Op == 0))
}

// AppendAll appends the piece's writes, and its keys that are only checked. Their values are not to be used.
func (p Piece) AppendAll(writes []keys.Write) ([]keys.Write, error) { return p.decode(writes, nil) }

// Fragments returns the content of one of a stage's fragments, or nil if there is none.
type Fragments func(bucket keys.Bucket, number int) ([]byte, error)

// ErrNotNeeded is an error of Fragments by which the write is left out.
var ErrNotNeeded = errors.New("the write is not needed")

// AppendWrites appends the piece's writes, with their values.
func (p Piece) AppendWrites(writes []keys.Write, fragments Fragments) ([]keys.Write, error) {
	return p.decode(writes, fragments)
}

func (p Piece) decode(writes []keys.Write, fragments Fragments) (_ []keys.Write, err error) {
	var last, room keys.Key
	for c := wire.Decoder(p); c.More(); {
		var kind entryKind
		var shared int
		writes = append(writes, keys.Write{})
		w := &writes[len(writes)-1]
		entryFields(&c, &kind, &shared, w)
		size := shared + len(w.Key)
		if c.Err() != nil || uint(shared) > uint(len(last)) || size < keys.HeaderLen {
			return nil, wire.ErrMalformed
		}
		if size > len(room) {
			room = make([]byte, size+min(len(c.Buffer()), 4<<10))
		}
		copy(room[copy(room, last[:shared]):], w.Key)
		w.Key, last, room = room[:size:size], room[:size], room[size:]
		switch {
		case fragments == nil:
		case kind == onlyChecked:
			writes = writes[:len(writes)-1]
		case kind == fragmented:
			if w.Value, err = join(w, fragments); err == ErrNotNeeded {
				writes, err = writes[:len(writes)-1], nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

func join(w *keys.Write, fragments Fragments) ([]byte, error) {
	var first, end int
	c := wire.Decoder(w.Value)
	wire.Int(&c, &first)
	wire.Int(&c, &end)
	var parts [][]byte
	for n := first; n < end; n++ {
		part, err := fragments(w.Key.Bucket(), n)
		if part == nil || err != nil {
			return nil, cmp.Or(err, wire.ErrMalformed)
		}
		parts = append(parts, part)
	}
	return bytes.Join(parts, nil), c.End()
}

// Assembler turns one stage's pieces, in any order, into the stage's writes.
type Assembler struct {
	// fragments are those whose piece has yet to come, and waiting the pieces that have overtaken a fragment.
	fragments map[string][]byte
	waiting   []keys.Write
}

// Append appends the writes that some more pieces complete.
func (a *Assembler) Append(writes, pieces []keys.Write) (_ []keys.Write, err error) {
	if a.fragments == nil {
		a.fragments = map[string][]byte{}
	}
	for _, piece := range pieces {
		if IsFragment(piece.Key) {
			a.fragments[string(piece.Key)] = piece.Value
		} else {
			a.waiting = append(a.waiting, piece)
		}
	}
	pieces, a.waiting = a.waiting, nil
	for i := 0; i < len(pieces) && err == nil; i++ {
		writes, err = a.appendPiece(writes, pieces[i])
	}
	return writes, err
}

func (a *Assembler) appendPiece(writes []keys.Write, piece keys.Write) ([]keys.Write, error) {
	var used []string
	writes, err := Piece(piece.Value).AppendWrites(writes, func(bucket keys.Bucket, number int) ([]byte, error) {
		key := string(IDOf(piece.Key).FragmentKey(bucket, number))
		if used = append(used, key); a.fragments[key] == nil {
			used, a.waiting = nil, append(a.waiting, piece)
			return nil, ErrNotNeeded
		}
		return a.fragments[key], nil
	})
	for _, key := range used {
		delete(a.fragments, key)
	}
	return writes, err
}

// Done reports whether all that it was given has become writes.
func (a *Assembler) Done() bool { return len(a.fragments)+len(a.waiting) == 0 }
