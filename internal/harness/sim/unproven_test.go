package sim

import (
	"bytes"
	"testing"
	"time"
)

// refill has a machine copy all its rows, since the logs no longer have them.
func (s *stage) refill(m *machine) {
	s.runFor(35 * time.Second)
	s.wipe(m)
	s.within(30*time.Second, "all serve", s.allServe)
}

// West copies east's wrong row, from nothing or around a bad block.
func TestCopyOfAWrongRowDoesNotOutvoteTheRightOne(t *testing.T) {
	t.Parallel()
	key := rowKey(cardTable, 1)
	for _, fill := range []func(*stage){
		func(s *stage) { s.refill(s.west) },
		func(s *stage) {
			s.west.disk.engine.rot(key)
			s.west.disk.engine.scrubbed = true
			s.within(time.Minute, "west is replaced", func() bool { return s.west.disk.engine.renewed })
		},
	} {
		script(t, func(s *stage) {
			s.storeCards()
			right := s.central.onDisk(key)
			s.east.tamper(key, altered(right, 1))
			s.runFor(nextLayer)
			fill(s)
			s.expect(bytes.Equal(s.west.onDisk(key), s.east.onDisk(key)), "west has the wrong row")
			for range 2 { // A start must not make it a witness.
				s.runFor(2 * time.Second)
				r := s.verify(s.east)
				s.expect(r.Differing == 1 && r.Disputed == 1 && r.Unreached == nil, "the row is in dispute: %+v", r)
				s.west.losePower()
				s.west.start()
				s.within(10*time.Second, "all serve", s.allServe)
			}
			s.expect(bytes.Equal(s.central.onDisk(key), right), "central keeps the right row")
			s.east.tamper(key, right)
			s.west.tamper(key, right)
			s.runFor(nextLayer)
		}, tampered, shortHistory)
	}
}

func TestCopyBecomesAWitnessOnceItHasBeenCompared(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		s.refill(s.west)
		s.runFor(5 * time.Second)
		key := rowKey(cardTable, 1)
		s.central.tamper(key, altered(s.east.onDisk(key), 1))
		s.awaitMended(s.central, key, s.east.onDisk(key))
	}, tampered, verifying, shortHistory)
}
