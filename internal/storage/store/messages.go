package store

import (
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[getRequest](10, transport.Normal)
	transport.Register[getReply](11, transport.Normal)
	transport.Register[scanRequest](12, transport.Pages)
	transport.Register[scanReply](13, transport.Pages)
	transport.Register[copyRequest](14, transport.Bulk)
	transport.Register[copyReply](15, transport.Bulk)
	transport.Register[pageNotice](16, transport.Normal)
	transport.Register[patchRequest](17, transport.Bulk)
	transport.Register[patch](18, transport.Bulk)
}

// getRequest asks for the keys that a Client's many transactions want from one store just now. IDs
// start at random, so that a reply to an earlier process matches nothing.
type getRequest struct {
	id    uint64
	reply actor.Part
	// at is the latest of the gets' timestamps. A probe has no gets, and names its sender's frontier.
	at   clock.Timestamp
	gets []get
}

// get is of a key, or else a short scan.
type get struct {
	key  keys.Key
	scan *Scan
	at   clock.Timestamp
}

type getReply struct {
	id      uint64
	results []result
	// behind is how long the request waited for the store's frontier.
	behind time.Duration
}

type result struct {
	refusal Refusal
	version clock.Timestamp
	value   []byte
	// page is the answer to a scan.
	page *Page
}

type scanRequest struct {
	id    uint64
	reply actor.Part
	at    clock.Timestamp
	scan  Scan
	// filter is that of a Read, or nil.
	filter []byte
	// program, if not nil, asks for a summary of the Part that has the scan's buckets, and from.
	program []byte
	from    keys.Key
	form    Form
}

type scanReply struct {
	id      uint64
	refusal Refusal
	page    Page
}

// pageNotice goes ahead of a large scanReply, which may take many seconds to cross between sites.
type pageNotice struct {
	id   uint64
	size int
}

// copyRequest asks for a bucket's rows from a key on, as of any timestamp from atLeast on.
type copyRequest struct {
	id      uint64
	bucket  keys.Bucket
	from    []byte
	atLeast clock.Timestamp
	// size is about how many bytes of them. More than maxChunkBytes come as a train of chunks.
	size int
	// to, if not nil, stands for the bucket's end.
	to []byte
}

func (m *copyRequest) rows() Range {
	if m.to != nil {
		return Range{m.from, m.to}
	}
	return Range{m.from, RangeOfBuckets(m.bucket, m.bucket).To}
}

type copyReply struct {
	id      uint64
	refusal Refusal
	at      clock.Timestamp
	rows    []recent.Row
	more    bool
	// next, if not 0, is the id under which the rows after these follow unasked. The sender draws it, since two
	// stores that are asked the same end their chunks at different keys.
	next uint64
}

// optional codes a value that may be nil, and reports whether it is there.
func optional[T any, P interface {
	*T
	wire.Value
}](c *wire.Codec, v *P) bool {
	present := *v != nil
	if wire.Bool(c, &present); c.Decoding() {
		if *v = nil; present {
			*v = new(T)
		}
	}
	if present {
		(*v).Fields(c)
	}
	return present
}

func (m *getRequest) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.reply)
	c.Require(m.reply < actor.Parts)
	wire.Fixed(c, &m.at)
	wire.Len(c, &m.gets)
	for i := range m.gets {
		if g := &m.gets[i]; !optional(c, &g.scan) {
			g.key.Fields(c)
		}
		wire.Fixed(c, &m.gets[i].at)
	}
}

func (m *getReply) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.behind)
	wire.Len(c, &m.results)
	for i := range m.results {
		wire.Int(c, &m.results[i].refusal)
		wire.Fixed(c, &m.results[i].version)
		wire.Bytes(c, &m.results[i].value)
		optional(c, &m.results[i].page)
	}
}

func (m *scanRequest) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.reply)
	c.Require(m.reply < actor.Parts)
	wire.Fixed(c, &m.at)
	m.scan.Fields(c)
	wire.Bytes(c, &m.filter)
	wire.Bytes(c, &m.program)
	wire.Bytes(c, &m.from)
	if c.Since(wire.Format12) {
		wire.Int(c, &m.form)
		c.Require(m.form < forms)
	}
}

func (m *scanReply) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.refusal)
	m.page.Fields(c)
}

func (m *pageNotice) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.size)
}

func (m *copyRequest) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.bucket)
	wire.Bytes(c, &m.from)
	wire.Fixed(c, &m.atLeast)
	wire.Int(c, &m.size)
	wire.Bytes(c, &m.to)
}

func (m *copyReply) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.refusal)
	wire.Fixed(c, &m.at)
	wire.Slice(c, &m.rows)
	wire.Bool(c, &m.more)
	wire.Int(c, &m.next)
	c.Require(len(m.rows) > 0 || !m.more)
}
