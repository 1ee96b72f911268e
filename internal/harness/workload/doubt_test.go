package workload

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestPoolersReportOfALostNodeLeavesARequestInDoubt(t *testing.T) {
	if err := (&pgconn.PgError{Severity: "FATAL", Code: "08P01", Message: "server conn crashed?"}); !inDoubt(err) || !transient(err) {
		t.Errorf("%v is taken for the transaction's answer", err)
	}
}
