package session

import (
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/sql/parse"
)

// A list of a long block's words grew by copies of over 100 MiB, for each of which the whole node might have to wait.
func TestWordsOfALongBlockAreNotListed(t *testing.T) {
	padding := strings.Repeat("A,", 1<<20)
	for ending, want := range map[string]tempWords{
		"temps, commits":       {createsTemporary, false},
		"(Temp)":               {createsTemporary, true},
		"on COMMIT":            {actsOnCommit, false},
		"commit, PG_TEMP.rows": {actsOnCommit, true},
	} {
		block, err := parse.One("DO $$ " + padding + ending + " $$")
		if err != nil {
			t.Fatal(err)
		}
		// Other goroutines' allocations count too, but would have to come each time.
		least := uint64(len(padding))
		for range 5 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			got := tempWordsOf(block)
			runtime.ReadMemStats(&after)
			if least = min(least, after.TotalAlloc-before.TotalAlloc); got != want {
				t.Fatalf("%s: got %+v, want %+v", ending, got, want)
			}
		}
		if least == uint64(len(padding)) {
			t.Errorf("%s: it took more memory than the text has", ending)
		}
	}
}
