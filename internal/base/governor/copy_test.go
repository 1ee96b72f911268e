package governor

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// turnsDuring returns how often another goroutine got the only processor.
func turnsDuring(work func()) int {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turns atomic.Int64
	var done atomic.Bool
	var other sync.WaitGroup
	other.Go(func() {
		for ; !done.Load(); runtime.Gosched() {
			turns.Add(1)
		}
	})
	work()
	done.Store(true)
	other.Wait()
	return int(turns.Load())
}

func TestLargeCopiesLetOthersRun(t *testing.T) {
	const pieces = 64
	numbers := make([]int64, pieces*copyPiece/8+3)
	for i := range numbers {
		numbers[i] = int64(i)
	}
	var grown []int64
	if turns := turnsDuring(func() { grown = Grow(numbers, 1) }); turns < pieces/2 {
		t.Errorf("others had %d turns while a slice of %d pieces grew", turns, pieces)
	}
	if !slices.Equal(grown, numbers) || cap(grown) == len(grown) {
		t.Errorf("the slice has changed, or has no room: %d of %d", len(grown), cap(grown))
	}

	a, b := strings.Repeat("abc", pieces*copyPiece/6), strings.Repeat("defgh", pieces*copyPiece/10)
	var joined string
	if turns := turnsDuring(func() { joined = Concat(a, b) }); turns < pieces/2 {
		t.Errorf("others had %d turns while texts of %d pieces were joined", turns, pieces)
	}
	if joined != a+b {
		t.Error("the texts have changed")
	}
}
