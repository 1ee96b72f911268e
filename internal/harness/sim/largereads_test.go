package sim

import (
	"encoding/binary"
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
	return tx.Write(keys.Insert, rowKey(claimTable, 1), []byte{1})
}

func TestLargeReaderStopsNoWriter(t *testing.T) {
	script(t, func(s *stage) {
		_, stop := s.loops(4, func(int) request { return request{steps: []step{credit(1)}} })
		s.runFor(time.Second)
		refused := func(err error, code pgerr.Code) {
			s.expect(err != nil && pgerr.From(err).Code == code && strings.Contains(pgerr.From(err).Hint, "REPEATABLE READ"),
				"it gets %s and a hint, and not %v", code, err)
		}
		took, err := s.timed(s.west, func(c *client) error { return c.run(t, report) })
		refused(err, pgerr.LimitExceeded)
		s.expect(took < 2500*ms, "that is prompt, but took %v", took)

		var errs [5]error
		_, _ = s.timed(s.west, func(c *client) error {
			for try := range errs {
				tx, err := c.session.Begin(t.Context(), txn.Options{})
				if errs[try] = err; err == nil && report(tx) == nil {
					errs[try] = tx.Commit()
				}
			}
			return nil
		})
		for _, err := range errs {
			refused(err, pgerr.SerializationFailure)
		}
		stop()
		s.expect(s.adjudicator().process.cores.Adjudicator.Counters.Delayed.Load() == 0, "no writer has waited")
	})
}
