package sqltest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// nodeLog is a log whose lines a test takes.
type nodeLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *nodeLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *nodeLog) take() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

// newLoggingServer logs only errors of its own, as a node may.
func newLoggingServer(t *testing.T) (server, *nodeLog) {
	t.Parallel()
	engine, log := session.NewEngine(), new(nodeLog)
	logger := slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	return server{t, serveAs(t, pgwire.Options{Engine: engine, Database: db, Logger: logger})}, log
}

func TestSettingsChooseWhatIsLogged(t *testing.T) {
	s, log := newLoggingServer(t)
	c := s.connect(catalog.Founder, catalog.DefaultDatabase)
	c.must("CREATE TABLE t (n int)")
	for _, tc := range []struct{ settings, sql, logged string }{
		{"", "SELECT 1/0", ""},
		{"", "DO $$BEGIN RAISE LOG 'paid'; END$$", "message=paid"},
		{"", "DO $$BEGIN RAISE WARNING 'late'; END$$", ""},
		{"SET log_statement = 'all'", "SELECT n FROM t WHERE n = 7", `statement="SELECT n FROM t WHERE n = 7"`},
		{"SET log_statement = 'all'; SET application_name = gate", "SELECT 1", "user=tidewater database=tidewater application=gate"},
		{"SET log_min_messages = debug1", "DO $$BEGIN RAISE DEBUG 'here'; END$$", "message=here"},
		{"SET log_statement = 'all'", "CREATE USER ann PASSWORD 'secret'", `statement="CREATE USER ann PASSWORD '...'"`},
		{"SET log_statement = 'mod'", "SELECT n FROM t", ""},
		{"SET log_statement = 'mod'", "INSERT INTO t VALUES (8)", "VALUES (8)"},
		{"SET log_statement = 'mod'", "WITH d AS (DELETE FROM t RETURNING n) TABLE d", "DELETE FROM t"},
		{"PREPARE p AS UPDATE t SET n = 1; SET log_statement = 'mod'", "EXECUTE p", "UPDATE t"},
		{"SET log_statement = 'ddl'", "INSERT INTO t VALUES (9)", ""},
		{"SET log_statement = 'ddl'", "GRANT SELECT ON t TO ann", "GRANT SELECT"},
		{"SET log_statement = 'all'; SET log_min_messages = fatal", "SELECT 1", ""},
		{"SET log_min_duration_statement = '1h'", "SELECT 1", ""},
		{"SET log_min_duration_statement = 1", "SELECT pg_sleep(0.01); SELECT 2", `statement="SELECT pg_sleep(0.01); SELECT 2"`},
		{"SET log_duration = on", "SELECT 1", "took="},
		{"SET log_min_messages = error", "SELECT 1/0", `code=22012 message="division by zero" statement="SELECT 1/0"`},
		{"SET log_min_messages = error; SET log_min_error_statement = panic", "SELECT 1/0", "message=\"division by zero\"\n"},
		{"SET log_min_messages = warning", "DO $$BEGIN RAISE WARNING 'late'; END$$", "message=late"},
	} {
		c.must("RESET ALL; " + tc.settings)
		log.take()
		c.run(tc.sql)
		if got := log.take(); !strings.Contains(got, tc.logged) || tc.logged == "" && got != "" {
			t.Errorf("after %q, %s logged %q, want %q", tc.settings, tc.sql, got, tc.logged)
		}
	}

	c.must("SET log_statement = 'all'; SET log_parameter_max_length = 3")
	readResult(c.conn.ExecParams(t.Context(), "SELECT $1::text, $2::int, $3::int2", [][]byte{[]byte("abcd"), nil, {0, 1}}, nil, []int16{0, 0, 1}, nil))
	if got, want := log.take(), `parameters="$1 = 'abc...', $2 = NULL, $3 = binary 0001"`; !strings.Contains(got, want) {
		t.Errorf("logged %q, want %q", got, want)
	}
}

func TestARoleCannotEscapeItsAudit(t *testing.T) {
	s, log := newLoggingServer(t)
	admin := s.connect(catalog.Founder, catalog.DefaultDatabase)
	admin.must("CREATE USER ann", "ALTER ROLE ann SET log_statement = 'all'", "CREATE DATABASE own OWNER ann")
	ann := s.connect("ann", catalog.DefaultDatabase)
	for _, sql := range []string{
		"SET log_statement = 'none'", "SET log_min_messages = panic", "SELECT set_config('log_statement', 'none', false)",
		"SET ROLE tidewater; SET log_statement = 'none'", "ALTER ROLE ann RESET log_statement",
		"ALTER ROLE ann IN DATABASE tidewater SET log_statement = 'none'", "ALTER DATABASE own SET log_min_messages = panic",
	} {
		ann.gives(sql, "ERROR 42501")
	}
	for i := range 300 {
		ann.must(fmt.Sprintf("ALTER ROLE ann SET a.b%d = 1", i))
	}
	admin.must("ALTER ROLE ann SET log_statement = 'all'") // which now comes last
	s.connect("ann", "own").gives("SHOW log_statement", "| all |")
	ann.must("ALTER ROLE ann RESET ALL", "RESET ALL", "DISCARD ALL")
	for _, c := range []*client{ann, s.connect("ann", "own")} {
		log.take()
		if c.must("SELECT 'marker'"); !strings.Contains(log.take(), "marker") {
			t.Error("a statement was not logged")
		}
	}
	config := s.config("ann", "own")
	config.RuntimeParams["options"] = "-c log_statement=none"
	_, err := pgconn.ConnectConfig(t.Context(), config)
	wantCode(t, err, "42501")
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != code {
		t.Errorf("got %v, want %s", err, code)
	}
}

func TestIdleConnectionsAreEnded(t *testing.T) {
	s := newServer(t)
	other := s.connect(catalog.Founder, catalog.DefaultDatabase)
	for sql, code := range map[string]string{
		"SET idle_session_timeout = 1; SET idle_in_transaction_session_timeout = '1h'":        "57P05",
		"SET idle_session_timeout = '1h'; SET idle_in_transaction_session_timeout = 1; BEGIN": "25P03",
	} {
		c := s.connect(catalog.Founder, catalog.DefaultDatabase)
		c.must("SELECT pg_advisory_lock(7)", sql)
		wantCode(t, c.conn.WaitForNotification(t.Context()), code)
		other.awaits("SELECT pg_try_advisory_xact_lock(7)", "| t |")
	}
}

func TestActivityFollowsTheApplicationName(t *testing.T) {
	c := tidewater(t)
	c.must("SET application_name = 'gate 7'")
	c.gives("SELECT application_name FROM pg_stat_activity", "| gate 7 |")
}

func TestActivityShowsTheCommentThatTagsAStatement(t *testing.T) {
	c := tidewater(t)
	for _, sql := range []string{"/* job */ SELECT query FROM pg_stat_activity", "/* job */ SELECT query FROM pg_stat_activity WHERE pid > 0"} {
		c.gives(sql, "| "+sql+" |")
		c.gives("SET application_name = a; "+sql+";", "| "+sql+" |")
	}
}

func TestLoggedErrorHasNoPassword(t *testing.T) {
	s, log := newLoggingServer(t)
	c := s.connect(catalog.Founder, catalog.DefaultDatabase)
	c.must("CREATE TABLE logins (password text, id int)", "SET log_min_messages = warning")
	check := func(sql string) {
		if lines := log.take(); strings.Contains(lines, "hunter") || !strings.Contains(lines, "code=") {
			t.Errorf("%s has logged %q", sql, lines)
		}
	}
	for _, sql := range []string{
		"ALTER ROLE clerk SET PASSWORD 'hunter'",
		"ALTER ROLE clerk PASSWORD 'hunter",
		"INSERT INTO logins (id, password) VALUES ('hunter', '7')",
		"DO $$BEGIN RAISE 'bad password %', 'hunter'; END$$",
		"SELECT 'hunter' = password, missing FROM logins",
		"UPDATE logins SET passwd = 'hunter'",
	} {
		c.run(sql)
		check(sql)
		c.conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		check(sql)
	}
	if _, err := c.conn.Prepare(t.Context(), "add", "INSERT INTO logins (id, password) VALUES ($1, $2)", nil); err != nil {
		t.Fatal(err)
	}
	c.exchange(&pgproto3.Bind{PreparedStatement: "add", Parameters: [][]byte{[]byte("hunter"), nil}})
	check("Bind")
	c.run("EXECUTE add('hunter', '')")
	check("EXECUTE")
	if c.run("SELECT 'plain'::int"); !strings.Contains(log.take(), "invalid input syntax") {
		t.Error("the message of a later error is hidden too")
	}
}

func TestLogHasNoSecretThatNoWordAnnounces(t *testing.T) {
	s, log := newLoggingServer(t)
	c := s.connect(catalog.Founder, catalog.DefaultDatabase)
	c.must("CREATE FUNCTION admits(name text, word text) RETURNS bool RETURN false", "SET log_statement = 'all'", "SELECT admits('ann', 'hunter')")
	var evidence error
	if lines := log.take(); strings.Contains(lines, "hunter") {
		evidence = errors.New(lines)
	}
	knownbug.Always(t, "unannounced-secret-is-logged", evidence)
}

func TestSecretThatTheCatalogAnnouncesIsNotShown(t *testing.T) {
	s, log := newLoggingServer(t)
	c, watcher := s.connect(catalog.Founder, catalog.DefaultDatabase), s.connect(catalog.Founder, catalog.DefaultDatabase)
	watcher.must(`CREATE TABLE logins (id int, password text); CREATE FUNCTION admits(name text, password text) RETURNS bool RETURN false;
		CREATE FUNCTION knows(p text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM logins WHERE password = p)';
		CREATE FUNCTION "Enter"(p text) RETURNS bool LANGUAGE sql AS 'SELECT knows(p)';
		CREATE SCHEMA aside; CREATE FUNCTION aside."select"(password text) RETURNS bool RETURN false`)
	c.must("SET log_statement = 'all'", "SET log_min_messages = warning")
	for _, sql := range []string{
		"SELECT ADMITS('ann', 'hunter')", "SELECT public.knows('hunter')", `SELECT "Enter"('hunter')`, "DO $$BEGIN PERFORM knows('hunter'); END$$",
		"INSERT INTO logins VALUES (1, 'hunter')", "INSERT INTO logins VALUES ('hunter')", "SET app.jwt_secret = 'hunter'", "SELECT aside.select('hunter')",
	} {
		c.run(sql)
		if lines := log.take(); strings.Contains(lines, "hunter") || lines == "" {
			t.Errorf("%s has logged %q", sql, lines)
		}
		watcher.gives("SELECT count(*) FROM pg_stat_activity WHERE query ~ 'hunte[r]'", "| 0 |")
	}
	if c.must("SELECT id, 'plain' FROM logins"); !strings.Contains(log.take(), "plain") {
		t.Error("a query of that table is hidden too")
	}
}

// fullLog has no room for a statement until it is opened. It tells of each that it turns away.
type fullLog struct {
	slog.Handler
	opened     atomic.Bool
	turnedAway chan struct{}
}

func (l *fullLog) Handle(ctx context.Context, r slog.Record) error {
	if asked, _ := session.AskedToLog(ctx); asked.Waits && !l.opened.Load() {
		select {
		case l.turnedAway <- struct{}{}:
		default:
		}
		return session.ErrLogIsFull
	}
	return l.Handler.Handle(ctx, r)
}

func TestStatementRunsOnlyOnceItIsLogged(t *testing.T) {
	t.Parallel()
	log := new(nodeLog)
	full := &fullLog{Handler: slog.NewTextHandler(log, nil), turnedAway: make(chan struct{})}
	s := server{t, serveAs(t, pgwire.Options{Engine: session.NewEngine(), Database: txntest.New(txntest.Options{}), Logger: slog.New(full)})}
	admin := s.connect(catalog.Founder, catalog.DefaultDatabase)
	admin.must("CREATE TABLE t (n int); CREATE USER ann; GRANT ALL ON t TO ann; ALTER ROLE ann SET log_statement = 'mod'")
	ann := s.connect("ann", catalog.DefaultDatabase)
	go func() {
		<-full.turnedAway
		_ = ann.conn.CancelRequest(t.Context()) // If this fails, so does the statement's answer.
	}()
	ann.gives("INSERT INTO t VALUES (1)", "ERROR 57014")
	go func() {
		<-full.turnedAway
		full.opened.Store(true)
	}()
	ann.must("INSERT INTO t VALUES (2)")
	admin.gives("TABLE t", "| 2 |")
	if got := log.take(); !strings.Contains(got, "VALUES (2)") {
		t.Errorf("the log has %q", got)
	}
}
