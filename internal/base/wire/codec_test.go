package wire

import (
	"bytes"
	"math"
	"reflect"
	"testing"
)

type sample struct {
	small    int
	large    uint64
	flag     bool
	data     []byte
	text     string
	children []sample
}

func (s *sample) Fields(c *Codec) {
	Int(c, &s.small)
	Fixed(c, &s.large)
	Bool(c, &s.flag)
	Bytes(c, &s.data)
	String(c, &s.text)
	Slice(c, &s.children)
}

var full = sample{-1, math.MaxUint64, true, []byte{0}, "é", []sample{{data: nil}, {data: []byte{}}, {small: math.MaxInt}}}

func TestValuesComeBackExactly(t *testing.T) {
	var got sample
	if err := Decode(Append(nil, &full), &got); err != nil || !reflect.DeepEqual(got, full) {
		t.Errorf("got %#v, with %v", got, err)
	}
}

func TestInputOfAnyOtherLengthIsRefused(t *testing.T) {
	encoded := Append(nil, &full)
	for n := range len(encoded) {
		if Decode(encoded[:n], new(sample)) != ErrMalformed {
			t.Errorf("the first %d of %d bytes were taken", n, len(encoded))
		}
	}
	if Decode(append(encoded, 0), new(sample)) != ErrMalformed {
		t.Error("a byte too many was taken")
	}
}

func TestLyingLengthAllocatesNothing(t *testing.T) {
	encoded := Append(nil, new(sample))
	encoded = append(encoded[:len(encoded)-1], 0xff, 0xff, 0xff, 0xff, 0x7f)
	var got sample
	if err := Decode(encoded, &got); err != ErrMalformed || cap(got.children) > 0 {
		t.Errorf("made room for %d elements, with %v", cap(got.children), err)
	}
}

func TestAppendingToDecodedBytesSparesTheInput(t *testing.T) {
	encoded := Append(nil, &full)
	original := bytes.Clone(encoded)
	var got sample
	if err := Decode(encoded, &got); err != nil {
		t.Fatal(err)
	}
	if got.data = append(got.data, 0xee); !bytes.Equal(encoded, original) {
		t.Error("the input has changed")
	}
}
