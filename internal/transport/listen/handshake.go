package listen

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/quota"
)

// A TLS handshake costs a node a key exchange and a signature, and a stranger only the sending of the same bytes again. So each port
// answers so many, which take about a tenth of the processors.
var handshakePace = quota.Rate{Burst: 400 * runtime.GOMAXPROCS(0), PerSecond: 400 * runtime.GOMAXPROCS(0)}

// turnstile lets handshakes through at handshakePace, the lowest level of attempts first. So however many addresses
// flood the port, they take no turn from those that come more seldom, or that log in.
type turnstile struct {
	mu sync.Mutex
	// waiting has a channel for each handshake, which is closed when it becomes the first.
	// Invariant: none waits while first is nil.
	waiting [levels]list.List
	first   *list.Element

	// pace belongs to whoever is first, and counts from began.
	pace  quota.Bucket
	began time.Time
}

func newTurnstile() *turnstile { return &turnstile{began: time.Now()} }

func (t *turnstile) join(level int) *list.Element {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.waiting[level].PushBack(make(chan struct{}))
	t.callNext()
	return place
}

func (t *turnstile) leave(level int, place *list.Element) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting[level].Remove(place); t.first == place {
		t.first = nil
		t.callNext()
	}
}

func (t *turnstile) callNext() {
	for level := 0; level < levels && t.first == nil; level++ {
		if t.first = t.waiting[level].Front(); t.first != nil {
			close(t.first.Value.(chan struct{}))
		}
	}
}

// awaitHandshake returns when the connection's handshake may be answered. One that is dropped meanwhile uses up nothing.
func (s *Stranger) awaitHandshake() error {
	t, level := s.guard.handshakes, s.level()
	place := t.join(level)
	defer t.leave(level, place)
	select {
	case <-place.Value.(chan struct{}):
	case <-s.gone:
		return net.ErrClosed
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
