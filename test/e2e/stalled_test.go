package e2e

import (
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

func TestReaderThatStallsKeepsNothingFromOthers(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	c, stalled, healthy := connect(t, l, "east"), subscribe(t, l, "west"), subscribe(t, l, "west")
	c.must("CREATE TABLE t (a bpchar, b bpchar, c bpchar, d bpchar, e bpchar, f bpchar, g bpchar, h bpchar, i bpchar); CREATE PUBLICATION p FOR ALL TABLES")
	c.must("SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{stalled,healthy}'::text[]) name")
	c.must("INSERT INTO t SELECT x, x, x, x, x, x, x, x, x FROM (SELECT ''::char(10000000) OFFSET 0) s (x)")
	stalled.must("SET wal_sender_timeout = '1s'")
	check(t, stalled.start("stalled", 0, "p"))
	eventually(t, "the slot of the reader that does not read is free", func() bool {
		return c.must("SELECT active FROM pg_replication_slots WHERE slot_name = 'stalled'") == "f"
	})
	check(t, healthy.start("healthy", 0, "p"))
	if changes, _, err := healthy.transaction(); err != nil || len(changes) != 1 || len(changes[0]) < 90_000_000 {
		t.Errorf("the other reader got %d changes, and %v", len(changes), err)
	}
}

func TestSlotOfAFirstCopyIsFoundAfterItHasLapsed(t *testing.T) {
	const slot = "pg_1_sync_2_3"
	l := labtest.Up(t, labtest.Options(1))
	c, first, second := connect(t, l, "east"), subscribe(t, l, "east"), subscribe(t, l, "west")
	c.must("CREATE TABLE t (id int); CREATE PUBLICATION p FOR ALL TABLES")
	first.must("CREATE_REPLICATION_SLOT %s LOGICAL pgoutput", slot)
	first.must("DROP_REPLICATION_SLOT %s WAIT", slot)
	check(t, first.conn.Close(t.Context())) // For all that the node knows, its answer is lost.
	eventually(t, "the slot holds no logs", func() bool { return c.must("SELECT count(*) FROM pg_replication_slots") == "0" })
	check(t, second.start(slot, 0, "p"))
	second.stop()
	second.must("DROP_REPLICATION_SLOT %s WAIT", slot)
	second.expect("ERROR 42704", "DROP_REPLICATION_SLOT %s", slot)
}
