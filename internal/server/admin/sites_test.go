package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/server/status"
)

// viewer answers every request with the report of a view.
type viewer func() *cluster.View

func (v viewer) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(status.New("", v()))
	return w.Result(), err
}

// The adjudicator takes five minutes to leave central for east.
func TestSiteCommandsWaitForAWarmSuccessor(t *testing.T) {
	for _, request := range []SiteRequest{{Drain, "central"}, {Prefer, "east"}} {
		for _, loaded := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				moves := time.Now().Add(5 * time.Minute)
				node := viewer(func() *cluster.View {
					sites := []cluster.Site{"central", "east", "west"}
					if time.Now().After(moves) {
						sites[0], sites[1] = sites[1], sites[0]
					}
					view := healthyView(sites)
					view.Loaded, view.Epoch.SitePlan = loaded, request.apply(cluster.SitePlan{})
					return view
				})
				client := &Client{&url.URL{Scheme: "http", Host: "127.0.0.1"}, &http.Client{Transport: node}}
				var said strings.Builder
				if err := client.ChangeSite(t.Context(), request, &said); (err == nil) != loaded {
					t.Errorf("%v, with a heavy load %v, ended with %v:\n%s", request, loaded, err, &said)
				}
			})
		}
	}
}

// planner is a node that grants at once what ReadSiteChange lets through.
type planner struct {
	view func() *cluster.View
	plan cluster.SitePlan
}

func (p *planner) RoundTrip(r *http.Request) (*http.Response, error) {
	view := p.view()
	if view.Epoch.SitePlan = p.plan; r.Method == http.MethodGet {
		return viewer(func() *cluster.View { return view }).RoundTrip(r)
	}
	w := httptest.NewRecorder()
	if change := ReadSiteChange(w, r, view); change != nil {
		p.plan = change.SitePlan
	}
	return w.Result(), nil
}

func TestDrainWaitsForTroubleThatMayPass(t *testing.T) {
	slow := func(p *cluster.Peer) {
		p.Status = &cluster.Status{Epoch: 1, Revision: 1, Ready: true, Seated: true, SlowDisk: true, Store: p.Status.Store, Links: p.Status.Links}
	}
	for _, c := range []struct {
		trouble     func(*cluster.Peer)
		lasts, most time.Duration
		drains      bool
	}{
		{slow, 2 * time.Second, 4 * time.Second, true},
		{slow, time.Hour, siteLimit, false},
		{func(p *cluster.Peer) { p.Alive = false }, time.Hour, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			node := &planner{view: func() *cluster.View {
				view := healthyView([]cluster.Site{"central", "east", "west"})
				if time.Since(began) < c.lasts {
					c.trouble(&view.Peers[1])
				}
				return view
			}}
			client := &Client{&url.URL{Scheme: "http", Host: "127.0.0.1"}, &http.Client{Transport: node}}
			err := client.ChangeSite(t.Context(), SiteRequest{Drain, "west"}, io.Discard)
			if (err == nil) != c.drains || (node.plan.Drained != "") != c.drains || err != nil && !strings.Contains(err.Error(), "cannot be drained") || time.Since(began) > c.most {
				t.Errorf("with trouble for %v it ended after %v, with %v", c.lasts, time.Since(began), err)
			}
		})
	}
}

// healthyView has one node in each site, of which the first adjudicates.
func healthyView(sites []cluster.Site) *cluster.View {
	epoch := &cluster.Epoch{Number: 1, Revision: 1}
	view := &cluster.View{Epoch: epoch}
	well := &cluster.Status{Epoch: 1, Revision: 1, Ready: true, Seated: true, Store: cluster.StoreStatus{Complete: keys.All}}
	for _, site := range sites {
		node := cluster.Process{Node: cluster.NodeID(site), Boot: 1}
		epoch.Members, epoch.Council = append(epoch.Members, cluster.Member{ID: node.Node, Site: site}), append(epoch.Council, node)
		well.Links = append(well.Links, cluster.Link{Node: node.Node, Direct: true, RTT: time.Millisecond})
		view.Peers = append(view.Peers, cluster.Peer{Process: node, Site: site, Alive: true, Status: well})
	}
	epoch.Logs = []cluster.Log{{Buckets: keys.All, Voters: epoch.Council}}
	return view
}
