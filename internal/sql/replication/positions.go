package replication

import (
	"tidewater/internal/base/position"
	"tidewater/internal/txn"
)

// As in PostgreSQL, each change has a position of its own, below its commit's. Debezium resumes after the first change that has the
// position which it stored, so two commits must not share one. And some readers order a row's versions by them, so they stay near their commit.

// positionOf returns that of a commit's change number n. changes is the keys.MostChanges of its Writes.
func positionOf(commit *txn.Commit, changes, n int) LSN {
	room := changes
	if commit.Staged != nil {
		room += commit.Staged.MostWrites
	}
	left := max(room-n, 1)
	if commit.Lane == (position.Lane{}) {
		return positionBeforeFormat10(commit, room, left)
	}
	return LSN(commit.Lane.Before(commit.Timestamp, left))
}

// mostChanges bounds the room of any commit. A transaction has at most txn.MaxWrites keys, and memory for under 140 million writes,
// of which two may make three events.
const mostChanges = 1 << 28

// Restart returns a position below all changes that the slot has yet to send. Those of a large commit reach back past earlier commits.
func (s *Slot) Restart() LSN {
	return s.Confirmed - min(s.Confirmed, LSN(position.Staged.Floor(0, mostChanges)))
}

const (
	blockSize   = position.BlockSize
	smallCommit = blockSize / 2
	stripeSize  = blockSize / 4
)

// positionBeforeFormat10 is for a commit for which no room was left. It must not change, since readers have stored its results.
// A small commit's changes lie just below its block. A larger one keeps to a stripe of each block that those do not use.
func positionBeforeFormat10(commit *txn.Commit, room, left int) LSN {
	block := LSN(commit.Timestamp) &^ (blockSize - 1)
	if room <= smallCommit {
		return block - LSN(left)
	}
	return block - LSN(left/stripeSize*blockSize+smallCommit+1+left%stripeSize)
}
