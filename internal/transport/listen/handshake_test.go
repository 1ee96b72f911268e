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

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/quota"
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

// floodedClients returns how many of a hundred clients get in during a flood at five times the pace.
func floodedClients(t *testing.T, flood, client func(n int) net.IP) int32 {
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
					s.Trust()
					admitted.Add(1)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		for n := range clients * floodPerClient {
			if greet(flood(n), false); n%floodPerClient == 0 {
				greet(client(n/floodPerClient), true)
			}
		}
		strangers.Wait()
	})
	return admitted.Load()
}

// At first each of the flood's addresses is a client's equal, since none has been seen before. That costs about six
// clients, and how many depends on the guard's hash. So it is made ten times.
func TestClientsGetInDuringAFloodFromManyAddresses(t *testing.T) {
	flood := func(n int) net.IP { return net.IPv4(10, 0, 1, byte(n%200)) }
	var admitted int32
	for range 10 {
		admitted += floodedClients(t, flood, func(n int) net.IP { return net.IPv4(10, 0, 0, byte(n)) })
	}
	if admitted < 900 {
		t.Errorf("%d of 1000 clients got in", admitted)
	}
}

func TestAnAddressIsForgivenOnlyItsLogins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, from := NewGuard(func() int { return limit }), &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}
		come := func(times int, end func(*Stranger)) (level int) {
			for range times {
				s := guard.Admit(from, nil)
				level = s.level()
				end(s)
			}
			return level
		}
		if level := come(1000, (*Stranger).Trust); level != 1 {
			t.Errorf("logins have led to level %d", level)
		}
		come(100_000, (*Stranger).Release)
		if level := come(10, (*Stranger).Trust); level != levels-1 {
			t.Errorf("after a flood and a few logins the level is %d", level)
		}
		time.Sleep(levels * halfLife)
		if level := come(1, (*Stranger).Trust); level != 1 {
			t.Errorf("long after the flood the level is %d", level)
		}
	})
}

func TestClientsGetInDuringAFloodFromTheirOwnAddress(t *testing.T) {
	same := func(int) net.IP { return net.IPv4(10, 0, 0, 1) }
	var evidence error
	if n := floodedClients(t, same, same); n < 90 {
		evidence = fmt.Errorf("%d of 100 clients got in", n)
	}
	knownbug.Always(t, "handshake-flood-from-own-address", evidence)
}
