package session

import (
	"testing"

	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/notify"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// logIn connects as a role, through a node of its own.
func logIn(t *testing.T, db txn.Database, user string, neighbours engine.Backends) (*Session, *viewer) {
	s, out := logInTo(t, NewEngine(), db, user)
	s.neighbours = neighbours
	return s, out
}

func logInTo(t *testing.T, e *Engine, db txn.Database, user string) (*Session, *viewer) {
	out := new(viewer)
	account, err := e.Account(t.Context(), db, user, "tidewater", true)
	if err != nil {
		t.Fatal(err)
	}
	s, err := e.NewSession(Options{Database: db, Output: out, Login: account.Login})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, out
}

// victim is a superuser's connection.
type victim struct{ cancelled bool }

func (v *victim) Backend(uint32) (engine.Backend, bool) {
	return engine.Backend{ID: 7, User: "tidewater", Cancel: func() { v.cancelled = true }}, true
}

func TestQueryThatIsAnsweredLocallyHasNoPrivileges(t *testing.T) {
	db := txntest.New(txntest.Options{})
	admin, _ := start(t, db)
	admin.Query([]byte("CREATE USER gate; CREATE ROLE staff; GRANT staff TO gate"))
	for _, query := range []string{
		"EXECUTE p(pg_cancel_backend(7)::text)",
		"EXECUTE p((SELECT min(usename)::text FROM pg_stat_activity))",
		"EXECUTE p(pg_try_advisory_lock(1)::text)",
		"EXECUTE p(current_database()::text)",
		`SELECT set_config('a.b', U&"\0070g_cancel_backend"(7)::text, false)`,
	} {
		other := new(victim)
		s, out := logIn(t, db, "gate", other)
		s.Query([]byte("PREPARE p(text) AS SELECT set_config('a.b', $1, false)"))
		s.Query([]byte(query))
		if got := out.take(); len(out.rows) > 0 || other.cancelled {
			t.Errorf("%s gave %s and %q, and cancelled the superuser: %v", query, got, out.rows, other.cancelled)
		}
	}
	s, out := logIn(t, db, "gate", nil)
	s.Query([]byte("PREPARE p(text) AS SELECT set_config('a.b', $1, false); SET ROLE staff; EXECUTE p(session_user || ' as ' || current_user)"))
	if out.expect(t, "PREPARE, SET, SELECT 1, I"); len(out.rows) != 1 || out.rows[0] != "gate as staff" {
		t.Errorf("got %q, want gate as staff", out.rows)
	}
}

func TestStoredRoleThatCannotBeTakenLocksNobodyOut(t *testing.T) {
	db := txntest.New(txntest.Options{})
	admin, _ := start(t, db)
	for _, c := range []struct{ change, user, want string }{
		{"CREATE USER ann; CREATE ROLE staff; GRANT staff TO ann; ALTER ROLE ann SET role = staff", "ann", "staff"},
		{"REVOKE staff FROM ann", "ann", "ann"},
		{"ALTER DATABASE tidewater SET role = staff; DROP ROLE staff", "tidewater", "tidewater"},
	} {
		admin.Query([]byte(c.change))
		s, out := logIn(t, db, c.user, nil)
		if s.Query([]byte("SELECT current_user")); len(out.rows) != 1 || out.rows[0] != c.want {
			t.Errorf("after %s: got %q and %s, want %s", c.change, out.rows, out.take(), c.want)
		}
	}
}

// hearer counts notifications.
type hearer struct {
	*viewer
	heard int
}

func (h *hearer) Notification(*notify.Notification) { h.heard++ }

func TestDroppedRoleGetsNothing(t *testing.T) {
	db := txntest.New(txntest.Options{})
	admin, _ := start(t, db)
	admin.Query([]byte("CREATE USER gate"))
	s, out := logIn(t, db, "gate", nil)
	h := &hearer{viewer: out}
	s.out = h
	s.Query([]byte("LISTEN payments; DECLARE k CURSOR WITH HOLD FOR SELECT 1"))
	out.expect(t, "LISTEN, DECLARE CURSOR, I")
	admin.Query([]byte("DROP ROLE gate"))
	for _, query := range []string{"LISTEN more", "FETCH k", "SHOW role", "SET a.b = 1", "SELECT set_config('a.b', '1', false)"} {
		s.Query([]byte(query))
		out.expect(t, "28000, I")
	}
	admin.Query([]byte("NOTIFY payments"))
	s.Query([]byte("SELECT 1"))
	if err := s.Attend(); h.heard > 0 || err == nil {
		t.Errorf("it heard %d notifications, and its connection ended with %v", h.heard, err)
	}
}
