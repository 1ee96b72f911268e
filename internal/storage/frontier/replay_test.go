package frontier

import (
	"testing"
	"time"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const ms = time.Millisecond

func TestFrontierIsLateOnlyAgainstWhatIsUsual(t *testing.T) {
	var p punctuality
	var now time.Duration
	for _, c := range []struct {
		why         string
		lag, length time.Duration
		epoch       cluster.EpochNumber
		late        bool
	}{
		{"a replay", time.Minute, time.Second, 1, false},
		{"the usual", 80 * ms, time.Second, 1, false},
		{"a little more", 100 * ms, time.Second, 1, false},
		{"much more", 130 * ms, time.Second, 1, true},
		{"the usual again", 80 * ms, time.Second, 1, false},
		{"a farther adjudicator", 150 * ms, time.Second, 2, false},
		{"a link that is longer for good", 220 * ms, time.Minute, 2, false},
	} {
		for end := now + c.length; now < end; now += 4 * ms {
			p.note(c.lag, c.epoch, now)
		}
		if p.late != c.late {
			t.Errorf("%s: late is %v", c.why, p.late)
		}
	}
}

func TestReplayGivesWayAndStillGains(t *testing.T) {
	for name, c := range map[string]struct {
		serves, late bool
		site         cluster.Site
		// writes are those of 100 ms of the log, and the speeds in its seconds a second.
		writes, least, most int
	}{
		"on time":              {true, false, "", 30_000, 200, 260},
		"a neighbour is late":  {true, true, "", 30_000, 3, 5},
		"the log is near idle": {true, true, "", 10, 450, 550},
		"near idle, on time":   {true, false, "", 10, 1000, 3000},
		"a site returns":       {true, true, "far", 30_000, 3, 5},
		"nobody serves":        {false, true, "", 30_000, 1000, 3000},
	} {
		neighbour := &cluster.Status{Ready: c.serves, Store: cluster.StoreStatus{Frontier: clock.Timestamp(100 * time.Hour), Late: c.late}}
		view := &cluster.View{Peers: []cluster.Peer{{Alive: true, Status: new(cluster.Status)}, {Alive: true, Site: c.site, Status: neighbour}}}
		var r replayPace
		var spare budget.Budget
		var frontier clock.Timestamp
		const length = 20 * time.Second
		for now := time.Duration(0); now < length; now += ms / 20 {
			if now%budget.ReviewEvery == 0 {
				spare.Review(commitsAreLate(view), true)
			}
			if r.tend(view, frontier, &spare); now >= r.paidAt {
				frontier = frontier.Add(100 * ms)
				r.charge(100*ms, c.writes, now)
			}
		}
		if speed := int(frontier.Sub(0) / length); speed < c.least || speed > c.most {
			t.Errorf("%s: the replay is %d times as fast as the traffic, want %d to %d", name, speed, c.least, c.most)
		}
	}
}
