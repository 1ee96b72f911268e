package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport/listen"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/transport/reactor"
)

const sender, receiver = "a", "b"

func testTLS() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates, InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}
}

// addMember adds a member to the epoch. A running mesh reads its epoch, so start the meshes only after the last member is added.
func addMember(t testing.TB, epoch *cluster.Epoch, self cluster.Member, opts Options) (start func() *Mesh) {
	var listener net.Listener
	for err := error(nil); opts.Port == nil; {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		if opts.Port, err = nowait.ListenUDP(listener.Addr().String()); err != nil {
			listener.Close() // Another program has that port for UDP.
		}
	}
	self.Peer = listener.Addr().String()
	epoch.Members = append(epoch.Members, self)
	opts.Address, opts.Logger = self.Peer, slog.New(slog.DiscardHandler)
	opts.Board = cluster.NewBoard(cluster.Process{Node: self.ID}, clock.System())
	opts.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			conn.(*net.TCPConn).SetWriteBuffer(96 << 10) // So senders often find the socket full.
		}
		return conn, err
	}
	return func() *Mesh {
		// A link hangs up on a peer that has not said for some seconds that it hears this node.
		peers := []cluster.Peer{{Process: opts.Board.Self, Status: new(cluster.Status)}}
		hears := &cluster.Status{Links: []cluster.Link{{Node: self.ID, Direct: true}}}
		for _, other := range epoch.Members {
			if other.ID != self.ID {
				peers = append(peers, cluster.Peer{Process: cluster.Process{Node: other.ID}, Site: other.Site, Alive: true, RTT: handshakeTimeout, Status: hears})
			}
		}
		opts.Board.View.Store(&cluster.View{Epoch: epoch, Peers: peers})
		m := NewMesh(opts, listen.Guarded(listener, 10))
		t.Cleanup(m.Close)
		return m
	}
}

// Large frames move a connection from the reactor to its goroutine and back, and from the senders to theirs.
func TestMeshDeliversAllSizesInOrder(t *testing.T) {
	const count = 600
	for _, site := range []cluster.Site{"east", "west"} {
		for _, config := range []*tls.Config{nil, testTLS()} {
			for _, withReactor := range []bool{true, false} {
				t.Run(fmt.Sprintf("to %s, TLS %v, reactor %v", site, config != nil, withReactor), func(t *testing.T) {
					epoch, arrived := new(cluster.Epoch), make(chan *Packet, count)
					opts := Options{TLS: config, Deliver: func(_ cluster.Process, _ actor.Part, message any) {
						if p, is := message.(*Packet); is {
							arrived <- p
						}
					}}
					if withReactor {
						opts.Reactor, _ = reactor.New(func() {}, func() {})
						t.Cleanup(opts.Reactor.Close)
					}
					startReceiver := addMember(t, epoch, cluster.Member{ID: receiver, Site: site}, opts)
					startSender := addMember(t, epoch, cluster.Member{ID: sender, Site: "east"}, opts)
					startReceiver()
					from := startSender()
					var batch Batch
					for sent, next := uint64(0), uint64(0); sent < count; {
						batch.Add(from, receiver, actor.Gateway, &Packet{Seq: sent, Data: payload(sent)})
						if sent++; sent%3 == 0 {
							batch.Flush()
						}
						// The last message of a burst must arrive without another behind it.
						for ; sent%60 == 0 && next < sent; next++ {
							if p := <-arrived; p.Seq != next || !bytes.Equal(p.Data, payload(next)) {
								t.Fatalf("packet %d arrived as %d, with %d bytes", next, p.Seq, len(p.Data))
							}
						}
					}
				})
			}
		}
	}
}
