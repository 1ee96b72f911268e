package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/txn"
)

// West comes back empty, and has yet to fetch the old log. All the commits together would fit in one answer.
func TestFeedReadsPiecesFromAnotherSiteInTime(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		const commits = 120
		c := s.connect(s.central)
		c.run("CREATE TABLE batch (id int PRIMARY KEY)")
		s.west.kill()
		s.runFor(3 * time.Second)
		s.central.process.cores.Gateway.Sizes.WholeWrites = 0
		after := s.central.process.frontier
		for i := range commits {
			c.run("INSERT INTO batch SELECT generate_series(%d, %d)", 3*i, 3*i+2)
		}
		s.restartSite(s.central.site) // The log of a past epoch is pushed to nobody.
		s.runFor(45 * time.Second)
		defer s.dropAll(s.machines, only(s.west), "pastEntries")()
		s.wipe(s.west)
		s.within(20*time.Second, "all serve", s.allServe)
		began, shown := s.now, 0
		s.west.process.spawn(func(c *client) {
			c.ask(func(_ *operation, tx txn.Tx) error {
				read, err := withStaged(tx.Changes(after, commits))
				shown = len(read)
				return err
			})
		})
		s.within(time.Minute, "the feed is read", func() bool { return shown == commits })
		if took := s.now - began; took > 10*time.Second {
			evidence = fmt.Errorf("the read took %v", took)
		}
	}, withSQL)
	if evidence != nil {
		t.Error(evidence)
	}
}
