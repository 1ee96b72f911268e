package engine

import (
	"errors"
	"testing"

	"tidewater/internal/base/pgerr"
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
	wide := "coalesce(" + nested("", "1", ",1", 9000) + ")"
	db := newDatabase(t, "CREATE TABLE t (n int); CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ("+long+"); END'")
	for _, sql := range []string{
		long,
		"SELECT f()",
		"DO 'BEGIN PERFORM (" + long + "); END'",
		"DO $$ BEGIN EXECUTE '" + long + "'; END $$",
		"CREATE FUNCTION g() RETURNS int LANGUAGE sql AS '" + long + "'",
		"CREATE VIEW v AS SELECT " + wide,
		"CREATE TABLE u AS SELECT " + wide,
		"CREATE TABLE u (n int CHECK (n > " + wide + "))",
		"ALTER TABLE t ADD CHECK (n > " + wide + ")",
		"ALTER TABLE t ALTER n SET DEFAULT " + wide,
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

// A refusal for too much work must not stand in for the question whether the statement may go on.
func TestLoopThatCatchesRefusalsCanBeCancelled(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (n int)")
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	_, err := db.runIn(&impatient{Tx: tx}, `DO $$ DECLARE a text := repeat('a', 100000); BEGIN FOR i IN 1..5000 LOOP
		BEGIN PERFORM replace(a, 'b', a); EXCEPTION WHEN program_limit_exceeded THEN END; END LOOP; END $$`)
	if !errors.Is(err, errImpatient) {
		t.Errorf("got %v", err)
	}
}

// Each of these numbers takes a millisecond to write out, and a constant is made outside any slot.
func TestShortLiteralCannotTakeSecondsToRead(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (n int)")
	numbers := nested("", "1e99999", ",1e99999", 100)
	for _, sql := range []string{"'[" + numbers + "]'::jsonb", "'{" + numbers + "}'::numeric[]", "'{" + numbers + "}'::text[]::numeric[]"} {
		if _, err := db.run("SELECT " + sql + " IS NULL"); codeOf(err) != pgerr.LimitExceeded {
			t.Errorf("%s gave %v", sql[len(sql)-20:], err)
		}
	}
	db.must("SELECT jsonb_agg(1e99999 + g)::text::jsonb IS NULL FROM generate_series(1, 55) g")
}

// One is sorted and the other's elements are looked up, which takes milliseconds.
func TestLargeArraysCanBeCompared(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (n int)")
	db.must("SELECT a && a, a @> a, a <@ a FROM (SELECT array_agg(g) a FROM generate_series(1, 50000) g) x")
}

type paddingCounter struct {
	txn.Tx
	spaces int
}

func (c *paddingCounter) Padded(bytes int) error { c.spaces += bytes; return nil }

func TestWritesReportTheirPadding(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (n int PRIMARY KEY, c char(10000))")
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	for _, sql := range []string{"INSERT INTO t VALUES (1, 'a')", "UPDATE t SET c = 'b'"} {
		counter := &paddingCounter{Tx: tx}
		if _, err := db.runIn(counter, sql); err != nil || counter.spaces != 9999 {
			t.Errorf("%s reported %d spaces, and gave %v", sql, counter.spaces, err)
		}
	}
}
