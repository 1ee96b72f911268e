package sim

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// archiver reads the logs as `tidewater archive` does, each time at any node.
type archiver struct {
	*world
	commits []txn.Commit
	through clock.Timestamp
}

func (a *archiver) follow() {
	a.after(a.between(10*ms, 400*ms), a.follow)
	m, after := oneOf(a.rand, a.machines...), a.through
	if m.process == nil || m.process.paused || m.process.cores == nil {
		return
	}
	m.process.spawn(func(c *client) {
		commits, through, err := c.cores.Gateway.Log(context.Background(), after)
		commits, err = withStaged(commits, err)
		// Another node may have been quicker. And an abandonment ends an archive.
		if err == nil && through > after && a.through == after && c.board.View.Load().Epoch.Generation == 0 {
			a.commits, a.through = append(a.commits, commits...), through
		}
	})
}

// An archive has every commit that wrote, with all its writes, and none that the end of an epoch made void.
func TestArchiveHasTheOneOrderAmongFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			a := new(archiver)
			keepingHistory := func(random *rand.Rand) shape {
				s := drawShape(random)
				s.settings.HistoryAge = time.Hour
				return s
			}
			result := run(seed, Trace{}, keepingHistory, func(w *world) {
				a.world = w
				a.follow()
				w.randomStory()
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			want := slices.DeleteFunc(newModel(&a.record).upTo(a.through), func(c accepted) bool { return len(c.Writes) == 0 })
			sameWrite := func(x, y keys.Write) bool {
				return x.Op == y.Op && bytes.Equal(x.Key, y.Key) && bytes.Equal(x.Value, y.Value)
			}
			if len(want) == 0 || !slices.EqualFunc(want, a.commits, func(x accepted, y txn.Commit) bool {
				return x.Timestamp == y.Timestamp && slices.EqualFunc(x.Writes, y.Writes, sameWrite)
			}) {
				t.Errorf("up to %s the archive has %d commits, which are not the order's %d", stamp(a.through), len(a.commits), len(want))
			}
			t.Logf("%d of %d commits, through %d epochs", len(want), len(a.record.accepted), len(a.record.epochs))
		})
	}
}
