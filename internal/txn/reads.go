package txn

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/shortcut"
)

// A simple read that a connection repeats is a call. Its answer comes straight from the adjudicator, and the core holds it until the frontier
// shows that it is fresh and cannot be taken back [R3]. Till then the read is pending like any call, and so is sent on to a successor.
// It writes nothing, so it may be given up at any time: whenever it has no plain answer, its session reads anew. See journal/reads.md.

// heldAnswers are some that have come from the adjudicator of an epoch.
type heldAnswers struct {
	epoch cluster.EpochNumber
	adjudicator.Answers
}

func (g *Gateway) receiveAnswers(m *adjudicator.Answers) {
	m.Data = bytes.Clone(m.Data)
	g.unshown = append(g.unshown, heldAnswers{g.epoch.Number, *m})
	g.showAnswers()
}

// showAnswers settles the reads whose answers the frontier has reached. Those from beyond a cut are dropped, and their reads have gone on to the next epoch.
func (g *Gateway) showAnswers() {
	frontier := g.frontier()
	g.unshown = slices.DeleteFunc(g.unshown, func(held heldAnswers) bool {
		if held.Closed > frontier {
			return false
		}
		if g.isWithin(held.epoch, held.Closed) {
			reads := held.Commits()
			g.prefetchSettled(reads)
			for _, read := range reads {
				g.settleCommit(read)
			}
		}
		return true
	})
}

// noteSimpleRead comes before a transaction of Begin commits, and reports whether it could have been a call. One that may be stale needs no adjudicator.
func (t *interactive) noteSimpleRead() bool {
	t.lastRead = t.cost()
	return t.opts.ReadOnly && !t.MayBeStale() && t.isSimple()
}

// NoteRead implements Caller.
func (s *session) NoteRead(template, answer []byte) *Template {
	g, now := s.g, s.g.env.Now()
	t := g.templates.find(s.opts.Role, template, true)
	if t == nil {
		if t = g.templates.add(s.class(), template, true, maxSimpleMemory, now); t == nil {
			return nil
		}
	}
	s.lastRead.logged = len(answer)
	t.noteCost(s.lastRead, now)
	t.noteAttempt(false, !adjudicator.IsLargeAnswer(answer, 0), now)
	if t.NoteAnswered(); !g.board.Shortcuts.Takes(shortcut.Calls, t.simple.Load()) || !g.takesCalls(t) {
		return nil
	}
	return t
}

// resumeRead is resume for a call that only reads, which its session then does anew. It reports whether the frontier is fresh for it,
// as it is once an answer has been shown.
func (s *session) resumeRead() (fresh bool) {
	if !s.batched.submitted() {
		return false
	}
	call := s.submitting
	if call.isLeftRead() {
		s.noteSentBack(adjudicator.Conflict)
	} else if call.verdict.Ruling != 0 {
		s.noteSentBack(call.verdict.Ruling)
	}
	fresh, call.commit, call.ctx = call.commit != nil, nil, nil
	return fresh
}

// isLeftRead reports whether a settled call is a read that the adjudicator has left to its gateway: it fails, say, or its answer is large.
func (call *submitCall) isLeftRead() bool {
	return call.onlyReads && call.commit != nil && call.commit.Reruns == 0
}

// givesUpRead reports whether a pending call is a read that is given back to its session, which knows what to tell the client.
func (call *submitCall) givesUpRead(view *cluster.View, now time.Duration) bool {
	return call.onlyReads && (call.cancelled(now) || view.Trouble != "")
}
