package session

import (
	"strings"
	"testing"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func TestTableThatIsBeingRestoredTakesNoWrites(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := join(t, db)
	writeAll := func(wantRefusal bool) {
		for _, sql := range []string{"INSERT INTO restoring_1 VALUES (1)", "UPDATE restoring_1 SET n = 2", "DELETE FROM restoring_1"} {
			s.Query([]byte(sql))
			if words := out.take(); strings.Contains(words, "55006") != wantRefusal {
				t.Errorf("%s gave %s; a refusal was wanted: %v", sql, words, wantRefusal)
			}
		}
	}
	s.Query([]byte("CREATE TABLE restoring_1 (n int PRIMARY KEY)"))
	writeAll(false)
	c := fail.Must(fail.Must(catalog.Read(fail.Must(db.NewSession().Begin(t.Context(), txn.Options{})))).Decode())
	s.Query([]byte("COMMENT ON TABLE restoring_1 IS '" + c.Tables[0].StagingComment() + "'"))
	writeAll(true)
}
