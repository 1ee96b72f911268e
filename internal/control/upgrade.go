package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// The cluster's format rises with an epoch, so that each log has one format. It rises only while an operator asks for that,
// and never falls. Until then nothing is stored or sent in the new format, so any node may go back to its earlier release.

// finalizeLife is short, so that a request which was given up cannot end the way back at some later time.
const finalizeLife = 3 * time.Second

// Finalize is an operator's request to raise the cluster's format. Any node takes one, posted to its control.
type Finalize struct{ To wire.Format }

// Fields implements wire.Value.
func (m *Finalize) Fields(c *wire.Codec) { wire.Int(c, &m.To) }

// finalizing is the last Finalize that the node has had.
type finalizing struct {
	to    wire.Format
	until time.Duration
}

// takeFinalize drops a request that cannot be granted now. It must not lie in wait for the last node's upgrade.
func (p *placement) takeFinalize(from cluster.Process, m *Finalize) {
	if len(Lacking(p.board.View.Load(), m.To)) > 0 {
		return
	}
	p.finalizing = finalizing{m.To, p.env.Now() + finalizeLife}
	p.passOn(from, m)
}

// Lacking returns the members that are not known to speak a format. One that is out of reach might be unable to come back.
func Lacking(view *cluster.View, format wire.Format) (members []cluster.NodeID) {
	for _, member := range view.Epoch.Members {
		if peer := view.Peer(member.ID); !peer.Alive || !peer.Status.Formats.Has(format) {
			members = append(members, member.ID)
		}
	}
	return members
}

// chooseFormat sets the format of the planned revision, and reports whether that needs new logs.
func (p *planner) chooseFormat() (rises bool) {
	p.next.Format = p.epoch.ActiveFormat()
	to := p.finalizing.to
	switch {
	case p.epoch.Number == 0:
		// A new cluster has no way back to keep open.
		byNewest := func(a, b cluster.Peer) int { return int(a.Status.Formats.Newest) - int(b.Status.Formats.Newest) }
		p.next.Format = max(p.next.Format, slices.MinFunc(p.view.Peers, byNewest).Status.Formats.Newest)
	case p.scope != keepLogs && p.now < p.finalizing.until && to > p.next.Format && len(Lacking(p.view, to)) == 0:
		p.next.Format = to
		p.because("an operator has finalized the upgrade to format %d", to)
		return true
	}
	return false
}

// speaks reports false of a revision whose format this release lacks. The node was put back to this release between
// its last ping and the council's decision, and can take no further part.
func (c *Control) speaks(next *cluster.Epoch) bool {
	err := c.board.Formats.CheckCluster(next.Format)
	if err != nil && c.complain.Due(c.env.Now(), complainEvery) {
		c.env.Logger().Error("this node cannot enter the next epoch", "error", err)
	}
	return err == nil
}
