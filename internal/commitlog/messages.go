package commitlog

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
	"tidewater/internal/transport"
	"tidewater/internal/wire"
)

func init() {
	transport.Register[raftMessage](20, transport.Normal)
	transport.Register[Subscribe](21, transport.Normal)
	transport.Register[Feed](22, transport.Normal)
	transport.Register[Consumed](23, transport.Normal)
	transport.Register[AskClosed](24, transport.Normal)
	transport.Register[Closed](25, transport.Normal)
	transport.Register[Seal](26, transport.Urgent)
	transport.Register[Sealed](27, transport.Urgent)
	transport.Register[tailRequest](28, transport.Urgent)
	transport.Register[tail](29, transport.Normal)
	transport.Register[AskHistory](30, transport.Bulk)
	transport.Register[History](31, transport.Bulk)
	transport.Register[parting](32, transport.Normal)
}

// Name identifies a log.
type Name struct {
	Epoch cluster.EpochNumber
	Log   cluster.LogID
}

func (n Name) compare(m Name) int {
	return cmp.Or(cmp.Compare(n.Epoch, m.Epoch), cmp.Compare(n.Log, m.Log))
}

// Append is posted by the adjudicator to the leader of its log, which is on the same node.
type Append struct {
	Name  Name
	Entry Entry
}

type raftMessage struct {
	name Name
	// pass is the flow's, or in an answer the last that the follower had heard.
	pass    uint64
	message raftpb.Message
}

// Subscribe asks a holder for the durable commits above After, now and as they come. It replaces
// the sender's last subscription to that log.
type Subscribe struct {
	Name  Name
	ID    uint64
	After clock.Timestamp
	// Buckets selects the writes. The subscriber also gets the outcomes of its own requests.
	Buckets keys.Set
	// Knows is the subscriber's newest epoch. A holder that has yet to hear of it would lack a cut, and so waits.
	Knows cluster.EpochNumber
}

// Feed is all that a subscriber is to get of the commits in (After, Through].
type Feed struct {
	ID uint64
	// Missing says instead that the holder cannot give them, and Gone that it never will.
	Missing, Gone  bool
	After, Through clock.Timestamp
	Commits        []byte
	// Tables are all that the commits wrote, in any bucket.
	Tables []keys.Table
}

// Consumed keeps a subscription alive, and lets it go on: Bytes of its Commits have been used up.
type Consumed struct {
	ID    uint64
	Bytes int64
}

// Unsubscribe ends the subscription, if it is given as the Bytes of a Consumed.
const Unsubscribe = -1

// AskClosed asks a voter how far its log reaches. Only a voter that is not sealed answers.
//
// Every acknowledged commit is closed in every log, at the leader and one more voter. So the higher
// of any two answers covers all commits that were acknowledged before the question was sent [R3].
type AskClosed struct {
	Name  Name
	Round uint64
}

// Closed answers AskClosed.
type Closed struct {
	// Asker tells the answer from one to an earlier process.
	Asker  cluster.Boot
	Name   Name
	Round  uint64
	Closed clock.Timestamp
}

// Seal tells a node to take no more entries for a log, and to report how far it has it.
type Seal struct {
	Name Name
	// CopyFrom, if set, is a sealed holder whose further entries the node is to fetch.
	CopyFrom cluster.NodeID
	// First is the index to begin at, if the node has nothing of the log.
	First uint64
}

// Sealed answers Seal.
type Sealed struct {
	Name Name
	// Closed is the last closed timestamp on the node's disk, or the start of the epoch.
	Closed clock.Timestamp
	// Replicated is an index up to which the node knows the log to be in two sites.
	Replicated uint64
}

// tailRequest asks a holder for a sealed log's entries from an index on.
type tailRequest struct {
	name  Name
	first uint64
	// bytes is about how much to send.
	bytes int
}

type tail struct {
	name  Name
	first uint64
	// after is the closed timestamp before the first entry.
	after   clock.Timestamp
	entries []Entry
}

// parting is a voter's last entries, which it sends to the followers when it is sealed.
type parting struct{ tail }

// AskHistory asks a holder for up to Limit commits that wrote user tables, in (After, Through]. The
// asker knows that the frontier has passed Through.
type AskHistory struct {
	Name           Name
	ID             uint64
	After, Through clock.Timestamp
	Limit          int
}

// History answers AskHistory with the commits up to Through, which may be less than was asked for.
type History struct {
	ID uint64
	// Missing says that the holder does not have them, and Trimmed that it never will.
	Missing, Trimmed bool
	Through          clock.Timestamp
	Commits          []byte
}

// Fields implements wire.Value.
func (n *Name) Fields(c *wire.Codec) {
	wire.Int(c, &n.Epoch)
	wire.Int(c, &n.Log)
}

func (m *raftMessage) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.pass)
	RaftFields(c, &m.message)
}

// Fields implements wire.Value.
func (m *Subscribe) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.ID)
	wire.Fixed(c, &m.After)
	m.Buckets.Fields(c)
	wire.Int(c, &m.Knows)
}

// Fields implements wire.Value.
func (m *Feed) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Bool(c, &m.Missing)
	wire.Bool(c, &m.Gone)
	wire.Fixed(c, &m.After)
	wire.Fixed(c, &m.Through)
	wire.Bytes(c, &m.Commits)
	wire.Each(c, &m.Tables, wire.Int[keys.Table])
}

// Fields implements wire.Value.
func (m *Consumed) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Int(c, &m.Bytes)
}

// Fields implements wire.Value.
func (m *AskClosed) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Int(c, &m.Round)
}

// Fields implements wire.Value.
func (m *Closed) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.Asker)
	m.Name.Fields(c)
	wire.Int(c, &m.Round)
	wire.Fixed(c, &m.Closed)
}

// Fields implements wire.Value.
func (m *Seal) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.String(c, &m.CopyFrom)
	wire.Int(c, &m.First)
}

// Fields implements wire.Value.
func (m *Sealed) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.Closed)
	wire.Int(c, &m.Replicated)
}

func (m *tailRequest) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.first)
	wire.Int(c, &m.bytes)
}

func (m *tail) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.first)
	wire.Fixed(c, &m.after)
	wire.Each(c, &m.entries, wire.Bytes[Entry])
}

// Fields implements wire.Value.
func (m *AskHistory) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.ID)
	wire.Fixed(c, &m.After)
	wire.Fixed(c, &m.Through)
	wire.Int(c, &m.Limit)
}

// Fields implements wire.Value.
func (m *History) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Bool(c, &m.Missing)
	wire.Bool(c, &m.Trimmed)
	wire.Fixed(c, &m.Through)
	wire.Bytes(c, &m.Commits)
}
