package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// Seed 42085718 had a hole that changed no byte, and the copy that it left whole was never counted.
func TestAScrambledRecordIsSparedOnlyIfItIsUnchanged(t *testing.T) {
	t.Parallel()
	record := []byte{4, 0, 0, 0, 1, 2, 3, 4, 5, 6, 0, 0}
	for seed := range uint64(200) {
		n := &inode{data: slices.Clone(record)}
		n.scramble(rand.New(rand.NewPCG(seed, 0)))
		if spared, unchanged := len(n.spared) > 0, bytes.Equal(n.data, record); spared != unchanged {
			t.Fatalf("seed %d left %v, and spared %v", seed, n.data, n.spared)
		}
	}
}
