package datagram

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/sched"
	"tidewater/internal/transport/reactor"
)

// Endpoint is a node's streams, to which it hands the datagrams that arrive. It answers only those that a
// stream has authenticated, and only to that stream's peer, so nobody can use it to send to a third party.
type Endpoint struct {
	// Reactor, which may be nil, has the streams' timers.
	Reactor *reactor.Reactor
	// Buffer is how many bytes each of the node's sockets holds, or 0 if that is not known.
	Buffer int

	mu    sync.RWMutex
	flows map[flowID]flow

	dropped [drops]atomic.Uint64
}

// flow is the end of a stream to which datagrams are addressed.
type flow interface {
	receiveDatagram(datagram []byte, now time.Duration) Drop
}

// Terms are what the two ends of a stream have agreed on their connection.
type Terms struct {
	// ID is drawn at random. Its lowest bit is ignored.
	ID uint32
	// Secret is the source of the keys, and must not be used for another stream.
	Secret []byte
	// Send sends datagrams to the other end's node. It neither blocks nor keeps them.
	Send func(datagrams [][]byte)
}

func (t *Terms) packetKeys() keys { return keys{id: flowID(t.ID &^ 1), secret: t.Secret} }
func (t *Terms) ackKeys() keys    { return keys{id: flowID(t.ID | 1), secret: t.Secret} }

var errTaken = errors.New("another stream has drawn the same ID")

func (e *Endpoint) register(id flowID, f flow) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.flows[id] != nil {
		return errTaken
	}
	if e.flows == nil {
		e.flows = map[flowID]flow{}
	}
	e.flows[id] = f
	return nil
}

func (e *Endpoint) unregister(id flowID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.flows, id)
}

// Receive takes datagrams from anybody. It may change them, and does not keep them.
func (e *Endpoint) Receive(datagrams [][]byte) {
	now := clock()
	for _, datagram := range datagrams {
		if drop := e.dispatch(datagram, now); drop != notDropped {
			e.dropped[drop].Add(1)
		}
	}
}

func (e *Endpoint) dispatch(datagram []byte, now time.Duration) Drop {
	if len(datagram) < sealOverhead || len(datagram) > maxDatagram {
		return Malformed
	}
	e.mu.RLock()
	f := e.flows[flowID(binary.LittleEndian.Uint32(datagram))]
	e.mu.RUnlock()
	if f == nil {
		return Stray
	}
	return f.receiveDatagram(datagram, now)
}

// Dropped returns how many datagrams have been ignored for that reason.
func (e *Endpoint) Dropped(reason Drop) uint64 { return e.dropped[reason].Load() }

var origin = time.Now().Add(-time.Second)

// clock is monotonic, and above 0.
func clock() time.Duration { return time.Since(origin) }

// alarm calls a function at a time that changes often.
type alarm struct {
	timer sched.Timer
	at    time.Duration
}

func (e *Endpoint) newAlarm(ring func()) alarm { return alarm{e.Reactor.NewTimer(ring), never} }

// set must be called with the ringing function's lock held. That function first sets at to never.
func (a *alarm) set(at, now time.Duration) {
	if at != a.at {
		a.at = at
		a.timer.Reset(at - now)
	}
}
