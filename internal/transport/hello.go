package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// hello begins a connection, in each direction. It is two frames, whose layouts never change. Releases
// before format 9 send and read only the first, so that they too can say whom they refuse, and why.
type hello struct {
	greeting
	formats
}

type greeting struct {
	// oldest is the earliest format that the sender speaks.
	oldest   wire.Format
	cluster  string
	from, to cluster.NodeID
}

func (g *greeting) Fields(c *wire.Codec) {
	wire.Int(c, &g.oldest)
	wire.String(c, &g.cluster)
	wire.String(c, &g.from)
	wire.String(c, &g.to)
}

type formats struct {
	// newest is the last that the sender speaks. active is that of its cluster, or 0 if it knows of none yet.
	newest, active wire.Format
}

func (f *formats) Fields(c *wire.Codec) {
	wire.Int(c, &f.newest)
	wire.Int(c, &f.active)
}

func (m *Mesh) hello(to cluster.NodeID) *hello {
	board := m.opts.Board
	h := &hello{greeting{board.Formats.Oldest, m.opts.Cluster, board.Self.Node, to}, formats{newest: board.Formats.Newest}}
	if epoch := board.View.Load().Epoch; epoch.Number > 0 {
		h.active = epoch.ActiveFormat()
	}
	return h
}

func (h *hello) write(conn io.Writer) error {
	_, err := conn.Write(appendFrame(appendFrame(nil, &h.greeting), &h.formats))
	return err
}

func (h *hello) read(conn io.Reader) error {
	frames := frameReader{from: conn}
	if err := frames.read(maxHello, &h.greeting); err != nil || h.oldest < wire.Format9 {
		h.newest = h.oldest
		return err
	}
	return frames.read(maxHello, &h.formats)
}

func (h *hello) speaks() wire.Range { return wire.Range{Oldest: h.oldest, Newest: h.newest} }

// floor returns the earliest format in which the two may talk. A node that has missed a rise of its cluster's format
// must not use the one before, which the other's release may have dropped.
func (h *hello) floor(theirs *hello) wire.Format {
	if active := max(h.active, theirs.active); active != 0 {
		return active
	}
	return max(h.oldest, theirs.oldest)
}

var errRefused = errors.New("refusing a peer")

// check reports why the sender of theirs cannot talk to the sender of h.
func (h *hello) check(theirs *hello) error {
	switch floor := h.floor(theirs); {
	case theirs.cluster != h.cluster:
		return fmt.Errorf("%w: %s belongs to cluster %q, not %q; check the cluster files",
			errRefused, theirs.from, theirs.cluster, h.cluster)
	case theirs.to != h.from:
		return fmt.Errorf("%w: %s takes this node for %s; check the addresses in the cluster files",
			errRefused, theirs.from, theirs.to)
	case theirs.oldest < wire.Format9:
		return fmt.Errorf("%w: %s speaks only %v, and this node %v; stop all nodes, and start them all with the newer release",
			errRefused, theirs.from, theirs.speaks(), h.speaks())
	case !h.speaks().Has(floor):
		return fmt.Errorf("%w: %s speaks %v, and this node cannot join it: %w", errRefused, theirs.from, theirs.speaks(), h.speaks().CheckCluster(floor))
	case !theirs.speaks().Has(floor):
		return fmt.Errorf("%w: %s speaks only %v, and the cluster has format %d; run a release there that speaks it",
			errRefused, theirs.from, theirs.speaks(), floor)
	}
	return nil
}

// secured returns the dialer's end of a connection to a peer, under TLS if there is a config.
func secured(conn net.Conn, config *tls.Config, peer cluster.NodeID) net.Conn {
	if config == nil {
		return conn
	}
	config = config.Clone()
	config.ServerName = string(peer)
	return tls.Client(conn, config)
}

// AskOldestFormat returns the earliest format that a node of the cluster speaks, and leaves that node as it was.
// It needs no Mesh, and of the Options only Cluster, Dial and TLS.
func AskOldestFormat(ctx context.Context, opts Options, self, peer cluster.NodeID, address string) (wire.Format, error) {
	raw, err := opts.Dial(ctx, string(peer), address)
	if err != nil {
		return 0, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn, theirs := secured(raw, opts.TLS, peer), new(hello)
	ours := &hello{greeting{wire.Spoken.Oldest, opts.Cluster, self, peer}, formats{newest: wire.Spoken.Newest}}
	if err := ours.write(conn); err != nil {
		return 0, err
	}
	if err := theirs.read(conn); err != nil {
		return 0, err
	} else if theirs.cluster != ours.cluster {
		return 0, ours.check(theirs)
	}
	return theirs.oldest, nil
}
