package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestScansOfOtherRowsDoNotReadAWideOne(t *testing.T) {
	fs := vfs.NewMem()
	engine := openTestEngine(t, fs, 1<<20)
	defer func() { engine.Close() }()
	const rows, wideAt = 20, 15
	key := func(i int) []byte { return fmt.Appendf(nil, "%03d", i) }
	wide := bytes.Repeat([]byte("w"), 2*wideRow)
	write := func(change func(Batch)) {
		batch := engine.NewBatch()
		change(batch)
		if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	writeEvery := func(step int, batch Batch) {
		for i := 0; i < rows; i += step {
			batch.Set(key(i), key(i))
		}
	}
	scan := func(i int) []byte {
		snapshot := engine.Snapshot()
		defer snapshot.Close()
		it, err := snapshot.Iterate(key(i), key(i+1))
		if err != nil || !it.First() {
			t.Fatalf("row %d is missing: %v", i, err)
		}
		defer it.Close()
		if read := it.(*pebble.Iterator).Stats().InternalStats.BlockBytes; i != wideAt && read >= wideRow {
			t.Errorf("a scan of row %d read %d bytes", i, read)
		}
		return bytes.Clone(it.Value())
	}
	check := func(when string) {
		for i := range rows {
			if i != wideAt && !bytes.Equal(scan(i), key(i)) {
				t.Errorf("%s, row %d is wrong", when, i)
			}
		}
		if !bytes.Equal(scan(wideAt), wide) {
			t.Errorf("%s, the wide row is wrong", when)
		}
	}

	write(func(b Batch) { writeEvery(1, b) })
	write(func(b Batch) { writeEvery(rows-1, b); b.Set(key(wideAt), wide) })
	check("after a flush")
	if err := engine.Close(); err != nil {
		t.Fatal(err)
	}
	engine = openTestEngine(t, fs, 1<<20)
	write(func(b Batch) { writeEvery(2, b) })
	if err := engine.(*pebbleEngine).db.Compact(context.Background(), key(0), key(rows), false); err != nil {
		t.Fatal(err)
	}
	check("after a restart and a compaction")
	write(func(b Batch) { b.DeleteRange(key(0), key(rows)) })
	if keys := engine.(*pebbleEngine).wide.keys; len(keys) > 0 {
		t.Errorf("tables still end at the deleted rows %q", keys)
	}
}
