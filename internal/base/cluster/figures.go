package cluster

import (
	"time"

	"tidewater/internal/base/keys"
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
	Hot []HotKey
	// Ranges is empty unless it is the only one that does.
	Ranges  []RangeLoad
	Secrets Secrets
	// Release names the node's program.
	Release string
	// Disputed is that of its Comparison.
	Disputed int
	// WrongCommits counts those that its spot checks have found to differ, since format 11.
	WrongCommits int
}

// Secrets lets nodes compare whom they let in. The digests go to peers alone, never into a report.
type Secrets struct {
	// Passwords is a digest of the superuser's, and is 0 only until the node has said. Authorities is one of those that it trusts.
	Passwords, Authorities        uint32
	PasswordCount, AuthorityCount int
	// OldCertificate says that the node's own is not from the newest authority.
	OldCertificate bool
}

// HotKey is a row that is written often, as a person would name it.
type HotKey struct {
	Table, Key string
	// Writes is an estimate, a second.
	Writes int
}

// RangeLoad is that of the buckets from First to Last, which one of an adjudicator's threads has.
type RangeLoad struct {
	First, Last keys.Bucket
	// PerSecond counts the transactions that began there. BusyPercent is the thread's, which may have worked for other ranges too.
	PerSecond, BusyPercent int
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
	wire.Slice(c, &f.Ranges)
	f.Secrets.Fields(c)
	wire.String(c, &f.Release)
	if wire.Int(c, &f.Disputed); c.Since(wire.Format11) {
		wire.Int(c, &f.WrongCommits)
	}
}

// Fields implements wire.Value.
func (s *Secrets) Fields(c *wire.Codec) {
	wire.Int(c, &s.Passwords)
	wire.Int(c, &s.Authorities)
	wire.Int(c, &s.PasswordCount)
	wire.Int(c, &s.AuthorityCount)
	wire.Bool(c, &s.OldCertificate)
}

// Fields implements wire.Value.
func (h *HotKey) Fields(c *wire.Codec) {
	wire.String(c, &h.Table)
	wire.String(c, &h.Key)
	wire.Int(c, &h.Writes)
}

// Fields implements wire.Value.
func (r *RangeLoad) Fields(c *wire.Codec) {
	wire.Int(c, &r.First)
	wire.Int(c, &r.Last)
	wire.Int(c, &r.PerSecond)
	wire.Int(c, &r.BusyPercent)
}
