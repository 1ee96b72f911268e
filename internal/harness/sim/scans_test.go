package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Two takers break off a scan of the queue. One of them loses, and its rerun must not take the rows that it brings for the whole span.
func TestScanThatBreaksOffIsMadeAgainInFull(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.central, step{kind: take, arg: 2})
		s.commit(s.east, credit(1)) // It has the catalog in its cache from now on.
		for range jobsPerFill/2 - 1 {
			taker := request{steps: []step{{kind: take, arg: looksAhead}}}
			first, second := s.submit(s.east, taker), s.submit(s.east, taker)
			s.gets(first, "")
			s.gets(second, "")
		}
		s.expect(s.reached[brokenScan] > 0, "a scan has broken off")
	}, twoNodes)
}

// A gateway says that the queue is empty, again and again, while it is busy. Only its own reruns may believe that.
func TestRowsThatARequestBringsMisleadNoOtherClient(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.central, step{kind: take, arg: 2})
		s.runFor(time.Second)
		lie := func(tx txn.Tx) ([]byte, bool, error) {
			// A Match without its Filter leaves the request with the whole span, and none of its rows.
			hide := txn.ScanOptions{Match: func(keys.Key, []byte) bool { return false }}
			return nil, false, tx.Scan(keys.Span{Table: queueTable}, hide, nil)
		}
		over := false
		s.west.process.spawn(func(c *client) {
			c.busy = new(operation)
			for audits := wire.Append(nil, &program{steps: []step{{kind: audit}}}); !over; {
				_, _ = c.session.Run(t.Context(), txn.Options{}, audits, lie) // Its own answer is wrong, and stays out of the record.
			}
		})
		for range 3 {
			var takers []*operation
			for range 10 {
				takers = append(takers, s.submit(s.central, request{steps: []step{{kind: take, arg: 2}}}))
			}
			for _, op := range takers {
				s.gets(op, "")
			}
		}
		over = true
	})
}

// Every message of one of west's stores is 300 ms late, and each scan needs it.
func TestScansDoWithoutAVerySlowStore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.hinder(hindrance{from: s.site(2)[1:2], to: s.machines, delay: 300 * ms})
		s.runFor(2 * time.Second)
		began := s.now
		s.gets(s.submit(s.west, request{steps: []step{{kind: audit}}, interactive: true}), "")
		s.expect(s.now-began < time.Second, "its scans borrow those rows, but they took %v", s.now-began)
		heal()
	}, threeNodes)
}
