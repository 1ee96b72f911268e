package pgwire

import (
	"slices"
	"testing"
)

func TestSpareLoopsAreTakenOnOneByOne(t *testing.T) {
	for _, want := range [][]int{{3 * fullLoop}, {fullLoop, 0, 0}, {fullLoop, 7, 0}, {fullLoop + 1, fullLoop + 1, fullLoop + 1}, {5, 5, 0, 0, 0, 0, 0, 0}} {
		loops, got := make([]*loop, len(want)), make([]int, len(want))
		for i := range loops {
			loops[i] = new(loop)
		}
		for _, members := range want {
			for range members {
				l := chooseLoop(loops)
				l.members++
				got[slices.Index(loops, l)]++
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the loops have %v connections, want %v", got, want)
		}
	}
}
