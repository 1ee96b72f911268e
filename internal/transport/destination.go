package transport

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/transport/nowait"
)

// resolveEvery is how often a stream that is in use looks up its peer's host name. A node that has moved may dial before its name follows.
const resolveEvery = 10 * time.Second

// destination sends datagrams to wherever a host name leads.
type destination struct {
	port    *nowait.UDP
	address string

	mu sync.Mutex
	// sender is nil until a look-up has succeeded, and then sends to at.
	at     netip.AddrPort
	sender func([][]byte)
	// due is the time of the next look-up, or zero while one is under way.
	due time.Time
}

// datagramsTo returns a function that sends to the peer. While none can be sent, its streams keep to their connections.
func (m *Mesh) datagramsTo(peer cluster.NodeID, address string) func([][]byte) {
	if m.opts.Port == nil {
		return func([][]byte) {}
	}
	var send func([][]byte)
	if at, err := netip.ParseAddrPort(address); err == nil {
		send = m.opts.Port.Sender(at)
	} else {
		named := &destination{port: m.opts.Port, address: address}
		named.resolve()
		send = named.send
	}
	if m.opts.Path != nil {
		return m.opts.Path(string(peer), send)
	}
	return send
}

// resolve keeps the last address if it finds none, so that a failed name server costs nothing.
func (d *destination) resolve() {
	found, err := net.ResolveUDPAddr("udp", d.address)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil && found.AddrPort() != d.at {
		d.at, d.sender = found.AddrPort(), d.port.Sender(found.AddrPort())
	}
	d.due = time.Now().Add(resolveEvery)
}

// send never waits for a look-up.
func (d *destination) send(datagrams [][]byte) {
	d.mu.Lock()
	sender := d.sender
	if !d.due.IsZero() && !time.Now().Before(d.due) {
		d.due = time.Time{}
		go d.resolve()
	}
	d.mu.Unlock()
	if sender != nil {
		sender(datagrams)
	}
}
