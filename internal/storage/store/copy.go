package store

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

const (
	copiesAtOnce = 16
	// copyPace is the pause after a refusal.
	copyPace = 100 * time.Millisecond

	copyTimeout = 5 * time.Second
)

// Copier fills the buckets that a store has begun to hold, from stores that have them.
//
// The store takes a new bucket's writes from the moment that it holds it. The copy supplies the
// rest, a chunk at a time, each from any store and as of any timestamp after that moment. The newer
// version of a row wins. So once the store's own frontier has passed the newest chunk, it is exact.
type Copier struct {
	env   actor.Env
	board *cluster.Board
	store *Store
	// active are the buckets being copied, in the order begun.
	active []*bucketCopy
	// filling is the store's count of fillings when they were begun.
	filling int
	budget  copyBudget
}

type bucketCopy struct {
	// request is the chunk that is wanted next. Its id is 0 until it has been asked for. A refusal leaves
	// the id, since another store's answer may only be late. awaited says that the last one asked has yet to reply.
	request copyRequest
	awaited bool
	// began is the frontier from which the store has had the bucket's writes, and newest the timestamp of the newest chunk.
	began, newest clock.Timestamp
	tried         []cluster.NodeID
	// due is when to ask, or to ask another.
	asked, due time.Duration
	// received counts the bytes since it asked.
	received int
	// writing counts the chunks that are being written. More are asked for beside one, but not beside two.
	writing int
	// ended says that the last chunk has come.
	ended    bool
	outvoted outvotedRows
}

// NewCopier returns a copier for the store.
func NewCopier(env actor.Env, board *cluster.Board, store *Store) *Copier {
	return &Copier{env: env, board: board, store: store}
}

// Flush starts copies and asks for chunks. It must be called after every change of the held buckets.
// It returns how long it can go without being called again.
func (c *Copier) Flush() time.Duration {
	c.askForPatches()
	if c.begin(); len(c.active) == 0 {
		c.budget = copyBudget{}
		return copyPace
	}
	if !c.board.Space.Load().HasRoomForChores() {
		return copyPace
	}
	now := c.env.Now()
	if !c.budget.allows(&c.board.Budget, now) {
		return c.budget.paidAt - now
	}
	for _, b := range c.active {
		if b.writing < 2 && !b.ended && now >= b.due {
			c.ask(b, now)
		}
	}
	return copyPace
}

// begin ends the copies that are no longer wanted, and starts others. Buckets that the site must borrow come first.
func (c *Copier) begin() {
	if c.filling != c.store.fillings {
		c.filling, c.active = c.store.fillings, nil
	}
	missing := c.store.Held().Without(c.store.complete)
	for bucket := range c.store.copied {
		missing.Remove(bucket)
	}
	c.active = slices.DeleteFunc(c.active, func(b *bucketCopy) bool { return !missing.Has(b.request.bucket) })
	for _, b := range c.active {
		missing.Remove(b.request.bucket)
	}
	if missing.Empty() || len(c.active) == copiesAtOnce {
		return
	}
	near := c.board.View.Load().NearBuckets()
	for _, buckets := range [...]keys.Set{missing.Without(near), missing.Intersect(near)} {
		for bucket := range buckets.Each() {
			if len(c.active) == copiesAtOnce {
				return
			}
			start, _ := bucketBounds(bucket)
			c.active = append(c.active, &bucketCopy{began: c.store.Frontier(), request: copyRequest{bucket: bucket, from: start, atLeast: c.store.Frontier()}})
		}
	}
}

// source returns the store to ask for the next chunk, or nil.
func (c *Copier) source(b *bucketCopy) *cluster.Peer {
	view, avoided := c.board.View.Load(), append(slices.Clip(b.tried), c.board.Self.Node)
	peer := holder(c.board, view, b.request.bucket, b.request.atLeast, avoided, "")
	// An Engine that cannot move its links gets slower with each, and the copy might never end.
	preferred := peer != nil && !peer.Status.Store.Damaged && c.store.written.links() > 2*maxReplayedLinks
	if !preferred && c.store.readable().Has(b.request.bucket) && !slices.Contains(b.tried, c.board.Self.Node) {
		return view.Self()
	}
	// Every commit passes through a lone adjudicator's machine, so that is spared if it can be.
	if logs := view.Epoch.Logs; peer != nil && len(logs) == 1 && peer.Process == logs[0].Adjudicator() {
		peer = cmp.Or(holder(c.board, view, b.request.bucket, b.request.atLeast, append(avoided, peer.Node), ""), peer)
	}
	return peer
}

func (c *Copier) ask(b *bucketCopy, now time.Duration) {
	peer := c.source(b)
	if peer == nil {
		b.tried, b.due = nil, now+copyPace
		return
	}
	if b.request.id == 0 {
		// Other stores are asked for the outvoted rows alone. They may have wrong ones too, and each copy of one is a vote for it [R13].
		b.outvoted.aim(&b.request, &c.store.quarantine)
	}
	// A chunk that is asked for again keeps its id, since the first answer may only be late.
	b.request.id, b.tried = cmp.Or(b.request.id, c.env.Rand().Uint64()|1), append(b.tried, peer.Node)
	b.asked, b.due, b.awaited = now, now+copyTimeout, true
	b.request.size, b.received = c.budget.requestSize(peer.RTT, len(c.active)), 0
	if b.outvoted.asked != nil {
		b.request.size = minChunkBytes // Most of its rows may be dropped.
	}
	// The others' rows in an outvoted range are those of a clear majority.
	if peer.Process != c.board.Self && !c.store.quarantine.has(b.request.from) {
		c.store.noteCopy(b.request.bucket)
	}
	request := b.request
	c.env.Send(peer.Node, actor.Frontier, &request)
}

// Handle reports whether the message was for the copier.
func (c *Copier) Handle(message any) bool {
	m, ok := message.(*copyReply)
	if !ok {
		return false
	}
	i := slices.IndexFunc(c.active, func(b *bucketCopy) bool { return b.request.id == m.id })
	// Chunks that were asked for later are queued behind this one. Asking again would lengthen the queue.
	for _, later := range c.active {
		if later.awaited && len(m.rows) > 0 && (i < 0 || later.asked >= c.active[i].asked) {
			later.due = c.env.Now() + copyTimeout
		}
	}
	if i < 0 || m.id == 0 {
		return true
	}
	b := c.active[i]
	b.awaited, b.due = false, b.asked+copyPace
	if m.refusal != Answered {
		if ownAlone := slices.Equal(b.tried, []cluster.NodeID{c.board.Self.Node}); ownAlone && m.refusal == Behind {
			b.tried = nil // The copy cannot end before this store has caught up.
		} else if ownAlone {
			b.due = 0 // That has cost the others nothing.
		} else if b.outvoted.asked != nil && m.refusal == NotHere {
			b.outvoted.singly, b.request.id = true, 0
		}
		return true
	}
	now, size := c.env.Now(), (&Page{Rows: m.rows}).Size()
	if size > 0 && !c.board.ReserveForChore(int64(size), now) {
		b.tried, b.due = nil, now+copyTimeout // The chunk is as good as lost.
		return true
	}
	b.request.id, b.received = 0, b.received+size
	c.budget.charge(size, now-b.asked, now)
	c.budget.noteAnswer(b.request.size, b.received, now-b.asked)
	if m.at < horizon(c.store.Frontier()) {
		// One of its rows may have been deleted since, and the tombstone that would outdo it is gone.
		b.request.atLeast = c.store.Frontier()
		return true
	}
	// A large commit is copied either as its pieces, which come first in a bucket, or as its rows. So no chunk may be older than the last.
	b.request.atLeast = max(b.request.atLeast, m.at)
	missed := func(row recent.Row) bool { return c.store.hasEnded(row) && staged.IDOf(row.Key).After() < b.began }
	if slices.ContainsFunc(m.rows, missed) {
		c.passEnded(b, m)
		return true
	}
	b.tried, b.newest, b.due, b.ended = nil, max(b.newest, m.at), now, !m.more && b.request.to == nil
	rows := m.rows
	if b.outvoted.asked != nil {
		rows = b.outvoted.take(&b.request, m)
	} else if m.more {
		b.request.from = successor(m.rows[len(m.rows)-1].Key)
		if m.next != 0 {
			b.request.id, b.due, b.awaited = m.next, now+copyTimeout, true
		}
	} else if !b.ended {
		b.request.from = b.request.to
	}
	c.write(b, &copyReply{rows: rows, more: !b.ended})
	return true
}

// passEnded takes a chunk that was read before this store linked or discarded some pieces which it lacked. It is too late for those,
// so the rows that follow them are asked for again, as of a timestamp at which they include the pieces' writes.
func (c *Copier) passEnded(b *bucketCopy, m *copyReply) {
	rows := m.rows
	for !isPiece(rows[len(rows)-1].Key) {
		rows = rows[:len(rows)-1]
	}
	b.tried, b.newest, b.due = nil, max(b.newest, m.at), 0
	b.request.from, b.request.atLeast = successor(rows[len(rows)-1].Key), max(m.at, c.store.Frontier())
	c.write(b, &copyReply{rows: rows, more: true})
}

// write has a chunk written. Writes end in order, so the end of the last chunk's is that of the copy. If one
// fails, later chunks have been asked for already, and the bucket is begun again.
func (c *Copier) write(b *bucketCopy, m *copyReply) {
	b.writing++
	rows, running, written := m.rows, c.store.running(), false
	if slices.ContainsFunc(rows, c.store.hasEnded) {
		rows = slices.DeleteFunc(slices.Clone(rows), c.store.hasEnded)
	}
	c.store.background(actor.StoreWrites, func() (err error) {
		written, err = c.store.filling().writeCopy(rows, running)
		return err
	}, func() {
		b.writing--
		i := slices.Index(c.active, b)
		if i < 0 || c.filling != c.store.fillings || written && m.more {
			return
		}
		if c.active = slices.Delete(c.active, i, i+1); written {
			c.store.copied[b.request.bucket] = b.newest
		}
	})
}

// askedChunk is a request that waits for the Engine to be brought up to date.
type askedChunk struct {
	*copyRequest
	by cluster.NodeID
}

// serveCopy sends a chunk from the Engine, after first bringing that up to date if need be.
func (s *Store) serveCopy(to cluster.NodeID, m *copyRequest) {
	switch c := (askedChunk{m, to}); {
	case !s.readable().Has(m.bucket):
		s.refuseChunk(c, NotHere)
	case s.Frontier() < m.atLeast:
		s.refuseChunk(c, Behind)
	default:
		s.asked = append(s.asked, c)
		s.prepareChunks()
	}
}

func (s *Store) refuseChunk(c askedChunk, why Refusal) {
	s.env.Send(c.by, actor.Frontier, &copyReply{id: c.id, refusal: why})
}

// prepareChunks serves the requests in batches, each of which cuts one layer at most. Nearly every request
// names a later timestamp than the last, and with a layer for each, all would queue for a slow disk.
func (s *Store) prepareChunks() {
	if s.preparing || len(s.asked) == 0 {
		return
	}
	batch := s.asked
	s.asked = nil
	if !s.Steady() {
		for _, c := range batch {
			s.refuseChunk(c, NotHere)
		}
		return
	}
	if slices.ContainsFunc(batch, func(c askedChunk) bool { return s.open().start < c.atLeast }) {
		s.cut(s.Frontier(), s.Held())
	}
	s.preparing = true
	// This empty job waits its turn behind the layers that are being written.
	s.background(actor.StoreWrites, func() error { return nil }, func() {
		for _, c := range batch {
			s.sendChunk(c)
		}
		s.preparing = false
		s.prepareChunks()
	})
}

// newestBase has all layers that have been written.
func (s *Store) newestBase() *base {
	newest := len(s.layers) - 1
	for s.layers[newest].base == nil {
		newest--
	}
	return s.layers[newest].base
}

func (s *Store) sendChunk(c askedChunk) {
	b := s.newestBase()
	if !b.complete.Has(c.bucket) || b.at < c.atLeast {
		s.refuseChunk(c, NotHere)
		return
	}
	b.refs.Add(1)
	size, rest := min(max(c.size, minChunkBytes), maxChunkBytes), *c.copyRequest
	if rest.id, rest.size = 0, min(c.size, maxInFlight)-size; rest.size >= minChunkBytes {
		rest.id = s.env.Rand().Uint64() | 1
	}
	goesOn := false
	s.background(actor.Reads, func() error {
		reply, err := readChunk(b, c.bucket, c.rows(), size)
		if s.fail(err); err != nil && len(reply.rows) == 0 {
			reply.refusal = NotHere
		}
		s.quarantine.trim(reply, c.rows(), func(table keys.Table) bool { return isQueued(b, table) })
		if goesOn = rest.id != 0 && err == nil && reply.refusal == Answered && reply.more; goesOn {
			reply.next, rest.from, rest.atLeast = rest.id, successor(reply.rows[len(reply.rows)-1].Key), reply.at
		}
		reply.id = c.id
		s.env.Send(c.by, actor.Frontier, reply)
		return nil
	}, func() {
		if b.release(); goesOn {
			s.serveCopy(c.by, &rest)
		}
	})
}

// readChunk returns the rows before any damage that it meets. Those may be bad in every other store.
// It leaves out dropped tables, since the store that gets them would not know to delete them. It has the writes of linked pieces in place of those.
func readChunk(b *base, bucket keys.Bucket, asked Range, size int) (*copyReply, error) {
	reply := &copyReply{at: b.at}
	it, err := b.Iterate(asked.From, asked.To)
	if err != nil {
		return reply, err
	}
	parts := b.staging.withoutPieces(bucket, asked)
	seek := func(from keys.Key) bool {
		for ; len(parts) > 0 && it.Error() == nil; parts = parts[1:] {
			if bytes.Compare(parts[0].From, from) < 0 {
				parts[0].From = from
			}
			if parts[0].Empty() {
				continue
			}
			if it.SetBounds(parts[0].From, parts[0].To); it.First() {
				return true
			}
		}
		return false
	}
	var copies recent.Arena
	var live keys.Table
	for reply.more = seek(asked.From); reply.more && copies.Size() < size; {
		if key := keys.Key(it.Key()); len(key) >= keys.HeaderLen && key.Table() != live {
			if live = key.Table(); isQueued(b, live) {
				reply.more = seek(partitionKey(bucket, live+1, nil))
				continue
			}
		}
		row := parseRow(copies.Copy(it.Key()), copies.Copy(it.Value()))
		if it.Error() != nil {
			break
		}
		reply.rows, reply.more = append(reply.rows, row), it.Next() || seek(parts[0].To)
	}
	if err = it.Close(); err != nil {
		reply.more = len(reply.rows) > 0
	}
	return reply, err
}
