package monitor

import (
	"time"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// A question is small, and a cancel must get through to a node that is swamped. An answer may be
// large, and must never delay a commit.
func init() {
	transport.Register[question](90, transport.Urgent)
	transport.Register[answer](91, transport.Pages)
}

type topic uint8

const (
	listConnections topic = iota
	signalConnection
	listStatements
	resetStatements
	measureTables
)

type question struct {
	number uint64
	topic  topic
	// process is the connection to signal or to list. 0 lists all.
	process uint32
	signal  Signal
	// key has the statements to reset, or the user of the connection to signal.
	key     Key
	tables  []keys.Table
	buckets keys.Set
}

// Fields implements wire.Value.
func (q *question) Fields(c *wire.Codec) {
	wire.Fixed(c, &q.number)
	wire.Int(c, &q.topic)
	wire.Int(c, &q.process)
	wire.Int(c, &q.signal)
	q.key.Fields(c)
	wire.Each(c, &q.tables, wire.Int[keys.Table])
	q.buckets.Fields(c)
}

type answer struct {
	number      uint64
	connections []Activity
	rowLocks    []reservation.RowLock
	// partial says that rowLocks could not be had.
	partial    bool
	statements []Statement
	countedFor time.Duration
	evictions  int64
	// sizes has one for each table of the question, or none if the store could not be read.
	sizes []Size
}

// Fields implements wire.Value.
func (a *answer) Fields(c *wire.Codec) {
	wire.Fixed(c, &a.number)
	wire.Slice(c, &a.connections)
	a.queryFields(c)
	wire.Slice(c, &a.rowLocks)
	wire.Bool(c, &a.partial)
	wire.Slice(c, &a.statements)
	wire.Int(c, &a.countedFor)
	wire.Int(c, &a.evictions)
	wire.Slice(c, &a.sizes)
}

// queryFields gives each text once, since thousands of connections mostly run the same few. The later
// ones refer to the first.
func (a *answer) queryFields(c *wire.Codec) {
	firstWith := map[string]uint32{}
	for i := range a.connections {
		query := &a.connections[i].Query
		first, seen := firstWith[*query]
		if !seen {
			first, firstWith[*query] = uint32(i), uint32(i)
		}
		wire.Int(c, &first)
		c.Require(int(first) <= i)
		if int(first) >= i {
			wire.String(c, query)
		} else if c.Decoding() {
			*query = a.connections[first].Query
		}
	}
}
