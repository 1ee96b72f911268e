package session

import (
	"testing"

	"tidewater/internal/txn/txntest"
)

// pipe sends statements through the unnamed portal, with no Sync.
func (s *Session) pipe(statements ...string) {
	for _, text := range statements {
		s.Parse(nil, []byte(text), nil)
		s.Bind(nil, nil, nil, nil)
		s.Execute(nil, 0)
	}
}

func TestNameGoesToATransactionThatHasRunNothing(t *testing.T) {
	const name, insert = "SET tidewater.next_name = 'a'", "INSERT INTO t DEFAULT VALUES"
	for what, c := range map[string]struct {
		before    func(s *Session)
		committed string
	}{
		"a statement was prepared": {func(s *Session) {
			s.Parse([]byte("p"), []byte(insert), nil)
			s.Sync()
			s.pipe(name)
		}, "t"},
		"it was prepared in the same message": {func(s *Session) {
			s.Parse([]byte("p"), []byte(insert), nil)
			s.pipe("SELECT set_config('tidewater.next_name', 'a', false)")
		}, "t"},
		"a role was taken": {func(s *Session) { s.Query([]byte("SET ROLE staff")); s.pipe("RESET ROLE", name) }, "t"},
		"a statement did not compile": {func(s *Session) {
			s.Query([]byte("SAVEPOINT s; SELECT FROM missing"))
			s.pipe("ROLLBACK TO s", name)
		}, "t"},
		"the SET was skipped": {func(s *Session) {
			s.Query([]byte("ROLLBACK"))
			s.pipe("BEGIN", "SAVEPOINT s", "SELECT FROM missing", "COMMIT", name, insert)
			s.Sync()
			s.pipe("ROLLBACK TO s")
		}, "f"},
	} {
		t.Run(what, func(t *testing.T) {
			db := txntest.New(txntest.Options{})
			admin, _ := start(t, db)
			admin.Query([]byte("CREATE ROLE staff"))
			s, out := logIn(t, db, "tidewater", nil)
			s.Query([]byte("BEGIN"))
			c.before(s)
			s.pipe(insert)
			s.Sync()
			s.Query([]byte("COMMIT"))
			out.rows = nil
			s.Query([]byte("RESET tidewater.next_name; SELECT committed, (SELECT count(*) FROM t) FROM tidewater.outcome('a')"))
			if len(out.rows) != 1 || out.rows[0] != c.committed+"|1" {
				t.Errorf("the outcome and the count of rows are %q, want %s|1, after %s", out.rows, c.committed, out.take())
			}
		})
	}
}

func TestNameIsSpentByARollbackBeforeAnyStatement(t *testing.T) {
	c := newClient(t, "")
	c.must("BEGIN; SET tidewater.next_name = 'a'")
	c.must("ROLLBACK")
	c.must("INSERT INTO log VALUES (1)")
	c.gives("SELECT committed FROM tidewater.outcome('a')", "f")
}
