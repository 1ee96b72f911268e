package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/governor"
	"tidewater/internal/txn/txntest"
)

func TestQueryWithCopyOutlivesAConflict(t *testing.T) {
	t.Run("as a program", func(t *testing.T) { testCopyAndConflict(t, "") })
	t.Run("too large for that", func(t *testing.T) { testCopyAndConflict(t, strings.Repeat(" ", maxProgram)) })
}

func testCopyAndConflict(t *testing.T, padding string) {
	const (
		add  = "UPDATE c SET n = n + 1 WHERE id = 1"
		load = "COPY c FROM STDIN"
	)
	for _, c := range []struct{ query, meanwhile, want, state string }{
		{add + "; " + load, add, "UPDATE 1, COPY 1, I", "(1, 2), (2, 0)"},
		{"BEGIN; " + add + "; " + load + "; " + add + "; COMMIT", add, "BEGIN, UPDATE 1, COPY 1, UPDATE 1, COMMIT, I", "(1, 3), (2, 0)"},
		{"BEGIN; " + add + "; SAVEPOINT a; " + load + "; ROLLBACK TO a; " + add + "; COMMIT", add,
			"BEGIN, UPDATE 1, SAVEPOINT, COPY 1, ROLLBACK, UPDATE 1, COMMIT, I", "(1, 3)"},
		{add + "; " + load, "INSERT INTO c VALUES (2, 7)", "UPDATE 1, 23505, I", "(1, 0), (2, 7)"},
		{"SELECT clock_timestamp(), random(); " + load, add, "SELECT 1, COPY 1, I", "(1, 1), (2, 0)"},
		// What the client has been told is no longer so.
		{add + " RETURNING n; " + load, add, "UPDATE 1, 40001, I", "(1, 1)"},
		{add + "; " + load, "DELETE FROM c; INSERT INTO c VALUES (3, 0)", "UPDATE 1, 40001, I", "(3, 0)"},
	} {
		db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		s, out := start(t, db)
		s.Query([]byte("DROP TABLE t; CREATE TABLE c (id int PRIMARY KEY, n int); INSERT INTO c VALUES (1, 0)"))
		other, _ := start(t, db)
		out.words = nil
		s.Query([]byte(c.query))
		s.CopyData([]byte("2\t0" + padding + "\n"))
		if c.meanwhile != add {
			other.Query([]byte("UPDATE c SET n = n"))
		}
		other.Query([]byte(c.meanwhile))
		s.CopyDone()
		out.expect(t, c.want)
		s.Query([]byte("(TABLE c EXCEPT VALUES " + c.state + ") UNION ALL (VALUES " + c.state + " EXCEPT TABLE c)"))
		out.expect(t, "SELECT 0, I")
	}
}

func TestCopyReplayThatNeedsItsGateway(t *testing.T) {
	db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
	s, out := start(t, db)
	s.Query([]byte("DROP TABLE t; CREATE TABLE c (id int PRIMARY KEY, n int, who text); INSERT INTO c VALUES (1, 0)"))
	other, _ := start(t, db)
	out.words = nil
	s.Query([]byte("UPDATE c SET n = n + 1, who = pg_sleep(0)::text WHERE id = 1; COPY c (id, n) FROM STDIN"))
	s.CopyData([]byte("2\t0\n"))
	other.Query([]byte("UPDATE c SET n = n + 1 WHERE id = 1"))
	s.CopyDone()
	out.expect(t, "UPDATE 1, COPY 1, I")
}

// viewer also keeps the rows that it is sent.
type viewer struct {
	listener
	rows []string
}

func (v *viewer) CopyData([]byte) {}

func (v *viewer) DataRow(row Row) {
	var cells []string
	for cell := range row.Values() {
		cells = append(cells, string(cell))
	}
	v.rows = append(v.rows, strings.Join(cells, "|"))
}

// replayer is a client with tidewater.replay on, whose transactions all conflict on the row of hot.
type replayer struct {
	t  *testing.T
	db *txntest.Database
	*Session
	*viewer
	other *Session
}

func eachWayToReplay(t *testing.T, test func(r *replayer)) {
	for name, rerun := range map[string]bool{"beside an adjudicator": true, "at the gateway": false} {
		t.Run(name, func(t *testing.T) {
			var opts txntest.Options
			if rerun {
				opts.Rerun = NewEngine().NewRerun()
			}
			r := &replayer{t: t, db: txntest.New(opts), viewer: new(viewer)}
			r.other, _ = start(t, r.db)
			r.other.Query([]byte(`CREATE TABLE hot (n int); INSERT INTO hot VALUES (0); CREATE TABLE log (entry text);
				CREATE TABLE c (id int PRIMARY KEY, n int CHECK (n < 100)); INSERT INTO c SELECT i, 0 FROM generate_series(1, 5) i`))
			var err error
			r.Session, err = NewEngine().NewSession(Options{Database: r.db, Output: r.viewer,
				Login: Login{User: "tidewater", Trusted: true}, Parameters: map[string]string{"tidewater.replay": "on"}})
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			r.send("BEGIN; UPDATE hot SET n = n + 1")
			if test(r); r.transcript != nil {
				t.Error("the transcript has outlived its transaction")
			}
		})
	}
}

// send sends each statement by itself, and returns the rows.
func (r *replayer) send(statements string) []string {
	r.rows = nil
	for statement := range strings.SplitSeq(statements, ";") {
		r.Query([]byte(statement))
	}
	return r.rows
}

// commit commits after others have written hot and run a statement, and checks how that ends.
func (r *replayer) commit(meanwhile, want string) {
	r.t.Helper()
	r.other.Query([]byte("UPDATE hot SET n = n + 1;" + meanwhile))
	r.words = nil
	r.send("COMMIT")
	r.expect(r.t, want+", I")
	if attempts := r.last.Attempts; want == "COMMIT" && attempts != 2 {
		r.t.Errorf("it took %d attempts, want 2", attempts)
	}
	if got := r.send("SELECT n FROM hot")[0]; (got == "2") != (want == "COMMIT") {
		r.t.Errorf("after %s hot is %s", want, got)
	}
}

func TestReplayTakesTheActionsOnCommit(t *testing.T) {
	const left = "SELECT count(*) + (SELECT count(*) FROM pg_class WHERE relname = 'brief') FROM emptied"
	eachWayToReplay(t, func(r *replayer) {
		r.send("CREATE TEMP TABLE emptied (n int) ON COMMIT DELETE ROWS; CREATE TEMP TABLE brief () ON COMMIT DROP; INSERT INTO emptied VALUES (1)")
		r.commit("", "COMMIT")
		replayed := r.send(left)[0]
		if atOnce := r.send("BEGIN; INSERT INTO emptied VALUES (1); COMMIT;" + left)[0]; replayed != "0" || atOnce != "0" {
			r.t.Errorf("%s rows and tables were left after a replay, and %s without a conflict", replayed, atOnce)
		}
	})
}

func TestReplayCommitsOnlyWhatTheClientSaw(t *testing.T) {
	const (
		bump       = "UPDATE c SET n = n + 1 WHERE id = 3"
		fill       = "UPDATE c SET n = 99 WHERE id = 3"
		remove     = "DELETE FROM c WHERE id = 3"
		duplicate  = "SAVEPOINT a; INSERT INTO c VALUES (3, 0); ROLLBACK TO a"
		withCursor = "DECLARE k CURSOR FOR SELECT id, 1 / (99 - n) + n FROM c ORDER BY id; "
	)
	for _, c := range []struct{ mine, meanwhile, want string }{
		{bump, bump, "COMMIT"},
		{bump + " RETURNING id", bump, "COMMIT"},
		{bump + " RETURNING n", bump, "40001"},
		{bump, remove, "40001"},
		{bump, fill, "40001"},
		{"SELECT n < 50 FROM c", bump, "COMMIT"},
		{"SELECT n < 50 FROM c", fill, "40001"},
		{"SELECT FROM c", remove, "40001"},
		{"SELECT * FROM c WHERE id = 1", "ALTER TABLE c ADD more int", "40001"},
		{"SELECT n FROM c WHERE id = 1", "ALTER TABLE c ADD more int", "COMMIT"},
		{"COPY c TO STDOUT", bump, "40001"},
		{duplicate, bump, "COMMIT"},
		{duplicate, remove, "40001"},
		{"SAVEPOINT a; " + bump + "; ROLLBACK TO a", fill, "40001"},
		{"SAVEPOINT a; SELECT n FROM c; ROLLBACK TO a", bump, "40001"},
		{"SAVEPOINT a; UPDATE hot SET n = 50; SAVEPOINT b; SELECT * FROM missing; ROLLBACK TO b; ROLLBACK TO a", "", "COMMIT"},
		{"SAVEPOINT a; SELECT * FROM missing; ROLLBACK TO a", "CREATE TABLE missing ()", "40001"},
		{"SAVEPOINT a; SET TRANSACTION READ ONLY; " + bump + "; ROLLBACK TO a; " + bump, bump, "COMMIT"},
		{"SELECT now(), random(), gen_random_uuid(); SELECT random()", "", "COMMIT"},
		{"SELECT clock_timestamp()", "", "40001"},
		{"SELECT statement_timestamp()", "", "COMMIT"},
		{"SET TimeZone = 'Asia/Tokyo'; SELECT now(); SET TimeZone = 'UTC'; SELECT now()", "", "COMMIT"},
		{"SET LOCAL app.x = 1; SELECT current_setting('app.x'), n FROM c WHERE id = 1; SET LOCAL app.x = 2", "", "COMMIT"},
		{"PREPARE p AS SELECT n FROM c WHERE id = $1; EXECUTE p(2); DEALLOCATE p", bump, "COMMIT"},
		{"PREPARE p AS SELECT n FROM c WHERE id = $1; EXECUTE p(3); DEALLOCATE p", bump, "40001"},
		{"INSERT INTO log VALUES ('a'); SAVEPOINT a; ROLLBACK TO a; INSERT INTO log VALUES ('b'), ('c'); TABLE log", "", "COMMIT"},
		{"CREATE TABLE mine (n int); INSERT INTO mine VALUES (1); TABLE mine", "", "COMMIT"},
		{withCursor + "FETCH 2 k", bump, "COMMIT"},
		{"DECLARE k CURSOR WITH HOLD FOR SELECT n FROM c ORDER BY id; FETCH 2 k", bump, "40001"},
		{"DECLARE k CURSOR WITH HOLD FOR SELECT id FROM c ORDER BY id; FETCH 2 k", bump, "COMMIT"},
		{withCursor + "FETCH 2 k; FETCH 1 k", bump, "40001"},
		{withCursor + "FETCH 2 k", fill, "COMMIT"},
		{withCursor + "FETCH 3 k", fill, "40001"},
		{withCursor + "FETCH 5 k", "INSERT INTO c VALUES (6, 0)", "COMMIT"},
		{withCursor + "FETCH 6 k", "INSERT INTO c VALUES (6, 0)", "40001"},
		{withCursor + "FETCH 5 k", "DELETE FROM c WHERE id = 5", "40001"},
		{"SET tidewater.replay = off", "", "40001"},
	} {
		t.Run(c.mine+" beside "+c.meanwhile, func(t *testing.T) {
			eachWayToReplay(t, func(r *replayer) {
				r.send(c.mine)
				r.commit(c.meanwhile, c.want)
			})
		})
	}
}

func TestReplayOfPortalsThatAreReadInParts(t *testing.T) {
	const long = "SELECT id, 1 / (99 - n) + n, repeat('x', 20000), random() FROM c ORDER BY id"
	for _, c := range []struct{ query, meanwhile, want string }{
		{long, "UPDATE c SET n = 1 WHERE id = 4", "COMMIT"},
		{long, "UPDATE c SET n = 99 WHERE id = 4", "COMMIT"},
		{long, "UPDATE c SET n = 1 WHERE id = 3", "40001"},
		{long, "DELETE FROM c WHERE id >= 3", "40001"},
		{"UPDATE c SET n = n + 1 RETURNING n", "UPDATE c SET n = 1 WHERE id = 4", "COMMIT"},
		{"UPDATE c SET n = n + 1 RETURNING n", "UPDATE c SET n = 99 WHERE id = 4", "40001"},
		{"UPDATE c SET n = n + 1 RETURNING n", "UPDATE c SET n = 1 WHERE id = 3", "40001"},
	} {
		eachWayToReplay(t, func(r *replayer) {
			r.Parse(nil, []byte(c.query), nil)
			r.Bind([]byte("p"), nil, nil, nil)
			r.Execute([]byte("p"), 2)
			r.Sync()
			r.send("SELECT random()")
			r.Execute([]byte("p"), 1)
			r.Sync()
			r.commit(c.meanwhile, c.want)
		})
	}
}

func TestReplayKeepsItsRandomValuesAndParameters(t *testing.T) {
	eachWayToReplay(t, func(r *replayer) {
		// The replay draws more numbers here, which must not shift those of the later statements.
		r.send("SELECT count(random()) > 0 FROM hot, generate_series(1, n)")
		r.Parse(nil, []byte("INSERT INTO log VALUES ($1 || now() || gen_random_uuid())"), nil)
		for i := range 3 {
			r.Bind(nil, nil, []Param{{Data: fmt.Append(nil, i)}}, nil)
			r.Execute(nil, 0)
			r.Sync()
		}
		seen := r.send("TABLE log")
		r.commit("", "COMMIT")
		if got := r.send("TABLE log"); len(got) != 3 || !slices.Equal(got, seen) || got[0][1:] == got[1][1:] {
			t.Errorf("the log has %q, and its writer saw %q", got, seen)
		}
	})
}

func TestReplayExpectsTheErrorOfABind(t *testing.T) {
	for _, executes := range []bool{true, false} {
		eachWayToReplay(t, func(r *replayer) {
			r.send("SAVEPOINT s")
			r.Parse(nil, []byte("SELECT $1::int"), nil)
			if r.Bind(nil, nil, []Param{{Data: []byte("seven")}}, nil); executes {
				r.Execute(nil, 0)
			}
			r.Sync()
			r.send("ROLLBACK TO s")
			r.commit("", "COMMIT")
		})
	}
}

func TestReplayRunsBesideTheAdjudicatorIfItCan(t *testing.T) {
	for statement, atGateway := range map[string]int64{
		"SELECT n FROM c WHERE id = 1; SAVEPOINT a; SELECT 1 / n FROM c; ROLLBACK TO a": 0,
		"SELECT current_setting('application_name') FROM c":                             0,
		"SELECT pg_sleep(0) FROM c":                                                     1,
		"INSERT INTO log VALUES ('" + strings.Repeat("x", maxProgram) + "')":            1,
	} {
		eachWayToReplay(t, func(r *replayer) {
			r.send(statement)
			if r.commit("", "COMMIT"); strings.Contains(r.t.Name(), "adjudicator") && r.db.ReplaysHere() != atGateway {
				t.Errorf("%.50s was replayed %d times at its gateway, want %d", statement, r.db.ReplaysHere(), atGateway)
			}
		})
	}
}

func TestTranscriptGivesWayToAFullNode(t *testing.T) {
	eachWayToReplay(t, func(r *replayer) {
		exhaust(r.Session, r.engine.kept)
		r.send(strings.Repeat("SELECT n FROM c WHERE id = 1;", 2*governor.Free/replyCharge))
		r.commit("", "40001")
	})
}

func TestReplayKeepsItsSequenceValues(t *testing.T) {
	eachWayToReplay(t, func(r *replayer) {
		r.send("ROLLBACK; CREATE TABLE numbered (id serial PRIMARY KEY, n int); BEGIN; UPDATE hot SET n = n + 1")
		seen := r.send("INSERT INTO numbered (n) VALUES (1), (2) RETURNING *; SAVEPOINT a; INSERT INTO numbered (n) VALUES (3); ROLLBACK TO a")
		seen = append(seen, r.send("INSERT INTO numbered (n) VALUES (4); SELECT currval('numbered_id_seq'), 4")...)
		r.commit("SELECT nextval('numbered_id_seq')", "COMMIT")
		if got := r.send("TABLE numbered"); len(got) != 3 || !slices.Equal(got, seen) {
			t.Errorf("the table has %q, and its writer saw %q", got, seen)
		}
	})
}

func TestReplayChecksForeignKeysAgain(t *testing.T) {
	for _, when := range []string{"", "DEFERRABLE INITIALLY DEFERRED"} {
		for meanwhile, want := range map[string]string{"UPDATE c SET n = 1": "COMMIT", "DELETE FROM c WHERE id = 3": "40001"} {
			eachWayToReplay(t, func(r *replayer) {
				r.send("ROLLBACK; CREATE TABLE child (id int REFERENCES c " + when + "); BEGIN; UPDATE hot SET n = n + 1; INSERT INTO child VALUES (3)")
				r.commit(meanwhile, want)
			})
		}
	}
}

// A statement may be run, or run again, after its connection has gone on to later ones.
func TestStatementReadsTheSettingsOfItsOwnTime(t *testing.T) {
	for _, c := range []struct{ before, name, after, want string }{
		{"SET LOCAL app.who = 'ann'", "app.who", "SET LOCAL app.who = 'bob'", "ann"},
		{"SET TRANSACTION READ WRITE", "transaction_read_only", "SET TRANSACTION READ ONLY", "off"},
	} {
		statements := fmt.Sprintf("%s; INSERT INTO log VALUES (current_setting('%s')); %s", c.before, c.name, c.after)
		eachWayToReplay(t, func(r *replayer) {
			r.send(statements)
			r.commit("", "COMMIT")
			r.Query([]byte("BEGIN; " + statements + "; COMMIT"))
			if got := r.send("TABLE log"); !slices.Equal(got, []string{c.want, c.want}) {
				r.t.Errorf("%s stored %q, by a replay and in one message", statements, got)
			}
		})
	}
}

func TestReplayReadsTheNextNameOfItsOwnTime(t *testing.T) {
	eachWayToReplay(t, func(r *replayer) {
		r.send("INSERT INTO log VALUES ('next:' || current_setting('tidewater.next_name')); SET tidewater.next_name = 'later'")
		r.commit("", "COMMIT")
		if got := r.send("TABLE log"); !slices.Equal(got, []string{"next:"}) {
			r.t.Errorf("the replay stored %q: %s", got, r.words)
		}
	})
}
