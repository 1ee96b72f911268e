package txn

import (
	"context"
	"iter"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pacer"
	"tidewater/internal/base/staged"
)

// Pieces travel in the same streams and logs as all other commits, which wait behind as many of them as are queued anywhere. So a
// gateway has only a window of pieces under way, for all its sessions together. This only schedules.

const (
	// The window is in bytes. One request may always be under way.
	firstWindow = 128 << 10
	// A store is behind if it has over maxUnmoved large commits to move. Each slows its reads, and with many more it would stop taking commits.
	maxUnmoved = 24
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
	pacer.Window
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
	w.Renew(firstWindow, g.epoch.Number, now)
	behind := anyIsBehind(view, g.frontier())
	w.Syncing = pacer.SyncDelay(view)
	w.flying = slices.DeleteFunc(w.flying, func(call *pieceCall) bool {
		if g.find(call.ID) != nil {
			return false
		}
		if w.Bytes -= call.size; call.commit != nil {
			w.Adapt(call.size, call.submitted, behind, now)
		}
		return true
	})
	for len(w.queued) > 0 && w.HasRoom(w.queued[0][0].size) {
		line := w.queued[0]
		call := line[0]
		if line[0], w.queued = nil, slices.Delete(w.queued, 0, 1); len(line) > 1 {
			w.queued = append(w.queued, line[1:])
		}
		g.submitPiece(call, now)
	}
	w.NoteWaiting(len(w.queued))
}

func (g *Gateway) submitPiece(call *pieceCall, now time.Duration) {
	w := &g.window
	call.deadline = max(call.posted, w.Advanced) + call.timeout
	switch call.due = call.deadline; {
	case call.stage.Epoch() < g.epoch.Number:
		call.verdict.Ruling = adjudicator.TooOld
	case now >= call.deadline || g.stopped:
		call.err = g.unavailable("commit")
	default:
		g.submit(call.submitCall)
		w.flying, w.Bytes = append(w.flying, call), w.Bytes+call.size
		return
	}
	call.parker.Unpark()
}

func anyIsBehind(view *cluster.View, frontier clock.Timestamp) bool {
	return pacer.SiteIsBehind(view, frontier) || storeIsBehind(view)
}

func storeIsBehind(view *cluster.View) bool {
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && p.Status.Ready && p.Status.Store.Unmoved > maxUnmoved {
			return true
		}
	}
	return false
}
