package sim

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/lsm"
	"tidewater/internal/storage/store"
)

// One process in shadowEvery has its engine shadowed.
const shadowEvery = 4

// shadowed is an engine whose batches also go to the real sorted runs, with tables so small that merges take many steps. Each read
// is made in both, and must agree. Faults strike the engine alone, which knows exactly which rows they may cost. But the runs
// lose power after each flush, which may cost none.
type shadowed struct {
	*engine
	db   *lsm.DB
	disk *vfs.MemFS
	// rows is the engine's version that db has.
	rows     table
	machine  *machine
	censuses atomic.Bool
}

// openEngine returns the engine for a new process.
func (m *machine) openEngine(boot cluster.Boot) (store.Engine, error) {
	if boot>>8%shadowEvery != 0 {
		return &m.disk.engine, nil
	}
	return &shadowed{engine: &m.disk.engine, machine: m}, nil
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// follow fills the runs anew if the engine has other rows, as after a start or a replacement.
func (s *shadowed) follow() {
	rows := s.newest()
	if s.db != nil && len(rows) == len(s.rows) && (len(rows) == 0 || &rows[0] == &s.rows[0]) {
		return
	}
	mustSucceed(s.open(vfs.NewCrashableMem()))
	b := s.db.NewBatch()
	for _, row := range rows {
		b.Set(row.key, row.value)
	}
	mustSucceed(b.Commit())
	s.rows = rows
}

func (s *shadowed) open(disk *vfs.MemFS) error {
	db, err := lsm.Open(lsm.Options{FS: disk, Dir: "store", CacheBytes: 64 << 10, TableBytes: 1 << 10, Prefix: store.PrefixOf, Report: mustSucceed, Censuses: &s.censuses, Inline: true})
	if err == nil {
		s.db, s.disk = db, disk
	}
	return err
}

func (s *shadowed) SetFormat(f wire.Format) { s.censuses.Store(f >= wire.Format12) }

func (s *shadowed) Flush() error {
	s.follow()
	mustSucceed(s.db.Flush())
	if err := s.open(s.disk.CrashClone(vfs.CrashCloneCfg{})); err != nil {
		s.machine.fail("durability", "the sorted runs of %s do not outlast a power loss: %v", s.machine.id, err)
	}
	return s.engine.Flush()
}

func (s *shadowed) NewBatch() store.Batch {
	s.follow()
	return shadowedBatch{s, [...]store.Batch{s.engine.NewBatch(), s.db.NewBatch()}}
}

func (s *shadowed) Snapshot() store.Snapshot {
	s.follow()
	return shadowedSnapshot{s.engine.Snapshot(), s.db.Snapshot()}
}

type shadowedBatch struct {
	engine *shadowed
	both   [2]store.Batch
}

func (b shadowedBatch) Set(key, value []byte) {
	for _, each := range b.both {
		each.Set(key, value)
	}
}

func (b shadowedBatch) Delete(key []byte) {
	for _, each := range b.both {
		each.Delete(key)
	}
}

func (b shadowedBatch) DeleteRange(start, end []byte) {
	for _, each := range b.both {
		each.DeleteRange(start, end)
	}
}

func (b shadowedBatch) Commit() error {
	for _, each := range b.both {
		mustSucceed(each.Commit())
	}
	b.engine.rows = b.engine.newest()
	return nil
}

type shadowedSnapshot struct {
	store.Snapshot
	shadow *lsm.Snapshot
}

func (s shadowedSnapshot) Close() error { return s.shadow.Close() }

func (s shadowedSnapshot) Get(key []byte) ([]byte, error) {
	want, err := s.Snapshot.Get(key)
	if got, shadowErr := s.shadow.Get(key); shadowErr != nil || err == nil && !bytes.Equal(got, want) {
		panic(fmt.Sprintf("the sorted runs have %x for %x (%v), and not %x", got, key, shadowErr, want))
	}
	return want, err
}

func (s shadowedSnapshot) Iterate(start, end []byte) (store.Iterator, error) {
	it, err := s.Snapshot.Iterate(start, end)
	if err != nil {
		return nil, err
	}
	return shadowedIterator{it, s.shadow.Iterate(start, end)}, nil
}

// Census is that of the sorted runs, which must cover each of the engine's rows.
func (s shadowedSnapshot) Census(of keys.Table, _ int) (outline.Census, bool, error) {
	const rowsAtOnce = 32
	if _, _, err := s.Snapshot.Census(of, 0); err != nil {
		return outline.Census{}, false, err
	}
	census, whole, err := s.shadow.Census(of, rowsAtOnce)
	mustSucceed(err)
	for _, row := range s.Snapshot.(snapshot).rows {
		if key := keys.Key(row.key); whole && key.Table() == of && !census.Covers(key.Columns()) {
			panic(fmt.Sprintf("the outline of the sorted runs leaves out %x", key))
		}
	}
	return census, whole, nil
}

type shadowedIterator struct {
	store.Iterator
	shadow *lsm.Iterator
}

func (it shadowedIterator) agree(want, got bool) bool {
	if it.Error() == nil && (want != got || want && !(bytes.Equal(it.Key(), it.shadow.Key()) && bytes.Equal(it.Value(), it.shadow.Value()))) {
		panic(fmt.Sprintf("a scan of the sorted runs has other rows than it should (%v)", it.shadow.Error()))
	}
	return want
}

func (it shadowedIterator) First() bool { return it.agree(it.Iterator.First(), it.shadow.First()) }
func (it shadowedIterator) Last() bool  { return it.agree(it.Iterator.Last(), it.shadow.Last()) }
func (it shadowedIterator) Next() bool  { return it.agree(it.Iterator.Next(), it.shadow.Next()) }
func (it shadowedIterator) Prev() bool  { return it.agree(it.Iterator.Prev(), it.shadow.Prev()) }

func (it shadowedIterator) SetBounds(start, end []byte) {
	it.Iterator.SetBounds(start, end)
	it.shadow.SetBounds(start, end)
}

func (it shadowedIterator) Close() error {
	mustSucceed(it.shadow.Close())
	return it.Iterator.Close()
}
