package sqltest

import (
	"testing"

	"tidewater/internal/base/wire"
)

// A commit of format 9 has no steps, so a swap goes as a deletion and an insertion, unless a filter could take only one of those.
func TestSwapOfFormat9IsNotSplitUnderUnlikeFilters(t *testing.T) {
	s, _ := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE)", "INSERT INTO ranks VALUES (1, 1), (2, 2)", "CREATE PUBLICATION whole FOR TABLE ranks",
		"CREATE PUBLICATION changed FOR TABLE ranks WITH (publish = 'update, delete')",
		"CREATE PUBLICATION late FOR TABLE ranks WHERE (id > 5) WITH (publish = 'insert')",
		"SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')", "UPDATE ranks SET rank = -rank; UPDATE ranks SET rank = 3 + rank")
	for publications, kinds := range map[string]string{"whole": "| BRDUIC |", "changed,late": "| BRUUC |"} {
		c.gives(`SELECT string_agg(chr(get_byte(data, 0)), '')
			FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', '`+publications+"')", kinds)
	}
}

// A commit of format 10 has no journal, and is sent as 0.2.0 sends it.
func TestSwapOfFormat10IsSentByItsSteps(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE)", "INSERT INTO ranks VALUES (1, 1), (2, 2)")
	finalize()
	c.must("CREATE PUBLICATION p FOR TABLE ranks", createSlot, "UPDATE ranks SET rank = -rank; UPDATE ranks SET rank = 3 + rank",
		"INSERT INTO ranks VALUES (3, 3); DELETE FROM ranks WHERE id = 3")
	c.gives(messageKinds, "| BUUUUC |")
}

func TestNoCommitAfterFormat11SendsOnlyItsNetChanges(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	twice, once := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	twice.must("CREATE TABLE orders (); CREATE TABLE outbox (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE outbox", createSlot)
	const send = "BEGIN; INSERT INTO orders DEFAULT VALUES; INSERT INTO outbox VALUES (1); DELETE FROM outbox WHERE id = 1"
	twice.must(send)
	once.must("BEGIN; INSERT INTO outbox VALUES (2)")
	finalize()
	twice.gives("COMMIT", "ERROR 40001")
	once.must("COMMIT")
	twice.must(send, "COMMIT")
	twice.gives(messageKinds, "| BICBIDC |")
}
