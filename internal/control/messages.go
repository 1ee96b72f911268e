package control

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[ping](50, transport.Probe)
	transport.Register[relayedPing](51, transport.Urgent)
	transport.Register[announcement](52, transport.Urgent)
	transport.Register[councilMessage](53, transport.Urgent)
	transport.Register[recoveryRequest](54, transport.Urgent)
	transport.Register[recoveryReply](55, transport.Urgent)
	transport.Register[MembershipChange](56, transport.Urgent)
	transport.Register[beat](57, transport.Urgent)
	transport.Register[suspicion](58, transport.Urgent)
	transport.Register[Finalize](59, transport.Urgent)
	transport.Register[SiteChange](68, transport.Urgent)
}

// ping goes from every node to every other, over the direct link.
type ping struct {
	// mono, wall and steady are the sender's monotonic clock, its wall clock, and its idea of the cluster's time.
	mono         time.Duration
	wall, steady clock.Timestamp
	// detour is sent from format 10 on.
	detour clock.Detour
	// echo is the mono of the last ping from the receiver, which arrived held ago.
	echo, held time.Duration
	echoBoot   cluster.Boot
	// rests says that the next ping may take up to sparsePingEvery. partial says that the status has only the links that have changed.
	rests, partial bool
	status         *cluster.Status
}

// relayedPing goes through a third node, while the direct link is cut. Its times are not measured.
type relayedPing struct{ ping }

// beat goes from a lone adjudicator's node to the other voters of its site.
type beat struct{}

// suspicion asks a voter to seal the log if it does not hear the adjudicator either.
type suspicion struct{ revision cluster.Revision }

// announcement spreads a revision that has been decided.
type announcement struct{ epoch *cluster.Epoch }

type councilMessage struct {
	revision cluster.Revision
	message  raftpb.Message
}

// recoveryRequest is how a member of a council that has restarted asks the others what it may have forgotten.
type recoveryRequest struct {
	revision cluster.Revision
	// without are the members that it does not ask. Only one that stops listening to them may answer.
	without []cluster.NodeID
	// vouched says that an operator has abandoned them.
	vouched bool
}

// recoveryReply answers a recoveryRequest.
type recoveryReply struct {
	revision cluster.Revision
	to       cluster.Boot
	without  []cluster.NodeID
	state    councilState
	// forgot is as in cluster.Status.
	forgot bool
}

// MembershipChange is an operator's request to change the membership. Any node takes one, posted to its control.
type MembershipChange struct {
	Kind ChangeKind
	// Member needs only its ID, unless it is to be added. Control fills in the Generation of one that is to be abandoned.
	Member cluster.Member
	// follows is the revision of the node that took the request, or 0 before format 10.
	follows cluster.Revision
}

// ChangeKind is what a MembershipChange asks for.
type ChangeKind uint8

const (
	// Add makes a node a member, or takes back a Drain.
	Add ChangeKind = iota + 1
	// Drain moves a member's data and roles to the other nodes of its site.
	Drain
	// Remove forgets a member that is drained, or dead.
	Remove
	// Abandon goes on without the word of a member that is out of reach.
	Abandon
)

func (p *ping) Fields(c *wire.Codec) {
	wire.Fixed(c, &p.mono)
	wire.Fixed(c, &p.wall)
	wire.Fixed(c, &p.steady)
	wire.Fixed(c, &p.echo)
	wire.Int(c, &p.held)
	wire.Fixed(c, &p.echoBoot)
	wire.Flags(c, &p.rests, &p.partial)
	if c.Decoding() {
		p.status = new(cluster.Status)
	}
	p.status.Fields(c)
	if c.Since(wire.Format10) {
		wire.Int(c, &p.detour.At)
		wire.Int(c, &p.detour.Lag)
	}
}

func (a *announcement) Fields(c *wire.Codec) {
	if c.Decoding() {
		a.epoch = new(cluster.Epoch)
	}
	a.epoch.Fields(c)
	c.Require(len(a.epoch.Logs) > 0 && len(a.epoch.Council) >= 2)
}

func (m *councilMessage) Fields(c *wire.Codec) {
	wire.Int(c, &m.revision)
	raftFields(c, &m.message)
}

func (*beat) Fields(*wire.Codec) {}

func (m *suspicion) Fields(c *wire.Codec) { wire.Int(c, &m.revision) }

func (m *recoveryRequest) Fields(c *wire.Codec) {
	wire.Int(c, &m.revision)
	wire.Each(c, &m.without, wire.String[cluster.NodeID])
	wire.Bool(c, &m.vouched)
}

func (m *recoveryReply) Fields(c *wire.Codec) {
	wire.Int(c, &m.revision)
	wire.Fixed(c, &m.to)
	wire.Each(c, &m.without, wire.String[cluster.NodeID])
	m.state.Fields(c)
	wire.Bool(c, &m.forgot)
}

// Fields implements wire.Value.
func (w *MembershipChange) Fields(c *wire.Codec) {
	wire.Int(c, &w.Kind)
	w.Member.Fields(c)
	if c.Since(wire.Format10) {
		wire.Int(c, &w.follows)
	}
}
