package frontier

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// Feeds overlap or are cut short, and the frontier takes any part of what has come, so memory is used again at every kind of moment.
func TestPendingCommitsStayAsTheyCame(t *testing.T) {
	const self = cluster.Boot(1)
	random, f := rand.New(rand.NewPCG(1, 2)), &Follower{sources: []*source{{}, {}, {}}}
	var all []commitlog.Commit
	for n := range 3000 {
		c := commitlog.Commit{Timestamp: clock.Timestamp(n + 1), Origin: cluster.Boot(random.IntN(3)), Writes: []keys.Write{}}
		for i := range random.IntN(1 << random.IntN(7)) {
			c.Writes = append(c.Writes, keys.Write{Op: keys.Insert, Key: keys.Append(nil, keys.FirstUserTable, []byte{byte(i)}), Value: []byte{byte(n)}})
		}
		c.Start = clock.Timestamp(random.IntN(len(f.sources))) // It names the log.
		all = append(all, c)
	}
	for applied := 0; applied < len(all); {
		log := random.IntN(len(f.sources))
		s := f.sources[log]
		through := min(int(s.closed)+random.IntN(40), len(all))
		var feed []byte
		for i := max(int(s.closed)-random.IntN(5), 0); i < through; i++ {
			if int(all[i].Start) == log {
				feed = wire.Append(feed, &all[i])
			}
		}
		if len(feed) > 0 && random.IntN(4) == 0 {
			if _, err := s.pending.add(feed[:len(feed)-1], s.closed, self); err == nil {
				t.Fatal("a feed that is cut short was taken")
			}
			continue
		}
		if _, err := s.pending.add(feed, s.closed, self); err != nil {
			t.Fatal(err)
		}
		s.closed = clock.Timestamp(through)
		frontier := min(f.sources[0].closed, f.sources[1].closed, f.sources[2].closed)
		for commits := f.takeNext(frontier); len(commits) > 0; commits = f.takeNext(frontier) {
			for _, c := range commits {
				want := &all[applied]
				if applied++; c.at != want.Timestamp || !reflect.DeepEqual(c.writes, want.Writes) || (c.outcome != nil) != (want.Origin == self) {
					t.Fatalf("%+v came where %+v should", c, want)
				}
			}
		}
		if applied != int(frontier) {
			t.Fatalf("%d commits are applied at %d", applied, frontier)
		}
		for _, s := range f.sources {
			s.noteApplied(frontier)
		}
	}
}
