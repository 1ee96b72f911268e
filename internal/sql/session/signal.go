package session

import (
	"cmp"
	"slices"

	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
)

// A one-message transaction holds its signals back until its answer counts. But it may go on to wait for a target to go, so it sends them
// before it takes a lock, meets one, sleeps or looks at other connections. An open transaction sends each by the first run that is
// no guess. Either way, a later run that comes to the same call finds it done.

// signal is one kind of signal to one connection.
type signal struct {
	to   uint32
	kind monitor.Signal
}

// signals are those that any run of a transaction has sent. Those to which the present run has come beyond that are held back.
type signals struct {
	targets map[uint32]engine.Backend
	sent    map[signal]int
}

// Backend implements engine.Env.
func (r *runner) Backend(id uint32) (engine.Backend, bool) {
	r.confirmBeforeActing()
	if r.needsGateway = r.needsGateway || r.session == nil; r.needsGateway {
		return engine.Backend{}, false
	}
	d := &r.session.draws
	target, found := d.signals.targets[id], true
	if !d.hasSent(signal{id, monitor.Cancel}) && !d.hasSent(signal{id, monitor.Terminate}) {
		target, found = r.session.neighbours.Backend(id)
	}
	b := target
	if r.dryRun != nil {
		b.Cancel, b.Terminate = func() {}, func() {}
	} else if found {
		r.endIfOnlyAGuess()
		b.Cancel = func() { r.session.passSignal(target, monitor.Cancel) }
		b.Terminate = func() { r.session.passSignal(target, monitor.Terminate) }
	}
	return b, found
}

// hasSent reports whether an earlier run has sent the signal to which this one has come.
func (d *draws) hasSent(s signal) bool { return d.signalsPassed[s] < d.signals.sent[s] }

// passSignal is a run's call of one.
func (s *Session) passSignal(target engine.Backend, kind monitor.Signal) {
	d, passed := &s.draws, signal{target.ID, kind}
	if d.signals.sent == nil {
		d.signals = signals{map[uint32]engine.Backend{}, map[signal]int{}}
	}
	if d.signalsPassed == nil {
		d.signalsPassed = map[signal]int{}
	}
	d.signals.targets[target.ID] = target
	d.signalsPassed[passed]++
	switch calls := d.signalsPassed[passed]; {
	case calls <= d.signals.sent[passed]:
	case d.finality == finalAtCommit && target.ID != s.process && calls == 1: // One that is repeated may be in a loop that waits for its target to go.
		s.txn.BeforeDelay(s.act)
	default:
		d.sendSignals()
	}
}

// sendSignals sends all that the present run has come to, and that no run has sent.
func (d *draws) sendSignals() {
	var due []signal
	for s, passed := range d.signalsPassed {
		if passed > d.signals.sent[s] {
			due = append(due, s)
		}
	}
	slices.SortFunc(due, func(a, b signal) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.kind, b.kind)) })
	for _, s := range due {
		if target := d.signals.targets[s.to]; s.kind == monitor.Cancel {
			target.Cancel()
		} else {
			target.Terminate()
		}
		d.signals.sent[s]++
	}
}
