package session

import (
	"testing"

	"tidewater/internal/txn/txntest"
)

func TestCopyTakesNoDataWithoutThePrivilege(t *testing.T) {
	db := txntest.New(txntest.Options{})
	owner, _ := start(t, db)
	owner.Query([]byte("CREATE USER gate; CREATE TABLE mine (a int); GRANT INSERT ON mine TO gate"))
	for _, messages := range [][]string{
		{"COPY t FROM STDIN"}, {"COPY t FROM STDIN; SELECT 1"}, {"SELECT 1; COPY t FROM STDIN"}, {"BEGIN", "SAVEPOINT s", "COPY t FROM STDIN"},
		{"COPY mine FROM STDIN WHERE a > 1"}, // which needs SELECT, as in PostgreSQL 15.18
	} {
		s, _ := logIn(t, db, "gate", nil)
		for _, text := range messages {
			s.Query([]byte(text))
		}
		if s.Copying() {
			t.Errorf("%q waits for data", messages)
			continue
		}
		s.Query([]byte("ROLLBACK"))
		if s.Query([]byte("COPY mine FROM STDIN")); !s.Copying() {
			t.Errorf("after %q, a COPY that is allowed takes no data", messages)
		}
	}
}
