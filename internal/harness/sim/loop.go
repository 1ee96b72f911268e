package sim

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/transport"
	"tidewater/internal/txn/admission"
)

// loop is a core's inbox and timer, and its actor.Env.
type loop struct {
	*process
	core         actor.Core
	check        func() error
	inbox, spare []mail
	// waking says that a run is on its way. No run begins before busyUntil.
	waking    bool
	busyUntil time.Duration
	// waitingSince is when the inbox got its first mail. leastDelay is the shortest time from then to a run, since it was last reset.
	waitingSince, leastDelay time.Duration
	// costPerByte is for how long each byte of a stream keeps the core busy, and costPerRerun each transaction that it runs.
	costPerByte, costPerRerun time.Duration
	// read has the packets that have been paid for. A stream drops a second copy unread.
	read map[packetID]bool
	// due is when the core wants to run, and alarm when the next timer in the queue goes off, or 0.
	due, alarm      time.Duration
	onWake, onAlarm func()
}

type packetID struct {
	from  cluster.Process
	part  actor.Part
	epoch cluster.EpochNumber
	seq   uint64
}

type mail struct {
	from    cluster.Process
	message any
}

// finished is the second half of some background work.
type finished func()

func (l *loop) init(p *process) {
	l.process = p
	l.onWake, l.onAlarm = p.guard(l.run), p.guard(l.ring)
}

func (l *loop) deliver(from cluster.Process, message any) {
	if len(l.inbox) == 0 {
		l.waitingSince = l.now
	}
	l.inbox = append(l.inbox, mail{from, message})
	l.wake()
}

func (l *loop) wake() {
	if !l.waking {
		l.waking = true
		if l == &l.loops[actor.Adjudicator] && len(l.inbox) > 0 {
			l.busyUntil = max(l.busyUntil, l.now+l.gathering)
		}
		l.after(max(l.between(0, l.lag), l.busyUntil-l.now), l.onWake)
	}
}

func (l *loop) run() {
	batch := l.inbox
	l.inbox, l.waking = l.spare[:0], false
	l.busyUntil = max(l.busyUntil, l.now)
	for _, m := range batch {
		if packet, ok := m.message.(*transport.Packet); ok {
			l.busyUntil += l.costOf(m.from, packet)
		}
	}
	if delay := l.busyUntil - l.waitingSince; len(batch) > 0 && (l.leastDelay == 0 || delay < l.leastDelay) {
		l.leastDelay = delay
	}
	reruns := l.cores.Adjudicator.Counters.Reruns.Load()
	for _, m := range batch {
		if done, ok := m.message.(finished); ok {
			done()
		} else {
			l.core.Handle(m.from, m.message)
		}
	}
	l.spare, l.due = batch, l.now+max(l.core.Flush(), l.tick)
	l.busyUntil += time.Duration(l.cores.Adjudicator.Counters.Reruns.Load()-reruns) * l.costPerRerun
	l.setAlarm()
	if err := l.check(); err != nil && !l.dead {
		l.fail("invariants", "at %s, %v", l.id, err)
	}
	if l == &l.loops[actor.Adjudicator] && !l.dead {
		l.checkRows()
	}
	if !l.served && l.serving() {
		l.served = true
		l.tempt(l.machine)
	}
}

func (l *loop) costOf(from cluster.Process, p *transport.Packet) time.Duration {
	id := packetID{from, p.From, p.Epoch, p.Seq}
	if l.costPerByte == 0 || len(p.Data) == 0 || l.read[id] {
		return 0
	}
	if l.read == nil {
		l.read = map[packetID]bool{}
	}
	l.read[id] = true
	return time.Duration(len(p.Data)) * l.costPerByte
}

// measure implements node.Parts.Measure. Sessions take no time here, so only cores can be busy.
func (p *process) measure() admission.Node {
	var n admission.Node
	for part := range p.loops {
		l := &p.loops[part]
		if l.leastDelay == 0 && len(l.inbox) > 0 {
			l.leastDelay = p.now - l.waitingSince
		}
		n.CoreDelay, l.leastDelay = max(n.CoreDelay, l.leastDelay), 0
	}
	return n
}

func (l *loop) setAlarm() {
	if l.alarm == 0 || l.due < l.alarm {
		l.alarm = l.due
		l.after(l.due-l.now, l.onAlarm)
	}
}

func (l *loop) ring() {
	if l.now < l.alarm {
		return // An earlier timer has taken this one's place.
	}
	l.alarm = 0
	switch {
	case l.now < l.due:
		l.setAlarm()
	case l.now < l.busyUntil:
		l.wake()
	case !l.waking:
		l.run()
	}
}

func (l *loop) Now() time.Duration   { return l.Mono() }
func (l *loop) Rand() *rand.Rand     { return l.rand }
func (l *loop) Logger() *slog.Logger { return l.logger }

func (l *loop) Send(to cluster.NodeID, part actor.Part, message wire.Value) {
	if to == l.id {
		l.Post(part, message)
	} else if !l.dead {
		l.send(to, part, message)
	}
}

func (l *loop) Post(part actor.Part, event any) {
	if !l.dead {
		l.witness(part, event)
		l.loops[part].deliver(l.board.Self, event)
	}
}

func (l *loop) Crash(err error) {
	if l.dead {
		return
	}
	if l.machine.offRecord && errors.Is(err, frontier.ErrPastCut) {
		l.dead = true // A script has started it on a disk of another history.
		l.after(0, l.kill)
		return
	}
	if decayed := l.decayed && errors.Is(err, commitlog.ErrUnreadable); !decayed && !errors.Is(err, errDisk) {
		l.fail("progress", "%s crashed with a sound disk: %v", l.id, err)
	}
	l.reach("a node stopped itself after a disk error")
	if l.ending {
		return
	}
	// A real process goes on until its clients have gone, which a backup can put off for seconds.
	lingers := oneOf(l.rand, 0, l.spread(ms, 2*time.Second))
	l.ending, l.dead = true, lingers == 0
	l.after(lingers, func() {
		if l.machine.process == l.process {
			l.kill()
			l.after(500*ms, l.start)
		}
	})
}

// job is background work. It takes effect at once when its time is up, or in part if it is killed.
type job struct {
	owner      *loop
	work, done func()
}

func (l *loop) Background(lane actor.Lane, work, done func()) {
	j := job{l, work, done}
	if lane == actor.Reads {
		l.later(l.between(0, l.lag), j.run)
	} else if l.lanes[lane] = append(l.lanes[lane], j); len(l.lanes[lane]) == 1 {
		l.beginJob(lane)
	}
}

func (j job) run() {
	j.work()
	if j.done != nil {
		j.owner.deliver(cluster.Process{}, finished(j.done))
	}
}

func (p *process) beginJob(lane actor.Lane) {
	if p.full {
		p.later(100*ms, func() { p.beginJob(lane) })
		return
	}
	takes := p.between(p.syncTime/4, p.syncTime)
	if lane != actor.StoreWrites {
		takes += p.slowSync + max(p.stuckUntil-p.now, 0)
	}
	p.later(takes, func() {
		p.disk.ahead = takes
		p.lanes[lane][0].run()
		p.disk.ahead = 0
		if p.lanes[lane] = p.lanes[lane][1:]; len(p.lanes[lane]) > 0 {
			p.beginJob(lane)
		}
	})
}
