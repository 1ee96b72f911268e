package cluster

import (
	"testing"

	"tidewater/internal/base/clock"
)

func TestReachesStart(t *testing.T) {
	epoch := &Epoch{Number: 4, Start: 30, Past: []Past{
		{Number: 2, Start: 10, Cut: 20, Holders: make([][]NodeID, 1)},
		{Number: 3, Start: 20, Cut: 30, Holders: make([][]NodeID, 2)},
	}}
	second, third, thirdsOther := Stretch{2, 0, 10, 22}, Stretch{3, 0, 20, 30}, Stretch{3, 1, 20, 35}
	for name, c := range map[string]struct {
		frontier clock.Timestamp
		here     []Stretch
		want     bool
	}{
		"a frontier is there, and no log is listed": {frontier: 30, want: true},
		"the logs go on from the frontier":          {frontier: 15, here: []Stretch{second, third, thirdsOther}, want: true},
		"what the frontier has passed is gone":      {frontier: 20, here: []Stretch{third, thirdsOther}, want: true},
		"one log ends too soon":                     {frontier: 25, here: []Stretch{third, {3, 1, 20, 29}}},
		"an earlier epoch is missing":               {frontier: 15, here: []Stretch{third, thirdsOther}},
		"an earlier epoch is forgotten":             {frontier: 5, here: []Stretch{second, third, thirdsOther}},
		"one log is missing":                        {frontier: 25, here: []Stretch{third}},
	} {
		if got := epoch.Reaches(epoch.Start, c.frontier, c.here); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestReachesCheckpoint(t *testing.T) {
	epoch := &Epoch{Number: 3, Start: 20, Checkpoint: 40, Logs: make([]Log, 2), Past: []Past{{Number: 2, Start: 10, Cut: 20, Holders: make([][]NodeID, 1)}}}
	other := Stretch{3, 1, 20, 45}
	for name, c := range map[string]struct {
		frontier clock.Timestamp
		logged   []Stretch
		want     bool
	}{
		"a frontier is there, and no log is listed": {40, nil, true},
		"the logs go on from an earlier epoch":      {15, []Stretch{{2, 0, 10, 20}, {3, 0, 20, 40}, other}, true},
		"a former voter has what a new one skipped": {25, []Stretch{{3, 0, 20, 35}, {3, 0, 35, 50}, other}, true},
		"nobody has what a new voter skipped":       {25, []Stretch{{3, 0, 20, 30}, {3, 0, 35, 50}, other}, false},
		"the frontier has passed the gap":           {35, []Stretch{{3, 0, 35, 50}, other}, true},
		"one log ends too soon":                     {25, []Stretch{{3, 0, 20, 39}, other}, false},
	} {
		if got := epoch.Reaches(epoch.Checkpoint, c.frontier, c.logged); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestOnlyVotesOfTheSameHistoryShowThatAnEpochHasEnded(t *testing.T) {
	epoch := &Epoch{Number: 3, Cluster: 7, Generation: 2}
	for voted, want := range map[Voted]bool{
		{Epoch: 4, Cluster: 7, Generation: 2}: true,
		{Epoch: 3, Cluster: 7, Generation: 2}: false,
		{Epoch: 4, Cluster: 8, Generation: 2}: false,
		{Epoch: 4, Cluster: 7, Generation: 1}: false,
		{Epoch: 4}:                            false,
	} {
		if got := voted.Follows(epoch); got != want {
			t.Errorf("%+v: got %v", voted, got)
		}
	}
}

func TestOnlyARemnantOfTheSameHistoryCounts(t *testing.T) {
	epoch := &Epoch{Cluster: 7, Generation: 2}
	for remnant, want := range map[Remnant]clock.Timestamp{{40, 7, 2}: 40, {40, 8, 2}: 0, {40, 7, 1}: 0} {
		if got := remnant.In(epoch); got != want {
			t.Errorf("%+v: got %v", remnant, got)
		}
	}
}

// Neither has a cluster: the watermark is from format 7, or was made from the segments, and the epoch is the cluster file.
func TestWatermarkOfNoClusterStopsNoFounding(t *testing.T) {
	if (Voted{Epoch: 4}).Follows(new(Epoch)) {
		t.Error("it is taken for a successor of epoch 0")
	}
}

func TestRemnantCountsUnlessItMayHaveBeenGivenUp(t *testing.T) {
	const first, second = FirstDrawn + 1, FirstDrawn + 2
	epoch := &Epoch{Number: 5, Cluster: 7, Generation: second, Forks: []Fork{{first, 3}, {second, 5}}}
	for remnant, want := range map[Remnant]clock.Timestamp{{40, 7, 0}: 0, {40, 7, first}: 40, {40, 7, second + 1}: 40, {40, 0, 0}: 40} {
		if got := remnant.In(epoch); got != want {
			t.Errorf("%+v: got %v", remnant, got)
		}
	}
}

func TestEpochWithoutAFounderIsATwinOfOneThatHasOne(t *testing.T) {
	epoch := &Epoch{Number: 3, Founder: 9, Past: []Past{{Number: 2}}}
	if !epoch.HasTwin(3, 0) || !epoch.HasTwin(2, 9) || epoch.HasTwin(2, 0) || epoch.HasTwin(3, 9) || epoch.HasTwin(0, 0) {
		t.Error("epochs are not told apart by their founders")
	}
}
