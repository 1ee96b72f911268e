package session

import (
	"testing"

	"tidewater/internal/sql/engine"
	"tidewater/internal/txn/txntest"
)

// bystander is another connection, which notes that it was looked for.
type bystander struct{ sought bool }

func (b *bystander) Backend(uint32) (engine.Backend, bool) {
	b.sought = true
	return engine.Backend{}, false
}

// Both names have committed, so none of these statements may do what it would on a false.
func TestStatementNeverActsOnAGuessedOutcome(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	other := new(bystander)
	s.neighbours = other
	for _, query := range []string{
		"SET tidewater.next_name = 'a'", "INSERT INTO t DEFAULT VALUES",
		"SET tidewater.next_name = 'b'", "INSERT INTO t DEFAULT VALUES",
		"CREATE FUNCTION spin() RETURNS int LANGUAGE plpgsql AS $$ BEGIN LOOP END LOOP; END $$",
		"CREATE SEQUENCE numbers",
		"SELECT pg_advisory_lock(7)",
		"SET statement_timeout = '30s'",
	} {
		s.Query([]byte(query))
	}
	out.take()
	const failed = " FROM unnest('{a,b}'::text[]) name, tidewater.outcome(name) WHERE NOT committed"
	for _, act := range []string{"spin()", "pg_sleep(1000)", "pg_terminate_backend(1)", "pg_advisory_unlock(7)", "pg_advisory_lock(8)", "nextval('numbers')"} {
		s.Query([]byte("SELECT " + act + failed))
		if got := out.take(); got != "SELECT 0, I" {
			t.Errorf("%s gave %s", act, got)
		}
	}
	// The guesses are made under a view, which ends before the loop begins.
	s.Query([]byte("CREATE FUNCTION touch() RETURNS bool LANGUAGE sql AS 'INSERT INTO t DEFAULT VALUES RETURNING true';" +
		"DO $$BEGIN PERFORM touch(), (SELECT count(*) FROM t)" + failed + "; WHILE FOUND LOOP END LOOP; END$$"))
	out.expect(t, "CREATE FUNCTION, DO, I")
	if other.sought {
		t.Error("another connection would have been ended")
	}
	s.Query([]byte("SELECT WHERE pg_advisory_unlock(7) AND NOT pg_advisory_unlock(8)"))
	out.expect(t, "SELECT 1, I")
	s.Query([]byte("SELECT currval('numbers')"))
	out.expect(t, "55000, I")
}

func TestRoleNeitherLearnsNorForbidsAnothersName(t *testing.T) {
	db := newClient(t, "CREATE TABLE fares (id int); CREATE USER gate; CREATE USER guest; GRANT INSERT ON fares TO gate").db
	as := func(user string) *client {
		s, out := logIn(t, db, user, nil)
		return &client{s, out, t, db}
	}
	gate, guest := as("gate"), as("guest")

	gate.must("SET tidewater.next_name = 'fare-1'")
	gate.must("INSERT INTO fares VALUES (1)")
	if guest.ask("SELECT committed FROM tidewater.outcome('fare-1')") == "t" {
		t.Error("a role with no privilege learned that another's fare committed")
	}

	guest.ask("SELECT committed FROM tidewater.outcome('fare-2')")
	gate.must("SET tidewater.next_name = 'fare-2'")
	if code := gate.ask("INSERT INTO fares VALUES (2)"); code != "" {
		t.Errorf("a role with no privilege made another's fare fail with %s", code)
	}
}
