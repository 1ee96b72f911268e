package txn

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// A large commit would hold up all others twice while its bytes cross a link: on its way to the coordinator, and
// again in the commit log. So before it is submitted, its keys go to the coordinator and its writes to the voters,
// as transport.Preloads. Only its own client waits for that. What does not arrive in time travels as usual.

// DefaultPreloadAbove is the size of a request that takes a wide-area link about as long as a round trip.
const DefaultPreloadAbove = 1 << 20

type preloadCall struct {
	parker Parker
	// destination picks the coordinator. It is a copy, since a session that is cancelled reuses its own.
	destination submitCall
	// writes is nil if they are few.
	accesses, writes []byte
	deadline         time.Duration

	id      transport.PreloadID
	awaited []recipient
	// holder is the adjudicator that has said that it has the accesses.
	holder cluster.Process
}

type recipient struct {
	process cluster.Process
	part    actor.Part
}

// preloads reports whether the request is better sent ahead. One that has reservations is not: others wait for
// those, and they do not last.
func (s *session) preloads(call *submitCall) bool {
	return s.requestBytes() > s.g.PreloadAbove && !s.locks.asked && !call.Aborted
}

// preload sends a large request's bytes ahead, and notes in the call what it can then leave out.
func (s *session) preload(call *submitCall) error {
	call.Preload, call.preloadedAt = transport.PreloadID{}, cluster.Process{}
	if !s.preloads(call) {
		return nil
	}
	const perKey = 8 // lengths and flags
	size := s.requestBytes() + perKey*len(call.Accesses)
	// As for its commit, a request is given the time that its bytes take, beyond the usual.
	transit, waited := time.Duration(size)*time.Second/slowestRate, s.waited
	ahead := &preloadCall{
		parker: s.parker, accesses: adjudicator.EncodeAccesses(call.Accesses, size),
		deadline: min(s.g.env.Now()+preloadTimeout, s.deadline()-preloadTimeout) + transit,
	}
	owners := s.g.board.View.Load().Epoch.Owners()
	ahead.destination.atHome, ahead.destination.Bucket = call.atHome || call.Coordinator(owners) == owners.Home(), call.Bucket
	if s.writeBytes > s.g.PreloadAbove {
		ahead.writes = commitlog.EncodeWrites(writesOf(call.Accesses, s.writes), size)
	}
	if err := s.call(ahead); err != nil {
		return err
	}
	s.waited = max(s.waited-transit, waited)
	call.Preload, call.preloadedAt = ahead.id, ahead.holder
	return nil
}

func writesOf(accesses []adjudicator.Access, count int) []keys.Write {
	writes := make([]keys.Write, 0, count)
	for i := range accesses {
		if a := &accesses[i]; a.Op != 0 {
			writes = append(writes, keys.Write{Op: a.Op, Key: a.Key, Value: a.New, Changed: a.Changed})
		}
	}
	return writes
}

func (g *Gateway) startPreload(call *preloadCall) {
	view := g.board.View.Load()
	g.lastPreload++
	call.id = transport.PreloadID{Origin: g.board.Self, Number: g.lastPreload}
	g.preloading = append(g.preloading, call)
	if len(g.streams) > 0 && g.env.Now() < call.deadline {
		log := &g.epoch.Logs[g.chooseCoordinator(&call.destination)]
		g.sendPreload(call, call.accesses, actor.Adjudicator, []cluster.Process{log.Adjudicator()}, view)
		for _, site := range g.epoch.Quorum(log.Voters) {
			if call.writes != nil {
				g.sendPreload(call, call.writes, actor.CommitLog, site, view)
			}
		}
	}
	g.reviewPreloads(view)
}

// sendPreload sends data to a part of some processes of one site. It enters by the last of them, which is the
// one that commits depend on least.
func (g *Gateway) sendPreload(call *preloadCall, data []byte, part actor.Part, site []cluster.Process, view *cluster.View) {
	var nodes []cluster.NodeID
	for _, process := range site {
		if view.Running(process) {
			nodes, call.awaited = append(nodes, process.Node), append(call.awaited, recipient{process, part})
		}
	}
	if last := len(nodes) - 1; last >= 0 {
		g.env.Send(nodes[last], part, &transport.Preload{ID: call.id, Data: data, PassOn: nodes[:last]})
	}
}

func (g *Gateway) receivePreloaded(from cluster.Process, m *transport.Preloaded) {
	for _, call := range g.preloading {
		if call.id != m.ID {
			continue
		}
		call.awaited = slices.DeleteFunc(call.awaited, func(r recipient) bool { return r == recipient{from, m.Part} })
		if m.Part == actor.Adjudicator {
			call.holder = from
		}
	}
	g.reviewPreloads(g.board.View.Load())
}

// reviewPreloads wakes the sessions that have nothing more to wait for.
func (g *Gateway) reviewPreloads(view *cluster.View) {
	g.preloading = slices.DeleteFunc(g.preloading, func(call *preloadCall) bool {
		hopeful := slices.ContainsFunc(call.awaited, func(r recipient) bool { return view.Running(r.process) })
		over := !hopeful || g.stopped || g.env.Now() >= call.deadline
		if over {
			call.parker.Unpark()
		}
		return over
	})
}
