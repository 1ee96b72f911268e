package sim

import (
	"testing"
	"time"
)

// Central's store cannot write a link, and says that its disk is slow. East has the rows, one round trip away.
func TestReadsPassAStoreThatCannotWriteALink(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, _ := s.withWorkers()
		east.run("INSERT INTO stops SELECT i, 1, i, 0, 'x' FROM generate_series(301, 2000) i")
		s.runFor(2 * time.Second)
		s.central.stuckUntil = s.now + 20*time.Second
		s.runFor(3 * time.Second)
		central.run("UPDATE stops SET visits = 1")
		began := s.now
		err := central.aside("SELECT sum(visits) FROM stops").err
		s.expect(s.now-began <= time.Second && err == nil, "the scan is quick, but took %v (%v)", s.now-began, err)
	}, withSQL)
}
