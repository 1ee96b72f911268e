package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// Central's store cannot write a link, and says that its disk is slow. East has the rows, one round trip away.
func TestReadsPassAStoreThatCannotWriteALink(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, central, _ := s.withWorkers()
		east.run("INSERT INTO stops SELECT i, 1, i, 0, 'x' FROM generate_series(301, 2000) i")
		s.runFor(2 * time.Second)
		s.central.stuckUntil = s.now + 20*time.Second
		s.runFor(3 * time.Second)
		central.run("UPDATE stops SET visits = 1")
		began := s.now
		err := central.aside("SELECT sum(visits) FROM stops").err
		if took := s.now - began; took > time.Second || err != nil {
			evidence = fmt.Errorf("the scan took %v, and its error is %v", took, err)
		}
	}, withSQL)
	knownbug.Always(t, "reads-wait-for-a-link-on-a-full-disk", evidence)
}
