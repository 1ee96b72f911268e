package session

import (
	"testing"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn/txntest"
)

// Its statements would otherwise go on to the lasting table of the same name.
func TestSessionEndsWithItsTemporaryTables(t *testing.T) {
	for _, hearsOfRemoval := range []bool{true, false} {
		db, both := txntest.New(txntest.Options{}), []string{"east-1", "west-1"}
		s, out := start(t, db)
		s.engine.NameNode("east-1")
		s.Query([]byte("CREATE TEMP TABLE t (id int)"))
		out.expect(t, "CREATE TABLE, I")
		if s.engine.Tidy(t.Context(), db, both, both); s.Attend() != nil {
			t.Fatal("a member has ended the session")
		}
		if hearsOfRemoval {
			s.engine.Tidy(t.Context(), db, both[1:], both[1:])
		} else {
			NewEngine().dropSchemas(db, catalog.DefaultDatabaseOID, []string{s.temporary.schema})
		}
		if s.engine.Tidy(t.Context(), db, both, both); s.Attend() == nil {
			t.Errorf("the session goes on; its node had heard of the removal: %v", hearsOfRemoval)
		}
	}
}

func TestSessionOutlastsItsOwnDropOfItsTemporarySchema(t *testing.T) {
	db, members := txntest.New(txntest.Options{}), []string{"east-1"}
	s, out := start(t, db)
	s.engine.NameNode("east-1")
	for _, sql := range []string{"CREATE TEMP TABLE u ()", "DROP SCHEMA pg_temp CASCADE", "CREATE TEMP TABLE u ()"} {
		s.Query([]byte(sql))
		if s.engine.Tidy(t.Context(), db, members, members); s.Attend() != nil {
			t.Fatalf("%s has ended the session", sql)
		}
	}
	out.expect(t, "CREATE TABLE, I, DROP SCHEMA, I, CREATE TABLE, I")
}
