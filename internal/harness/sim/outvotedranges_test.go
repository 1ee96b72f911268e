package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/keys"
)

// Every other row of one bucket is wrong at east, so that no two of their ranges join.
func TestStoreWithManyOutvotedRangesInABucketIsSoonMended(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.central)
		c.run("CREATE TABLE batch (lot int, id int, PRIMARY KEY (lot, id))")
		c.run("INSERT INTO batch SELECT 1, generate_series(1, 1000)")
		s.runFor(45 * time.Second)
		for i, row := range s.east.disk.engine.newest() {
			if table := keys.Key(row.key).Table(); table+1 > keys.FirstUserTable && i%2 == 0 {
				s.east.disk.engine.rot(row.key)
			}
		}
		began, wrong := s.now, len(s.east.disk.engine.bad)
		s.east.outvote()
		s.within(5*time.Minute, "east is sound", func() bool { return !s.east.hasBadBlocks() })
		if took := s.now - began; took > 30*time.Second {
			t.Errorf("%d rows took %v", wrong, took)
		}
	}, withSQL, coarse)
}
