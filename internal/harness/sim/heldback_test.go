package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// A run has lost, and its retry's turn is behind a lock whose holder only the run's act would end.
func TestHeldActDoesNotWaitForATurn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.central, credit(1), credit(2))
		var holder txn.Open
		acted := false
		s.central.process.spawn(func(c *client) {
			c.busy = new(operation)
			holder, _ = c.session.Begin(t.Context(), txn.Options{})
			_ = holder.Locking(func() error { _, err := holder.Get(rowKey(cardTable, 1), txn.ForUpdate); return err })
			for !acted {
				c.sleep(10 * ms)
			}
			holder.Rollback()
		})
		s.runFor(time.Second)
		s.submit(s.central, request{steps: []step{credit(2)}})
		began := s.now
		err := s.converse(s.west, func(c *client) error {
			return c.run(t, func(tx txn.Tx) error {
				c.session.BeforeDelay(func(txn.Delay) { acted = true })
				if _, err := tx.Get(rowKey(cardTable, 2), txn.Plain); err != nil {
					return err
				}
				_, err := tx.Get(rowKey(cardTable, 1), txn.ForUpdate)
				return errors.Join(err, tx.Write(keys.Insert, rowKey(claimTable, 1), []byte{1}))
			})
		})
		s.expect(err == nil && acted && s.now-began < 3*time.Second, "it acts and commits, but got %v after %v", err, s.now-began)
	})
}

// A signal waits for the verdict however long its run computes, since nothing there can be waiting for it.
func TestRunThatOnlyWorksIsNotTakenToWait(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var told []txn.Delay
		err := s.converse(s.west, func(c *client) error {
			return c.run(t, func(tx txn.Tx) error {
				told = nil
				c.session.BeforeDelay(func(d txn.Delay) { told = append(told, d) })
				c.sleep(2 * time.Second)
				return errors.Join(tx.Step(1<<20), tx.Write(keys.Insert, rowKey(claimTable, 1), []byte{1}))
			})
		})
		s.expect(err == nil && slices.Equal(told, []txn.Delay{txn.Working}), "it is told only that it works, but got %v and %v", told, err)
	})
}
