package e2e

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
	"tidewater/internal/storage/store"
)

// withStoredRow opens a store that is not in use, and finds the user's row that has a mark. edit's changes are stored with valid checksums.
func withStoredRow(t *testing.T, dir, mark string, edit func(value []byte)) (value []byte) {
	engine, err := store.OpenEngine(vfs.Default, dir, 1<<20, slog.New(slog.DiscardHandler))
	check(t, err)
	snapshot, batch, all := engine.Snapshot(), engine.NewBatch(), store.RangeOfBuckets(0, keys.Buckets-1)
	it, err := snapshot.Iterate(all.From, all.To)
	check(t, err)
	for ok := it.First(); ok; ok = it.Next() {
		if keys.Key(it.Key()).Table() >= keys.FirstUserTable && bytes.Contains(it.Value(), []byte(mark)) {
			value = bytes.Clone(it.Value())
			edit(value)
			batch.Set(it.Key(), value)
		}
	}
	check(t, errors.Join(it.Close(), snapshot.Close(), batch.Commit(), engine.Flush(), engine.Close()))
	return value
}

func TestChangedBalanceIsNamedAndMended(t *testing.T) {
	const mark = "the-one-to-be-changed"
	l := labtest.Up(t, labtest.Options(1))
	east, west := l.Select("east")[0], l.Select("west")[0]
	command := "verify --url " + east.HTTP
	report := func() *status.Report {
		r, err := operate(t, l, east).Status(t.Context())
		check(t, err)
		return r
	}
	healthy := func() bool { return report().Health == status.Healthy }
	connect(t, l, "west").must(`CREATE TABLE purses (id int PRIMARY KEY, owner text, balance bigint); CREATE INDEX ON purses (balance);
		INSERT INTO purses SELECT i, CASE i WHEN 7 THEN '%s' ELSE 'somebody' END, 20 FROM generate_series(1, 5000) i`, mark)
	eventually(t, "a pass has ended in the background", func() bool { return !report().Verified.IsZero() })

	// That puts off the next pass in the background, which would otherwise race the command for the row.
	agree := func() {
		eventually(t, "the cluster is healthy", healthy)
		says(t, l, true, "All copies agree", command)
	}
	var wrong []byte
	eventually(t, "the row has been flushed, and changed", func() bool {
		agree()
		check(t, l.Kill(west.Name))
		says(t, l, false, "Not compared: some or all copies at "+west.Name, command)
		wrong = withStoredRow(t, filepath.Join(west.Data, "store"), mark, func(value []byte) { value[len(value)-1] += 2 })
		check(t, errors.Join(l.Start(west.Name), l.Wait(t.Context(), lab.All)))
		return wrong != nil
	})
	eventually(t, "the cluster is healthy", healthy)
	c := connect(t, l, "west")
	if c.must("SELECT balance FROM purses WHERE id = 7") == "20" {
		t.Fatal("the balance has not been changed")
	}

	out := says(t, l, false, "purses, id = 7 ", command)
	if t.Log(out); !strings.Contains(out, "Being rebuilt: "+west.Name) {
		t.Errorf("the odd node is not named:\n%s", out)
	}
	eventually(t, "west has set its store aside", func() bool {
		aside, _ := filepath.Glob(filepath.Join(west.Data, "store.damaged", "REPLACED"))
		return aside != nil
	})
	agree()
	c.expect("19", "UPDATE purses SET balance = balance - 1 WHERE id = 7 RETURNING balance")
	if kept := withStoredRow(t, filepath.Join(west.Data, "store.damaged"), mark, func([]byte) {}); !bytes.Equal(kept, wrong) {
		t.Errorf("the store that was set aside has %x, and had %x", kept, wrong)
	}

	t.Log("neither load nor a dropped table is taken for a difference")
	loadFerrolink(t, l)
	underLoad(t, l, targets(t, l), func() {
		c.must("DROP TABLE purses")
		for range 3 {
			agree()
		}
	})
}
