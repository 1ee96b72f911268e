package listen

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"tidewater/internal/quota"
)

// A TLS handshake costs a node a key exchange and a signature, and a stranger only the sending of the same bytes again. So each port
// answers so many, which take about a tenth of the processors.
var handshakePace = quota.Rate{Burst: 400 * runtime.GOMAXPROCS(0), PerSecond: 400 * runtime.GOMAXPROCS(0)}

// turnstile lets handshakes through at handshakePace. Sources take turns, since only one from each of their queues stands in line.
type turnstile struct {
	heads [queues]chan struct{}
	line  chan struct{}
	// pace belongs to whoever is first in line, and counts from began.
	pace  quota.Bucket
	began time.Time
}

func newTurnstile() *turnstile {
	t := &turnstile{line: make(chan struct{}, 1), began: time.Now()}
	for i := range t.heads {
		t.heads[i] = make(chan struct{}, 1)
	}
	return t
}

// awaitHandshake returns when the connection's handshake may be answered. One that is dropped meanwhile uses up nothing.
func (s *Stranger) awaitHandshake() error {
	t := s.guard.handshakes
	for _, place := range [...]chan struct{}{t.heads[s.queue], t.line} {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-s.gone:
			return net.ErrClosed
		}
	}
	time.Sleep(t.pace.Wait(handshakePace, 1, time.Since(t.began)))
	t.pace.Take(handshakePace, 1, time.Since(t.began))
	return nil
}

type strangerKey struct{}

// Paced returns a configuration under which a server makes strangers wait for their turn, once they have sent their first
// message. Those are the connections of a Guarded listener, and any whose handshake is made by Stranger.Handshake.
func Paced(config *tls.Config) *tls.Config {
	paced := config.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s, _ := hello.Context().Value(strangerKey{}).(*Stranger)
		if c := guarded(hello.Conn); c != nil {
			s = c.current()
		}
		if s == nil {
			return nil, nil
		}
		s.Spoke()
		return nil, s.awaitHandshake()
	}
	return paced
}

// Handshake makes the stranger's handshake, for a server that has a Guard and no Guarded listener.
func (s *Stranger) Handshake(c *tls.Conn) error {
	return c.HandshakeContext(context.WithValue(context.Background(), strangerKey{}, s))
}
