package replication

import (
	"fmt"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn"
)

func TestChangesOfCloseCommitsHavePositionsOfTheirOwn(t *testing.T) {
	taken := map[LSN]bool{}
	for i := range 300 {
		commit := &txn.Commit{Timestamp: clock.Timestamp(1<<60 + i*blockSize), Writes: make([]keys.Write, 1+i%smallCommit)}
		if i == 200 {
			commit.Writes = make([]keys.Write, 10000)
		}
		last := LSN(0)
		for n := range commit.Writes {
			at := positionOf(commit, n)
			if taken[at] || at <= last || at >= LSN(commit.Timestamp) {
				t.Fatalf("change %d of commit %d is at %s, after %s; taken: %v", n, i, at, last, taken[at])
			}
			taken[at], last = true, at
		}
		taken[After(commit.Timestamp)] = true
	}
}

func TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn(t *testing.T) {
	var evidence error
	taken := map[LSN]bool{}
	for i := range 2 {
		commit := &txn.Commit{Timestamp: clock.Timestamp(1<<60 + i*blockSize), Writes: make([]keys.Write, 1000)}
		for n := range commit.Writes {
			at := positionOf(commit, n)
			if taken[at] {
				evidence = fmt.Errorf("both commits have a change at %s", at)
			}
			taken[at] = true
		}
	}
	knownbug.Always(t, "changes-share-a-position", evidence)
}
