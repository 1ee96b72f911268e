package listen

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/internal/quota"
)

func TestFloodOfHandshakesIsPacedAndDelaysNoOtherAddress(t *testing.T) {
	defer func(pace quota.Rate) { handshakePace = pace }(handshakePace)
	handshakePace = quota.Rate{Burst: 10, PerSecond: 10}
	synctest.Test(t, func(t *testing.T) {
		const flood, honest = "10.0.0.1", "10.0.0.2"
		p := new(port)
		for p.guard == nil || p.shares(honest, flood) {
			p.guard = NewGuard(func() int { return limit })
		}
		var signed atomic.Int32
		config := Paced(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			signed.Add(1)
			return nil, net.ErrClosed
		}})
		greet := func(from string) {
			near, far := net.Pipe()
			defer near.Close()
			go tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Handshake()
			s := p.guard.Admit(&net.TCPAddr{IP: net.ParseIP(from)}, nil)
			defer s.Release()
			_ = s.Handshake(tls.Server(near, config)) // There is no certificate.
		}
		var strangers sync.WaitGroup
		for range 60 {
			strangers.Go(func() { greet(flood) })
		}
		time.Sleep(time.Second)
		if n := signed.Load(); n > 20 {
			t.Errorf("%d handshakes were answered in a second", n)
		}
		began := time.Now()
		if greet(honest); time.Since(began) > 200*time.Millisecond {
			t.Errorf("another address waited %v", time.Since(began))
		}
		strangers.Wait()
	})
}

// The flood comes at five times the pace. Each connection is an honest one's equal until it has had its turn.
func TestClientsGetInDuringAFloodFromManyAddresses(t *testing.T) {
	defer func(pace quota.Rate) { handshakePace = pace }(handshakePace)
	handshakePace = quota.Rate{Burst: 10, PerSecond: 100}
	const clients, floodPerClient = 100, 20
	var admitted atomic.Int32
	synctest.Test(t, func(*testing.T) {
		guard := NewGuard(func() int { return limit })
		var strangers sync.WaitGroup
		greet := func(from net.IP, honest bool) {
			guard.MakeRoom()
			s := guard.Admit(&net.TCPAddr{IP: from}, func() {})
			s.Spoke()
			strangers.Go(func() {
				defer s.Release()
				if s.awaitHandshake() == nil && honest {
					admitted.Add(1)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		for n := range clients * floodPerClient {
			if greet(net.IPv4(10, 0, 1, byte(n%200)), false); n%floodPerClient == 0 {
				greet(net.IPv4(10, 0, 0, byte(n/floodPerClient)), true)
			}
		}
		strangers.Wait()
	})
	var evidence error
	if n := admitted.Load(); n < clients*9/10 {
		evidence = fmt.Errorf("%d of %d clients got in", n, clients)
	}
	knownbug.Always(t, "handshake-flood-keeps-clients-out", evidence)
}
