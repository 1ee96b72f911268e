package lsm

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// Merges leave one part in lastRoomPart of the disk, up to maxLastRoom, to the logs and to batches: journal/disk-room.md.
	lastRoomPart, maxLastRoom = 32, 256 << 20
	// One that gives back the room of a dropped table leaves only one part in freeingPart of that, or a full disk would stay full.
	freeingPart = 8
	// A merge may take one part in spareRoomPart of what is free for rows that snapshots still hold in its inputs.
	spareRoomPart = 8
	// roomPause is how long a merge waits for room before it looks again.
	roomPause = 250 * time.Millisecond
)

var (
	errNoRoom  = errors.New("the disk has no room for a merge")
	errStopped = errors.New("the merge was stopped")
)

// merge turns neighbouring runs into one, a table at a time. Each step moves some keys from the inputs to the output, which lies
// just behind them. So it needs little room, and a crash costs one step.
type merge struct {
	db        *DB
	ctx       context.Context
	inputs    []*standing
	output    *standing
	inputSize int64
	// final says that no older run is left, in which a deletion could hide anything.
	final  bool
	writer *tableWriter
	// deleted are the spans of the batches since the step began, which its table must lose too. DB.mu guards it.
	deleted [][]span

	// consumed are tables that it has finished with, and which may still take room.
	consumed []*table
	rested   time.Time
	// yields says that its turn has ended, and so must its table.
	yields bool
	// waited is how long it has waited for room.
	waited time.Duration
}

// beginMerge needs mu to be held.
func (db *DB) beginMerge(first, end int) *merge {
	m := &merge{db: db, ctx: context.Background(), output: &standing{merging: true}, final: end == len(db.current.runs), writer: db.newTableWriter(MergeWrites)}
	for _, r := range db.current.runs[first:end] {
		r.merging, m.inputs, m.inputSize = true, append(m.inputs, r.standing), m.inputSize+r.size
	}
	m.writer.beforeWrite, m.writer.eager = m.beforeWrite, m.inputSize > db.TableBytes/2
	m.writer.lasting = m.final || m.inputSize >= db.TableBytes/movedPart
	db.merges = append(db.merges, m)
	return m
}

// Compact merges all runs into one, and flushes. The room of what was deleted or overwritten is free once older snapshots are closed.
// It must have returned before Close. worked leaves out its waits for room, and for other merges.
func (db *DB) Compact(ctx context.Context) (worked time.Duration, err error) {
	db.compacting.Add(1)
	defer db.compacting.Add(-1)
	for ctx.Err() == nil {
		db.mu.Lock()
		runs := db.current.runs
		if !slices.ContainsFunc(runs, func(r *run) bool { return r.merging }) {
			m := db.beginMerge(0, len(runs))
			db.mu.Unlock()
			m.ctx = ctx
			began := time.Now()
			err = errors.Join(m.complete(), db.Flush())
			return max(time.Since(began)-m.waited, 0), err
		}
		db.mu.Unlock()
		db.sleep(roomPause / 10)
	}
	return 0, ctx.Err()
}

// complete takes all steps.
func (m *merge) complete() (err error) {
	for done := false; !done && err == nil; {
		if err = m.awaitTurn(); err == nil {
			err = m.awaitRoom()
		}
		if err == nil {
			done, err = m.pacedStep()
		}
		if errors.Is(err, errNoRoom) {
			err = m.pauseForRoom()
		}
	}
	m.end(err)
	return err
}

func (db *DB) stepInline() {
	for _, m := range slices.Clone(db.merges) {
		if done, err := m.step(); done || err != nil && !errors.Is(err, errNoRoom) {
			m.end(err)
		}
	}
}

// end lets other merges have the runs. After a failure they stay marked, since another would fail too.
func (m *merge) end(err error) {
	db, failed := m.db, err != nil && !errors.Is(err, errStopped)
	if failed {
		db.Report(err)
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, s := range append(m.inputs, m.output) {
		s.merging = failed
	}
	if err == nil && !m.sweeps() {
		m.passGarbageOn()
	}
	db.merges = slices.DeleteFunc(db.merges, func(other *merge) bool { return other == m })
	db.startMerges()
}

func (m *merge) reads(r *run) bool { return slices.Contains(m.inputs, r.standing) }

// step writes the next table, and takes its keys out of the inputs.
func (m *merge) step() (done bool, err error) {
	db := m.db
	db.mu.Lock()
	v := db.current
	v.refs.Add(1)
	m.deleted = nil
	db.mu.Unlock()
	defer v.release()

	inputs := slices.DeleteFunc(slices.Clone(v.runs), func(r *run) bool { return !m.reads(r) })
	if m.sweeps() {
		return m.sweep(inputs[0])
	}
	written, next, err := m.write(inputs, span{})
	if err != nil {
		return false, err
	}
	db.edit(func(runs []*run) []*run { return m.install(runs, written, next) }, nil)
	for _, r := range inputs {
		m.consume(r, span{nil, next})
	}
	m.consumed = slices.DeleteFunc(m.consumed, func(t *table) bool { return len(written) > 0 && t == written[0].table }) // It was moved.
	return next == nil, nil
}

// consume notes the tables of the slices that end within a span.
func (m *merge) consume(r *run, done span) {
	for _, s := range r.slices[r.find(done.start):] {
		if (done.end == nil || bytes.Compare(s.end, done.end) <= 0) && !slices.Contains(m.consumed, s.table) {
			m.consumed = append(m.consumed, s.table)
		}
	}
}

// write returns a table of the first entries in a span, if any are left, and the key that follows them, or nil. That is an input's own
// table if it can be moved.
func (m *merge) write(inputs []*run, within span) (written []slice, next []byte, err error) {
	m.rested, m.yields = time.Now(), false
	t, w := m.db.newTournament(inputs, within), m.writer
	more := t.settle(!m.final)
	if more && m.canMove(t) {
		s := t.winner.run.slices[t.winner.slice]
		s.start = bytes.Clone(t.winner.rows.key) // The output may have keys from where the slice used to begin.
		m.db.Counters.Moved.Add(uint64(s.size))
		return []slice{s}, s.end, nil
	}
	for borders := m.newBorders(len(inputs)); more && !w.full() && !m.yields && !borders.endTable(t); more = t.settle(!m.final) {
		e := &t.winner.rows.entry
		w.add(e, commonPrefix(w.rows.last, e.key))
		t.pass(w.rows.last)
	}
	if w.table == nil {
		return nil, nil, t.err
	}
	if more {
		next = bytes.Clone(t.winner.rows.key)
	}
	w.err = errors.Join(w.err, t.err)
	s, err := w.finish()
	m.db.Counters.Merged.Add(uint64(s.size))
	return []slice{s}, next, err
}

// surviving returns a version whose one run has what is left of a step's table. Releasing it discards the table, if no
// other run has it by then. The caller holds editing.
func (m *merge) surviving(written []slice) *version {
	added := newVersion([]*run{newRun(written, m.output)})
	for _, spans := range m.deleted {
		before := added
		added = newVersion([]*run{before.runs[0].without(spans)})
		before.release()
	}
	return added
}

// install returns the runs after a step. The caller holds editing.
func (m *merge) install(runs []*run, written []slice, next []byte) (after []*run) {
	added := m.surviving(written)
	defer added.release()

	var output []slice
	place := 0
	for _, r := range runs {
		switch {
		case r.standing == m.output:
			output = r.slices
		case !m.reads(r):
			after = append(after, r)
			continue
		case next != nil:
			after = append(after, r.without([]span{{[]byte{}, next}}))
		}
		place = len(after)
	}
	return slices.Insert(after, place, newRun(slices.Concat(output, added.runs[0].slices), m.output))
}

// awaitRoom waits while the manifest or snapshots hold much of what the merge has replaced. A snapshot that stays open
// for an hour would otherwise cost the whole store's room again.
func (m *merge) awaitRoom() error {
	for flushed := false; ; flushed = true {
		m.consumed = slices.DeleteFunc(m.consumed, func(t *table) bool { return t.removed.Load() })
		var held int64
		for _, t := range m.consumed {
			held += t.size
		}
		if held <= int64(len(m.inputs)+fanIn)*m.db.TableBytes {
			return nil
		}
		if !flushed {
			if err := m.db.Flush(); err != nil {
				return err
			}
		}
		if usage, err := m.db.FS.GetDiskUsage(m.db.Dir); err != nil || uint64(held) <= usage.AvailBytes/spareRoomPart {
			return nil
		}
		if err := m.pauseForRoom(); err != nil {
			return err
		}
	}
}

// beforeWrite gives up a table that is about to fill the disk. If it waited for room, as other writes do, it would
// keep the very room that it waits for.
func (m *merge) beforeWrite(bytes int) error {
	usage, err := m.db.FS.GetDiskUsage(m.db.Dir)
	last := min(usage.TotalBytes/lastRoomPart, maxLastRoom)
	lacks := func(room uint64) bool { return err == nil && usage.AvailBytes < uint64(bytes)+room }
	if lacks(last) && (lacks(last/freeingPart) || !m.frees()) {
		return errNoRoom
	}
	return m.rest()
}

// frees reports whether the inputs' files have much more than their rows. A merge's own steps leave up to a table's worth in each.
func (m *merge) frees() bool {
	m.db.mu.Lock()
	defer m.db.mu.Unlock()
	return slices.ContainsFunc(m.db.current.runs, func(r *run) bool { return m.reads(r) && r.fileSize-r.size > m.db.TableBytes+r.fileSize/wastedPart })
}

func (m *merge) pauseForRoom() error {
	m.waited += roomPause
	return m.wait(roomPause)
}

func (m *merge) wait(d time.Duration) error {
	if m.db.isClosing() || m.ctx.Err() != nil || !m.db.sleep(d) {
		return errStopped
	}
	return nil
}
