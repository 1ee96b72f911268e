package types

import (
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
)

// A bit string is held as its text of ones and zeros, whose bytes compare as PostgreSQL compares bits.

const (
	// maxDeclaredBits keeps the zeros with which a cast pads a value too few to need a budget.
	maxDeclaredBits = 2048

	codeBitsMismatch pgerr.Code = "22026"
)

// IsBits reports whether t is bit or bit varying.
func (t Type) IsBits() bool { return t.Is(Bit) || t.Is(Varbit) }

func (t Type) withBits(n int32) (Type, error) {
	switch {
	case n < 1:
		return t, pgerr.New(codeBadParameter, "length for type %s must be at least 1", t.Name())
	case n > maxDeclaredBits && t == Bit:
		return t, pgerr.New(pgerr.NotSupported, "a fixed length of over %d bits is not supported; use bit varying", maxDeclaredBits)
	}
	t.Mod = n + 1
	return t, nil
}

func conformBits(t Type, v Value, explicit bool) (Value, error) {
	s, n := v.Text(), int(t.Typmod())
	switch {
	case len(s) == n, len(s) < n && t.Is(Varbit):
		return v, nil
	case explicit:
		return NewText(s[:min(n, len(s))] + strings.Repeat("0", max(0, n-len(s)))), nil
	case t.Is(Varbit):
		return Null, pgerr.New("22001", "bit string too long for type %s", t)
	}
	return Null, pgerr.New(codeBitsMismatch, "bit string length %d does not match type %s", len(s), t)
}

func parseBits(s string) (Value, error) {
	perDigit, kind := 1, "binary"
	switch s[:min(len(s), 1)] {
	case "x", "X":
		perDigit, kind, s = 4, "hexadecimal", s[1:]
	case "b", "B":
		s = s[1:]
	}
	if len(s)*perDigit > MaxLen {
		return Null, pgerr.New(pgerr.LimitExceeded, "a bit string may have %d bits", MaxLen)
	}
	bits := make([]byte, 0, len(s)*perDigit)
	for _, c := range s {
		digit, err := strconv.ParseUint(string(c), 1<<perDigit, 8)
		if err != nil {
			return Null, pgerr.New(codeBadText, "%q is not a valid %s digit", string(c), kind)
		}
		for shift := perDigit - 1; shift >= 0; shift-- {
			bits = append(bits, '0'+byte(digit>>shift&1))
		}
	}
	return NewText(string(bits)), nil
}

func appendBitsBinary(dst []byte, bits string) []byte {
	dst = network.AppendUint32(dst, uint32(len(bits)))
	for i := range len(bits) {
		if i%8 == 0 {
			dst = append(dst, 0)
		}
		dst[len(dst)-1] |= bits[i] & 1 << (7 - i%8)
	}
	return dst
}

func parseBitsBinary(t Type, b []byte) (Value, error) {
	if len(b) < 4 {
		return Null, shortBinary()
	}
	n, b := int(network.Uint32(b)), b[4:]
	switch {
	case n > MaxLen || len(b) > (n+7)/8:
		return Null, badBinary(t)
	case len(b) < (n+7)/8:
		return Null, shortBinary()
	}
	bits := make([]byte, n)
	for i := range bits {
		bits[i] = '0' + b[i/8]>>(7-i%8)&1
	}
	return NewText(string(bits)), nil
}
