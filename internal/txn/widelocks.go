package txn

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pacer"
	"tidewater/internal/transport"
)

// Requests for locks travel in the stream of commits, so wide ones have a window too. It is apart from that of wide commits: these
// take a shorter trip, and must not keep out the commit that would free their rows. This only schedules. See journal/answers.md.

// lockWindow is the part of the gateway's core that holds wide lock requests back.
type lockWindow struct {
	// line may have calls that are no longer lockQueued.
	line []*lockCall
	sent []sentLock
	pacer.Window
}

// sentLock is a request in the window. It leaves when it has arrived, however long it then waits for its rows.
type sentLock struct {
	stream *transport.Stream
	packet uint64
	bytes  int
	at     time.Duration
}

// wideBytesOf returns about what a request sends between sites, or 0 if it need not wait for the window.
// A retry's reservation need not: it follows a commit request with the same keys, which has.
func (g *Gateway) wideBytesOf(r *adjudicator.LockRequest) (size int) {
	for i := 0; i < len(r.Locks) && r.Explicit; i++ {
		size += len(r.Locks[i].Key)
	}
	if size <= g.Sizes.NarrowBytes {
		return 0
	}
	return size
}

// flushWideLocks takes out of the window the requests that have arrived, and sends those that there is room for.
func (g *Gateway) flushWideLocks(view *cluster.View, now time.Duration) {
	w := &g.wideLocks
	if len(w.line)+len(w.sent) == 0 {
		return
	}
	w.sent = slices.DeleteFunc(w.sent, func(sent sentLock) bool {
		switch {
		case !slices.Contains(g.streams, sent.stream): // Its epoch is over.
		case sent.stream.HasArrived(sent.packet):
			w.Adapt(sent.bytes, sent.at, w.Congested, now)
		default:
			return false
		}
		w.Bytes -= sent.bytes
		return true
	})
	w.Review(g.Sizes.LeastWindow/g.gateways(), g.epoch.Number, view, now)
	for len(w.line) > 0 && g.passLock(w.line[0], now) {
		w.line[0], w.line = nil, w.line[1:]
	}
	w.NoteWaiting(len(w.line))
}

// passLock sends the call that is first in line, or refuses it. It reports false if the call must wait on.
func (g *Gateway) passLock(call *lockCall, now time.Duration) bool {
	switch w := &g.wideLocks; {
	case call.state != lockQueued:
	case g.maySendLocks(now) && w.HasRoom(call.wideBytes):
		w.sent, w.Bytes = append(w.sent, sentLock{g.home(), g.home().NextPacket(), call.wideBytes, now}), w.Bytes+call.wideBytes
		g.writeLock(call, now)
	case now >= call.queuedAt+maxWideWait && !g.stall.stalled.Load():
		call.err = errNoRoomOnLinks
		g.unlock(&adjudicator.Unlock{ID: call.ID, Ticket: call.Ticket})
	default:
		return false
	}
	return true
}
