package replication

import (
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/position"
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
			at := positionOf(commit, len(commit.Writes), n)
			if taken[at] || at <= last || at >= LSN(commit.Timestamp) {
				t.Fatalf("change %d of commit %d is at %s, after %s; taken: %v", n, i, at, last, taken[at])
			}
			taken[at], last = true, at
		}
		taken[After(commit.Timestamp)] = true
	}
}

// These are what 0.1.0 sent, and its readers may hold.
func TestCommitsOfFormat9KeepTheirPositions(t *testing.T) {
	for writes, below := range map[int]LSN{3: 2, 1000: 4008} {
		if at := positionOf(&txn.Commit{Timestamp: 1 << 60, Writes: make([]keys.Write, writes)}, writes, 1); at != 1<<60-below {
			t.Errorf("the second of %d changes is %d below its commit", writes, 1<<60-at)
		}
	}
}

func TestSlotRestartsBelowTheChangesOfItsNextCommit(t *testing.T) {
	slot := Slot{Confirmed: 1 << 60}
	next := &txn.Commit{Timestamp: 1<<60 + blockSize, Lane: position.Staged, Staged: &txn.Staged{MostWrites: txn.MaxWrites}}
	if first := positionOf(next, txn.MaxWrites, 0); slot.Restart() > first {
		t.Errorf("the slot restarts at %s, and has yet to send a change at %s", slot.Restart(), first)
	}
}
