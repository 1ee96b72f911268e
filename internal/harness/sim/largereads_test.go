package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// report reads a busy card and 10,000 other rows, and writes a row that nobody else wants.
func report(tx txn.Tx) error {
	rows := []keys.Key{rowKey(cardTable, 1)}
	for i := range uint16(10_000) {
		rows = append(rows, keys.Append(nil, jobTable, binary.BigEndian.AppendUint16(nil, i)))
	}
	err := tx.Prefetch(rows)
	for i := 0; i < len(rows) && err == nil; i++ {
		_, err = tx.Get(rows[i], txn.Plain)
	}
	if err != nil {
		return err
	}
	return tx.Write(keys.Insert, keys.Append(nil, claimTable, binary.BigEndian.AppendUint64(nil, uint64(tx.Snapshot()))), []byte{1})
}

// tryReport makes up to five tries at a report that takes so long, and returns their errors.
func (s *stage) tryReport(takes time.Duration) (errs []error) {
	_, _ = s.timed(s.west, func(c *client) (err error) {
		for len(errs) == 0 || err != nil && len(errs) < 5 {
			var tx txn.Open
			if tx, err = c.session.Begin(s.t.Context(), txn.Options{}); err == nil && report(tx) == nil {
				c.sleep(takes)
				err = tx.Commit()
			}
			errs = append(errs, err)
		}
		return nil
	})
	return errs
}

func TestLargeReaderThatIsQuickWins(t *testing.T) {
	t.Parallel()
	const oneReservation = time.Second + 2*150*ms
	script(t, func(s *stage) {
		_, stop := s.loops(4, func(int) request { return request{steps: []step{credit(1)}} })
		s.runFor(time.Second)
		_, err := s.timed(s.west, func(c *client) error { return c.run(t, report) })
		s.expect(err == nil, "it commits in one message, and does not get %v", err)
		errs := s.tryReport(800 * ms)
		s.expect(len(errs) == 3 && errs[2] == nil, "its third try commits, but they got %v", errs)
		stop()
		for _, op := range s.record.operations {
			if slices.Contains(op.program.steps, credit(1)) {
				s.expect(op.err == nil && op.ended-op.began < oneReservation, "%v commits after one reservation at most, but took %v", op, op.ended-op.began)
			}
		}
	})
}

func TestLargeReaderThatIsSlowStopsNoWriter(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, stop := s.loops(4, func(int) request { return request{steps: []step{credit(1)}} })
		s.runFor(time.Second)
		refused := func(err error, code pgerr.Code) {
			s.expect(err != nil && pgerr.From(err).Code == code && strings.Contains(pgerr.From(err).Hint, "REPEATABLE READ"),
				"it gets %s and a hint, and not %v", code, err)
		}
		took, err := s.timed(s.west, func(c *client) error {
			return c.run(t, func(tx txn.Tx) error {
				c.sleep(450 * ms)
				return report(tx)
			})
		})
		refused(err, pgerr.LimitExceeded)
		s.expect(took < 2500*ms, "that is prompt, but took %v", took)

		errs := s.tryReport(1200 * ms)
		for _, err := range errs[:len(errs)-1] {
			refused(err, pgerr.SerializationFailure)
		}
		refused(errs[len(errs)-1], pgerr.LimitExceeded)
		stop()
		s.expect(s.adjudicator().process.cores.Adjudicator.Counters.Delayed.Load() == 0, "no writer has waited")
	})
}

// Each pass of the statement reads all of a report's rows, and then wants another busy card than the last.
func TestLargeReaderThatMissesItsLocksStopsNoWriter(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const busy = 6
		_, stop := s.loops(2, func(n int) request { return request{steps: []step{credit(uint8(n % busy))}} })
		s.runFor(time.Second)
		over := false
		s.west.process.spawn(func(c *client) {
			c.busy = new(operation)
			tx, err := c.session.Begin(t.Context(), txn.Options{})
			if passes := uint8(0); err == nil {
				err = tx.Locking(func() error {
					c.sleep(1200 * ms)
					_, err := tx.Get(rowKey(cardTable, min(passes, busy-1)), txn.ForUpdate)
					passes++
					return cmp.Or(err, report(tx))
				})
				tx.Rollback()
			}
			if over = true; err != nil {
				c.fail("script", "the statement gets %v", err)
			}
		})
		for !over {
			began := s.now
			s.commit(s.east, credit(busy))
			s.expect(s.now-began < time.Second, "the writer of another card does not wait, but took %v", s.now-began)
		}
		stop()
	}, coarse)
}
