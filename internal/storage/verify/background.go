package verify

import (
	"cmp"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/budget"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Pace is the full speed of the comparison in the background. The simulator makes all of it small.
type Pace struct {
	// PageBytes is about how much each store reads in one step. The next follows after Pause, or after as long as that one
	// took. So stores that are busy, and serve such pages last, are asked less often. With no Pause there are no steps.
	PageBytes int
	Pause     time.Duration
	// Rest lies between two passes. A pass waits for Patience for a copy that is out of reach, and then goes on without any such.
	Rest, Patience time.Duration
	// ShareEvery is how often the other nodes are told of the progress.
	ShareEvery time.Duration
}

// Usual is the pace of a real node: at most 10 MiB a second.
var Usual = Pace{PageBytes: 1 << 20, Pause: 100 * time.Millisecond, Rest: time.Minute, Patience: 15 * time.Minute, ShareEvery: 10 * time.Second}

// slowdown lengthens the pause before a step is tried again.
const slowdown = 20

// A step of fewer than fewRows costs next to nothing, and takes none of the budget.
const fewRows = 256

// background is the state of the endless comparison. Each step has a timestamp of its own, so it pins nothing.
type background struct {
	progress progress
	stepping bool
	// due is the earliest time for the next step, and waitingSince when that first missed a copy, or 0.
	due, waitingSince time.Duration
	sharing           actor.Every
	filters           filterWalk
}

// SetPace may be called before the core is run.
func (v *Verifier) SetPace(pace Pace) { v.pace = pace }

// leads reports whether this node is the first member that serves. Two that both think so only do some work twice.
func leads(view *cluster.View) bool {
	for i := range view.Epoch.Members {
		if peer := view.Peer(view.Epoch.Members[i].ID); peer.Alive && peer.Status.Commits() {
			return peer == view.Self() && view.Trouble == ""
		}
	}
	return false
}

func (v *Verifier) tendBackground(view *cluster.View, now time.Duration) {
	if v.pace.Pause == 0 {
		return
	}
	if v.tendFilters(view, now); v.stepping || now < v.due {
		return
	}
	v.due = now + v.pace.Pause
	next, at := v.progress, v.store.Frontier()
	if resting := next.began == 0 && next.ended != 0 && at.Sub(next.ended).Abs() < v.pace.Rest; resting || !leads(view) {
		v.waitingSince = 0
		return
	}
	if next.began == 0 {
		next.began, next.position = at, position{rows: everything}
	}
	v.stepping = true
	p := &pass{Verifier: v, position: next.position, at: at, report: new(Report)}
	p.step(func() { v.endStep(next, p, now) })
}

// endStep follows a step that began at a time, from some progress.
func (v *Verifier) endStep(next progress, p *pass, began time.Duration) {
	view, now, missed := v.board.View.Load(), v.env.Now(), len(p.report.Unreached) > 0
	v.waitingSince = cmp.Or(v.waitingSince, now)
	again := missed && !next.missed && now < v.waitingSince+v.pace.Patience
	if v.stepping, v.due = false, now+v.pauseAfter(now-began, p.report, again); again {
		return
	}
	if v.waitingSince = 0; v.progress.steps != next.steps {
		return // Another node has got further meanwhile.
	}
	if !next.rows.Empty() && p.rows.Empty() {
		p.memories = keepers(view.Epoch)
	}
	if len(p.memories) > 0 && p.place.inFilters() {
		p.leaveMemory() // Those have a walk of their own.
	}
	next.position, next.missed, next.disputed = p.position, next.missed || missed, next.disputed+p.report.Disputed
	if next.finished() {
		next.end(v.store.Frontier())
	}
	v.advance(next, next.began == 0 || p.report.Disputed > 0)
}

// pauseAfter returns the pause after a step that took so long, and may have missed a copy.
func (v *Verifier) pauseAfter(took time.Duration, r *Report, missed bool) time.Duration {
	switch {
	case missed:
		return max(took, slowdown*v.pace.Pause)
	case r.Rows+r.InMemory < fewRows:
		return max(took, v.pace.Pause)
	}
	return max(took, v.board.Budget.Stretch(budget.Comparing, v.pace.Pause))
}

// end ends a pass. One that has missed a copy cannot show that a dispute is over.
func (p *progress) end(now clock.Timestamp) {
	next := progress{steps: p.steps, position: position{rows: everything}, ended: now, whole: p.began, disputedBefore: p.disputed}
	if p.missed {
		next.whole, next.disputedBefore = p.whole, max(p.disputed, p.disputedBefore)
	}
	*p = next
}

// credit lets a comparison that was asked for count as a pass, so that an operator's run ends an alert, or raises one.
func (v *Verifier) credit(r *Report, at clock.Timestamp) {
	// The leader may have made steps that it has yet to tell of, though never so many.
	const lead = 1 << 20
	next := v.progress
	if next.steps += lead; len(r.Unreached) == 0 {
		next.began, next.missed, next.disputed = at, false, r.Disputed
		next.end(v.store.Frontier())
	}
	next.disputedBefore = max(next.disputedBefore, r.Disputed)
	v.advance(next, true)
}

func (v *Verifier) advance(next progress, urgent bool) {
	next.steps++
	v.progress = next
	v.publish()
	if v.sharing.Due(v.env.Now(), v.pace.ShareEvery) || urgent {
		v.store.SaveProgress(&next)
		for _, peer := range v.board.View.Load().Peers[1:] {
			if peer.Alive {
				v.env.Send(peer.Node, actor.Frontier, &next)
			}
		}
	}
}

func (v *Verifier) hear(from cluster.NodeID, theirs *progress) {
	if ours := v.progress; ours.steps > theirs.steps {
		v.env.Send(from, actor.Frontier, &ours)
	} else if ours.steps < theirs.steps {
		v.progress = *theirs
		v.store.SaveProgress(theirs)
		v.publish()
	}
}

func (v *Verifier) publish() {
	p := &v.progress
	c := &cluster.Comparison{Whole: p.whole, Share: 1, Disputed: max(p.disputed, p.disputedBefore)}
	if !p.rows.Empty() {
		c.Share = float64(p.rows.From.Bucket()) / keys.Buckets
	}
	v.board.Comparison.Store(c)
}
