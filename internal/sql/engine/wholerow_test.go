package engine

import "testing"

func TestIndexOnAWholeRowFollowsTheColumns(t *testing.T) {
	for _, index := range []string{"((t))", "(code) WHERE t IS NOT NULL", "(code) WHERE NOT t IS NOT NULL", "(code, num_nulls(t.*))", "(code) WHERE row(t.*) IS NOT NULL"} {
		for _, change := range []string{"ADD z int", "ADD z int UNIQUE", "ADD y int DEFAULT 1, ADD z int", "ADD z int GENERATED ALWAYS AS (nullif(code, code)) STORED",
			"DROP note", "RENAME note TO remark", "ALTER note TYPE bigint", "ALTER note TYPE int USING NULL"} {
			t.Run(index+"/"+change, func(t *testing.T) {
				db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, code int, note int); INSERT INTO t VALUES (1, 1, 1), (2, 2, NULL)")
				db.must("CREATE UNIQUE INDEX ON t " + index)
				db.must("ALTER TABLE t " + change)
				db.must("DELETE FROM t")
				db.expectNoKeys()
			})
		}
	}
}
