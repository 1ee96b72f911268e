package cluster

import (
	"testing"
	"time"
)

// A node writes scratch files all day, and may never copy rows.
func TestLedgerForgetsOldWritesThoughNobodyAsksForRoom(t *testing.T) {
	board := NewBoard(Process{Node: "self"}, nil)
	for now := time.Duration(0); now < 10*time.Minute; now += 100 * time.Millisecond {
		board.NoteWritten(1<<10, now)
	}
	if kept := len(board.ownDisk.landing); kept > 10 {
		t.Errorf("it keeps %d writes, and each new one goes through them all", kept)
	}
}
