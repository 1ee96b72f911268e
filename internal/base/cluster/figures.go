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
	Hot       []HotKey
	Resources Resources
	Secrets   Secrets
}

// Resources are what a node's process takes of its machine, and what there is.
type Resources struct {
	Millicores, Cores     int
	MemoryMiB, MachineMiB int
	// DiskMiB is its data folder, and FreeMiB the room that is left on that disk.
	DiskMiB, FreeMiB int
}

// Secrets let nodes tell whether they let the same clients in. They are for peers alone, and no report shows them.
type Secrets struct {
	// Passwords and Authorities are digests. Passwords is 0 until the node has posted any figures.
	Passwords, Authorities uint32
	// A count is 2 while the secret is being replaced.
	PasswordCount, AuthorityCount int
	// OldCertificate says that the node's own is from an authority that is being replaced.
	OldCertificate bool
}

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
	r := &f.Resources
	for _, amount := range [...]*int{&r.Millicores, &r.Cores, &r.MemoryMiB, &r.MachineMiB, &r.DiskMiB, &r.FreeMiB} {
		wire.Int(c, amount)
	}
	wire.Int(c, &f.Secrets.Passwords)
	wire.Int(c, &f.Secrets.Authorities)
	wire.Int(c, &f.Secrets.PasswordCount)
	wire.Int(c, &f.Secrets.AuthorityCount)
	wire.Bool(c, &f.Secrets.OldCertificate)
}

// Fields implements wire.Value.
func (h *HotKey) Fields(c *wire.Codec) {
	wire.String(c, &h.Table)
	wire.String(c, &h.Key)
	wire.Int(c, &h.Writes)
}
