package types

import (
	"strings"
	"testing"

	"tidewater/internal/base/pgerr"
)

func TestPaddingIsCountedBeforeItIsDecoded(t *testing.T) {
	const columns, spaces = 100, 10_000_000
	field := AppendValue(nil, NewPadded(strings.Repeat(" ", spaces)))[1:]
	// An earlier release would store this row.
	value := append([]byte{columns}, make([]byte, (columns+7)/8)...)
	list := make([]Column, columns)
	for i := range list {
		list[i].Type, value = BPChar, append(value, field...)
	}
	codec, row := NewRowCodec(list, nil), make([]Value, columns)
	if _, err := codec.Decode(row, nil, nil, value); err == nil || pgerr.From(err).Code != pgerr.LimitExceeded {
		t.Errorf("decoding the whole row gave %v", err)
	}
	want := make([]bool, columns)
	want[7] = true
	if padding, err := codec.Decode(row, want, nil, value); err != nil || padding != spaces {
		t.Errorf("decoding one column gave %d bytes of padding, and %v", padding, err)
	}
	if place, _ := codec.Place(7); place.Work(nil, value) < spaces/16 {
		t.Errorf("a filter takes reading a column for %d steps", place.Work(nil, value))
	}
}
