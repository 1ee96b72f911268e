package types_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"tidewater/internal/sql/types"
)

func TestMalformedBinaryValuesAreRefused(t *testing.T) {
	integers, _ := types.ArrayOf(types.Int4)
	for _, c := range []struct {
		name  string
		typ   types.Type
		input string
	}{
		{"an IPv6 network that is cut short", types.Cidr, "0320011020010db8"},
		{"an address of no family", types.Cidr, "000801040a000000"},
		{"an address with a wrong length", types.Cidr, "020801010a000000"},
		{"an array with unknown flags", integers, "000000000000000200000017"},
		{"an empty array that goes on", integers, "000000000000000000000017ff"},
		{"a NaN that lacks its digits", types.Numeric, "00010000c0000000"},
		{"a char of two bytes", types.QChar, "6178"},
	} {
		input, _ := hex.DecodeString(c.input)
		if _, err := types.ParseBinary(c.typ, input); err == nil {
			t.Errorf("%s was accepted", c.name)
		}
	}
}

func TestBinaryCharIsOneByte(t *testing.T) {
	for b := range 256 {
		input := []byte{byte(b)}
		v, err := types.ParseBinary(types.QChar, input)
		if err != nil {
			t.Fatalf("%x: %v", input, err)
		}
		if got := types.AppendBinary(nil, types.QChar, v); !bytes.Equal(got, input) {
			t.Errorf("%x came back as %x", input, got)
		}
	}
}
