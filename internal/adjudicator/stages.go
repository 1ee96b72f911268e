package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/storage/commitlog"
)

// A lone adjudicator checks a large transaction in bounded steps [R14]. Each piece is checked against the history as it comes,
// and its keys are kept. From then on every write is tried against those, and one that hits spoils the stage. So the last
// commit need only find its stage whole and unspoiled. Stages make nobody wait.

const (
	// A stage of which nothing has been heard for stageLife is abandoned. That is longer than any wait of its gateway.
	stageLife = 30 * time.Second
	// All open stages together have at most maxStagedKeys, in about eight bytes each.
	maxStages, maxStagedKeys = 1024, 100_000_000
	// sweptKeys are looked for in the table of rows at a time, which takes about half a millisecond.
	sweptKeys = 16 << 10
)

// stage is the keys of the pieces that a transaction has committed so far.
type stage struct {
	id staged.ID
	staged.Keys
	// first is the timestamp of its first piece.
	first  clock.Timestamp
	tables []keys.Table
	// pieces is as in a staged.Link.
	pieces int

	// The rest is a term's. spoiled says that another commit has written one of its keys.
	spoiled bool
	// rivals are the stages that have a key in common with it. The first to be linked spoils the others.
	rivals []staged.ID
	// heldAt is the last commit that had one of its rows locked.
	heldAt clock.Timestamp
	heard  time.Duration
	// room is reserved on the disks for its rows.
	room int64
	// taken is all that its pieces have been given, of the room that it has announced.
	taken, announced int64
}

// stages has those that are open, oldest first.
type stages struct {
	open []*stage
	// byTable spares the writes to other tables their test.
	byTable map[keys.Table][]*stage
	// admitted is what the pieces that were last checked have announced.
	admitted Announcement
	// writes is reused from one piece to the next.
	writes []keys.Write
}

func (ss *stages) find(id staged.ID) *stage {
	if i := slices.IndexFunc(ss.open, func(s *stage) bool { return s.id == id }); i >= 0 {
		return ss.open[i]
	}
	return nil
}

func (ss *stages) close(s *stage) {
	is := func(other *stage) bool { return other == s }
	ss.open = slices.DeleteFunc(ss.open, is)
	for _, table := range s.tables {
		if ss.byTable[table] = slices.DeleteFunc(ss.byTable[table], is); len(ss.byTable[table]) == 0 {
			delete(ss.byTable, table)
		}
	}
}

// decode returns the content of a piece, until the next call. It returns none if the piece is malformed.
func (ss *stages) decode(piece *keys.Write) []keys.Write {
	ss.writes, _ = staged.Piece(piece.Value).AppendAll(ss.writes[:0])
	return ss.writes
}

// idOf returns the stage of a commit that is not staged.Ordinary.
func idOf(writes []keys.Write) staged.ID { return staged.IDOf(writes[len(writes)-1].Key) }

// add takes a commit of pieces, and shows them to a table of rows. It returns their stage, and their digests.
func (ss *stages) add(c *commitlog.Commit, rows *rowtable.Table) (*stage, []*staged.Digest) {
	s := ss.find(idOf(c.Writes))
	if s == nil {
		s = &stage{id: idOf(c.Writes), first: c.Timestamp}
		ss.open = append(ss.open, s)
	}
	if ss.byTable == nil {
		ss.byTable = map[keys.Table][]*stage{}
	}
	before := len(s.Digests())
	for i := range c.Writes {
		if staged.IsFragment(c.Writes[i].Key) {
			s.pieces++
			continue
		}
		writes := ss.decode(&c.Writes[i])
		if len(writes) == 0 {
			continue // The stage then lacks a piece.
		}
		if table := writes[0].Key.Table(); !slices.Contains(ss.byTable[table], s) {
			s.tables, ss.byTable[table] = append(s.tables, table), append(ss.byTable[table], s)
		}
		s.Add(staged.NewDigest(writes))
		rows.Stage(writes)
		s.pieces++
	}
	rows.Advance(c.Timestamp)
	return s, s.Digests()[before:]
}

// spoil follows any commit but one of pieces.
func (ss *stages) spoil(writes []keys.Write) {
	for i := 0; i < len(writes) && len(ss.open) > 0; i++ {
		for _, s := range ss.byTable[writes[i].Key.Table()] {
			s.spoiled = s.spoiled || s.Has(writes[i].Key)
		}
	}
}

// noteLocks follows a commit that had some rows locked.
func (ss *stages) noteLocks(locks []lock.Lock, at clock.Timestamp) {
	for i := 0; i < len(locks) && len(ss.open) > 0; i++ {
		for _, s := range ss.byTable[locks[i].Table()] {
			if locks[i].Key == nil || s.Has(locks[i].Key) {
				s.heldAt = at
			}
		}
	}
}

func (ss *stages) isFull(begins bool) bool {
	count := 0
	for _, s := range ss.open {
		count += s.Len()
	}
	return count >= maxStagedKeys || begins && len(ss.open) >= maxStages
}

// checkStaged returns why a request may not commit for the sake of its stage, or 0.
func (t *term) checkStaged(x *txn) Ruling {
	role := staged.RoleOf(x.writes)
	if role == staged.Ordinary {
		return 0
	}
	s := t.stages.find(idOf(x.writes))
	switch {
	case idOf(x.writes).Epoch() != t.number || len(t.peers) > 1:
		return TooOld
	case role == staged.Stages && (t.stages.isFull(s == nil) || !t.admitsPieces(s, x)):
		return Busy
	case role == staged.Stages && (s == nil || !s.spoiled):
		return t.checkPieces(x)
	case s == nil:
		return Conflict
	case role == staged.Abandons:
		return 0
	}
	s.heard = t.env.Now()
	if s.spoiled || x.drewAt != 0 && s.heldAt > x.drewAt {
		return Conflict
	}
	if link := staged.LinkIn(x.writes); link == nil || link.ID != s.id || link.Pieces != s.pieces {
		return Conflict
	}
	return 0
}

func (t *term) checkPieces(x *txn) Ruling {
	for i := range x.writes {
		if staged.IsFragment(x.writes[i].Key) {
			continue
		}
		writes := t.stages.decode(&x.writes[i])
		if len(writes) == 0 {
			return Conflict
		}
		if t.drewBeforeHolderOf(x, writes) {
			return Conflict
		}
		switch t.history.CheckPiece(writes, x.checked) {
		case conflict.Conflict:
			return Conflict
		case conflict.TooOld:
			return TooOld
		}
	}
	return 0
}

// writesInTheWay returns a transaction's writes, and stand-ins for those of its stage that other clients have locked or reserved.
func (t *term) writesInTheWay(x *txn) []keys.Write {
	link := staged.LinkIn(x.writes)
	if link == nil {
		return x.writes
	}
	s, writes := t.stages.find(link.ID), slices.Clip(x.writes)
	for _, table := range link.Tables {
		if table.Changed == keys.NoColumns {
			table.Changed = keys.Whole // It only inserts.
		}
		t.queue.InForce(x.client, table.ID, func(l *lock.Lock) {
			key := l.Key
			if key == nil {
				key = s.Within(l.Span.Span)
			} else if !s.Has(key) {
				return
			}
			if key != nil {
				writes = append(writes, keys.Write{Key: key, Changed: table.Changed})
			}
		})
	}
	return writes
}

// recordPieces is all that follows a commit of pieces. Nobody reads those, so they are neither in the history nor among the rows.
func (t *term) recordPieces(c *commitlog.Commit) {
	s, added := t.stages.add(c, t.rows.Table)
	t.takeRoom(s, c.Writes)
	s.heard = t.env.Now()
	for _, piece := range added {
		for _, other := range t.stages.byTable[piece.First.Table()] {
			if other != s && !slices.Contains(s.rivals, other.id) && other.Meets(piece) {
				s.rivals, other.rivals = append(s.rivals, other.id), append(other.rivals, s.id)
			}
		}
	}
}

// endStage follows a commit that abandons a stage, or links it. It then tells all that must see every write of the stage's keys.
func (t *term) endStage(c *commitlog.Commit) {
	s, link := t.stages.find(idOf(c.Writes)), staged.LinkIn(c.Writes)
	t.releaseRoom(s, link != nil)
	if t.stages.close(s); link == nil {
		return
	}
	t.history.Link(link, &s.Keys, c.Timestamp)
	for _, other := range t.stages.open {
		other.spoiled = other.spoiled || slices.Contains(s.rivals, other.id)
	}
	for in := range t.rangeCache.byScope {
		if link.Writes(in.table, in.table) {
			t.rangeCache.drop(in, func(r *cachedRange) bool { return s.Within(r.span) != nil })
		}
	}
	t.rows.link(link, s)
}

// sweepStages abandons the stages whose gateways have fallen silent, so that the stores discard their pieces.
func (t *term) sweepStages(now time.Duration) {
	if t.rows != nil {
		t.rows.Sweep(t.RowLimits.SweptKeys)
	}
	if i := slices.IndexFunc(t.stages.open, func(s *stage) bool { return now > s.heard+stageLife }); i >= 0 {
		t.record(&commitlog.Commit{Writes: []keys.Write{staged.Abandon(t.stages.open[i].id)}}, nil, 0)
	}
}

// follow shows a table of rows the next commit of a log. It reports false if that links pieces which the table has missed.
func (r *resident) follow(c *commitlog.Commit, hashes []uint64, places []keys.Place) bool {
	role := staged.RoleOf(c.Writes)
	if role == staged.Stages {
		r.stages.add(c, r.Table)
		return true
	}
	if r.ApplyHashed(c.Writes, hashes, places, c.Timestamp); role == staged.Ordinary {
		return true
	}
	s := r.stages.find(idOf(c.Writes))
	if s == nil {
		return role == staged.Abandons
	}
	r.stages.close(s)
	if link := staged.LinkIn(c.Writes); link != nil {
		r.link(link, s)
		return link.Pieces == s.pieces
	}
	return true
}

// link shows the table a large commit. A filter that this costs is not to blame, so it is made again.
func (r *resident) link(link *staged.Link, s *stage) {
	for _, id := range r.Link(link, &s.Keys, s.first) {
		if p := r.passes[purpose{id, true}]; p != nil {
			p.spoil()
		}
	}
}

// tidy removes the void rows of so many keys, and forgets the stages that can no longer be linked.
func (r *resident) tidy(count int) {
	r.Sweep(count)
	for len(r.stages.open) > 0 && r.stages.open[0].id.Epoch() < r.epoch {
		r.stages.close(r.stages.open[0])
	}
}
