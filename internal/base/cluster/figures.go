package cluster

import (
	"time"

	"tidewater/internal/base/wire"
)

// Figures describe a node's last second. They ride along in its Status, so that any node can show
// the whole cluster without asking. Control also looks at them for who is busy.
type Figures struct {
	// Commits is a rate a second, and the waits are those of this node's own clients.
	Commits, Refused int
	Median, P99      time.Duration
	Connections      int
	// Lag is how far the frontier trails the cluster's time.
	Lag time.Duration
	// Hot is empty unless the node adjudicates.
	Hot   []HotKey
	Login Login
}

// Login says what a node asks of a client. It is 0 until the node has said.
type Login uint8

// The ways to log in.
const (
	Trusted Login = iota + 1
	ByPassword
)

// HotKey is a row that is written often, as a person would name it.
type HotKey struct {
	Table, Key string
	// Writes is an estimate, a second.
	Writes int
}

// Fields implements wire.Value.
func (f *Figures) Fields(c *wire.Codec) {
	wire.Int(c, &f.Commits)
	wire.Int(c, &f.Refused)
	wire.Int(c, &f.Median)
	wire.Int(c, &f.P99)
	wire.Int(c, &f.Connections)
	wire.Int(c, &f.Lag)
	wire.Slice(c, &f.Hot)
	wire.Int(c, &f.Login)
}

// Fields implements wire.Value.
func (h *HotKey) Fields(c *wire.Codec) {
	wire.String(c, &h.Table)
	wire.String(c, &h.Key)
	wire.Int(c, &h.Writes)
}
