package staged

import (
	"bytes"
	"cmp"
	"encoding/binary"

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

// Append adds a write.
func (p Piece) Append(w keys.Write) Piece {
	if w.Op == 0 {
		return p.append(onlyChecked, w)
	}
	return p.append(whole, w)
}

// AppendFragmented adds a write whose value is in the fragments from first up to end.
func (p Piece) AppendFragmented(w keys.Write, first, end int) Piece {
	w.Value = binary.AppendUvarint(binary.AppendUvarint(nil, uint64(first)), uint64(end))
	return p.append(fragmented, w)
}

func (p Piece) append(kind entryKind, w keys.Write) Piece {
	c := wire.Encoder(p)
	entryFields(&c, &kind, &w)
	return c.Buffer()
}

func entryFields(c *wire.Codec, kind *entryKind, w *keys.Write) {
	if wire.Int(c, kind); *kind == onlyChecked {
		w.Key.Fields(c)
	} else {
		w.Fields(c)
	}
	c.Require(*kind <= fragmented)
}

// AppendAll appends the piece's writes, which point into it, and its keys that are only checked. Their values are not to be used.
func (p Piece) AppendAll(writes []keys.Write) ([]keys.Write, error) { return p.decode(writes, nil) }

// Fragments returns the content of one of a stage's fragments, or nil if there is none.
type Fragments func(bucket keys.Bucket, number int) ([]byte, error)

// AppendWrites appends the piece's writes, with their values.
func (p Piece) AppendWrites(writes []keys.Write, fragments Fragments) ([]keys.Write, error) {
	return p.decode(writes, fragments)
}

func (p Piece) decode(writes []keys.Write, fragments Fragments) (_ []keys.Write, err error) {
	for c := wire.Decoder(p); c.More(); {
		var kind entryKind
		writes = append(writes, keys.Write{})
		w := &writes[len(writes)-1]
		entryFields(&c, &kind, w)
		switch err = c.Err(); {
		case err != nil || fragments == nil:
		case kind == onlyChecked:
			writes = writes[:len(writes)-1]
		case kind == fragmented:
			w.Value, err = join(w, fragments)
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

// Assembler turns the commits of one stage's pieces, in the order of the log, into the stage's writes.
type Assembler struct {
	// fragments are those whose piece has yet to come.
	fragments map[string][]byte
}

// Append appends the writes of some pieces.
func (a *Assembler) Append(writes, pieces []keys.Write) (_ []keys.Write, err error) {
	if a.fragments == nil {
		a.fragments = map[string][]byte{}
	}
	for i := 0; i < len(pieces) && err == nil; i++ {
		piece := &pieces[i]
		if IsFragment(piece.Key) {
			a.fragments[string(piece.Key)] = piece.Value
			continue
		}
		writes, err = Piece(piece.Value).AppendWrites(writes, func(bucket keys.Bucket, number int) ([]byte, error) {
			key := string(IDOf(piece.Key).FragmentKey(bucket, number))
			defer delete(a.fragments, key)
			return a.fragments[key], nil
		})
	}
	return writes, err
}
