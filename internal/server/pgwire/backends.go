package pgwire

import (
	"maps"
	"net/netip"
	"slices"

	"tidewater/internal/sql/engine"
)

// Backends lists the connections that have logged in.
func (s *Server) Backends() (list []engine.Backend) {
	s.mu.Lock()
	conns := slices.Collect(maps.Values(s.conns))
	s.mu.Unlock()
	for _, c := range conns {
		if b, ok := c.backend(); ok {
			list = append(list, b)
		}
	}
	return list
}

// Backend returns one of Backends.
func (s *Server) Backend(id uint32) (engine.Backend, bool) {
	s.mu.Lock()
	c := s.conns[id]
	s.mu.Unlock()
	if c == nil {
		return engine.Backend{}, false
	}
	return c.backend()
}

var idleStates = map[uint32]string{'I': "idle", 'T': "idle in transaction", 'E': "idle in transaction (aborted)"}

func (c *conn) backend() (engine.Backend, bool) {
	running := c.running.Load()
	if running == nil || c.killed.Load() {
		return engine.Backend{}, false
	}
	b := running.Backend()
	b.Client, _ = netip.ParseAddrPort(c.socket.RemoteAddr().String()) // It stays invalid for any other kind of address.
	b.State, b.Terminate = idleStates[c.status.Load()], c.kill
	if c.phase.Load()%2 == 1 {
		b.State = "active"
	}
	return b, true
}
