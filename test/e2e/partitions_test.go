package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/storage/store"
)

func TestPartitionsAreLockedShownAndRestored(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	node, east, west := l.Nodes[0], connect(t, l, "east"), connect(t, l, "west")
	east.must(`CREATE TABLE trips (id int, day int, filler text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
		CREATE TABLE old PARTITION OF trips FOR VALUES FROM (0) TO (1); CREATE TABLE young PARTITION OF trips FOR VALUES FROM (1) TO (5)`)

	t.Log("a lock keeps out the writers of the partitions that it covers, by whichever name they come")
	west.must("SET lock_timeout = '200ms'")
	east.must("BEGIN; LOCK old")
	west.expect("ERROR 55P03", "INSERT INTO trips VALUES (-1, 0)")
	west.must("INSERT INTO trips VALUES (-1, 1)")
	east.must("COMMIT; BEGIN; LOCK trips")
	west.expect("ERROR 55P03", "INSERT INTO young VALUES (-2, 1)")
	east.must("COMMIT")

	t.Log("the change feed names partitions")
	east.must("INSERT INTO trips VALUES (-2, 1)")
	_, since := east.lastCommit()
	east.must("UPDATE trips SET day = 0 WHERE id = -1")
	east.must("TRUNCATE trips")
	west.expect("young|delete\nold|insert\nold|delete\nyoung|delete", "SELECT table_name, op FROM tidewater.changes(%d, 10)", since)

	t.Log("a partition that was dropped by mistake comes back")
	dir, backup := filepath.Join(t.TempDir(), "commits"), filepath.Join(t.TempDir(), "backup")
	east.must("INSERT INTO trips SELECT i, mod(i, 5), 'filler' FROM generate_series(1, 2000) i")
	stop := startArchiver(t, dir, node)
	says(t, l, true, "100%", "backup "+backup+" --url "+node.HTTP)
	east.must("ALTER TABLE trips DROP filler, ADD fare int DEFAULT 7; CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1, 9, 8)")
	east.must("DROP TABLE old")
	_, dropped := east.lastCommit()
	awaitReach(t, l, node, "archive", time.Now())
	check(t, stop(os.Interrupt))

	restore := fmt.Sprintf("restore %s --archive %s --before %d --url ", backup, dir, dropped)
	says(t, l, true, "loaded 400 rows", restore+node.HTTP+" --table old")
	says(t, l, true, "loaded 2001 rows", restore+node.HTTP+" --table trips --as whole")
	west.expect("old\nwhole", "SELECT table_name FROM tidewater.changes(%d, 100000, true) WHERE op = 'alter' ORDER BY commit_ts", dropped)
	west.must("ALTER TABLE trips ATTACH PARTITION old FOR VALUES FROM (0) TO (1)")
	west.expect("14008|14008", "SELECT sum(fare), (SELECT sum(fare) FROM whole) FROM trips")
	check(t, l.Down())

	l = labtest.Up(t, labtest.Options(1))
	says(t, l, true, "loaded", restore+l.Nodes[0].HTTP)
	connect(t, l, "central").expect("old|400\nrest|1\nyoung|1600", "SELECT tableoid::regclass::text, count(*) FROM trips GROUP BY 1 ORDER BY 1")
}

// The two partitions' rows share the stores' files. Nothing is written after the drop, and a node is killed just then.
func TestDroppedPartitionGivesItsRoomBack(t *testing.T) {
	const batches, rowsEach, fillerBytes = 100, 400, 2000
	const written = batches * rowsEach * fillerBytes
	l := labtest.Up(t, labtest.Options(1))
	east := connect(t, l, "east")
	east.must(`CREATE TABLE trips (id int, day int, filler text, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
		CREATE TABLE old PARTITION OF trips FOR VALUES IN (0); CREATE TABLE young PARTITION OF trips DEFAULT`)
	for n := range batches {
		east.must("INSERT INTO trips SELECT %d + i, mod(i, 4), repeat('x', %d) FROM generate_series(1, %d) i", n*rowsEach, fillerBytes, rowsEach)
	}
	for _, node := range l.Nodes {
		eventually(t, "the rows are in files", func() bool { return storeBytes(node.Data) >= written })
	}
	east.must("DROP TABLE old")
	check(t, l.Kill("west"))
	check(t, l.Start("west"))
	for _, node := range l.Nodes {
		// A file stays until a flush has replaced it, and the snapshots from before that have expired.
		eventuallyWithin(t, 2*store.FlushEvery+patience, "the files have little but the other rows", func() bool { return storeBytes(node.Data) < written*3/4*106/100 })
	}
	connect(t, l, "west").expect(fmt.Sprint(written*3/4), "SELECT sum(length(filler)) FROM trips")
}

// storeBytes leaves out the files that go while it counts.
func storeBytes(data string) (bytes int64) {
	_ = filepath.Walk(filepath.Join(data, "store"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
