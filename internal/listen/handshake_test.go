package listen

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
