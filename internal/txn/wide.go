package txn

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pacer"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn/admission"
)

// All commits wait behind whatever is queued between sites, and a few hundred clients that each send some kilobytes can queue seconds'
// worth. So such wide requests have a window, as pieces do, and the rest of them wait here, where they delay nobody else.
// This only schedules. See journal/answers.md.

const (
	// A request that is undecided after countedFor probably waits for its keys. It leaves the window, in which it could keep out their holder.
	countedFor = time.Second
	// One is refused after maxWideWait in line, or once it has too little time left to learn its fate.
	maxWideWait = waitTimeout / 2
)

var errNoRoomOnLinks = &pgerr.Error{
	Code:    pgerr.Overloaded,
	Message: "more large transactions are waiting than the links between sites can carry in time, so this one was not sent",
	Hint:    "Try again after a pause.",
}

// width is a submitCall's part in the window.
type width struct {
	// wideBytes is about what it sends between sites, or 0 if it is not wide. Those of one line wait for each other.
	wideBytes int32
	line      uint16
	// counted says that it is in the window.
	counted bool
}

// widthOf returns that of a request of so many bytes.
func (s *session) widthOf(bytes int, class admission.ClassID) width {
	if bytes <= s.g.Sizes.NarrowBytes {
		return width{}
	}
	return width{wideBytes: int32(bytes), line: clientOfRole(class.Role) ^ uint16(class.Statement)}
}

// bytesSent returns about how much the session's request sends between sites. A call's writes are sent by the log.
func (s *session) bytesSent(call *submitCall) int {
	if call.onlyReads {
		return 0 // It has paid for its bytes from the allowance.
	}
	if call.isCall() {
		return call.size + int(s.template.logged.Load())
	}
	return call.size + len(call.Program) + broughtBytes(&call.Request)
}

// wideWindow is the part of the gateway's core that holds wide requests back.
type wideWindow struct {
	// lines take turns, so that a flood of one statement keeps no other waiting.
	lines [][]*submitCall
	// sent has the numbers of those that may still be counted, oldest first.
	sent  []uint64
	sweep actor.Every
	pacer.Window
}

// enqueue puts a request in line. Those that hold locks or reservations have lines of their own, since others wait for them.
func (w *wideWindow) enqueue(call *submitCall, now time.Duration) {
	call.submitted, call.sent = now, false
	i := slices.IndexFunc(w.lines, func(line []*submitCall) bool { return line[0].line == call.line && line[0].Reserved == call.Reserved })
	if i < 0 {
		i, w.lines = len(w.lines), append(w.lines, nil)
	}
	w.lines[i] = append(w.lines[i], call)
}

// release takes a request out of the window, if it is in it.
func (w *wideWindow) release(call *submitCall) {
	if call.counted {
		call.counted, w.Bytes = false, w.Bytes-int(call.wideBytes)
	}
}

// flushWide sends the requests that there is room for.
func (g *Gateway) flushWide(view *cluster.View, now time.Duration) {
	w := &g.wide
	for ; len(w.sent) > 0; w.sent = w.sent[1:] {
		if call := g.find(w.sent[0]); call != nil && call.counted {
			if now < call.submitted+countedFor {
				break
			}
			w.release(call)
			w.Halve() // It may just as well be queued.
		}
	}
	if len(w.lines) == 0 {
		return
	}
	w.Review(g.Sizes.LeastWindow/g.gateways(), g.epoch.Number, view, now)
	for len(w.lines) > 0 && w.HasRoom(int(w.lines[0][0].wideBytes)) {
		line := w.lines[0]
		call := line[0]
		if line[0], w.lines = nil, slices.Delete(w.lines, 0, 1); len(line) > 1 {
			w.lines = append(w.lines, line[1:])
		}
		g.send(call)
		call.counted, w.Bytes, w.sent = true, w.Bytes+int(call.wideBytes), append(w.sent, call.ID)
	}
	if w.NoteWaiting(len(w.lines)); w.sweep.Due(now, sweepEvery) {
		g.expireWide(now)
	}
}

// expireWide refuses those that have waited too long. Nothing of them has been sent.
func (g *Gateway) expireWide(now time.Duration) {
	w := &g.wide
	for i := range w.lines {
		w.lines[i] = slices.DeleteFunc(w.lines[i], func(call *submitCall) bool {
			switch late := now >= min(call.submitted+maxWideWait, call.deadline-2*verdictSlack); {
			case g.stopped, g.overdue(call.due, now), late && g.stall.stalled.Load():
				call.err = g.unavailable("commit")
			case late:
				call.err = errNoRoomOnLinks
			default:
				return false
			}
			call.parker.Unpark()
			return true
		})
	}
	w.lines = slices.DeleteFunc(w.lines, func(line []*submitCall) bool { return len(line) == 0 })
}
