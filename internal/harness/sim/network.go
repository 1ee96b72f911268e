package sim

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

const (
	// A random run grows to maxMachines at most, and a script may have mostMachines.
	maxMachines, mostMachines = 12, 99
	localTrip                 = ms / 2
)

// network carries encoded messages. A sound link keeps each class in order, as a connection does.
type network struct {
	hindrances []*hindrance
	// clear is when the last message of each class on each link arrives.
	clear   [mostMachines][mostMachines][transport.Probe]time.Duration
	scratch []byte
	// late are the messages that were delayed by over a second, in the order of their sending.
	late []*lateMessage
}

type lateMessage struct {
	due time.Duration
	// deliver does nothing the second time.
	deliver func()
}

// unblock delivers the late messages now, if some link would otherwise be blocked for longer than limit.
// Delays add up, and a link keeps its order, so many slow links at once can block one for minutes after their end.
func (w *world) unblock(limit time.Duration) {
	n := &w.network
	if !slices.ContainsFunc(n.late, func(m *lateMessage) bool { return m.due > w.now+limit }) {
		return
	}
	w.reach("links had to be unblocked after the faults")
	for _, m := range n.late {
		w.after(0, m.deliver)
	}
	clear(n.clear[:])
}

// hindrance is a fault on the links from some machines to others.
type hindrance struct {
	from, to []*machine
	// only, if set, picks the messages that it applies to.
	only func(*transport.Envelope) bool
	// loss and copies are the shares of messages that are dropped, and that arrive twice.
	loss, copies float64
	// delay keeps the order of messages, and jitter does not.
	delay, jitter time.Duration
	// Nothing arrives before until, as when a connection outlasts a cut.
	until time.Duration
}

// hinder puts a fault in force, and returns what ends it.
func (w *world) hinder(h hindrance) (heal func()) {
	w.network.hindrances = append(w.network.hindrances, &h)
	return func() {
		w.network.hindrances = slices.DeleteFunc(w.network.hindrances, func(other *hindrance) bool { return other == &h })
	}
}

// hinderBoth does the same in both directions.
func (w *world) hinderBoth(h hindrance) (heal func()) {
	there := w.hinder(h)
	h.from, h.to = h.to, h.from
	back := w.hinder(h)
	return func() { there(); back() }
}

func (p *process) send(to cluster.NodeID, part actor.Part, message wire.Value) {
	p.network.scratch = wire.Append(p.network.scratch[:0], transport.Wrap(p.board, to, part, message))
	data := slices.Clone(p.network.scratch)
	p.network.scratch = binary.LittleEndian.AppendUint64(p.network.scratch, uint64(p.now))
	p.digest.Write(p.network.scratch)

	// It is decoded at once, so what arrives shares nothing with its sender.
	e := new(transport.Envelope)
	if err := wire.Decode(data, e); err != nil {
		p.fail("progress", "%s sent a %T that cannot be decoded", p.id, message)
		return
	}
	p.noteSent(e)
	p.carry(p.machine, p.world.machine(transport.NextHop(p.board.View.Load(), to, transport.ClassOf(message))), e)
}

// carry takes a message over one link.
func (w *world) carry(from, to *machine, e *transport.Envelope) {
	if to == nil {
		return
	}
	trip := localTrip
	if from.site != to.site {
		// The link after a site in the ring has that site's place among the trips.
		trip = w.trips[from.site]
		if (to.site+1)%len(siteNames) == from.site {
			trip = w.trips[to.site]
		}
	}
	at, jitter, copies := w.now+trip/2+w.between(0, localTrip/2), time.Duration(0), 1
	for _, h := range w.network.hindrances {
		if !slices.Contains(h.from, from) || !slices.Contains(h.to, to) || h.only != nil && !h.only(e) {
			continue
		}
		if w.chance(h.loss) {
			return
		}
		at, jitter = max(at+h.delay, h.until), jitter+h.jitter
		if w.chance(h.copies) {
			copies++
		}
	}
	class := transport.ClassOf(e.Message)
	if class == transport.Probe {
		class = transport.Urgent
	}
	clear := &w.network.clear[from.index][to.index][class]
	*clear = max(*clear, at)
	for range copies {
		delay, deliver := *clear-w.now+w.between(0, jitter), func() { to.receive(from, e) }
		if delay > time.Second {
			deliver = sync.OnceFunc(deliver)
			w.network.late = append(w.network.late, &lateMessage{w.now + delay, deliver})
		}
		w.after(delay, deliver)
	}
}

// receive hands a message to whichever process the machine has now.
func (m *machine) receive(from *machine, e *transport.Envelope) {
	switch p := m.process; {
	case p == nil:
		if m.refuses && from.process != nil && transport.ClassOf(e.Message) == transport.Probe {
			from.process.loops[actor.Control].Post(actor.Control, &transport.Refused{Node: m.id})
		}
	case e.IsForeignTo(p.board):
	case e.To != m.id:
		m.reach("a message was relayed")
		p.later(0, func() { m.carry(m, m.world.machine(e.To), e) })
	default:
		if m.verbose {
			m.tracef("%s > %s %T %.300s", e.From.Node, e.To, e.Message, show(e.Message))
		}
		p.loops[e.Part].deliver(e.From, e.Message)
	}
}
