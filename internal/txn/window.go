package txn

import (
	"context"
	"iter"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/staged"
)

// Pieces travel in the same streams and logs as all other commits, which wait behind as many of them as are queued anywhere. So a
// gateway has only a window of pieces under way, for all its sessions together. The window grows while they commit as promptly as
// the promptest did, and shrinks when they are late or a site falls behind. This only schedules.
//
// Slow syncs make pieces late too, and a smaller window would not mend that. So the time that the voters say their syncs take is allowed for.

const (
	// The window is in bytes. One request may always be under way.
	firstWindow, maxWindow = 128 << 10, 12 << 20
	// A piece is late if it has taken maxQueueing longer than the promptest.
	maxQueueing = 50 * time.Millisecond
	// A window of over heavyWindow may itself be what slows the syncs, and so gets no such allowance. Any commit may send that much whole.
	heavyWindow = 1 << 20
	// A site is behind if its last known frontier trails this node's by maxSiteLag. In health that news is a ping and a round trip old.
	maxSiteLag = 600 * time.Millisecond
	// A store is behind if it has over maxUnmoved large commits to move. Each slows its reads, and with many more it would stop taking commits.
	maxUnmoved = 24
	// A window that has not been used for windowLife begins anew.
	windowLife = 5 * time.Second
)

// pieceCall is a request that has only pieces. It may take timeout, from when it was posted or any piece last committed.
type pieceCall struct {
	*submitCall
	stage           staged.ID
	timeout, posted time.Duration
}

// endStage says that a session is done with a stage, which has not been linked as far as it knows.
type endStage struct{ stage staged.ID }

// pieceWindow is the part of the gateway's core that submits pieces.
type pieceWindow struct {
	// queued has a line for each stage, and the lines take turns.
	queued [][]*pieceCall
	flying []*pieceCall
	pacer
}

// pacer sizes a window by how promptly what is in it commits.
type pacer struct {
	// size is the window, and bytes what is in it. cautious says that it has had to shrink, and so no longer doubles.
	size, bytes int
	cautious    bool
	// promptest is the least time that a piece has taken in an epoch. One last committed at advanced.
	promptest, advanced time.Duration
	round               pieceRound
	epoch               cluster.EpochNumber
	// syncing is how much of a piece's time slow syncs may account for.
	syncing time.Duration
}

// renew has the window begin anew with some size, if what it has learnt is out of date.
func (w *pacer) renew(size int, epoch cluster.EpochNumber, now time.Duration) {
	if w.bytes == 0 && now > w.advanced+windowLife || w.epoch != epoch {
		w.size, w.cautious, w.promptest, w.epoch = size, false, waitTimeout, epoch
	}
}

func (w *pacer) hasRoom(size int) bool { return w.bytes == 0 || w.bytes+size <= w.size }

// pieceRound sums up the pieces that have committed since the window last changed. full says that others have had to wait for it.
type pieceRound struct {
	began, took time.Duration
	count       int
	full        bool
}

func (g *Gateway) queuePiece(call *pieceCall) {
	w := &g.window
	if i := slices.IndexFunc(w.queued, func(line []*pieceCall) bool { return line[0].stage == call.stage }); i >= 0 {
		w.queued[i] = append(w.queued[i], call)
	} else {
		w.queued = append(w.queued, []*pieceCall{call})
	}
}

// abandon drops a stage's queued pieces, and has the others discarded. The adjudicator refuses that if the stage has been linked.
func (g *Gateway) abandon(id staged.ID) {
	g.window.queued = slices.DeleteFunc(g.window.queued, func(line []*pieceCall) bool { return line[0].stage == id })
	if w, deadline := staged.Abandon(id), g.env.Now()+waitTimeout; id.Epoch() == g.epoch.Number {
		g.submit(&submitCall{record: record{parker: nobody{}, deadline: deadline, due: deadline}, Request: adjudicator.Request{
			Checked: g.frontier(), Accesses: []adjudicator.Access{{Key: w.Key, Op: w.Op}},
		}})
	}
}

// nobody is the Parker of a request for which no session waits.
type nobody struct{}

func (nobody) Park(context.Context) bool { return true }
func (nobody) Unpark()                   {}

// tickets yields the sessions that have pieces queued or under way.
func (w *pieceWindow) tickets() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, call := range slices.Concat(w.flying, slices.Concat(w.queued...)) {
			if !yield(call.Ticket) {
				return
			}
		}
	}
}

// flushPieces takes the settled pieces out of the window, and submits those that there is room for.
func (g *Gateway) flushPieces(view *cluster.View, now time.Duration) {
	w := &g.window
	if len(w.flying)+len(w.queued) == 0 {
		return
	}
	w.renew(firstWindow, g.epoch.Number, now)
	behind := anyIsBehind(view, g.frontier())
	w.syncing = syncDelay(view)
	w.flying = slices.DeleteFunc(w.flying, func(call *pieceCall) bool {
		if g.find(call.ID) != nil {
			return false
		}
		if w.bytes -= call.size; call.commit != nil {
			w.adapt(call.size, call.submitted, behind, now)
		}
		return true
	})
	for len(w.queued) > 0 && w.hasRoom(w.queued[0][0].size) {
		line := w.queued[0]
		call := line[0]
		if line[0], w.queued = nil, slices.Delete(w.queued, 0, 1); len(line) > 1 {
			w.queued = append(w.queued, line[1:])
		}
		g.submitPiece(call, now)
	}
	w.round.full = w.round.full || len(w.queued) > 0
}

func (g *Gateway) submitPiece(call *pieceCall, now time.Duration) {
	w := &g.window
	call.deadline = max(call.posted, w.advanced) + call.timeout
	switch call.due = call.deadline; {
	case call.stage.Epoch() < g.epoch.Number:
		call.verdict.Ruling = adjudicator.TooOld
	case now >= call.deadline || g.stopped:
		call.err = g.unavailable("commit")
	default:
		g.submit(call.submitCall)
		w.flying, w.bytes = append(w.flying, call), w.bytes+call.size
		return
	}
	call.parker.Unpark()
}

// adapt follows the commit of a piece. The window changes once in a round, which ends with the first piece that was sent in it.
// It goes by the round's mean, since one slow sync says nothing of queues.
func (w *pacer) adapt(size int, submitted time.Duration, siteIsBehind bool, now time.Duration) {
	took, r := now-submitted, &w.round
	w.promptest, w.advanced = min(w.promptest, took), now
	if r.took, r.count = r.took+took, r.count+1; submitted < r.began {
		return
	}
	queueing := r.took/time.Duration(r.count) - w.promptest
	if w.size <= heavyWindow {
		queueing = max(queueing-w.syncing, 0)
	}
	switch late := siteIsBehind || queueing > maxQueueing; {
	case late && w.size <= size:
		w.promptest += queueing / 8 // It was alone, so it is mostly the commits that have become slower.
	case late && queueing > 3*maxQueueing:
		w.size, w.cautious = w.size/2, true
	case late:
		w.size, w.cautious = w.size*7/8, true
	case !r.full:
	case w.cautious:
		w.size = min(w.size+w.size/8+size/2, maxWindow)
	default:
		w.size = min(2*w.size, maxWindow)
	}
	*r = pieceRound{began: now}
}

// syncDelay returns how long slow disks may hold up a commit, which waits for the sync that is under way and then for its own.
func syncDelay(view *cluster.View) (delay time.Duration) {
	for i := range view.Epoch.Logs {
		for _, voter := range view.Epoch.Logs[i].Voters {
			if peer := view.Peer(voter.Node); peer.Alive {
				delay = max(delay, 2*peer.Status.SlowSync)
			}
		}
	}
	return delay
}

func anyIsBehind(view *cluster.View, frontier clock.Timestamp) bool {
	return siteIsBehind(view, frontier) || storeIsBehind(view)
}

func storeIsBehind(view *cluster.View) bool {
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && p.Status.Ready && p.Status.Store.Unmoved > maxUnmoved {
			return true
		}
	}
	return false
}

// siteIsBehind reports whether some site serves, and none of its nodes that do is near a frontier.
func siteIsBehind(view *cluster.View, frontier clock.Timestamp) bool {
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && !p.Quiet && p.Status.Ready && !siteIsNear(view, p, frontier) {
			return true
		}
	}
	return false
}

func siteIsNear(view *cluster.View, of *cluster.Peer, frontier clock.Timestamp) bool {
	near := func(p *cluster.Peer) bool {
		return p.Site == of.Site && frontier.Sub(p.Status.Store.Frontier) < maxSiteLag
	}
	for i := 0; i < len(view.Peers) && !near(of); i++ {
		if near(&view.Peers[i]) {
			return true
		}
	}
	return near(of)
}
