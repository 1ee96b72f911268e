package sim

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/txn"
)

// West's snapshot lacks the claim, so only the rerun comes to the card, at whichever adjudicator owns that claim.
func TestRerunAtAnyAdjudicatorSeesALock(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		release := s.keepLocked(s.east, 1)
		s.runFor(2 * time.Second)
		for row := range uint8(6) {
			s.awaitStamp(s.submit(s.central, request{steps: []step{{kind: claim, row: row}}}))
			s.gets(s.submit(s.west, request{steps: []step{{grab, 1, row}}}), pgerr.LockNotAvailable)
		}
		release()
	}, spread)
}

// East lacks a store, so its transactions borrow rows before they come to the card. The lock's gateway is farther away.
func TestRerunJustAfterAHandOffSeesALock(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		for row := range uint8(8) {
			s.commit(s.east, step{kind: claim, row: row})
		}
		s.site(0)[1].kill()
		s.runFor(3 * time.Second)
		release := s.keepLocked(s.west, 1)
		s.runFor(2 * time.Second)
		home := s.adjudicator()
		home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
		var ops []*operation
		for n, number := 0, s.record.epoch().Number; n < 100; n++ {
			s.expect(n < 80 || s.record.epoch().Number > number, "the epoch has ended")
			ops = append(ops, s.submit(s.east, request{steps: []step{{grab, 1, uint8(n % 8)}}}))
			s.runFor(5 * ms)
		}
		for _, op := range ops {
			s.gets(op, pgerr.LockNotAvailable)
		}
		release()
		s.site(0)[1].start()
	}, threeNodes, secondCopiesAtHome)
}

// A retry's reservation is only a guess, and NOWAIT waits for its end. That is no wait for a lock, nor a fault of the node.
func TestLockTimeoutDoesNotEndATry(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.central.process.spawn(func(c *client) {
			r := request{steps: []step{credit(1)}, interactive: true, linger: 900 * ms}
			c.send(r)
			c.send(r)
		})
		s.runFor(300 * ms)
		s.commit(s.east, credit(1))
		s.runFor(700 * ms)
		_, err := s.timed(s.west, func(c *client) error {
			tx, err := c.session.Begin(context.Background(), txn.Options{LockTimeout: 10 * ms})
			if err != nil {
				return err
			}
			defer tx.Rollback()
			return tx.Locking(func() error {
				_, err := tx.TryLock(rowKey(cardTable, 1), txn.ForUpdate, txn.NoWait)
				return err
			})
		})
		s.expect(err == nil, "it gets the card, and not %v", err)
	})
}

// It writes the card of the try that it follows, in a pass that has taken the card to be free.
func TestNoWaitDoesNotWaitInLineAfterALoss(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var refused *bool
		goOn := s.afterLosing(func(c *client) {
			card, free := rowKey(cardTable, 1), false
			tx, err := c.session.Begin(context.Background(), txn.Options{Fingerprint: 1})
			if err == nil {
				defer tx.Rollback()
				err = tx.Locking(func() (err error) {
					if free, err = tx.TryLock(card, txn.ForUpdate, txn.NoWait); free {
						err = tx.Write(keys.Delete, card, nil)
					}
					return err
				})
			}
			refused = new(err == nil && !free)
		})
		s.submit(s.central, request{steps: takeTurn(1), interactive: true, linger: time.Second})
		s.runFor(200 * ms)
		goOn()
		s.within(600*ms, "it is refused the card", func() bool { return refused != nil && *refused })
	})
}
