package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// world is a healthy cluster with two nodes a site, as east-1 sees it. The first node of each site
// votes and has a seat, and central-1 adjudicates.
func world() *cluster.View {
	view := &cluster.View{Epoch: &cluster.Epoch{Number: 3, Logs: []cluster.Log{{Buckets: keys.All}}}}
	for _, site := range []cluster.Site{"east", "central", "west"} {
		for i, half := range []keys.Set{{^uint64(0), ^uint64(0)}, {2: ^uint64(0), ^uint64(0)}} {
			process := cluster.Process{Node: cluster.NodeID(fmt.Sprint(site, "-", i+1)), Boot: 1}
			view.Epoch.Members = append(view.Epoch.Members, cluster.Member{ID: process.Node, Site: site, Stores: half})
			view.Peers = append(view.Peers, cluster.Peer{
				Process: process, Site: site, Alive: true,
				Status: &cluster.Status{Ready: true, Seated: true, Store: cluster.StoreStatus{Complete: half, Durable: half}},
			})
		}
	}
	view.Epoch.Council = []cluster.Process{view.Peers[2].Process, view.Peers[0].Process, view.Peers[4].Process}
	view.Epoch.Logs[0].Voters = view.Epoch.Council
	return view
}

// link makes the nodes that are alive hear each other: directly, but between the two sites.
func link(view *cluster.View, cut string) *cluster.View {
	for _, a := range view.Peers {
		for _, b := range view.Peers {
			if a.Node != b.Node && b.Alive {
				direct := cut != fmt.Sprint(a.Site, " ", b.Site) && cut != fmt.Sprint(b.Site, " ", a.Site)
				a.Status.Links = append(a.Status.Links, cluster.Link{Node: b.Node, Direct: direct, RTT: 70 * time.Millisecond})
			}
		}
	}
	return view
}

func lose(view *cluster.View, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		view.Peer(node).Alive = false
	}
}

func TestVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*cluster.View)
		cut    string
		health Health
		says   []string
	}{
		"nothing": {fault: func(*cluster.View) {}, health: Healthy, says: []string{"survive the loss of any one site"}},
		"a node with no role": {
			fault: func(v *cluster.View) { lose(v, "west-2") }, health: Degraded,
			says: []string{"survive the loss of any one site", "west-2 is out of reach", "Site west has 128 of the 256"},
		},
		"the same rows at two sites": {
			fault: func(v *cluster.View) { lose(v, "west-2", "east-2") }, health: Degraded,
			says: []string{"not survive the loss of central-2, nor of site central:"},
		},
		"a site, which still has its votes": {
			fault: func(v *cluster.View) { lose(v, "west-1", "west-2") }, health: Degraded,
			says: []string{"not survive the loss of east-1 or central-1, nor of site east or central", "Site west is out of reach"},
		},
		"a site, which has lost its votes": {
			fault: func(v *cluster.View) {
				lose(v, "west-1", "west-2")
				v.Epoch.Logs[0].Voters = v.Epoch.Council[:2]
				v.Epoch.Council = []cluster.Process{v.Peers[0].Process, v.Peers[1].Process, v.Peers[2].Process, v.Peers[3].Process}
			},
			health: Degraded, says: []string{"survive the loss of any one more node, but not of site east or central."},
		},
		"a site, and a voter that has restarted": {
			fault:  func(v *cluster.View) { lose(v, "west-1", "west-2"); v.Peer("central-1").Boot++ },
			health: Unavailable, says: []string{"waits for site west", "central-1 restarted"},
		},
		"two sites": {
			fault:  func(v *cluster.View) { lose(v, "west-1", "west-2", "central-1", "central-2") },
			health: Unavailable, says: []string{"east-1 is cut off"},
		},
		"a standby without its rows": {
			fault: func(v *cluster.View) {
				v.Epoch.Standby, v.StandbyIsLoading = v.Peer("central-2").Process, true
				v.Peer("central-1").Status.Warmth.Pages, v.Peer("central-2").Status.Warmth.Pages = 200, 50
			},
			health: Degraded, says: []string{"central-2, the standby, is loading", "25%"},
		},
		"a link": {fault: func(*cluster.View) {}, cut: "east west", health: Degraded, says: []string{"link between east and west is down"}},
		"a clock": {
			fault:  func(v *cluster.View) { v.Self().Status.Fenced = true; shiftOthers(v, -212*time.Millisecond) },
			health: Degraded, says: []string{"east-1 takes no commits: its clock is +212 ms"},
		},
	} {
		view := world()
		c.fault(view)
		report := New("test", link(view, c.cut))
		for _, want := range c.says {
			if report.Health != c.health || !strings.Contains(report.String(), want) {
				t.Errorf("%s: the health is %s, and should be %s with %q:\n%s", name, report.Health, c.health, want, report)
			}
		}
	}
}

func shiftOthers(view *cluster.View, offset time.Duration) {
	for i := range view.Peers[1:] {
		view.Peers[1+i].Offset = offset
	}
}

func TestDiaryMakesOneEventOfASite(t *testing.T) {
	var diary Diary
	for i, lost := range [][]cluster.NodeID{nil, {"west-2"}, {"west-1", "west-2"}, {"west-1", "west-2"}, nil} {
		view := world()
		lose(view, lost...)
		diary.Note(time.Unix(0, 0).Add(time.Duration(i)*250*time.Millisecond), New("test", link(view, "")))
	}
	var texts []string
	for _, event := range diary.Events() {
		texts = append(texts, event.Text)
	}
	if got, want := strings.Join(texts, "; "), "east-1 has started; west-1, west-2: unreachable; west-1, west-2: serving"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
