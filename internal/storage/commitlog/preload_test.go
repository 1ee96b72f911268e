package commitlog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

func TestPreloadedWritesDoNotCrossALinkAgain(t *testing.T) {
	writes := bytes.Repeat([]byte("writes"), largeEntry/4)
	for name, c := range map[string]struct {
		lacking []cluster.NodeID
		// firstLost says that the first message with the entry does not arrive, by any route.
		firstLost bool
		crossings int
	}{
		"all have them":                    {},
		"the abridged entry is lost":       {firstLost: true},
		"a primary route's end lacks them": {lacking: []cluster.NodeID{"b1"}, crossings: 1},
		"a whole site lacks them":          {lacking: []cluster.NodeID{"c1", "c2", "c3"}, crossings: 1},
		"home lacks them":                  {lacking: []cluster.NodeID{"a1", "a2", "a3"}, crossings: 2},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVoters(t, 64<<20, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3")
			crossings, losing := 0, false
			v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
				switch {
				case from[0] == to[0]:
					return step
				case losing:
					return 0
				case bytes > len(writes):
					crossings++
				}
				return 40 * time.Millisecond
			}
			v.run(time.Second, 10)
			for _, n := range v.nodes {
				if !slices.Contains(c.lacking, n.board.Self.Node) {
					n.Handle(cluster.Process{}, &transport.Preload{ID: transport.PreloadID{Number: 1}, Data: writes})
				}
			}
			leader, entry := v.nodes[0], slices.Concat(NewEntry(0), []byte("head"), writes)
			index := leader.log().next()
			entry.Close(clock.Timestamp(index))
			leader.Handle(leader.board.Self, &Append{Name: Name{Epoch: 1}, Entry: entry})
			losing = c.firstLost
			v.run(10*step, 10)
			losing = false
			v.run(300*time.Millisecond, 10)
			v.run(400*time.Millisecond, 0)

			v.expectAllEven(t)
			for _, n := range v.nodes {
				if got := n.log().read(index, index+1, 0); len(got) != 1 || !bytes.Equal(got[0], entry) {
					t.Errorf("%s does not have the entry as it was made", n.board.Self.Node)
				}
			}
			if crossings > c.crossings {
				t.Errorf("the writes crossed a link %d times, and %d would do", crossings, c.crossings)
			}
		})
	}
}
