package pgwire_test

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/workload"
	"tidewater/internal/server/pgwire"
)

const ferrolinkRows = `
	INSERT INTO cards (id, balance) SELECT generate_series(1, 4), 1000000000000;
	INSERT INTO accounts VALUES (1, 0); INSERT INTO fares VALUES (1, 100); INSERT INTO gates VALUES (1, 1, 1)`

func TestEveryModeOfPgxChargesFaresAtOnce(t *testing.T) {
	n := start(t, true, nil)
	setup := connect(t, n.url)
	setup.must(workload.Schema + ferrolinkRows)
	const taps = 100
	var clients sync.WaitGroup
	for i, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		clients.Go(func() {
			conn, err := pgx.Connect(t.Context(), n.url+"&default_query_exec_mode="+mode)
			if err != nil {
				t.Error(err)
				return
			}
			defer conn.Close(t.Context())
			for request := i * taps; request < (i+1)*taps && err == nil; request += 2 {
				var balance int64
				if err = conn.QueryRow(t.Context(), "SELECT tap($1, $2, $3)", request, 1, 1).Scan(&balance); err == nil {
					batch := new(pgx.Batch)
					batch.Queue("BEGIN")
					batch.Queue("SELECT tap($1, $2, $3)", request+1, 1, 1)
					batch.Queue("COMMIT")
					err = conn.SendBatch(t.Context(), batch).Close()
				}
			}
			if err != nil {
				t.Errorf("%s: %v", mode, err)
			}
		})
	}
	clients.Wait()
	setup.expect("(500, 500, 47500)", "SELECT rides, (SELECT count(*) FROM entries), (SELECT balance FROM accounts) FROM cards WHERE id = 1")
}

func TestPgxFetchesFromACursorInBinary(t *testing.T) {
	conn, err := pgx.Connect(t.Context(), start(t, false, nil).url)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), "BEGIN; SET timezone = 'Asia/Tokyo'")
	if err == nil {
		_, err = conn.Exec(t.Context(), "DECLARE c CURSOR FOR SELECT i, to_timestamp(i), NULL::int FROM generate_series(1, $1::int) i", pgx.QueryExecModeExec, 3)
	}
	for want := int64(1); want <= 3 && err == nil; want++ {
		var i int64
		var at time.Time
		var null *int
		if err = conn.QueryRow(t.Context(), "FETCH c").Scan(&i, &at, &null); err == nil && (i != want || at.Unix() != want || null != nil) {
			t.Errorf("row %d is %d, %v, %v", want, i, at, null)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestPgxCopiesInBinary(t *testing.T) {
	n := start(t, true, nil)
	conn, err := pgx.Connect(t.Context(), n.url)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	connect(t, n.url).must("CREATE TABLE t (id bigint PRIMARY KEY, v text, n numeric)")
	rows := pgx.CopyFromSlice(20000, func(i int) ([]any, error) { return []any{i, "v", nil}, nil })
	if _, err := conn.CopyFrom(t.Context(), pgx.Identifier{"t"}, []string{"id", "v", "n"}, rows); err != nil {
		t.Fatal(err)
	}
	c := connect(t, n.url) // A connection has one deadline, which must not run during the copy.
	c.expect("(199990000, 20000, 0)", "SELECT sum(id), count(v), count(n) FROM t")
	c.expect("CopyData \"19999\\tv\\t\\\\N\\n\"\nCopyDone\nCOPY 20000", "COPY (SELECT * FROM t ORDER BY id) TO STDOUT")
}

func TestPortalsStreamResultsOfAnySize(t *testing.T) {
	c := connect(t, start(t, false, nil).url)
	c.must("BEGIN", "Parse -: SELECT generate_series(1, 1000000000000)", "Bind p -", "Execute p 10000", "Sync")
	c.expect("(10001)\nPortalSuspended", "Execute p 1", "Sync")
	c.expect("COMMIT", "COMMIT")
}

func TestStartupParametersAreTheDefaults(t *testing.T) {
	n := start(t, false, nil)
	c := connect(t, n.url+`&timezone=Asia/Tokyo&options=-c%20statement_timeout%3D5s%20--app.motto%3Da%5C%20b`)
	c.must("SET statement_timeout = 0; RESET ALL")
	for name, want := range map[string]string{"TimeZone": "(Asia/Tokyo)", "statement_timeout": "(5s)", "app.motto": "(a b)"} {
		c.expect(want, "SHOW "+name)
	}
	if _, err := pgx.Connect(t.Context(), n.url+"&no_such_setting=1"); code(err) != "42704" {
		t.Errorf("an unknown setting gave %v", err)
	}

	newer := dial(t, n)
	newer.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion32, Parameters: map[string]string{"user": "tidewater"}})
	newer.expect("NegotiateProtocolVersion\nAuthenticationOk", "Await Ready")
}

// What a transaction does before it is submitted is part of its client's wait.
func TestRequestsAreTimedFromArrivalToAnswer(t *testing.T) {
	type answer struct {
		wait   time.Duration
		commit bool
	}
	answers := make(chan answer, 16) // with room for the pings that connect may send
	c := connect(t, start(t, false, func(o *pgwire.Options) {
		o.OnAnswer = func(wait time.Duration, commit bool) { answers <- answer{wait, commit} }
	}).url)
	c.must("CREATE TABLE after_the_pings (id int)")
	eventually(t, "the pings have been counted", func() bool { return len(answers) > 0 && (<-answers).commit })
	const nap = 50 * time.Millisecond
	for _, step := range []struct {
		sql   string
		least time.Duration
		want  bool
	}{
		{"CREATE TABLE t (id int)", 0, true},
		{"SELECT pg_sleep(0.05); INSERT INTO t VALUES (1)", nap, true},
		{"SELECT pg_sleep(0.05) FROM t", nap, false},
		{"BEGIN; INSERT INTO t VALUES (2)", 0, false},
		{"COMMIT", 0, true},
		{"BEGIN; SELECT FROM t", 0, false},
		{"COMMIT", 0, false},
	} {
		sent := time.Now()
		c.must(step.sql)
		if got := <-answers; got.commit != step.want || got.wait < step.least || got.wait > time.Since(sent) {
			t.Errorf("%s was counted as %+v", step.sql, got)
		}
	}
}
