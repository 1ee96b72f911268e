package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/console"
	"tidewater/internal/sql/catalog"
)

const readingDisk = "catching up: it is reading its disk"

// handler serves four kinds of page: health checks for anyone, figures for those who may execute
// tidewater.status(), backups for superusers, and what changes the cluster or profiles a node for the user tidewater alone.
func (n *node) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := n.unready(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})

	mux.Handle("GET /", console.Handler())
	metrics := n.metrics()
	metrics.MustRegister(&reachCollector{collector: collector{n}})
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status", n.running(func(p *process, w http.ResponseWriter, _ *http.Request) { writeJSON(w, n.report(p)) }))
	mux.HandleFunc("GET /traffic", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, n.diary.Samples()) })

	operator := func(pattern string, page http.HandlerFunc) { mux.Handle(pattern, n.operatorOnly(n.lasting(page))) }
	operator("POST /members", n.running(func(p *process, w http.ResponseWriter, r *http.Request) {
		if change := admin.ReadChange(w, r, p.board.View.Load()); change != nil {
			p.loops[actor.Control].Post(actor.Control, change)
		}
	}))
	operator("POST /sites", n.running(func(p *process, w http.ResponseWriter, r *http.Request) {
		if change := admin.ReadSiteChange(w, r, p.board.View.Load()); change != nil {
			p.loops[actor.Control].Post(actor.Control, change)
		}
	}))
	operator("POST /upgrade/finalize", n.transacting(finalize))
	operator("POST /verify", n.transacting(n.verify))
	n.handleBackups(mux)
	operator("GET /debug/pprof/", pprof.Index)
	operator("GET /debug/pprof/profile", pprof.Profile)
	operator("GET /debug/pprof/trace", pprof.Trace)
	// A browser would send an operator's password along with any other site's request.
	return http.NewCrossOriginProtection().Handler(n.guard(mux))
}

// operatorOnly is for pages that guard's check is not enough for.
func (n *node) operatorOnly(page http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if user, _, _ := r.BasicAuth(); n.Security.PasswordFile != "" && user != catalog.Founder {
			n.auditRefusal(r, insufficientPrivilege)
			http.Error(w, "permission denied: only the user "+catalog.Founder+" may do this", http.StatusForbidden)
		} else {
			page(w, r)
		}
	}
}

// running is for pages that need the node's cores.
func (n *node) running(page func(*process, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := n.current.Load(); p != nil {
			page(p, w, r)
		} else {
			http.Error(w, fmt.Sprintf("node %s is %s", n.Name, readingDisk), http.StatusServiceUnavailable)
		}
	}
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(v) // It fails only if the client has gone.
}

// unready returns why clients should go to another node, or "".
func (n *node) unready() string {
	p := n.current.Load()
	if p == nil {
		return readingDisk
	}
	switch view := p.board.View.Load(); {
	case p.alive.Err() != nil:
		return "draining"
	case view.Trouble != "":
		return fmt.Sprintf("%s: %s", view.Trouble, view.Detail)
	case p.board.Stuck.Load():
		return "stuck: one of its cores makes no progress"
	case p.board.Blocked.Load():
		return "blocked: its requests do not get through to an adjudicator"
	case view.Self().Sluggish:
		return "slow: the other nodes of its site get late answers from it"
	case view.Epoch.Member(p.board.Self.Node).Leaving:
		return "draining: an operator is taking it out of the cluster"
	case view.Epoch.SitePlan.Drains(view.Self().Site):
		return "draining: an operator has drained its site"
	case !view.Self().Status.Ready && !p.sharesPause(view) || p.Gateway.Lags():
		return "catching up: its newest snapshot is old"
	case view.Self().Outpaced && view.DiskSlowFor > passingSlowness && goodDisksSuffice(view):
		return "slow: its disk is slow or full, and those of enough other nodes are not"
	}
	return ""
}

// Any disk has a bad second, and then counts as slow for about two. Its logs move meanwhile, so its node's clients feel nothing,
// and to move them too would cost more than the disk does.
const passingSlowness = 5 * time.Second

// goodDisksSuffice reports whether at least half of all nodes are ready on good disks. Fewer would be overloaded by everybody's clients.
func goodDisksSuffice(view *cluster.View) bool {
	good := 0
	for _, peer := range view.Peers {
		drains := peer.Status.Draining || view.Epoch.IsLeaving(peer.Node) || view.Epoch.SitePlan.Drains(peer.Site)
		if peer.Alive && peer.Status.Commits() && !peer.Status.SlowDisk && !peer.Sluggish && !drains {
			good++
		}
	}
	return 2*good >= len(view.Peers)
}

// sharesPause reports whether the node is behind only as all are, in a fail-over. No other would serve its clients
// better. And their pools would leave its connections idle just when they have a backlog to work off.
func (p *process) sharesPause(view *cluster.View) bool {
	const longestPause, leastLead = 3 * time.Second, 500 * time.Millisecond
	frontier := p.board.Store.Load().Frontier
	leads := func(peer cluster.Peer) bool {
		return peer.Alive && peer.Status.Store.Frontier.Sub(frontier) > leastLead
	}
	return p.frontierLag() < longestPause && !slices.ContainsFunc(view.Peers, leads)
}
