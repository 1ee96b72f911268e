package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/server/status"
)

const ballastMark = "ballast-to-be-damaged"

// loadBallast makes a table that nobody reads, with several blocks in each bucket, so that some are in
// no cache when they are damaged.
func loadBallast(t *testing.T, l *lab.Lab) {
	connect(t, l, "central").must(`CREATE TABLE ballast (id int PRIMARY KEY, note text);
		INSERT INTO ballast SELECT i, '%s' || repeat('.', 2000) FROM generate_series(1, 3000) i`, ballastMark)
}

// damageBallast changes the ballast's rows in a node's files, and returns how many it found.
func damageBallast(t *testing.T, n lab.Node) (rows int) {
	paths, err := filepath.Glob(filepath.Join(n.Data, "store", "*.sst"))
	check(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		var f *os.File
		if err == nil {
			f, err = os.OpenFile(path, os.O_WRONLY, 0)
		}
		if errors.Is(err, os.ErrNotExist) {
			continue // A compaction has just replaced it.
		}
		check(t, err)
		_, err = f.Write(bytes.ReplaceAll(data, []byte(ballastMark), []byte(strings.ToUpper(ballastMark))))
		check(t, errors.Join(err, f.Close()))
		rows += bytes.Count(data, []byte(ballastMark))
	}
	return rows
}

// The stores of a whole site meet corrupt blocks while they serve. No client notices, and the site gets its rows back.
func testDamagedStores(t *testing.T, l *lab.Lab) {
	const intact = "SELECT count(*) FROM ballast WHERE note LIKE '" + ballastMark + "%%'"
	victims := l.Select("central")
	reader, open := connect(t, l, "central"), connect(t, l, "central")
	reader.must("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters SELECT i, 0 FROM generate_series(0, 99) i")
	open.expect("0", "BEGIN; SELECT sum(n) FROM counters")

	damaged, done := context.WithCancel(t.Context())
	var counting sync.WaitGroup
	defer counting.Wait()
	defer done()
	for id := range 3 * len(l.Nodes) {
		counting.Go(func() {
			n := l.Nodes[id%len(l.Nodes)]
			if _, err := countUp(damaged, []lab.Node{n}, id); err != nil {
				t.Errorf("a client of %s: %v", n.Name, err)
			}
		})
	}
	for _, n := range victims {
		eventually(t, "the ballast is in the files of "+n.Name, func() bool { return damageBallast(t, n) > 0 })
	}
	eventually(t, "all have set their stores aside", func() bool {
		reader.expect("3000", intact)
		for _, n := range victims {
			if _, err := os.Stat(filepath.Join(n.Data, "store.damaged")); err != nil {
				return false
			}
		}
		return true
	})
	open.expect("0", "SELECT sum(n) FROM counters")
	open.must("COMMIT")
	eventually(t, "the site has its rows again", func() bool {
		reader.expect("3000", intact)
		report, err := operate(t, l, reader.node).Status(t.Context())
		return err == nil && report.Health == status.Healthy
	})
	done()
	counting.Wait()

	// Cut off, the site can only be reading its own copy.
	total := reader.must("SELECT sum(n) FROM counters")
	reader.must("SET tidewater.max_staleness = '1min'")
	check(t, l.Cut("central", lab.Others))
	reader.expect("3000", intact)
	reader.expect(total, "SELECT sum(n) FROM counters")
	check(t, errors.Join(l.Heal(), l.Wait(t.Context(), lab.All)))
}
