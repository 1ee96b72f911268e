package node

import (
	"context"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/server/backup"
	"tidewater/internal/sql/replication"
	"tidewater/internal/txn"
)

const readersEvery = time.Second

// watchReaders posts how far the replication slots and the archive have come, until ctx ends.
func (p *process) watchReaders(ctx context.Context) {
	for ctx.Err() == nil && p.copies.TryRLock() {
		_ = p.Gateway.Peek(p.alive, p.postReaders) // After a failure the last positions stand, which keeps more.
		p.copies.RUnlock()
		select {
		case <-time.After(readersEvery):
		case <-ctx.Done():
		}
	}
}

func (p *process) postReaders(tx txn.Tx) error {
	passed, err := replication.Passed(tx)
	if err != nil {
		return err
	}
	archived, err := backup.Archived(tx)
	if err != nil {
		return err
	}
	if archived != 0 {
		passed = append(passed, archived)
	}
	// The snapshot stands for any reader that begins before the next look.
	p.board.Readers.Store(&cluster.Readers{Passed: append(passed, tx.Snapshot())})
	return nil
}
