package engine

import (
	"errors"
	"testing"

	"tidewater/internal/txn"
)

// cancelledWhileCompiling lets a statement count work, and fails it if it only asks whether it may go on.
type cancelledWhileCompiling struct{ txn.Tx }

func (cancelledWhileCompiling) Step(n int) error {
	if n == 0 {
		return errImpatient
	}
	return nil
}

func TestCompilingCanBeCancelled(t *testing.T) {
	long := "SELECT coalesce(" + nested("", "n", ", n", 20_000) + ") FROM t"
	db := newDatabase(t, "CREATE TABLE t (n int); CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ("+long+"); END'")
	for _, sql := range []string{
		long,
		"SELECT f()",
		"DO 'BEGIN PERFORM (" + long + "); END'",
		"DO $$ BEGIN EXECUTE '" + long + "'; END $$",
		"CREATE FUNCTION g() RETURNS int LANGUAGE sql AS '" + long + "'",
	} {
		tx := db.begin(txn.Serializable)
		if _, err := db.runIn(cancelledWhileCompiling{tx}, sql); !errors.Is(err, errImpatient) {
			t.Errorf("%.40s: got %v", sql, err)
		}
		tx.Rollback()
		tx = db.begin(txn.Serializable)
		if _, err := db.runIn(tx, sql); err != nil {
			t.Errorf("%.40s: the next client got %v", sql, err)
		}
		tx.Rollback()
	}
}
