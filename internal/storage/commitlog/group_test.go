package commitlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const ms = time.Millisecond

// leader is a process whose adjudicator appends every 4 ms.
type leader struct {
	process
	appended []time.Duration
	// These are of the groups that have left.
	groups      int
	longestKept time.Duration
}

func newLeader(t *testing.T, roundTrip time.Duration, busy bool) *leader {
	p := boot(t, vfs.NewMem(), 1, 3)
	view := *p.board.View.Load()
	view.Peers = append(view.Peers, cluster.Peer{Process: cluster.Process{Node: "b"}, Site: "west", Alive: true, RTT: roundTrip, Status: &cluster.Status{Load: cluster.Load{Busy: busy}}})
	p.board.View.Store(&view)
	return &leader{process: p}
}

func (l *leader) released() int { return int(l.ensure(0).next() - firstIndex) }

// run appends entries of a size for some time, or none if that is 0.
func (l *leader) run(length time.Duration, size int) {
	for end := l.env.Time + length; l.env.Time < end; l.env.Time += ms {
		before := l.released()
		if l.env.Time%(4*ms) == 0 && size > 0 {
			entry := make(Entry, size)
			entry.Close(clock.Timestamp(l.env.Time))
			l.appended = append(l.appended, l.env.Time)
			l.Handle(l.board.Self, &Append{Name{Epoch: 3}, entry})
		}
		if l.tendGroup(l.env.Time); l.released() > before {
			l.groups, l.longestKept = l.groups+1, max(l.longestKept, l.env.Time-l.appended[before])
		}
	}
}

func TestGroupsFollowTheLoad(t *testing.T) {
	for name, want := range map[string]struct {
		size       int
		roundTrip  time.Duration
		line, busy bool
		groups     int
		kept       time.Duration
	}{
		"quiet":                 {150, 70 * ms, false, true, 300, 0},
		"busy":                  {1500, 70 * ms, false, true, 150, 4 * ms},
		"heavy":                 {60_000, 70 * ms, false, true, 150, 4 * ms},
		"busy, on idle nodes":   {1500, 70 * ms, false, false, 150, 4 * ms},
		"heavy, on idle nodes":  {60_000, 70 * ms, false, false, 300, 0},
		"80,000 fares a second": {32_000, 70 * ms, false, false, 300, 0},
		"large commits":         {maxGroupBytes, 70 * ms, false, true, 300, 0},
		"short links":           {60_000, 20 * ms, false, true, 300, 0},
		"a line for rows":       {60_000, 70 * ms, true, true, 300, 0},
	} {
		l := newLeader(t, want.roundTrip, want.busy)
		l.HasLine = func() bool { return want.line }
		l.run(3*loadPeriod, want.size)
		l.groups, l.longestKept = 0, 0
		if l.run(1200*ms, want.size); l.groups != want.groups || l.longestKept != want.kept {
			t.Errorf("%s: %d groups, of entries kept for up to %v; want %d and %v", name, l.groups, l.longestKept, want.groups, want.kept)
		}
	}
}

func TestNoEntryIsLeftBehind(t *testing.T) {
	for name, end := range map[string]func(*leader){
		"the load ends": func(l *leader) { l.run(busyGap, 0) },
		"a seal":        func(l *leader) { l.Handle(l.board.Self, &Seal{Name: Name{Epoch: 3}, Revision: 1}) },
		"a revision":    func(l *leader) { l.Handle(l.board.Self, l.epoch) },
	} {
		l := newLeader(t, 70*ms, true)
		for l.released() == len(l.appended) {
			l.run(ms, 60_000)
		}
		if end(l); l.released() != len(l.appended) {
			t.Errorf("after %s the log has %d of %d entries", name, l.released(), len(l.appended))
		}
	}
}
