package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// With batches this small, the tables below take several.
func init() { largestBatch = firstContestedBatch }

// online runs a statement by RunOnline. meanwhile is called inside each attempt, between its work
// and its commit, and is told how many attempts have failed in a row.
func (db *database) online(sql string, meanwhile func(failed int)) (conflicts int, err error) {
	_, err = db.query(sql).RunOnline("", nil, func(step func(*Executor) error) error {
		for failed := 0; ; failed++ {
			tx, err := db.attemptStep(step)
			if err != nil {
				return err
			}
			meanwhile(failed)
			if err = tx.Commit(); codeOf(err) != pgerr.SerializationFailure {
				return err
			}
			conflicts++
		}
	})
	return conflicts, err
}

// attemptStep runs a step of a build, and leaves its transaction open.
func (db *database) attemptStep(step func(*Executor) error) (txn.Open, error) {
	tx, x := db.begin(txn.RepeatableRead), db.engine.NewExecutor()
	if err := x.Begin(tx, testEnv{}); err != nil {
		return tx, err
	}
	return tx, step(x)
}

// count returns how many keys are stored under an id.
func (db *database) count(id keys.Table) (n int) {
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	if err := tx.Scan(keys.Span{Table: id}, txn.ScanOptions{}, func(keys.Key, []byte) (bool, error) { n++; return true, nil }); err != nil {
		db.t.Fatal(err)
	}
	return n
}

// randomWrite keeps ids, and the values of u, unique.
func randomWrite(r *rand.Rand, fresh *int) string {
	*fresh++
	switch id := r.IntN(*fresh); r.IntN(6) {
	case 0:
		return fmt.Sprintf("INSERT INTO t VALUES (%d, %[1]d, %d, 0)", *fresh, r.IntN(50))
	case 1:
		return fmt.Sprintf("DELETE FROM t WHERE id = %d", id)
	case 2:
		return fmt.Sprintf("UPDATE t SET id = %d WHERE id = %d", *fresh, id)
	case 3:
		return fmt.Sprintf("UPDATE t SET u = %d, v = nullif(v + 1, 7) WHERE id = %d", *fresh, id)
	case 4:
		return fmt.Sprintf("DELETE FROM t WHERE id = %d; INSERT INTO t VALUES (%[1]d, %d, 1, 1)", id, *fresh)
	default:
		return fmt.Sprintf("UPDATE t SET hot = hot + 1 WHERE id = %d", id)
	}
}

// Writers race with every step of a build. Afterwards the table must equal a twin that got the same
// writes and no build, read whole and through each index, and no index may have a stray entry.
func TestBuildsRaceWithWriters(t *testing.T) {
	const rows = 2500
	for _, c := range []struct{ name, key, build string }{
		{"index", "PRIMARY KEY", "CREATE INDEX ON t (v DESC, u)"},
		{"unique index", "PRIMARY KEY", "ALTER TABLE t ADD UNIQUE (u)"},
		{"index without a key", "", "CREATE INDEX ON t (v, u)"},
		{"primary key", "", "ALTER TABLE t ADD PRIMARY KEY (id)"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			setup := fmt.Sprintf(`CREATE TABLE t (id int %s, u int, v int, hot int); CREATE INDEX ON t (id, hot);
				INSERT INTO t SELECT i, i, i %% 50, 0 FROM generate_series(1, %d) i`, c.key, rows)
			db, twin := newDatabase(t, setup), newDatabase(t, setup)
			r, fresh := rand.New(rand.NewPCG(1, 2)), rows
			conflicts, err := db.online(c.build, func(failed int) {
				for range 40 >> (2 * failed) {
					sql := randomWrite(r, &fresh)
					db.must(sql)
					twin.must(sql)
				}
			})
			// The builds that keep marks must have lost a race, or the test has shown nothing of them.
			if err != nil || conflicts == 0 && strings.HasPrefix(c.build, "ALTER") {
				t.Fatalf("the build met %d conflicts, and ended with %v", conflicts, err)
			}
			for _, where := range []string{"true", "v >= 0", "u >= 0", "id >= 0"} {
				sql := "SELECT * FROM t WHERE " + where + " ORDER BY id + 0"
				if db.must(sql) != twin.must(sql) {
					t.Errorf("the rows WHERE %s differ from the twin's", where)
				}
			}
			def := db.engine.Latest().Catalog.Table(public, "t")
			for _, index := range def.Indexes {
				if entries, rows := db.count(index.ID), db.count(def.ID); entries != rows || index.Progress != 0 {
					t.Errorf("%s has %d entries for %d rows, and progress table %d", index.Name, entries, rows, index.Progress)
				}
			}
			if len(def.Indexes)+len(def.Key) != 2+len(c.key)/len("PRIMARY KEY") {
				t.Errorf("the build left key %v and %d indexes", def.Key, len(def.Indexes))
			}
		})
	}
}

func TestBuildIgnoresHotRows(t *testing.T) {
	for _, build := range []string{"CREATE UNIQUE INDEX ON t (v)", "CREATE INDEX ON t (hot)"} {
		db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, v int, hot int); INSERT INTO t SELECT i, i, 0 FROM generate_series(1, 100) i")
		conflicts, err := db.online(build, func(failed int) {
			if failed == 0 {
				db.must("UPDATE t SET hot = hot + 1, v = v")
			}
		})
		db.expect("SELECT count(*) FROM t WHERE hot >= 0", "100")
		if entries := db.count(db.engine.Latest().Catalog.Table(public, "t").Indexes[0].ID); err != nil || conflicts != 0 || entries != 100 {
			t.Errorf("%s met %d conflicts, made %d entries, and ended with %v", build, conflicts, entries, err)
		}
	}
}

// A value that swings between two makes a stale entry right again, just as the backfill removes it.
func TestRepairSparesAnEntryThatIsRightAgain(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, v boolean); INSERT INTO t VALUES (1, true)")
	conflicts, err := db.online("CREATE INDEX ON t (v)", func(failed int) {
		if failed == 0 {
			db.must("UPDATE t SET v = NOT v")
		}
	})
	db.expect("SELECT count(*) FROM t WHERE v IN (false, true)", "1")
	if entries := db.count(db.engine.Latest().Catalog.Table(public, "t").Indexes[0].ID); err != nil || conflicts != 1 || entries != 1 {
		t.Errorf("the build met %d conflicts, made %d entries, and ended with %v", conflicts, entries, err)
	}
}

func TestWriterOfTheOldSchemaCannotCommit(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
	writer := db.begin(txn.RepeatableRead)
	if _, err := db.runIn(writer, "INSERT INTO t VALUES (2, 2)"); err != nil {
		t.Fatal(err)
	}
	if _, err := db.online("CREATE INDEX ON t (v)", func(int) {}); err != nil {
		t.Fatal(err)
	}
	if err := writer.Commit(); codeOf(err) != pgerr.SerializationFailure {
		t.Errorf("a row that the index lacks was committed, with %v", err)
	}
}

func TestFailedBuildLeavesNothing(t *testing.T) {
	for build, want := range map[string]pgerr.Code{
		"CREATE UNIQUE INDEX ON t (a)": "23505", "ALTER TABLE t ADD PRIMARY KEY (a)": "23505", "ALTER TABLE t ADD PRIMARY KEY (b)": "23502",
	} {
		db := newDatabase(t, "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, NULL), (1, NULL)")
		if _, err := db.online(build, func(int) {}); codeOf(err) != want {
			t.Errorf("%s: got %v, want %s", build, err, want)
		}
		db.must("INSERT INTO t VALUES (2, NULL), (2, NULL)")
		if def := db.engine.Latest().Catalog.Table(public, "t"); len(def.Indexes) > 0 || def.Successor != nil || db.count(keys.DroppedTable) != 2 {
			t.Errorf("%s left %+v, and %d ids for the stores to drop", build, def, db.count(keys.DroppedTable))
		}
	}
}

// during runs a build, and does something else before the build's nth transaction commits.
func (db *database) during(sql string, n int, other func()) error {
	_, err := db.online(sql, func(int) {
		if n--; n == 0 {
			other()
		}
	})
	return err
}

// The build's connection is lost after its first batch, and cannot clean up.
func TestAbandonedBuildHasNoEffect(t *testing.T) {
	for _, build := range []string{"CREATE UNIQUE INDEX IF NOT EXISTS t_pkey ON t (a)", "ALTER TABLE t ADD PRIMARY KEY (a)"} {
		db := newDatabase(t, "CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 3000)")
		func() {
			defer func() { _ = recover() }()
			_ = db.during(build, 3, func() { panic("lost") })
		}()
		db.expect("SELECT * FROM tidewater.builds()", "t|t_pkey")
		db.expect("SELECT count(*) FROM pg_class WHERE relname = 't_pkey'", "0")
		db.must("INSERT INTO t VALUES (1), (3000), (NULL); DELETE FROM t WHERE a = 1 OR a IS NULL")
		if _, err := db.online(build, func(int) {}); codeOf(err) != pgerr.UniqueViolation {
			t.Errorf("%s over a duplicate ended with %v", build, err)
		}
		db.must("DELETE FROM t WHERE a = 3000")
		if _, err := db.online(build, func(int) {}); err != nil {
			t.Errorf("%s ended with %v", build, err)
		}
		db.expect("SELECT count(*) FROM tidewater.builds()", "0")
		if _, err := db.runIn(db.begin(txn.Serializable), "INSERT INTO t VALUES (2999)"); codeOf(err) != pgerr.UniqueViolation {
			t.Errorf("after %s a duplicate got %v", build, err)
		}
	}
}

func TestWhatOvertakesABuildWins(t *testing.T) {
	const index = "CREATE UNIQUE INDEX x ON t (a)"
	for _, c := range []struct {
		build, other string
		want         pgerr.Code
		indexes      string
	}{
		{index, "INSERT INTO t VALUES (1)", pgerr.UniqueViolation, "0"},
		{index, "INSERT INTO t VALUES (3000)", pgerr.UniqueViolation, "0"},
		{"ALTER TABLE t ADD PRIMARY KEY (a)", "INSERT INTO t VALUES (NULL)", "23502", "0"},
		{"CREATE INDEX x ON t ((1 / a))", "INSERT INTO t VALUES (0)", "22012", "0"},
		{index, index, "42P07", "1"},
		{"CREATE UNIQUE INDEX IF NOT EXISTS x ON t (a)", index, "", "1"},
		{index, "TRUNCATE t", "", "1"},
		{index, "ALTER TABLE t ADD PRIMARY KEY (a)", "", "2"},
	} {
		for n := 2; n <= 4; n++ {
			db := newDatabase(t, "CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 3000)")
			if err := db.during(c.build, n, func() { db.must(c.other) }); codeOf(err) != c.want {
				t.Errorf("%s, with %s in its step %d, ended with %v", c.build, c.other, n, err)
			}
			db.expect("SELECT count(*) FROM pg_index", c.indexes)
			db.expect("SELECT count(*) FROM tidewater.builds()", "0")
		}
	}
}

func TestChangesOutliveTheSchema(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (a numeric, b text UNIQUE); INSERT INTO t VALUES (1.50, 'x')")
	writes := []string{"UPDATE t SET b = 'y'", "UPDATE t SET b = 'z'"}
	if _, err := db.online("ALTER TABLE t ADD PRIMARY KEY (a)", func(failed int) {
		if len(writes) > 0 {
			db.must(writes[0])
			writes = writes[1:]
		}
	}); err != nil {
		t.Fatal(err)
	}
	db.must("UPDATE t SET b = NULL")
	db.must("ALTER TABLE t ADD c int DEFAULT 4")
	db.must("INSERT INTO t VALUES (2); DELETE FROM t WHERE a = 1.5")
	const feed = "SELECT op, key - 'rowid', new_row FROM tidewater.changes(0, 100)"
	want := strings.Join([]string{
		`insert|{}|{"a": 1.50, "b": "x"}`,
		`update|{}|{"a": 1.50, "b": "y"}`,
		`update|{}|{"a": 1.50, "b": "z"}`,
		`update|{"a": 1.5}|{"a": 1.50, "b": null}`,
		`insert|{"a": 2}|{"a": 2, "b": null, "c": 4}`,
		`delete|{"a": 1.5}|`,
	}, "\n")
	db.expect(feed, want)
	for _, change := range []string{"TRUNCATE t", "DROP TABLE t"} {
		db.must(change)
		want += "\ndelete|{}|"
		db.expect(feed, want)
	}
	// The backfill's own commit is passed over, and does not count.
	db.expect("SELECT count(DISTINCT commit_ts) FROM tidewater.changes(0, 4)", "4")
}
