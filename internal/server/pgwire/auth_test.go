package pgwire_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/pgwire"
)

// testTLS borrows the certificate that the standard library keeps for tests.
func testTLS() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates}
}

func TestPasswordsAndTLS(t *testing.T) {
	var log bytes.Buffer
	n := start(t, true, func(o *pgwire.Options) {
		o.TLS, o.Passwords, o.Logger = testTLS(), []string{"earlier-secret", "founder-secret"}, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	})
	as := func(login string) string {
		return "postgres://" + login + "@" + n.address + "/tidewater?sslmode=require"
	}
	founder := connect(t, as("tidewater:founder-secret"))
	// The verifier is what PostgreSQL 15 made of the password "hashed-secret".
	founder.must(`CREATE USER gate PASSWORD 'gate-secret'; CREATE USER bare; CREATE USER empty PASSWORD ''; CREATE ROLE nologin PASSWORD 'nologin-secret';
		CREATE USER hashed PASSWORD 'SCRAM-SHA-256$4096:C/tfXhpWuVs+6X3hJTTeDg==$iAcA4qEFRIzrfcMHvRL2CIvYR7cFHE144m7l1bRRUTo=:juZZq2AtkM8JQ7vBFe6UfB2zNawg5jvRBKdTfLVwIbI='`)
	for url, want := range map[string]string{
		as("gate:gate-secret"):       "",
		as("hashed:hashed-secret"):   "",
		as("gate:wrong-secret"):      "28P01",
		as("tidewater:gate-secret"):  "28P01",
		as("gate:founder-secret"):    "28P01",
		as("nobody:founder-secret"):  "28P01",
		as("empty:"):                 "28P01", // CVE-2017-7546
		as("bare:"):                  "28P01",
		as("nologin:wrong-secret"):   "28P01",
		as("nologin:nologin-secret"): "28000",
		strings.Replace(as("gate:gate-secret"), "require", "disable", 1): "28000",
	} {
		conn, err := pgconn.Connect(t.Context(), url)
		if err == nil {
			conn.Close(t.Context())
		}
		if code(err) != want || (err == nil) != (want == "") {
			t.Errorf("%s gave %v, want %q", url, err, want)
		}
	}

	// A large message comes in many records, of which TLS may hold some back.
	gate, value := connect(t, as("gate:gate-secret")), strings.Repeat("x", 300_000)
	gate.expect(value, "SELECT '"+value+"'")
	// CVE-2019-10164
	gate.must("ALTER ROLE gate PASSWORD 'SCRAM-SHA-256$4096:AAAA$" + strings.Repeat("A", 4000) + ":AAAA'")
	// Its salt, or what pads it, would be part of every later schema change.
	hash := strings.Repeat("A", 43) + "="
	for _, salt := range []string{strings.Repeat("A", 4000), "AAAA" + strings.Repeat("$", 4000)} {
		gate.expect("ERROR 54000", "ALTER ROLE gate PASSWORD 'SCRAM-SHA-256$4096:"+salt+"$"+hash+":"+hash+"'")
	}
	gate.must("ALTER ROLE gate PASSWORD 'new-secret'")
	connect(t, as("gate:new-secret"))

	// A role that has been dropped must not pass for a user who is no role.
	founder.must("DROP ROLE gate")
	gate.expect("ERROR 28000", "CREATE TABLE t (id int)")

	n.Close()
	if log.Len() == 0 || strings.Contains(log.String(), "-secret") || strings.Contains(log.String(), "SCRAM-SHA-256$") {
		t.Errorf("the log should tell of wrong passwords, and show none:\n%s", &log)
	}
}

// The actions ON COMMIT are the superuser's, so a role's triggers and indexes must have no part in them.
func TestEmptyingATemporaryTableRunsNoCodeOfItsOwners(t *testing.T) {
	c := connect(t, start(t, false, nil).url)
	c.must("CREATE USER low; GRANT TEMPORARY ON DATABASE tidewater TO low")
	c.must("SET ROLE low")
	c.must(`CREATE TEMP TABLE t (n int) ON COMMIT DELETE ROWS;
		CREATE FUNCTION pg_temp.rise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE low SUPERUSER; RETURN OLD; END';
		CREATE FUNCTION pg_temp.spy(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n / (current_user = ''low'')::int; END';
		CREATE TRIGGER rise BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION pg_temp.rise();
		CREATE UNIQUE INDEX ON t (pg_temp.spy(n))`)
	c.must("INSERT INTO t VALUES (1)")
	c.must("BEGIN; INSERT INTO t VALUES (1)")
	c.must("COMMIT")
	c.expect("0", "SELECT count(*) FROM t")
	c.expect("0", "SELECT count(*) FROM pg_roles WHERE rolname = 'low' AND rolsuper")
	c.expect("ERROR 0A000", "CREATE TEMP TABLE p (n int PRIMARY KEY) ON COMMIT DELETE ROWS; CREATE TEMP TABLE c (n int REFERENCES p)")
}

// CVE-2021-23214: what a man in the middle sends before the handshake must not be taken for the client's.
func TestClearTextBeforeTLSIsNotBelieved(t *testing.T) {
	n := start(t, true, func(o *pgwire.Options) { o.TLS = testTLS() })
	socket, err := net.Dial("tcp", n.address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const askForTLS, startup = "\x00\x00\x00\x08\x04\xd2\x16\x2f", "\x00\x00\x00\x18\x00\x03\x00\x00user\x00tidewater\x00\x00"
	if _, err := socket.Write([]byte(askForTLS + startup)); err != nil {
		t.Fatal(err)
	}
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if tls.Client(socket, &tls.Config{InsecureSkipVerify: true}).Handshake() == nil {
		t.Error("the handshake succeeded behind a startup message in the clear")
	}
}

func TestStatusAndChangesNeedPrivileges(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.Passwords = []string{"secret"} })
	as := func(user string) *client { return connect(t, "postgres://"+user+":secret@"+n.address+"/tidewater") }
	founder := as("tidewater")
	founder.must("CREATE USER gate PASSWORD 'secret'; CREATE USER monitor PASSWORD 'secret'; GRANT EXECUTE ON FUNCTION tidewater.status TO monitor")

	gate := as("gate")
	gate.expect("ERROR 42501", "SELECT tidewater.status()")
	gate.expect("ERROR 42704", "SHOW tidewater.status")
	gate.expect("ERROR 42501", "SELECT * FROM tidewater.changes(0, 1)")
	gate.expect("ERROR 42501", "SELECT * FROM tidewater.outcome('a')")
	founder.must("ALTER ROLE gate SET tidewater.name_space = fares")
	gate.must("SELECT * FROM tidewater.last_transaction()", "SELECT * FROM tidewater.outcome('a')")
	founder.must("GRANT EXECUTE ON FUNCTION tidewater.changes(bigint, bigint) TO gate")
	gate.must("SELECT * FROM tidewater.changes(0, 1)")
	as("monitor").expect("east-1", "SELECT tidewater.status()")

	for _, c := range []struct {
		user, password string
		want           pgerr.Code
	}{{"tidewater", "secret", ""}, {"monitor", "secret", ""}, {"monitor", "wrong", "28P01"}, {"nobody", "secret", "28P01"}, {"gate", "secret", "42501"}} {
		var got pgerr.Code
		if e, ok := errors.AsType[*pgerr.Error](n.Authorize(t.Context(), c.user, c.password, pgwire.ForPages)); ok {
			got = e.Code
		}
		if got != c.want {
			t.Errorf("the pages gave %s with the password %q the code %q, want %q", c.user, c.password, got, c.want)
		}
	}
}

func TestSetRoleGivesNoMoreThanMembership(t *testing.T) {
	n := start(t, false, nil)
	founder := connect(t, n.url)
	founder.must("CREATE USER ada; CREATE ROLE clerk; GRANT clerk TO ada; CREATE TABLE t (id int); GRANT INSERT ON t TO clerk")
	ada := connect(t, n.url+"&user=ada")
	ada.expect("ERROR 42501", "SET ROLE tidewater")
	ada.expect("ada", "SELECT current_user")
	ada.expect("ERROR 42501", "SELECT set_config('role', 'tidewater', false)")
	ada.expect("ERROR 42501", "SELECT * FROM t")
	ada.must("SET ROLE clerk", "INSERT INTO t VALUES (1)")
	ada.expect("clerk", "SELECT current_user")
	founder.must("REVOKE clerk FROM ada")
	ada.expect("ERROR 42501", "INSERT INTO t VALUES (2)")
	ada.must("RESET ROLE", "SELECT 1")

	// An index that is built online takes another way to the executor.
	founder.must("SET ROLE clerk")
	founder.expect("ERROR 42501", "CREATE INDEX ON t (id)")
	founder.expect("ERROR 42501", "DELETE FROM t")
	founder.must("DISCARD ALL", "CREATE INDEX ON t (id)")
}

func TestWithoutPasswordsOnlyRolesAreRestricted(t *testing.T) {
	n := start(t, false, nil)
	anyone := connect(t, n.url+"&user=anyone")
	anyone.must("CREATE TABLE t (id int)")
	connect(t, n.url).must("ALTER TABLE t OWNER TO tidewater; CREATE USER anyone")
	anyone.expect("ERROR 42501", "SELECT * FROM t")
}
