package replication

import "tidewater/internal/txn"

// As in PostgreSQL, each change has a position of its own, below its commit's. Debezium resumes after the first change that has the
// position which it stored, so two commits must not share one. And some readers order a row's versions by them, so they stay near their commit.
//
// A log gives at most one timestamp in each block of blockSize. A small commit's changes lie just below its block. A larger one
// reaches back over earlier commits, and so keeps to a stripe of each block that those do not use.
const (
	blockSize   = 256
	smallCommit = blockSize / 2
	stripeSize  = blockSize / 4
)

// positionOf returns that of a commit's change number n.
func positionOf(commit *txn.Commit, n int) LSN {
	block, room := LSN(commit.Timestamp)&^(blockSize-1), len(commit.Writes)
	if commit.Staged != nil {
		room += commit.Staged.MostWrites
	}
	left := max(room-n, 1)
	if room <= smallCommit {
		return block - LSN(left)
	}
	return block - LSN(left/stripeSize*blockSize+smallCommit+1+left%stripeSize)
}
