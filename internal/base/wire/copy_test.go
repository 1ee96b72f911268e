package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestExtendIsAppend(t *testing.T) {
	data := make([]byte, 9*copyStep+3)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, split := range []int{0, 1, copyStep, copyStep + 1, len(data) - 1, len(data)} {
		if !bytes.Equal(Extend(slices.Clone(data[:split]), data[split:]), data) {
			t.Errorf("after %d bytes it differs", split)
		}
	}
}
