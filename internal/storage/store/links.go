package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
)

// The pieces of a large commit come as ordinary rows, and its link then makes their writes exist, all at one timestamp [R14].
// The link ends a layer, and is listed in the next checkpoint. Snapshots lay the pieces of listed links over their rows
// (overlay.go), so a link costs the same whatever its size. Meanwhile the writer moves the writes to their own keys, a bounded
// step at a time, and takes the link off the list when no piece is left.

const (
	// movedAtOnce is how many bytes of pieces one step moves, which keeps the next layer waiting for a few tens of milliseconds.
	movedAtOnce = 4 << 20
	// A store that has maxLinks to move takes no more commits, since each of them makes reads slower.
	maxLinks = 256
	// A replay waits at maxReplayedLinks, which is a little more than gateways let a store that serves have.
	maxReplayedLinks = 32
	// A damaged Engine moves all but keptByDamaged links. It is soon replaced, and reads through so few cost little.
	keptByDamaged = 8
	// No more than keptForRoom links wait for room on the disk. Gateways slow everybody's large commits for a store that has many.
	keptForRoom = 16
)

// link is a large commit that may still have pieces.
type link struct {
	staged.Link
	at clock.Timestamp
	// complete is the buckets that the store has had since then. Of the others it may have only some pieces, and their copies bring the rest as rows.
	complete keys.Set
	// filter is kept only in memory.
	filter linkFilter
	// next is the first bucket that this process has yet to move. resume, if not nil, is the key from which pieces of it are left.
	next   int
	resume []byte
}

func (l *link) fragmentsIn(stored Snapshot) staged.Fragments {
	return func(bucket keys.Bucket, number int) ([]byte, error) {
		value, err := stored.Get(l.ID.FragmentKey(bucket, number))
		if value == nil && err == nil && !l.complete.Has(bucket) {
			return nil, staged.ErrNotNeeded
		}
		return parseRow(nil, value).Value, err
	}
}

// pieceAt returns the piece at which an iterator stands.
func pieceAt(it Iterator) staged.Piece { return parseRow(nil, it.Value()).Value }

// staging is what a checkpoint says of pieces.
type staging struct {
	// links are oldest first.
	links []link
	// oldest is at or below the epoch of every piece in the Engine, and newest at or above. They are 0 if there is none.
	oldest, newest cluster.EpochNumber
}

func (g *staging) Fields(c *wire.Codec) {
	wire.Each(c, &g.links, func(c *wire.Codec, l *link) {
		l.Link.Fields(c)
		wire.Fixed(c, &l.at)
		l.complete.Fields(c)
	})
	wire.Int(c, &g.oldest)
	wire.Int(c, &g.newest)
}

// copyOf returns a copy that later changes leave alone. nil stands for the zero value.
func copyOf(g *staging) staging {
	if g == nil {
		return staging{}
	}
	return staging{slices.Clone(g.links), g.oldest, g.newest}
}

// frozen returns the staging for a checkpoint.
func (g *staging) frozen() *staging {
	if len(g.links) == 0 && g.newest == 0 {
		return nil
	}
	return new(copyOf(g))
}

// withoutPieces returns, in order, the parts of a range in one bucket that lie around the pieces of links.
func (g *staging) withoutPieces(bucket keys.Bucket, r Range) (parts []Range) {
	links := copyOf(g).links
	slices.SortFunc(links, func(a, b link) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for _, l := range links {
		prefix := l.ID.Prefix(bucket)
		if end := keys.PrefixEnd(prefix); r.overlaps(Range{prefix, end}) {
			parts, r.From = append(parts, Range{r.From, prefix}), end
		}
	}
	return append(parts, r)
}

func (g *staging) notePiece(key keys.Key) {
	epoch := staged.IDOf(key).Epoch()
	g.oldest, g.newest = min(cmp.Or(g.oldest, epoch), epoch), max(g.newest, epoch)
}

// follow adds to a layer's batch what its links, its abandoned stages and the end of an epoch call for.
func (g *staging) follow(batch Batch, l *layer, p *checkpoint, filter linkFilter) {
	if l.link != nil {
		g.links = append(g.links, link{Link: l.link.Link, at: l.link.at, complete: p.complete, filter: filter})
	}
	for i := range g.links {
		g.links[i].complete = g.links[i].complete.Intersect(p.complete)
	}
	// The rows of a dropped table are discarded only once, so none may be moved there afterwards.
	for i := 0; i < len(g.links) && len(l.dropped) > 0; i++ {
		g.links[i].Tables = slices.DeleteFunc(slices.Clone(g.links[i].Tables), func(t staged.Table) bool { return slices.Contains(l.dropped, t.ID) })
	}
	for _, id := range l.abandoned {
		for bucket := range l.held.Each() {
			batch.DeleteRange(id.Prefix(bucket), keys.PrefixEnd(id.Prefix(bucket)))
		}
	}
	epoch := p.epoch
	if len(g.links) > 0 {
		epoch = min(epoch, g.links[0].ID.Epoch())
	}
	if g.oldest == 0 || g.oldest >= epoch {
		return
	}
	for bucket := range l.held.Each() {
		batch.DeleteRange(staged.ID{}.Prefix(bucket), staged.NewID(epoch, 0, 0).Prefix(bucket))
	}
	if g.oldest = epoch; g.newest < epoch {
		g.oldest, g.newest = 0, 0
	}
}

// stageWatch is what the core knows of stages.
type stageWatch struct {
	// recent has those that are open, and those that have ended since any chunk of a copy that may still be taken was read.
	recent map[staged.ID]stageEnd
	// after is what StagedAfter returns, as of the last sweep.
	after clock.Timestamp
	sweep actor.Every
	// moving says that a step is under way. idle says that the last one found nothing left to move.
	moving, idle bool
	slowly       bool
	// lacksRoom says that a step could fill the disk, and can wait.
	lacksRoom bool
	// copiedElsewhere says that sound stores have all of a damaged Engine's buckets. Otherwise it keeps its pieces, which others may need as patches.
	copiedElsewhere bool
}

// stageEnd is zero for a stage that is open.
type stageEnd struct {
	at     clock.Timestamp
	linked bool
}

// MoveSlowly is for the simulator, whose large commits are so small that no read would meet one that is half moved.
func (s *Store) MoveSlowly() { s.stages.slowly = true }

// noteStage follows a commit that is not staged.Ordinary, in the open layer.
func (s *Store) noteStage(ts clock.Timestamp, writes []keys.Write) {
	l, id := s.open(), staged.IDOf(writes[len(writes)-1].Key)
	l.staged = true
	switch staged.RoleOf(writes) {
	case staged.Stages:
		if _, known := s.stages.recent[id]; !known {
			s.stages.recent[id] = stageEnd{}
		}
	case staged.Abandons:
		l.abandoned, s.stages.recent[id] = append(l.abandoned, id), stageEnd{at: ts}
	case staged.Links:
		l.link, s.stages.recent[id] = &link{Link: *staged.LinkIn(writes), at: ts}, stageEnd{ts, true}
	}
}

// hasEnded reports whether a row is a piece of a stage that this store has linked or discarded already.
func (s *Store) hasEnded(row recent.Row) bool {
	if !isPiece(row.Key) {
		return false
	}
	id := staged.IDOf(row.Key)
	return s.stages.recent[id].at != 0 || id.Epoch() < s.epoch
}

func isPiece(key keys.Key) bool { return len(key) >= keys.HeaderLen && key.Table() == keys.PieceTable }

// linkGrace is how long after a large commit the logs keep its pieces, for those who follow the change feed.
const linkGrace = time.Minute

// StagedAfter returns a timestamp below the pieces of all stages that are open, have just been linked, or have yet to be moved.
func (s *Store) StagedAfter() clock.Timestamp { return s.stages.after }

// tendStages forgets old stages, and sees to it that links are being moved.
func (s *Store) tendStages(view *cluster.View, now time.Duration) {
	s.stages.lacksRoom = shortOfRoom(view) && !view.Self().Status.Space.HasRoomForChores() && s.written.links() <= keptForRoom
	s.stages.copiedElsewhere = s.condition == damaged && s.salvage.Without(soundBuckets(view)).Empty()
	if w := &s.stages; w.sweep.Due(now, time.Second) {
		w.after = cluster.Never
		for _, l := range copyOf(s.written.staging).links {
			w.after = min(w.after, l.ID.After())
		}
		for id, end := range w.recent {
			switch open := end.at == 0; {
			case open && id.Epoch() < s.epoch, max(end.at, id.After().Add(tombstoneAge)) < horizon(s.Frontier()):
				delete(w.recent, id)
			case open, end.linked && s.Frontier().Sub(end.at) < linkGrace+end.at.Sub(id.After()):
				w.after = min(w.after, id.After())
			}
		}
	}
	s.moveLinks()
}

// soundBuckets returns those that some other node's sound store has on disk.
func soundBuckets(view *cluster.View) (buckets keys.Set) {
	for i := 1; i < len(view.Peers); i++ {
		if p := &view.Peers[i]; p.Alive {
			buckets = buckets.Union(p.Status.Store.Durable)
		}
	}
	return buckets
}

// HasManyLinks reports whether a replay should wait for links to be moved. It gets through them much faster than they are
// moved, and the node would begin to serve with reads that take seconds.
func (s *Store) HasManyLinks() bool {
	if !s.Steady() || s.condition != sound {
		return false
	}
	links := s.written.links()
	for i := len(s.layers) - 1; s.layers[i].base == nil; i-- {
		if s.layers[i-1].link != nil {
			links++
		}
	}
	return links >= maxReplayedLinks
}

// moveLinks has the next step taken, and then the one after it. Layers are written in between.
func (s *Store) moveLinks() {
	w := &s.stages
	if w.moving || w.idle || w.lacksRoom || !s.Steady() {
		return
	}
	w.moving, w.idle = true, true
	running, limit, more := s.running(), movedAtOnce, false
	if w.slowly && s.written.links() < maxLinks/16 {
		limit = 1
	}
	alsoDamaged := s.condition == damaged && w.copiedElsewhere
	s.background(actor.StoreWrites, func() (err error) {
		if filling := s.filling(); filling.damage.Load() == nil {
			more, err = filling.move(limit, 0, running)
		}
		if alsoDamaged && err == nil {
			var moreDamaged bool
			moreDamaged, err = s.writer.move(limit, keptByDamaged, running)
			more = more || moreDamaged
		}
		return err
	}, func() {
		if w.moving, w.idle = false, w.idle && !more; limit == movedAtOnce {
			s.moveLinks()
		}
	})
}

// findFor is find for a read of the tables from first through last. That is Behind until each link to one of them has been written.
func (s *Store) findFor(at clock.Timestamp, buckets keys.Set, first, last keys.Table) ([]*layer, Refusal) {
	layers, refusal := s.find(at, buckets)
	for i := range len(layers) - 1 {
		if l := layers[i].link; l != nil && l.Writes(first, last) {
			return nil, Behind
		}
	}
	return layers, refusal
}

// isStuckAtLink reports whether a link has waited for the disk for longer than a read would. A read had then better ask another store at once.
func (s *Store) isStuckAtLink() bool {
	for i := len(s.layers) - 1; s.layers[i].base == nil; i-- {
		if l := s.layers[i-1]; l.link != nil && s.env.Now() > l.closed+maxParked {
			return true
		}
	}
	return false
}

// isBehind reports whether such a read would be refused for that.
func (s *Store) isBehind(at clock.Timestamp, first, last keys.Table) bool {
	_, refusal := s.findFor(at, keys.Set{}, first, last)
	return refusal == Behind
}

func (s *Store) isBehindForScan(q *Scan, at clock.Timestamp) bool {
	behind := func(table keys.Table) bool { return s.isBehind(at, table, table) }
	return behind(q.Span.Table) || slices.ContainsFunc(q.Then, behind)
}

// isBehindFor is isBehind for a batch of gets.
func (s *Store) isBehindFor(m *getRequest) bool {
	return m.at > s.Frontier() || s.open().base == nil && s.isBehind(m.at, 0, noTable) && slices.ContainsFunc(m.gets, func(g get) bool {
		if g.scan != nil {
			return s.isBehindForScan(g.scan, g.at)
		}
		return s.isBehind(g.at, g.key.Table(), g.key.Table())
	})
}

// move moves about so many bytes of pieces, oldest first, until so many links are left. It reports whether there is more to do.
func (w *writer) move(limit, left int, running time.Duration) (more bool, err error) {
	for ; len(w.staging.links) > left && !w.stuck && err == nil; limit, err = w.moveOldest(limit, running) {
		if limit <= 0 {
			return true, nil
		}
	}
	return false, err
}

func (w *writer) moveOldest(limit int, running time.Duration) (left int, _ error) {
	snapshot := w.engine.Snapshot()
	defer snapshot.Close()
	m := mover{writer: w, link: w.staging.links[0], batch: w.engine.NewBatch(), left: limit, running: running}
	if w.damage.Load() != nil {
		m.damaged = snapshot
	}
	if err := m.step(snapshot); err != nil {
		w.noteDamage(err)
		w.stuck = m.damaged != nil
		return 0, nil
	}
	if w.staging.links[0] = m.link; m.next == keys.Buckets {
		w.staging.links = slices.Delete(w.staging.links, 0, 1)
	}
	return m.left, m.batch.Commit()
}

// mover is one step of moving a link. A bucket's pieces are all deleted with the move of the last, so a store that has one can give any as a patch.
type mover struct {
	*writer
	link
	batch        Batch
	left         int
	running      time.Duration
	pieces, rows Iterator
	writes       []keys.Write
	fragments    staged.Fragments
	// damaged is the step's snapshot, if the Engine is known to be damaged.
	damaged Snapshot
}

func (m *mover) step(snapshot Snapshot) (err error) {
	m.fragments = m.fragmentsIn(snapshot)
	nowhere := m.ID.Prefix(0)
	if m.pieces, err = snapshot.Iterate(nowhere, successor(nowhere)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.pieces.Close()) }()
	if m.rows, err = snapshot.Iterate(nowhere, successor(nowhere)); err != nil {
		return err
	}
	for m.next < keys.Buckets && m.left > 0 && err == nil {
		err = m.moveBucket(keys.Bucket(m.next))
	}
	return errors.Join(err, m.rows.Close())
}

func (m *mover) moveBucket(bucket keys.Bucket) error {
	first, _ := bucketBounds(bucket)
	prefix, start := m.ID.Prefix(bucket), m.ID.PieceKey(first)
	if m.resume != nil {
		start = m.resume
	}
	m.pieces.SetBounds(start, keys.PrefixEnd(prefix))
	ok := m.pieces.First()
	for ; ok && m.left > 0; ok = m.pieces.Next() {
		if err := m.movePiece(pieceAt(m.pieces)); err != nil {
			return err
		}
		m.resume = successor(m.pieces.Key())
	}
	if !ok && m.resume != nil {
		m.batch.DeleteRange(prefix, m.resume)
	}
	if !ok {
		m.next, m.resume = m.next+1, nil
	}
	return m.pieces.Error()
}

// movePiece sets the rows of a piece, but for those that have been written again since.
func (m *mover) movePiece(piece staged.Piece) (err error) {
	m.left -= len(piece) / 2
	if m.writes, err = piece.AppendWrites(m.writes[:0], m.fragments); err != nil || len(m.writes) == 0 {
		return err
	}
	// The keys of OldRowTable are for the logs' readers. As tombstones they would take as much room again as the commit's rows.
	if table := m.writes[0].Key.Table(); !m.Writes(table, table) || table == keys.OldRowTable {
		return nil
	}
	if m.damaged != nil {
		return m.moveAroundDamage()
	}
	const seekAfter = 16 // steps, which cost about as much as a seek
	end := successor(m.writes[len(m.writes)-1].Key)
	m.rows.SetBounds(m.writes[0].Key, end)
	ok := m.rows.First()
	for _, w := range m.writes {
		m.left -= w.EncodedSize() / 2 // The piece may not have the value itself.
		suspect := m.overwrites.suspects(w.Key, m.at)
		for steps := 0; suspect && ok && bytes.Compare(m.rows.Key(), w.Key) < 0; steps++ {
			if steps < seekAfter || m.rows.Error() != nil {
				ok = m.rows.Next()
			} else {
				m.rows.SetBounds(w.Key, end)
				ok = m.rows.First()
			}
		}
		if !suspect || !ok || !bytes.Equal(m.rows.Key(), w.Key) || parseRow(nil, m.rows.Value()).Version < m.at {
			m.set(m.batch, recent.Row{Key: w.Key, Version: m.at, Value: w.Value}, m.running)
		}
	}
	return m.rows.Error()
}

// moveAroundDamage is the rest of movePiece for a damaged Engine. An iterator reads every run, and so meets any bad block among
// the rows' old versions. A look-up ends at the newest version.
func (m *mover) moveAroundDamage() error {
	for _, w := range m.writes {
		m.left -= w.EncodedSize() / 2
		if m.overwrites.suspects(w.Key, m.at) {
			value, err := m.damaged.Get(w.Key)
			if err != nil {
				return err
			}
			if parseRow(nil, value).Version >= m.at {
				continue
			}
		}
		m.set(m.batch, recent.Row{Key: w.Key, Version: m.at, Value: w.Value}, m.running)
	}
	return nil
}
