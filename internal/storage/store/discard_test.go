package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// meteredEngine notes the most ranges that one batch has deleted.
type meteredEngine struct {
	Engine
	mostRanges int
}

type meteredBatch struct {
	Batch
	engine *meteredEngine
	ranges int
}

func (e *meteredEngine) NewBatch() Batch { return &meteredBatch{Batch: e.Engine.NewBatch(), engine: e} }

func (b *meteredBatch) DeleteRange(start, end []byte) {
	b.ranges++
	if b.engine.mostRanges = max(b.engine.mostRanges, b.ranges); b.ranges <= discardWork/fewRows {
		b.Batch.DeleteRange(start, end)
	}
}

// One commit drops many empty tables, and more full ones than one step can empty. The store restarts halfway.
func TestDroppedTablesGoInBoundedSteps(t *testing.T) {
	const full, empty = 36, 20_000
	r := newRig(t)
	apply := func(writes []keys.Write) {
		engine := &meteredEngine{Engine: r.writer.engine}
		r.writer.engine = engine
		at := r.Frontier().Add(time.Second)
		r.Advance(at, func(apply func(clock.Timestamp, []keys.Write)) { apply(at, writes) })
		r.FlushSoon()
		r.env.Settle()
		if r.writer.engine = engine.Engine; engine.mostRanges > discardWork/fewRows {
			t.Fatalf("one batch deleted %d ranges", engine.mostRanges)
		}
	}
	count := func(start, end []byte) (n int) {
		snapshot := r.writer.engine.Snapshot()
		defer snapshot.Close()
		it, _ := snapshot.Iterate(start, end)
		defer it.Close()
		for ok := it.First(); ok; ok = it.Next() {
			n++
		}
		return n
	}
	stored := func(from, to keys.Table) (n int) {
		for bucket := range keys.All.Each() {
			n += count(partitionKey(bucket, from, nil), partitionKey(bucket, to, nil))
		}
		return n
	}

	const kept, end = testTable + 5, testTable + full + empty
	var rows, marks []keys.Write
	for table := testTable; table < end; table++ {
		for bucket := 0; table < testTable+full && bucket < keys.Buckets; bucket++ {
			for n := range fewRows + bucket%2 {
				rows = append(rows, keys.Write{Key: partitionKey(keys.Bucket(bucket), table, []byte{byte(n)}), Value: []byte{}})
			}
		}
		if table != kept {
			marks = append(marks, keys.Write{Key: keys.Dropped(table), Value: []byte{}})
		}
	}
	apply(rows)
	apply(marks)
	if stored(testTable, end) == len(rows)/full {
		t.Fatal("one step did it all, so nothing is left for the restart")
	}
	if err := r.writer.engine.Flush(); err != nil {
		t.Fatal(err)
	}
	r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
	for range 3 {
		apply(nil)
	}
	all, live, queued := stored(testTable, end), stored(kept, kept+1), count(discardKey(0), discardKey(noTable))
	if live != len(rows)/full || all != live || queued != 0 {
		t.Errorf("%d rows are left, %d of them live, and %d tables are queued", all, live, queued)
	}
}

// A table is dropped, and a copy brings rows of it that the new store would never be told to delete.
func TestCopyLeavesNoRowOfADroppedTable(t *testing.T) {
	const dropped = testTable + 1
	row := keys.Write{Key: partitionKey(7, dropped, []byte{1}), Value: []byte{}}
	expectNone := func(r *rig) {
		r.flush()
		snapshot := r.writer.engine.Snapshot()
		defer snapshot.Close()
		if value, err := snapshot.Get(row.Key); value != nil || err != nil || isQueued(snapshot, dropped) {
			r.t.Errorf("the row is %x with %v, and its table is queued: %v", value, err, isQueued(snapshot, dropped))
		}
	}
	drop := func(r *rig) {
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: keys.Dropped(dropped), Value: []byte{}})
		r.flush()
	}
	t.Run("from a damaged store that has yet to delete them", func(t *testing.T) {
		r := filledRig(t)
		r.commit(time.Second, &cluster.View{}, row)
		r.writer.discards.from = noTable
		r.flush()
		batch := r.writer.engine.NewBatch()
		if batch.Set(discardKey(dropped), []byte{}); batch.Commit() != nil {
			t.Fatal("the table cannot be queued")
		}
		r.fail(ErrDamaged)
		r.expectReplaced()
		expectNone(r)
	})
	t.Run("in a chunk that was on its way", func(t *testing.T) {
		r := newRig(t)
		r.Hold(keys.Set{})
		r.Hold(keys.All)
		drop(r)
		if _, err := r.writer.writeCopy([]recent.Row{{Key: row.Key, Version: 1, Value: row.Value}}, 0); err != nil {
			t.Fatal(err)
		}
		for bucket := range keys.All.Each() {
			r.copied[bucket] = 1
		}
		expectNone(r)
	})
}
