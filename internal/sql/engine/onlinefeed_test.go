package engine

import "testing"

// A subscriber would lose its own columns of a row that is deleted and inserted.
func TestUpdatesBesideABuildAreSentAsUpdates(t *testing.T) {
	for build, constraint := range map[string]string{"CREATE UNIQUE INDEX ON t (u)": "", "ALTER TABLE t ADD UNIQUE (u)": "UNIQUE", "CREATE INDEX ON t (u)": "UNIQUE"} {
		t.Run(build, func(t *testing.T) {
			db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, u int, other int "+constraint+`);
				INSERT INTO t SELECT i, i, i FROM generate_series(1, 2500) i; CREATE PUBLICATION p FOR TABLE t`)
			db.must("SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			_, err := db.online(build, func(failed int) {
				if failed == 0 {
					db.must("UPDATE t SET u = -u WHERE id IN (1, 2); UPDATE t SET u = 3 + u WHERE id IN (1, 2)")
					db.must("UPDATE t SET u = u + 10000 WHERE id % 10 = 0")
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			db.expect(`SELECT string_agg(DISTINCT chr(get_byte(data, 0)), '')
				FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')`, "BCRU")
		})
	}
}
