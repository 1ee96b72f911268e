package transport

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/datagram"
	"tidewater/internal/transport/nowait"
)

// policies say how each class shares a link between sites.
var policies = [Probe]datagram.Policy{Urgent: datagram.Vital, Normal: datagram.Prompt, Pages: datagram.Awaited, Bulk: datagram.Yielding}

const nonceSize = 32

// A stream is hauling while over haulSegments are outstanding, and it has got on within haulPause.
const haulSegments, haulPause = 32, time.Second

// offer follows the dialer's hello. Inside a site it is empty, and frames follow on the connection. Between
// sites, the frames are a datagram stream.
type offer struct {
	nonce []byte
	// address is where the dialer takes datagrams.
	address string
}

func (o *offer) Fields(c *wire.Codec) {
	wire.Bytes(c, &o.nonce)
	wire.String(c, &o.address)
	c.Require(len(o.nonce) == 0 || len(o.nonce) == nonceSize)
}

// terms returns those of a stream to the peer at address. Under TLS, the secret is exported from the connection
// (RFC 5705), so only the two certified nodes have it. Otherwise it is as public as the rest of their traffic.
func (m *Mesh) terms(conn net.Conn, o *offer, peer cluster.NodeID, address string) (terms datagram.Terms, err error) {
	terms = datagram.Terms{ID: binary.LittleEndian.Uint32(o.nonce), Secret: o.nonce, Send: m.datagramsTo(peer, address)}
	if secure, ok := conn.(*tls.Conn); ok {
		state := secure.ConnectionState()
		terms.Secret, err = state.ExportKeyingMaterial("EXPERIMENTAL tidewater datagrams", o.nonce, nonceSize)
	}
	return terms, err
}

// socketCloser is a connection that is closed without TLS's farewell, which could wait for a cut link.
type socketCloser struct {
	io.ReadWriter
	io.Closer
}

// farStream is the sending end of a stream to another site.
type farStream struct {
	*datagram.Writer
	socket net.Conn

	// The rest belongs to the meter. These are the totals at its last sample.
	datagrams, connection tally
	// lostAt is when the connection last lost a packet while it carried the stream, or zero if that was long ago.
	lostAt time.Time
	// acknowledged is how far the stream had got when it last got further, at advancedAt.
	acknowledged uint64
	advancedAt   time.Time
}

// openStream makes a stream of a connection that the link has dialed.
func (l *link) openStream(conn, socket net.Conn) (*farStream, error) {
	o := &offer{nonce: make([]byte, nonceSize), address: l.mesh.opts.Address}
	rand.Read(o.nonce)
	terms, err := l.mesh.terms(conn, o, l.peer, socket.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write(appendFrame(nil, o)); err != nil {
		return nil, err
	}
	writer, err := l.mesh.endpoint.NewWriter(socketCloser{conn, socket}, terms, policies[l.class])
	return &farStream{Writer: writer, socket: socket}, err
}

// acceptStream makes a stream of a connection that has brought an offer.
func (m *Mesh) acceptStream(conn, socket net.Conn, peer cluster.NodeID, o *offer) (*datagram.Reader, error) {
	terms, err := m.terms(conn, o, peer, o.address)
	if err != nil {
		return nil, err
	}
	reader, err := m.endpoint.NewReader(socketCloser{conn, socket}, terms)
	if err == nil {
		m.workers.Go(reader.Run)
	}
	return reader, err
}

// sample returns what the stream has sent since the last call.
func (f *farStream) sample() sample {
	totals := f.Totals()
	datagrams := tally{packets: totals.Datagrams, lost: totals.Lost, bytes: totals.Bytes}
	connection := f.connection
	// Most streams of a large cluster are idle, and are not worth a system call.
	if totals.Carrier != cluster.Datagrams || datagrams != f.datagrams {
		if packets, lost, ok := nowait.Retransmissions(f.socket); ok {
			connection = tally{packets: packets, lost: lost}
		}
	}
	s := sample{
		carrier: totals.Carrier, connecting: !totals.Answered, delayed: totals.Delayed, full: totals.Full, narrow: totals.Narrow, queue: totals.Queue,
		datagrams: datagrams.since(f.datagrams), connection: connection.since(f.connection),
	}
	f.datagrams, f.connection = datagrams, connection
	if totals.Acknowledged > f.acknowledged {
		f.acknowledged, f.advancedAt = totals.Acknowledged, time.Now()
	}
	s.hauling = totals.Outstanding > haulSegments && time.Since(f.advancedAt) < haulPause
	f.chooseCongestionControl(s.carrier != cluster.Datagrams && s.connection.lost > 0)
	return s
}

// chooseCongestionControl takes the lesser evil. Cubic collapses under a loss of one in a thousand. BBR does
// not, but every ten seconds it nearly stops for 200 ms to measure the path, so it is used only under loss.
func (f *farStream) chooseCongestionControl(lost bool) {
	switch {
	case lost:
		if f.lostAt.IsZero() {
			nowait.TolerateLoss(f.socket, true)
		}
		f.lostAt = time.Now()
	case !f.lostAt.IsZero() && time.Since(f.lostAt) > time.Minute:
		nowait.TolerateLoss(f.socket, false)
		f.lostAt = time.Time{}
	}
}

// Dropped returns how many datagrams this process has ignored for that reason.
func (m *Mesh) Dropped(reason datagram.Drop) uint64 { return m.endpoint.Dropped(reason) }
