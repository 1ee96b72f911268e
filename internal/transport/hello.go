package transport

import (
	"errors"
	"fmt"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// hello is the first frame in each direction. Its layout is the same in every version.
type hello struct {
	speaks wire.Range
	// decided is the cluster's version, or 0 if the sender has yet to learn it.
	decided  wire.Version
	cluster  string
	from, to cluster.NodeID
}

func (h *hello) Fields(c *wire.Codec) {
	wire.Int(c, &h.speaks.Oldest)
	wire.String(c, &h.cluster)
	wire.String(c, &h.from)
	wire.String(c, &h.to)
	if c.Decoding() && h.speaks.Oldest < wire.First {
		h.speaks.Newest = h.speaks.Oldest // Such a program speaks one version, and says no more.
		return
	}
	wire.Int(c, &h.speaks.Newest)
	wire.Int(c, &h.decided)
}

var errRefused = errors.New("refusing a peer")

// agree returns the version in which the sender of theirs talks to the sender of h, or why it cannot.
func (h *hello) agree(theirs *hello) (wire.Version, error) {
	version, decided := min(h.speaks.Newest, theirs.speaks.Newest), max(h.decided, theirs.decided)
	switch {
	case theirs.cluster != h.cluster:
		return 0, fmt.Errorf("%w: %s belongs to cluster %q, not %q; check the cluster files",
			errRefused, theirs.from, theirs.cluster, h.cluster)
	case theirs.to != h.from:
		return 0, fmt.Errorf("%w: %s takes this node for %s; check the addresses in the cluster files",
			errRefused, theirs.from, theirs.to)
	case decided != 0 && !h.speaks.Has(decided):
		return 0, fmt.Errorf("%w: this node cannot join the cluster of %s: %w", errRefused, theirs.from, decided.Runnable())
	case decided != 0 && !theirs.speaks.Has(decided):
		return 0, fmt.Errorf("%w: %s speaks only %v, and the cluster has version %d; run a release there that speaks it",
			errRefused, theirs.from, theirs.speaks, decided)
	case version < max(h.speaks.Oldest, theirs.speaks.Oldest):
		return 0, fmt.Errorf("%w: %s speaks %v and this node %v; run the same release on both",
			errRefused, theirs.from, theirs.speaks, h.speaks)
	}
	return version, nil
}
