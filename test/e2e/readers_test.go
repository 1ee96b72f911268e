package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/cluster"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// stayAway has a reader leave, and come back when the logs have outgrown history_mib, and all nodes have restarted.
func stayAway(t *testing.T, leave func(*lab.Lab, client)) *lab.Lab {
	disk, err := vfs.Default.GetDiskUsage(os.TempDir())
	check(t, err)
	if room := cluster.MeasureRoom(int64(disk.TotalBytes), int64(disk.AvailBytes), 0, 0); room.ForReaders(0) < 1<<30 {
		t.Skip("this disk has no room to keep logs for a reader")
	}
	o := labtest.Options(1)
	o.Cluster.HistoryMiB = 1
	l := labtest.Up(t, o)
	c := connect(t, l, "east")
	c.must("CREATE TABLE filler (body text); CREATE PUBLICATION filler FOR TABLE filler")
	leave(l, c)
	for range 3 {
		c.must("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
	}
	// Logs are kept until the stores have flushed them, which a new epoch brings about.
	check(t, errors.Join(l.Drain("central"), l.Start("central"), l.Wait(t.Context(), lab.All)))
	check(t, errors.Join(l.Kill(lab.All), l.Start(lab.All), l.Wait(t.Context(), lab.All)))
	return l
}

func TestLogsWaitForASlot(t *testing.T) {
	l := stayAway(t, func(_ *lab.Lab, c client) { c.must("SELECT pg_create_logical_replication_slot('away', 'pgoutput')") })
	c, s := connect(t, l, "east"), subscribe(t, l, "west")
	began := c.must("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots")
	check(t, s.start("away", 0, "filler"))
	for range 3 {
		changes, _, err := s.transaction()
		if check(t, err); len(changes) != 1000 {
			t.Fatalf("a commit has %d changes", len(changes))
		}
	}
	s.stop()
	s.must("DROP_REPLICATION_SLOT away")
	eventually(t, "the logs are trimmed", func() bool { return c.answer("SELECT count(*) FROM tidewater.changes(%s, 1)", began) == "ERROR 72000" })
}

func TestLogsWaitForAnArchiver(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "commits")
	archive := func(l *lab.Lab, _ client) {
		stop := startArchiver(t, dir, l.Nodes[0])
		awaitReach(t, l, l.Nodes[0], "archive", time.Now())
		check(t, stop(os.Interrupt))
	}
	archive(stayAway(t, archive), client{})
}

func TestSlotOfAFirstCopyOutlastsTheAnswerToItsDrop(t *testing.T) {
	const slot = "pg_16410_sync_16389_7728539721671988501"
	l := labtest.Up(t, labtest.Options(1))
	first := subscribe(t, l, "east")
	first.must("CREATE PUBLICATION nothing")
	for range 2 {
		first.must("CREATE_REPLICATION_SLOT %s LOGICAL pgoutput", slot)
		first.must("DROP_REPLICATION_SLOT %s WAIT", slot)
	}
	check(t, errors.Join(l.Kill("east"), l.Wait(t.Context(), "west"))) // For all that it knows, its answer is lost.
	var second *subscriber
	eventually(t, "west streams", func() bool {
		second = subscribe(t, l, "west")
		return second.start(slot, 0, "nothing") == nil
	})
	second.stop()
	second.must("DROP_REPLICATION_SLOT %s WAIT", slot)
	check(t, second.conn.Close(t.Context()))
	c := connect(t, l, "west")
	eventually(t, "the slot is gone", func() bool { return c.must("SELECT count(*) FROM pg_replication_slots") == "0" })
}
