package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// lockSlowly has a client keep a card locked for a minute, with a statement every 3 s.
func (s *stage) lockSlowly(m *machine, card uint8) {
	s.submit(m, request{steps: slices.Repeat([]step{{kind: lock, row: card}}, 20), interactive: true, pause: 3 * time.Second})
	s.within(time.Second, "the card is locked", func() bool { return len(s.holds[card]) > 0 })
}

func TestSlowHolderIsNotTakenForAStuckCluster(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) { s.lockSlowly(s.east, uint8(s.west.index)) })
	script(t, func(s *stage) {
		s.lockSlowly(s.east, 7)
		s.submit(s.west, request{steps: []step{credit(7)}})
		s.length = time.Second
		s.runCalmly()
	})
}

func TestSlowHolderHidesNoStandstill(t *testing.T) {
	t.Parallel()
	violation, _ := perform(t, func(s *stage) {
		s.lockSlowly(s.east, 7)
		s.keepLocked(s.central, 8) // It stands for a lock that has outlived its transaction.
		s.submit(s.west, request{steps: []step{credit(8)}})
		s.length = time.Second
		s.runCalmly()
	})
	if violation == nil || violation.Check != "calm" {
		t.Errorf("the verdict is %v", violation)
	}
}

func TestOpenTransactionHidesNoReservedMemory(t *testing.T) {
	t.Parallel()
	violation, _ := perform(t, func(s *stage) {
		s.east.process.spawn(func(c *client) {
			if tx, err := c.session.Begin(t.Context(), txn.Options{}); err == nil && tx.Write(keys.Insert, rowKey(claimTable, 1), make([]byte, 512<<10)) == nil {
				c.sleep(time.Hour) // It stands for a transaction whose end was lost.
			}
		})
		s.runFor(time.Second)
	})
	if violation == nil || !strings.Contains(violation.Detail, "reserved") {
		t.Errorf("the verdict is %v", violation)
	}
}

// Begin runs the first statement once to find its locks, and is then cancelled. The connection stays idle.
func TestBeginThatFailsLeavesNothingReserved(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		gateway := s.east.process.cores.Gateway
		gateway.Sizes.WholeWrites, gateway.Sizes.RunBytes = 0, 1
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var memory, disk int64
		first := func(tx txn.Tx) (err error) {
			for row := uint8(0); row < 4 && err == nil; row++ {
				err = tx.Write(keys.Insert, rowKey(claimTable, row), make([]byte, 128<<10))
			}
			memory, disk = gateway.Reserved()
			cancel()
			return err
		}
		var failed error
		s.east.process.spawn(func(c *client) {
			_, failed = c.session.Begin(ctx, txn.Options{FirstLocks: first})
			c.sleep(time.Hour)
		})
		s.within(time.Second, "Begin fails", func() bool { return failed != nil })
		s.expect(pgerr.From(failed).Code == pgerr.QueryCanceled, "it is cancelled, but gets %v", failed)
		s.expect(memory > 0 && disk > 0, "the statement takes memory and disk, but has %d and %d bytes", memory, disk)
		s.expect(gateway.Balance() == nil, "nothing stays reserved, but %v", gateway.Balance())
	})
}
