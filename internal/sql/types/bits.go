package types

import (
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
)

// A bit string is a text of zeros and ones, which compares as PostgreSQL's packed form does.

// IsBits reports whether t is bit or bit varying.
func (t Type) IsBits() bool { return t.Is(Bit) || t.Is(Varbit) }

// parseBits reads binary digits, perhaps after a b, or hexadecimal ones after an x.
func parseBits(s string) (Value, error) {
	if s == "" || !strings.ContainsAny(s[:1], "xX") {
		if s != "" && strings.ContainsAny(s[:1], "bB") {
			s = s[1:]
		}
		if rest := strings.TrimLeft(s, "01"); rest != "" {
			return Null, pgerr.New(codeBadText, "%q is not a valid binary digit", FirstChars(rest, 1))
		}
		return NewText(s), nil
	}
	if len(s) > MaxLen/4 {
		return Null, errManyBits
	}
	var bits []byte
	for _, digit := range s[1:] {
		n, err := strconv.ParseUint(string(digit), 16, 4)
		if err != nil {
			return Null, pgerr.New(codeBadText, "%q is not a valid hexadecimal digit", string(digit))
		}
		bits = append(bits, strconv.FormatUint(16|n, 2)[1:]...)
	}
	return NewText(string(bits)), nil
}

var errManyBits = pgerr.New(pgerr.LimitExceeded, "a bit string may have %d bits", MaxLen)

func conformBits(t Type, v Value, explicit bool) (Value, error) {
	bits, length := v.Text(), int(t.Typmod())
	switch {
	case len(bits) == length, len(bits) < length && t.Is(Varbit):
		return v, nil
	case explicit:
		return NewText((bits + strings.Repeat("0", max(0, length-len(bits))))[:length]), nil
	case t.Is(Varbit):
		return Null, pgerr.New("22001", "bit string too long for type %s", t)
	}
	return Null, pgerr.New("22026", "bit string length %d does not match type %s", len(bits), t)
}

func appendBitsBinary(dst []byte, bits string) []byte {
	dst = network.AppendUint32(dst, uint32(len(bits)))
	for i := range len(bits) {
		if i%8 == 0 {
			dst = append(dst, 0)
		}
		dst[len(dst)-1] |= (bits[i] - '0') << (7 - i%8)
	}
	return dst
}

func parseBitsBinary(t Type, b []byte) (Value, error) {
	if len(b) < 4 {
		return Null, shortBinary()
	}
	length, packed := int(network.Uint32(b)), b[4:]
	switch {
	case length > MaxLen:
		return Null, errManyBits
	case len(packed) < (length+7)/8:
		return Null, shortBinary()
	case len(packed) > (length+7)/8:
		return Null, badBinary(t)
	}
	bits := make([]byte, length)
	for i := range bits {
		bits[i] = '0' + packed[i/8]>>(7-i%8)&1
	}
	return NewText(string(bits)), nil
}
