package fault

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/packets"
)

const (
	// maxQueue is how long a datagram may wait for its turn under a cap. Those behind it are lost.
	maxQueue = 200 * time.Millisecond
	// A datagram that is reordered takes heldFor longer.
	heldFor = 10 * time.Millisecond
	// udpHeaders count against a cap.
	udpHeaders = 28
)

// datagramPath is one sender's way to a node.
type datagramPath struct {
	network *Network
	link    *link

	mu     sync.Mutex
	send   func([][]byte)
	losses losses
	// flying is in order of sent. Invariant: the courier knows of this path if it has any.
	flying []datagram
	due    [][]byte
}

type datagram struct {
	data []byte
	sent instant
}

// Path returns a function that hands datagrams to send once they have crossed the link to node peer.
func (n *Network) Path(peer int, send func([][]byte)) func([][]byte) {
	return (&datagramPath{network: n, link: &n.board.links[n.self][peer], send: send}).post
}

func (p *datagramPath) post(datagrams [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t, idle, noise := now(), len(p.flying) == 0, &p.link.noise
	for _, data := range datagrams {
		sent, passes := p.depart(len(data), t)
		if !passes {
			continue
		}
		if happens(&noise.reorder) {
			sent = sent.add(heldFor)
		}
		p.insert(datagram{packets.Clone(data), sent})
		if happens(&noise.duplicate) {
			p.insert(datagram{packets.Clone(data), sent})
		}
	}
	if idle && len(p.flying) > 0 {
		p.network.post(p, p.flying[0].sent.add(p.link.delay()))
	}
}

// depart returns when a datagram has left, unless it is lost.
func (p *datagramPath) depart(size int, t instant) (sent instant, passes bool) {
	largest := int(p.link.noise.maxDatagram.Load())
	if p.link.cut.Load() || largest != 0 && size > largest || p.losses.next(&p.link.noise) {
		return 0, false
	}
	bitRate := p.link.bitRate.Load()
	if bitRate == 0 {
		return t, true
	}
	if instant(p.network.bottleneck(p.link).Load()).sub(t) > maxQueue {
		return 0, false
	}
	_, sent = p.network.reserve(p.link, udpHeaders+size, bitRate)
	return sent, true
}

func (p *datagramPath) insert(d datagram) {
	i := len(p.flying)
	for i > 0 && p.flying[i-1].sent > d.sent {
		i--
	}
	p.flying = slices.Insert(p.flying, i, d)
}

func (p *datagramPath) deliver() instant {
	p.mu.Lock()
	defer p.mu.Unlock()
	t, delay := now(), p.link.delay()
	for len(p.due) < len(p.flying) && p.flying[len(p.due)].sent.add(delay) <= t {
		p.due = append(p.due, p.flying[len(p.due)].data)
	}
	if arrived := len(p.due); arrived > 0 {
		p.flying = slices.Delete(p.flying, 0, arrived)
	}
	if len(p.due) > 0 && !p.link.cut.Load() {
		p.send(p.due)
	}
	for _, data := range p.due {
		packets.Free(data)
	}
	clear(p.due)
	if p.due = p.due[:0]; len(p.flying) == 0 {
		return never
	}
	return p.flying[0].sent.add(delay)
}
