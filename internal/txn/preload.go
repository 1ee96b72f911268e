package txn

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// A large commit would hold up all others twice while its bytes cross a link: on its way to the coordinator, and
// again in the commit log. So before it is submitted, its writes go to the voters as a preload. Only its own client
// waits for that. What does not arrive in time travels as usual.

const (
	// preloadWindow is how far a site may be sent ahead of what it has confirmed.
	preloadWindow = 8 << 20
	// A site that gets no further for preloadResend has lost a piece, and one that still does not after preloadSilence is given up.
	preloadResend, preloadSilence = time.Second, 3 * time.Second
	// A commit needs only two sites. So it waits for the third as long again as for those, within these bounds.
	leastStragglerWait, maxStragglerWait = 500 * time.Millisecond, 3 * time.Second
	// maxPreloadTime leaves the first site that has it the time to keep it.
	maxPreloadTime = transport.PreloadLife * 3 / 4
	// A request may be submitted again because it has grown too old, or its epoch has ended. But its preload may also be
	// gone, so it names that only so often.
	preloadUses = 3
)

// preloaded says which processes have a request's writes, and under what name.
type preloaded struct {
	id      transport.PreloadID
	holders []cluster.Process
	uses    int
}

type preloadCall struct {
	parker Parker
	ticket uint64
	// destination picks the coordinator. It is a copy, since a session that is cancelled reuses its own.
	destination submitCall
	writes      []byte

	preloaded
	// sites are the log's, home first.
	sites           []preloadSite
	began, deadline time.Duration
}

type preloadSite struct {
	voters []cluster.Process
	// confirmed has the voters that are waited for, and how many bytes each has.
	confirmed map[cluster.Process]int
	sent      int
	// sentAt has, for each piece, when it was last sent.
	sentAt []time.Duration
	// advanced is when it last confirmed something. resent says that it has been sent the rest again since.
	advanced time.Duration
	resent   bool
}

// dropPreload ends a call that its session no longer waits for, and whose bytes no longer count against anybody's share.
type dropPreload struct{ call *preloadCall }

// preload sends a large request's writes ahead, and notes in the call who has them.
func (s *session) preload(call *submitCall) error {
	if s.writeBytes <= transport.PreloadAbove || call.Aborted {
		return nil
	}
	ahead := &preloadCall{parker: s.parker, ticket: s.id, writes: call.EncodeWrites()}
	ahead.destination.atHome, ahead.destination.bucket = call.atHome || s.locks.asked, call.bucket
	began, waited := s.g.env.Now(), s.waited
	if err := s.call(ahead); err != nil {
		s.g.env.Post(actor.Gateway, dropPreload{ahead})
		return err
	}
	// However long it took, it was progress. But a retry's reservation must last for that long too.
	now, advanced := s.g.env.Now(), began
	for _, site := range ahead.sites {
		advanced = max(advanced, site.advanced)
	}
	s.waited, s.took = waited+now-advanced, s.took+now-began
	call.preloaded = ahead.preloaded
	return nil
}

func (g *Gateway) startPreload(call *preloadCall) {
	view, now := g.board.View.Load(), g.env.Now()
	g.lastPreload++
	call.id, call.began, call.deadline = transport.PreloadID{Origin: g.board.Self, Number: g.lastPreload}, now, now+maxPreloadTime
	if len(g.streams) > 0 {
		// Its client has asked to commit in time. The request ends the leases, so they last only as long as the writes take.
		if g.clients[call.ticket] != nil {
			adjudicator.Extend(g.home(), &adjudicator.Extension{Ticket: call.ticket, Lease: longestLease})
		}
		log := &g.epoch.Logs[g.chooseCoordinator(&call.destination)]
		for _, voters := range g.epoch.Quorum(log.Voters) {
			call.sites = append(call.sites, newPreloadSite(voters, len(call.writes), view, now))
		}
	}
	if !g.reviewPreload(call, view, now) {
		g.preloading = append(g.preloading, call)
	}
}

// newPreloadSite leaves out the voters that are lost, or so far away that all their pieces would seem to be.
func newPreloadSite(voters []cluster.Process, size int, view *cluster.View, now time.Duration) preloadSite {
	site := preloadSite{voters: voters, confirmed: map[cluster.Process]int{}, advanced: now}
	site.sentAt = make([]time.Duration, size/transport.PieceBytes+1)
	for _, voter := range voters {
		if view.Running(voter) && view.Peer(voter.Node).RTT < preloadResend {
			site.confirmed[voter] = 0
		}
	}
	return site
}

// route returns the nodes that are waited for. The pieces enter the site by the last, which commits depend on least.
func (site *preloadSite) route() (entry cluster.NodeID, passOn []cluster.NodeID) {
	for _, voter := range site.voters {
		if _, awaited := site.confirmed[voter]; awaited {
			passOn = append(passOn, voter.Node)
		}
	}
	return passOn[len(passOn)-1], passOn[:len(passOn)-1]
}

func (g *Gateway) receivePreloaded(from cluster.Process, m *transport.Preloaded) {
	i := slices.IndexFunc(g.preloading, func(call *preloadCall) bool { return call.id == m.ID })
	if i < 0 {
		return
	}
	call, now := g.preloading[i], g.env.Now()
	site := call.siteAwaiting(from)
	if site == nil || m.Bytes <= site.confirmed[from] || m.Bytes > len(call.writes) {
		return
	}
	if site.confirmed[from] = m.Bytes; m.Bytes == len(call.writes) {
		call.holders = append(call.holders, from)
	}
	site.advanced, site.resent = now, false
	// Pieces that were sent later may be queued behind this one. Those that it has overtaken are lost.
	sentAt := site.sentAt[(m.Bytes-1)/transport.PieceBytes]
	for _, other := range g.preloading {
		if site := other.siteAwaiting(from); site != nil && site.sentAt[site.confirmed[from]/transport.PieceBytes] >= sentAt {
			site.advanced = now
		}
	}
	if g.reviewPreload(call, g.board.View.Load(), now) {
		g.preloading = slices.Delete(g.preloading, i, i+1)
	}
}

func (call *preloadCall) siteAwaiting(voter cluster.Process) *preloadSite {
	for i := range call.sites {
		if _, awaited := call.sites[i].confirmed[voter]; awaited {
			return &call.sites[i]
		}
	}
	return nil
}

func (g *Gateway) reviewPreloads(view *cluster.View, now time.Duration) {
	g.preloading = slices.DeleteFunc(g.preloading, func(call *preloadCall) bool { return g.reviewPreload(call, view, now) })
}

// reviewPreload sends what there is room for. If there is nothing more to wait for, it wakes the session and reports true.
func (g *Gateway) reviewPreload(call *preloadCall, view *cluster.View, now time.Duration) (over bool) {
	awaited := 0
	for i := range call.sites {
		if g.feedSite(call, &call.sites[i], view, now) {
			awaited++
		}
	}
	if awaited == 1 && len(call.sites) > 2 && len(call.sites[0].confirmed) == 0 {
		call.deadline = min(call.deadline, now+min(max(now-call.began, leastStragglerWait), maxStragglerWait))
	}
	if over = awaited == 0 || g.stopped || now >= call.deadline; over {
		call.parker.Unpark()
	}
	return over
}

// feedSite sends a site its next pieces, and reports whether it is still waited for.
func (g *Gateway) feedSite(call *preloadCall, site *preloadSite, view *cluster.View, now time.Duration) bool {
	size, silent := len(call.writes), now > site.advanced+preloadSilence
	maps.DeleteFunc(site.confirmed, func(voter cluster.Process, bytes int) bool { return bytes == size || silent || !view.Running(voter) })
	if len(site.confirmed) == 0 {
		return false
	}
	confirmed := slices.Min(slices.Collect(maps.Values(site.confirmed)))
	if now > site.advanced+preloadResend && !site.resent {
		site.sent, site.resent = confirmed, true
	}
	entry, passOn := site.route()
	for site.sent < min(confirmed+preloadWindow, size) {
		data := call.writes[site.sent:min(site.sent+transport.PieceBytes, size)]
		g.env.Send(entry, actor.CommitLog, &transport.PreloadPiece{ID: call.id, Size: size, Offset: site.sent, Data: data, PassOn: passOn})
		site.sentAt[site.sent/transport.PieceBytes] = now
		site.sent += len(data)
	}
	return true
}
