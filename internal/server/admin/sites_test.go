package admin

import (
	"encoding/json"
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
