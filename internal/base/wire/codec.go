// Package wire encodes what nodes send to each other and keep on disk.
//
// A type lists its fields once, in a method that takes a Codec. The same method writes and reads,
// so the two directions cannot drift apart.
package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrMalformed reports bytes that no Codec wrote.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type that has an encoding.
type Value interface{ Fields(*Codec) }

// Codec either appends fields to a buffer, or takes them from one. Decoded byte slices point into
// that buffer. After a mistake it yields zeros, and Err reports it.
type Codec struct {
	buf []byte
	// read is how much of buf has been decoded.
	read     int
	decoding bool
	failed   bool
	// format is 0 for a value that has had only one layout.
	format Format
}

// Encoder returns a Codec that appends to buf.
func Encoder(buf []byte) Codec { return Codec{buf: buf} }

// Decoder returns a Codec that reads buf.
func Decoder(buf []byte) Codec { return Codec{buf: buf, decoding: true} }

// Append appends to buf the encoding of a value that has had only one layout, or names its own format.
func Append(buf []byte, v Value) []byte { return Format(0).Append(buf, v) }

// Decode fills such a value from all of buf.
func Decode(buf []byte, v Value) error { return Format(0).Decode(buf, v) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of b.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Buffer returns what has been written, or what is still to be read.
func (c *Codec) Buffer() []byte { return c.buf[c.read:] }

// Print has an encoding Codec's next value written by a function that appends it. It is Scan's opposite.
func (c *Codec) Print(appendTo func(dst []byte) []byte) { c.buf = appendTo(c.buf) }

// Decoding reports whether the Codec reads.
func (c *Codec) Decoding() bool { return c.decoding }

// More reports whether there is anything left to read. It ends a list of records, and never tells a format.
func (c *Codec) More() bool { return c.read < len(c.buf) }

// Require marks the input as malformed unless ok.
func (c *Codec) Require(ok bool) {
	if !ok && c.decoding {
		c.failed, c.read = true, len(c.buf)
	}
}

// Err returns ErrMalformed if any field could not be read.
func (c *Codec) Err() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// End is Err after the last field. Anything that is left is malformed too.
func (c *Codec) End() error {
	c.Require(!c.More())
	return c.Err()
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64
}

// Int codes an integer that is usually small and not negative.
func Int[T integer](c *Codec, v *T) {
	if c.decoding {
		*v = T(c.uvarint())
	} else {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	}
}

func (c *Codec) uvarint() uint64 {
	if c.read < len(c.buf) && c.buf[c.read] < 0x80 {
		c.read++
		return uint64(c.buf[c.read-1])
	}
	v, n := binary.Uvarint(c.Buffer())
	if n <= 0 {
		c.Require(false)
		return 0
	}
	c.read += n
	return v
}

// Fixed codes an integer that is usually large, in eight bytes.
func Fixed[T ~uint64 | ~int64](c *Codec, v *T) {
	if !c.decoding {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, uint64(*v))
	} else if b := c.take(8); b != nil {
		*v = T(binary.LittleEndian.Uint64(b))
	}
}

func (c *Codec) take(n uint64) []byte {
	if c.failed || n > uint64(len(c.buf)-c.read) {
		c.Require(false)
		return nil
	}
	start := c.read
	c.read += int(n)
	return c.buf[start:c.read:c.read]
}

// Bool codes a boolean.
func Bool(c *Codec, v *bool) { Flags(c, v) }

// Flags codes up to seven booleans in one byte.
func Flags(c *Codec, flags ...*bool) {
	if c.decoding {
		bits := c.uvarint()
		for i, flag := range flags {
			*flag = bits>>i&1 != 0
		}
		return
	}
	var bits byte
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	c.buf = append(c.buf, bits)
}

// Bytes codes a byte slice, and keeps nil apart from empty.
func Bytes[T ~[]byte](c *Codec, v *T) {
	if !c.decoding {
		c.buf = AppendBytes(c.buf, *v)
		return
	}
	*v = nil
	if n := c.uvarint(); n > 0 {
		*v = c.take(n - 1)
	}
}

// AppendBytes appends what Bytes writes.
func AppendBytes(dst, v []byte) []byte {
	if v == nil {
		return append(dst, 0)
	}
	return Extend(binary.AppendUvarint(dst, uint64(len(v))+1), v)
}

// String codes a string. It allocates none if v has the same already.
func String[T ~string](c *Codec, v *T) {
	if !c.decoding {
		c.buf = append(binary.AppendUvarint(c.buf, uint64(len(*v))), *v...)
	} else if read := c.take(c.uvarint()); string(read) != string(*v) {
		*v = T(read)
	}
}

// Len codes the length of a slice, whose elements the caller then codes in turn. Decoding reuses
// the slice's capacity, so elements may hold old values.
func Len[T any](c *Codec, v *[]T) {
	n := uint64(len(*v))
	Int(c, &n)
	if !c.decoding {
		return
	}
	// Every element takes a byte at least, so a lying length cannot cost much memory.
	c.Require(n <= uint64(len(c.Buffer())))
	if c.failed {
		n = 0
	}
	if n > uint64(cap(*v)) {
		*v = make([]T, n)
	}
	*v = (*v)[:n]
}

const longSlice = 1024

// Slice codes a slice of values.
func Slice[T any, P interface {
	*T
	Value
}](c *Codec, v *[]T) {
	Len(c, v)
	for i := range *v {
		// All commits wait while a large one is encoded, and append would copy it five times over.
		if !c.decoding && len(*v) > longSlice && cap(c.buf)-len(c.buf) < longSlice {
			c.Grow(len(c.buf) + longSlice)
		}
		P(&(*v)[i]).Fields(c)
	}
}

// Each codes a slice with the function for its elements.
func Each[T any](c *Codec, v *[]T, element func(*Codec, *T)) {
	Len(c, v)
	for i := range *v {
		element(c, &(*v)[i])
	}
}
