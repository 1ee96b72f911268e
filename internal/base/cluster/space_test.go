package cluster

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
)

const gib = 1 << 30

func TestDiskIsShortOnlyWhenNearlyFull(t *testing.T) {
	for _, c := range []struct {
		total, free, stored int64
		want                Space
	}{
		{1000 * gib, 4 * gib, gib, Space{}}, // Others have taken most of it, and it still has room.
		{1000 * gib, 70 * gib, 896 * gib, Space{}},
		{1000 * gib, 50 * gib, 896 * gib, Space{SpaceLow, 20 * gib, 30 * gib, true, 30 * gib}},
		{1000 * gib, 3 * gib / 2, 0, Space{SpaceLow, 0, 2 * gib, false, 3 * gib / 2}},
		{1000 * gib, 14 * gib, 896 * gib, Space{SpaceCritical, 0, 30 * gib, true, 14 * gib}},
		{1000 * gib, 0, 0, Space{SpaceGone, 0, 2 * gib, false, 0}},
		{gib, gib / 2, gib / 2, Space{}},
	} {
		if got := MeasureSpace(c.total, c.free, c.stored, gib); got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestWhoseDiskLimitsTheCluster(t *testing.T) {
	low, lower, gone := Space{SpaceLow, 2, 2 * gib, false, 0}, Space{SpaceLow, 1, 2 * gib, false, 0}, Space{SpaceGone, 0, 2 * gib, false, 0}
	rows, critical := Space{SpaceLow, 5, 2 * gib, true, 0}, Space{SpaceCritical, 0, 2 * gib, false, 0}
	for name, c := range map[string]struct {
		// Each of three sites has two nodes.
		disks [6]Space
		away  Site
		want  NodeID
	}{
		"none":                         {},
		"one that rows have filled":    {disks: [6]Space{3: {SpaceLow, 5, 2 * gib, true, 0}}, want: "3"},
		"one site, filled by others":   {disks: [6]Space{low, lower}},
		"two sites":                    {disks: [6]Space{0: low, 3: lower}, want: "0"},
		"full nodes in two sites":      {disks: [6]Space{0: gone, 2: gone}},
		"a full site beside rows":      {disks: [6]Space{rows, rows, rows, rows, gone, gone}, want: "0"},
		"a short site beside rows":     {disks: [6]Space{rows, rows, 4: critical}, want: "0"},
		"two full sites":               {disks: [6]Space{gone, gone, gone, gone}, want: "0"},
		"one site beside a full site":  {disks: [6]Space{gone, gone, low}, want: "2"},
		"one site beside a lost site":  {disks: [6]Space{2: low}, away: "0", want: "2"},
		"the lost site's disk was bad": {disks: [6]Space{{SpaceLow, 5, 2 * gib, true, 0}}, away: "0"},
	} {
		view := new(View)
		for i, disk := range c.disks {
			site, status := Site(fmt.Sprint(i/2)), new(Status)
			if err := wire.Format10.Decode(wire.Format10.Append(nil, &Status{Space: disk}), status); err != nil {
				t.Fatal(err)
			}
			view.Peers = append(view.Peers, Peer{Process: Process{Node: NodeID(fmt.Sprint(i))}, Site: site, Alive: site != c.away, Status: status})
		}
		if got := view.Shortage(); got.Node != c.want || (got.Level == SpaceAmple) != (c.want == "") {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestDiskThatARebuildHasFilledIsAFault(t *testing.T) {
	full := &Status{Space: Space{Level: SpaceCritical, Reserve: 1 << 30, Rows: true}, Store: StoreStatus{Damaged: true}}
	view := &View{Peers: []Peer{{Site: "west", Alive: true, Status: full}, {Site: "east", Alive: true, Status: new(Status)}, {Site: "central", Alive: true, Status: new(Status)}}}
	if view.Shortage().Level != SpaceAmple {
		t.Error("it limits the two sound sites")
	}
	if view.Peers[1].Alive = false; view.Shortage().Level != SpaceCritical {
		t.Error("it limits nothing, though commits need it")
	}
}
