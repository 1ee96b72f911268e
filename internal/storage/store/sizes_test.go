package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func TestMeasure(t *testing.T) {
	e, err := OpenPebble(vfs.NewMem(), "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	const small, skewed keys.Table = 20, 21
	const rowBytes = keys.HeaderLen + 4 + headerLen + 20
	batch := e.NewBatch()
	fill := func(table keys.Table, bucket keys.Bucket, rows uint32, value []byte) {
		for i := range rows {
			batch.Set(partitionKey(bucket, table, binary.BigEndian.AppendUint32(nil, i)), appendValue(nil, recent.Row{Version: 1, Value: value}))
		}
	}
	for bucket := range keys.All.Each() {
		fill(small, bucket, 3, make([]byte, 20))
		fill(small, bucket, 1, nil)
	}
	for bucket, rows := range []uint32{10, 2 * sampledRows, 2000, 5 * sampledRows} {
		fill(skewed, keys.Bucket(bucket), rows, make([]byte, 20))
	}
	if err := errors.Join(batch.Commit(), e.Flush()); err != nil {
		t.Fatal(err)
	}

	for table, want := range map[keys.Table]struct{ rows, slack int64 }{small: {2 * keys.Buckets, 0}, skewed: {7*sampledRows + 2010, sampledRows / 4}, 22: {}} {
		rows, bytes, err := e.(Measurer).Measure(table, keys.All)
		near := func(got int64) bool { return max(got-want.rows, want.rows-got) <= want.slack }
		if err != nil || !near(rows) || !near(bytes/rowBytes) {
			t.Errorf("table %d has %d rows of %d bytes, want %d rows (%v)", table, rows, bytes, want.rows, err)
		}
	}
	if err := e.Close(); err != nil {
		t.Fatal(err)
	}
	if _, _, err := e.(Measurer).Measure(small, keys.All); err == nil {
		t.Error("a closed store was measured")
	}
}
