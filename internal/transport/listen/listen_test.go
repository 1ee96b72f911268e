package listen

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

const limit = 64

// port stands for an accept loop.
type port struct {
	guard *Guard
	open  int
}

func (p *port) accept(from string, speaks bool) (dropped *bool) {
	p.guard.MakeRoom()
	dropped = new(bool)
	p.open++
	s := p.guard.Admit(&net.TCPAddr{IP: net.ParseIP(from)}, func() { *dropped, p.open = true, p.open-1 })
	if speaks {
		s.Spoke()
	}
	return dropped
}

func TestFloodDisplacesItself(t *testing.T) {
	for name, c := range map[string]struct {
		honest, flood             string
		honestSpeaks, floodSpeaks bool
	}{
		"silent, from the same address":       {"10.0.0.1", "10.0.0.1", true, false},
		"talking, against one that is late":   {"10.0.0.1", "10.0.0.1", false, true},
		"as far along, from another address":  {"10.0.0.1", "10.0.0.2", true, true},
		"silent, against one that is as well": {"2001:db8:1::1", "2001:db8:2::1", false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &port{guard: NewGuard(func() int { return limit })}
			for c.honest != c.flood && p.shares(c.honest, c.flood) {
				p.guard = NewGuard(p.guard.limit)
			}
			dropped := p.accept(c.honest, c.honestSpeaks)
			for range 100 * limit {
				p.accept(c.flood, c.floodSpeaks)
			}
			if *dropped || p.open > limit+1 {
				t.Errorf("%s: %d are open, and the honest one's being dropped is %v", name, p.open, *dropped)
			}
		})
	}
}

// shares reports whether two addresses happen to hash alike.
func (p *port) shares(a, b string) bool {
	first, second := p.guard.Admit(&net.TCPAddr{IP: net.ParseIP(a)}, nil), p.guard.Admit(&net.TCPAddr{IP: net.ParseIP(b)}, nil)
	first.Release()
	second.Release()
	return first.source%queues == second.source%queues
}

func TestNewcomerHasTimeToBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &port{guard: NewGuard(func() int { return limit })}, time.Now()
		for dropped := p.accept("10.0.0.1", false); !*dropped; {
			p.accept("10.0.0.1", false)
		}
		if lasted := time.Since(began); lasted < grace {
			t.Errorf("it was dropped after %v", lasted)
		}
	})
}

func TestOnlyTrustedConnectionsOutlastAFlood(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Guarded(inner, limit)
	defer l.Close()
	connect := func() (client, server net.Conn) {
		if client, err = net.Dial("tcp", l.Addr().String()); err == nil {
			server, err = l.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close(); server.Close() })
		return client, server
	}
	flood := func() {
		for range 3 * limit {
			_, server := connect()
			server.Write([]byte("hello"))
		}
	}
	client, server := connect()
	distrust := Trust(server)
	flood()
	if _, err := server.Write([]byte("!")); err != nil {
		t.Fatalf("the trusted connection was dropped: %v", err)
	}
	distrust()
	flood()
	if got, err := io.ReadAll(client); string(got) != "!" || err != nil {
		t.Errorf("the connection ended with %q and %v", got, err)
	}
}
