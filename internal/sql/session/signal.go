package session

import (
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
)

// A signal cannot wait until its run is sure to count, since the rest of the transaction may wait for its target to go. So it is
// sent by the first run that is no guess, and a later run that comes to the same call finds it done.

// signal is one kind of signal to one connection.
type signal struct {
	to   uint32
	kind monitor.Signal
}

// signals are those that any run of a transaction has sent.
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
		b.Cancel = func() { d.signalOnce(target, monitor.Cancel, target.Cancel) }
		b.Terminate = func() { d.signalOnce(target, monitor.Terminate, target.Terminate) }
	}
	return b, found
}

// hasSent reports whether an earlier run has sent the signal to which this one has come.
func (d *draws) hasSent(s signal) bool { return d.signalsPassed[s] < d.signals.sent[s] }

func (d *draws) signalOnce(target engine.Backend, kind monitor.Signal, send func()) {
	s := signal{target.ID, kind}
	if d.signals.sent == nil {
		d.signals = signals{map[uint32]engine.Backend{}, map[signal]int{}}
	}
	if !d.hasSent(s) {
		send()
		d.signals.targets[target.ID] = target
		d.signals.sent[s]++
	}
	if d.signalsPassed == nil {
		d.signalsPassed = map[signal]int{}
	}
	d.signalsPassed[s]++
}
