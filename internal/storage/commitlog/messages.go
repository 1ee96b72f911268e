package commitlog

import (
	"cmp"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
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
	transport.Register[AskHistory](30, transport.Bulk)
	transport.Register[History](31, transport.Bulk)
	transport.Register[askPast](32, transport.Bulk)
	transport.Register[pastEntries](33, transport.Bulk)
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

// push brings entries by a route. Without any, it tells where the route is.
type push struct {
	progress
	pass uint64
	stretch
	// suffix, if set, is the end of its one entry, which has been left out.
	suffix transport.PreloadID
}

// gap answers a push that did not join up.
type gap struct {
	progress
	pass, wanted uint64
	// lacksPreload says that the wanted entry must be sent whole.
	lacksPreload bool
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
}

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
	// Tables are all that the commits wrote, in any bucket.
	Tables []TableWrites
}

// TableWrites sums up some writes to a table.
type TableWrites struct {
	Table keys.Table
	// Changed is the columns that were changed in rows that were there, which is the Whole if one was deleted.
	Changed keys.ColumnMask
}

// Fields implements wire.Value.
func (t *TableWrites) Fields(c *wire.Codec) {
	wire.Int(c, &t.Table)
	wire.Int(c, &t.Changed)
}

// noteWrite adds a write to the sums.
func noteWrite(tables []TableWrites, w *keys.Write) []TableWrites {
	i, table := 0, w.Key.Table()
	for i < len(tables) && tables[i].Table != table {
		i++
	}
	if i == len(tables) {
		tables = append(tables, TableWrites{table, keys.NoColumns})
	}
	if w.Op != keys.Insert {
		tables[i].Changed = tables[i].Changed.Union(w.Changed)
	}
	return tables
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
	// Grace lets a voter go on for so much more of the log's time, unless it is sealed sooner by another.
	Grace time.Duration
}

// Sealed answers Seal. It is sent again whenever there is news.
type Sealed struct {
	Name     Name
	Revision cluster.Revision
	// End is at or above all that the process has voted for, or will. If it is no voter, End is what its disk had.
	End clock.Timestamp
	// Copies are those that it knows of.
	Copies []Copy
}

// Copy says that a process has synced a log through a timestamp.
type Copy struct {
	cluster.Process
	Synced clock.Timestamp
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
}

// AllTables, as Only, asks for every write, also those to the database's own tables. A holder from before wire.Archive
// would answer that there are none.
const AllTables = ^keys.Table(0)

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

func (m *progress) Fields(c *wire.Codec) {
	m.name.Fields(c)
	wire.Int(c, &m.revision)
	wire.Int(c, &m.next)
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
	m.suffix.Fields(c)
	c.Require(m.suffix.Number == 0 || len(m.entries) == 1)
}

func (m *gap) Fields(c *wire.Codec) {
	m.progress.Fields(c)
	wire.Int(c, &m.pass)
	wire.Int(c, &m.wanted)
	wire.Bool(c, &m.lacksPreload)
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
	wire.Bool(c, &m.Gone)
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
	if c.Since(wire.Overlap) {
		wire.Int(c, &m.Grace)
		c.Require(m.Grace >= 0 && m.Grace < time.Minute)
	}
}

// Fields implements wire.Value.
func (m *Sealed) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Int(c, &m.Revision)
	wire.Fixed(c, &m.End)
	wire.Slice(c, &m.Copies)
}

// Fields implements wire.Value.
func (m *Copy) Fields(c *wire.Codec) {
	m.Process.Fields(c)
	wire.Fixed(c, &m.Synced)
}

// Fields implements wire.Value.
func (m *AskHistory) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.ID)
	wire.Fixed(c, &m.After)
	wire.Fixed(c, &m.Through)
	wire.Int(c, &m.Limit)
	wire.Int(c, &m.Only)
}

// Fields implements wire.Value.
func (m *History) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Bool(c, &m.Missing)
	wire.Bool(c, &m.Trimmed)
	wire.Fixed(c, &m.Through)
	wire.Bytes(c, &m.Commits)
}
