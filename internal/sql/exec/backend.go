package exec

import (
	"net/netip"
	"time"
)

// Backend is one of a node's client connections, as pg_stat_activity shows it.
type Backend struct {
	ID, Database             uint32
	User, Application, State string
	Client                   netip.AddrPort
	Started                  time.Time
	// Cancel ends the request that it is running, and Terminate the connection.
	Cancel, Terminate func()
}

// Backends tells of a node's connections. Only Local plans ask.
type Backends interface {
	Backends() []Backend
	Backend(id uint32) (Backend, bool)
}
