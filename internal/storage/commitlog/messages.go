package commitlog

import (
	"cmp"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[push](20, transport.Normal)
	transport.Register[Subscribe](21, transport.Normal)
	transport.Register[Feed](22, transport.Normal)
	transport.Register[Consumed](23, transport.Normal)
	transport.Register[progress](24, transport.Normal)
	transport.Register[gap](25, transport.Normal)
	transport.Register[Seal](26, transport.Urgent)
	transport.Register[Sealed](27, transport.Urgent)
	transport.Register[fetch](28, transport.Normal)
	transport.Register[fetched](29, transport.Normal)
	transport.Register[AskHistory](30, transport.Pages)
	transport.Register[History](31, transport.Pages)
	transport.Register[askPast](32, transport.Bulk)
	transport.Register[pastEntries](33, transport.Bulk)
	transport.Register[HistoryComing](34, transport.Urgent)
	transport.Register[AskDurable](38, transport.Normal)
	transport.Register[Durable](39, transport.Bulk)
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

// progress is what one voter tells another.
//
// Like every message that brings entries or votes, it names the sender's revision, and waits until the
// receiver knows that too. So nobody counts a later entry by an earlier list of voters.
type progress struct {
	name     Name
	revision cluster.Revision
	// next is the index after the last entry on its disk, and synced that entry's closed timestamp.
	next   uint64
	synced clock.Timestamp
	// taken is the index after the last entry that it has, on its disk or not.
	taken uint64
	// These are as in voter.
	voted, home, away clock.Timestamp
	// stalled says that it has got no entry for stallAfter.
	stalled bool
}

// stretch is some entries in a row.
type stretch struct {
	// first is the index of the first, and after the closed timestamp before it.
	first uint64
	after clock.Timestamp
	// skips says that the sender knows of a gap before them, and will not fill it.
	skips   bool
	entries []Entry
}

// push brings entries by a lane. Without any, it tells where the lane is.
type push struct {
	progress
	pass uint64
	stretch
}

// gap answers a push that did not join up.
type gap struct {
	progress
	pass, wanted uint64
}

// fetch asks for a log's entries from an index on.
type fetch struct {
	name  Name
	first uint64
}

type fetched struct {
	name     Name
	revision cluster.Revision
	stretch
}

// askPast asks for the entries of a hole from an index on.
type askPast struct {
	hole  hole
	first uint64
	// after is how far the sender has trimmed its logs. It wants no entry from before that.
	after clock.Timestamp
	// small asks for a small piece. split asks for one from the middle of the hole, if that is long.
	small, split bool
}

// pastEntries answers an askPast. It has no entries if the holder has none of the hole.
type pastEntries struct {
	hole hole
	stretch
}

// Subscribe asks a holder for the durable commits above After, now and as they come. It replaces
// the sender's last subscription to that log.
type Subscribe struct {
	Name  Name
	ID    uint64
	After clock.Timestamp
	// Buckets selects the writes. The subscriber also gets the outcomes of its own requests.
	Buckets keys.Set
	// Knows is the subscriber's newest revision. A holder that has yet to hear of it might lack a cut, and so waits.
	Knows cluster.Revision
}

// Feed is all that a subscriber is to get of the commits in (After, Through].
type Feed struct {
	ID uint64
	// Missing says instead that the holder cannot give them, and Gone that it never will.
	Missing, Gone  bool
	After, Through clock.Timestamp
	Commits        []byte
	// Raw says that Commits are the entries' own, with every bucket's writes. Otherwise Tables are all that the commits wrote, in any bucket.
	Raw    bool
	Tables []TableWrites
	// backlog is that of its subscription. It is set only from format 12 on.
	backlog bool
}

// CanWait tells the transport whether it is Bulk.
func (m *Feed) CanWait() bool { return m.backlog }

// TableWrites says that a table was written, and what that changed in the rows which it had. An insertion
// changes NoColumns of those, and a deletion the Whole.
type TableWrites struct {
	Table   keys.Table
	Changed keys.ColumnMask
}

// Fields implements wire.Value.
func (m *TableWrites) Fields(c *wire.Codec) {
	wire.Int(c, &m.Table)
	wire.Int(c, &m.Changed)
}

// Consumed keeps a subscription alive, and lets it go on: Bytes of its Commits have been used up.
type Consumed struct {
	ID    uint64
	Bytes int64
}

// Unsubscribe ends the subscription, if it is given as the Bytes of a Consumed.
const Unsubscribe = -1

// Seal tells a node to vote for no more entries of a log, and to report how far it has.
type Seal struct {
	Name     Name
	Revision cluster.Revision
	Proposer cluster.NodeID
	// CopyFrom, if set, is a holder whose further entries the node is to fetch.
	CopyFrom cluster.NodeID
}

// Sealed answers Seal. It is sent again whenever there is news.
type Sealed struct {
	Name     Name
	Revision cluster.Revision
	cluster.LogEvidence
}

// AskHistory asks a holder for up to Limit commits that wrote user tables, in (After, Through]. The
// asker knows that the frontier has passed Through.
type AskHistory struct {
	Name           Name
	ID             uint64
	After, Through clock.Timestamp
	Limit          int
	// Only, if not 0, asks instead for the commits that wrote this table, with those writes alone.
	Only keys.Table
	// Stages say whose pieces are wanted, if Only is keys.PieceTable. No other answer has any: a large commit shows its link.
	Stages []staged.ID
}

// AllTables, as Only, asks for every write, also those to the database's own tables. No table has this id.
const AllTables = ^keys.Table(0)

// History answers AskHistory with the commits up to Through, which may be less than was asked for.
type History struct {
	ID uint64
	// Missing says that the holder does not have them, and Trimmed that it never will.
	Missing, Trimmed bool
	Through          clock.Timestamp
	Commits          []byte
	// Work is the size of the commits that the holder has read for it, where each write counts as writeWork more.
	Work int
}

// HistoryComing announces a large History, which it overtakes. That may take a narrow link any time.
type HistoryComing struct{ ID uint64 }

// Fields implements wire.Value.
func (n *Name) Fields(c *wire.Codec) {
	wire.Int(c, &n.Epoch)
	wire.Int(c, &n.Log)
}

func (m *progress) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.revision)
	wire.Int(c, &m.next)
	wire.Int(c, &m.taken)
	for _, ts := range [...]*clock.Timestamp{&m.synced, &m.voted, &m.home, &m.away} {
		wire.Fixed(c, ts)
	}
	wire.Bool(c, &m.stalled)
}

func (m *stretch) Fields(c *wire.Codec) {
	wire.Int(c, &m.first)
	c.Require(m.first >= firstIndex)
	wire.Fixed(c, &m.after)
	wire.Bool(c, &m.skips)
	wire.Each(c, &m.entries, wire.Bytes[Entry])
}

func (m *push) Fields(c *wire.Codec) {
	m.progress.Fields(c)
	wire.Int(c, &m.pass)
	m.stretch.Fields(c)
}

func (m *gap) Fields(c *wire.Codec) {
	m.progress.Fields(c)
	wire.Int(c, &m.pass)
	wire.Int(c, &m.wanted)
}

func (m *fetch) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.first)
}

func (m *fetched) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.revision)
	m.stretch.Fields(c)
}

func (h *hole) Fields(c *wire.Codec) {
	h.name.Fields(c)
	wire.Int(c, &h.end)
}

func (m *askPast) Fields(c *wire.Codec) {
	m.hole.Fields(c)
	wire.Int(c, &m.first)
	wire.Fixed(c, &m.after)
	wire.Flags(c, &m.small, &m.split)
}

func (m *pastEntries) Fields(c *wire.Codec) {
	m.hole.Fields(c)
	m.stretch.Fields(c)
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
	wire.Flags(c, &m.Gone, &m.Raw, &m.backlog)
	wire.Fixed(c, &m.After)
	wire.Fixed(c, &m.Through)
	wire.Bytes(c, &m.Commits)
	wire.Slice(c, &m.Tables)
}

// Fields implements wire.Value.
func (m *Consumed) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Int(c, &m.Bytes)
}

// Fields implements wire.Value.
func (m *Seal) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Int(c, &m.Revision)
	wire.String(c, &m.Proposer)
	wire.String(c, &m.CopyFrom)
}

// Fields implements wire.Value.
func (m *Sealed) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Int(c, &m.Revision)
	m.LogEvidence.Fields(c)
}

// Fields implements wire.Value.
func (m *AskHistory) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.ID)
	wire.Fixed(c, &m.After)
	wire.Fixed(c, &m.Through)
	wire.Int(c, &m.Limit)
	wire.Int(c, &m.Only)
	wire.Slice(c, &m.Stages)
}

// Fields implements wire.Value.
func (m *History) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Bool(c, &m.Missing)
	wire.Bool(c, &m.Trimmed)
	wire.Fixed(c, &m.Through)
	wire.Bytes(c, &m.Commits)
	wire.Int(c, &m.Work)
}

// Fields implements wire.Value.
func (m *HistoryComing) Fields(c *wire.Codec) { wire.Fixed(c, &m.ID) }
