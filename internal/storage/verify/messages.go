package verify

import (
	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[sumRequest](100, transport.Normal)
	transport.Register[sumReply](101, transport.Bulk)
	transport.Register[Outvoted](102, transport.Normal)
	transport.Register[CheckMemory](103, transport.Normal)
	transport.Register[MemoryChecked](104, transport.Bulk)
	transport.Register[progress](105, transport.Normal)
}

// Sum stands for a row's value.
type Sum uint64

// Absent is the Sum of a key that has no row, and of nothing else.
const Absent Sum = 0

// SumOf returns the Sum of a value, which is nil if there is no row.
func SumOf(value []byte) Sum {
	if value == nil {
		return Absent
	}
	return Sum(xxhash.Sum64(value) | 1)
}

// Entry is what one copy has for a key.
type Entry struct {
	Key keys.Key
	Sum Sum
}

// Fields implements wire.Value.
func (e *Entry) Fields(c *wire.Codec) {
	e.Key.Fields(c)
	wire.Fixed(c, &e.Sum)
}

// sumRequest asks a store for a digest of the first rows of a range, or with list for their entries.
type sumRequest struct {
	id     uint64
	rows   store.Range
	at     clock.Timestamp
	budget int
	// namesAfter leaves out older names, which some stores have forgotten.
	namesAfter clock.Timestamp
	list       bool
}

func (m *sumRequest) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	m.rows.Fields(c)
	wire.Fixed(c, &m.at)
	wire.Int(c, &m.budget)
	wire.Fixed(c, &m.namesAfter)
	wire.Bool(c, &m.list)
}

type sumReply struct {
	id      uint64
	refusal store.Refusal
	// end is how far the store has got.
	end     keys.Key
	count   int
	digest  uint64
	entries []Entry
	// unproven is as in store.Store.Unproven.
	unproven keys.Set
}

func (m *sumReply) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.refusal)
	m.end.Fields(c)
	wire.Int(c, &m.count)
	wire.Fixed(c, &m.digest)
	wire.Slice(c, &m.entries)
	if c.Since(wire.Format10) {
		m.unproven.Fields(c)
	}
}

// Outvoted tells a process that its copy was wrong as of a timestamp: at its frontier's core the store, and at its
// adjudicator's the table of rows.
type Outvoted struct {
	Boot   cluster.Boot
	At     clock.Timestamp
	Ranges []store.Range
}

// Fields implements wire.Value.
func (m *Outvoted) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.Boot)
	wire.Fixed(c, &m.At)
	wire.Slice(c, &m.Ranges)
}

// Place is how far the check of a table of rows has come. Its pages come first, and then its filters.
type Place struct {
	// The check is of one Share of so many Shares of the pages and the buckets, or with no Shares of all.
	Share, Shares int
	// Page counts the share's pages.
	Page int
	// Table is 0 until the pages are done. Its keys go on at Start.
	Table keys.Table
	Start []byte
}

// Fields implements wire.Value.
func (p *Place) Fields(c *wire.Codec) {
	wire.Int(c, &p.Share)
	wire.Int(c, &p.Shares)
	wire.Int(c, &p.Page)
	wire.Int(c, &p.Table)
	wire.Bytes(c, &p.Start)
	c.Require(p.Page >= 0 && p.Share >= 0)
}

func (p *Place) inFilters() bool { return p.Table != 0 }

// PageNumber returns the next page's number in the whole table.
func (p *Place) PageNumber() int { return p.Page*max(p.Shares, 1) + p.Share }

// Buckets returns those of the share.
func (p *Place) Buckets() (buckets keys.Set) {
	for b := p.Share; b < keys.Buckets; b += max(p.Shares, 1) {
		buckets.Add(keys.Bucket(b))
	}
	return buckets
}

// CheckMemory asks an adjudicator's core to hold the next part of its table of rows against the nearest stores.
type CheckMemory struct {
	ID    uint64
	Place Place
}

// Fields implements wire.Value.
func (m *CheckMemory) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	m.Place.Fields(c)
}

// MemoryChecked is the answer, for the frontier's core.
type MemoryChecked struct {
	ID uint64
	// Failed says that the stores could not be read, and Ended that nothing is left to check.
	Failed, Ended bool
	Next          Place
	Count         int
	// Suspects are some of the table's entries that a store contradicts, as of At. Either may be the wrong one.
	At       clock.Timestamp
	Suspects []Entry
}

// Fields implements wire.Value.
func (m *MemoryChecked) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ID)
	wire.Flags(c, &m.Failed, &m.Ended)
	m.Next.Fields(c)
	wire.Int(c, &m.Count)
	wire.Fixed(c, &m.At)
	wire.Slice(c, &m.Suspects)
}

// progress is how far the comparison in the background has come. Every node keeps it, so that any can go on.
type progress struct {
	// steps only rises. Of two, the one with more is believed.
	steps uint64
	position
	// began is when this pass did, or 0 between passes. whole is that of the last one to reach every copy, and ended the end of the last.
	began, whole, ended clock.Timestamp
	// missed says that this pass has gone on without some copy.
	missed bool
	// disputed counts the rows with no majority in this pass, and disputedBefore those that earlier ones have left.
	disputed, disputedBefore int
}

func (p *progress) Fields(c *wire.Codec) {
	wire.Int(c, &p.steps)
	p.rows.Fields(c)
	wire.Each(c, &p.memories, wire.String[cluster.NodeID])
	p.place.Fields(c)
	wire.Fixed(c, &p.began)
	wire.Fixed(c, &p.whole)
	wire.Fixed(c, &p.ended)
	wire.Bool(c, &p.missed)
	wire.Int(c, &p.disputed)
	wire.Int(c, &p.disputedBefore)
}
