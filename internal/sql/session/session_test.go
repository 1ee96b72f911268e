package session

import (
	"context"
	"fmt"
	"log"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// Most of this package is tested through its protocol, in package pgwire. Here is what takes too long
// or too much memory that way.

// listener keeps tags, error codes and the status of each Ready.
type listener struct {
	Output
	words []string
}

func (o *listener) CommandComplete(tag []byte)              { o.words = append(o.words, string(tag)) }
func (o *listener) Error(err *pgerr.Error)                  { o.words = append(o.words, string(err.Code)) }
func (o *listener) Ready(status byte)                       { o.words = append(o.words, string(status)) }
func (o *listener) ParameterStatus(string, string)          {}
func (o *listener) RowDescription([]engine.Column, Formats) {}
func (o *listener) Notice(string, *pgerr.Error)             {}
func (o *listener) Signal(Signal)                           {}
func (o *listener) DataRow(Row)                             {}
func (o *listener) CopyResponse(bool, bool, int)            {}

func (o *listener) expect(t *testing.T, want string) {
	t.Helper()
	if got := o.take(); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func (o *listener) take() string {
	defer func() { o.words = nil }()
	return strings.Join(o.words, ", ")
}

// join connects through a node of its own.
func join(t *testing.T, db txn.Database) (*Session, *listener) {
	out := new(listener)
	s, err := NewEngine().NewSession(Options{Database: db, Output: out, Login: Login{User: "tidewater", Trusted: true}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, out
}

func start(t *testing.T, db txn.Database) (*Session, *listener) {
	s, out := join(t, db)
	s.Query([]byte("CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid())"))
	out.expect(t, "CREATE TABLE, I")
	return s, out
}

func TestAbandonedTransactionIsRolledBack(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	for next, want := range map[string]string{"COMMIT": "54000, I", "SELECT 1": "54000, E", "ROLLBACK TO a": "54000, E"} {
		s.Query([]byte("BEGIN; INSERT INTO t DEFAULT VALUES; SAVEPOINT a"))
		out.expect(t, "BEGIN, INSERT 0 1, SAVEPOINT, T")
		if left := time.Until(s.Deadline()); left <= 5*time.Minute {
			t.Errorf("a client that waits for the contract's 5 minutes is %v late", 5*time.Minute-left)
		}
		if s.Deadline().IsZero() || s.Expire() != nil || s.open != nil || !s.Deadline().IsZero() {
			t.Fatal("the transaction did not expire quietly")
		}
		s.Query([]byte(next))
		out.expect(t, want)
		s.Query([]byte("ROLLBACK; SELECT FROM t"))
		out.expect(t, "ROLLBACK, SELECT 0, I")
	}
}

func TestFullNodeRefusesLargeRequests(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	exhaust(s, s.engine.buffered)
	s.Query([]byte("COPY t FROM STDIN"))
	s.CopyData(make([]byte, 2*governor.Free))
	out.expect(t, "53000, I")
	s.Query([]byte("SELECT '" + strings.Repeat("x", 2*maxCachedText) + "'"))
	out.expect(t, "53000, I")
	s.Query([]byte("INSERT INTO t DEFAULT VALUES"))
	out.expect(t, "INSERT 0 1, I")
}

func TestResultsThatAreHeldBackAreLimited(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	const large = "SELECT repeat('x', 1000000) FROM generate_series(1, 70)"
	s.Query([]byte("INSERT INTO t DEFAULT VALUES; " + large))
	out.expect(t, "INSERT 0 1, 54000, I")
	s.Query([]byte(large + "; SELECT FROM t"))
	out.expect(t, "SELECT 70, SELECT 0, I")
}

// Where disks or links are slow, each round trip of a build may cost seconds.
func TestIndexTakesFewRoundTrips(t *testing.T) {
	for _, c := range []struct{ rows, commits int }{{0, 1}, {200, 1}, {201, 3}, {10000, 3}} {
		db := &askCounter{Database: txntest.New(txntest.Options{})}
		s, out := start(t, db)
		s.Query(fmt.Appendf(nil, "INSERT INTO t SELECT FROM generate_series(1, %d)", c.rows))
		out.words, db.commits = nil, 0
		s.Query([]byte("CREATE INDEX ON t (id DESC)"))
		if out.expect(t, "CREATE INDEX, I"); db.commits != c.commits || db.asks != 0 {
			t.Errorf("an index of %d rows took %d commits and %d fresh snapshots, want %d and none", c.rows, db.commits, db.asks, c.commits)
		}
	}
}

// askCounter counts commits, and the one-message transactions that would first ask for a fresh snapshot.
type askCounter struct {
	txn.Database
	commits, asks int
}

type countedSession struct {
	txn.Session
	db *askCounter
}

func (db *askCounter) NewSession() txn.Session { return countedSession{db.Database.NewSession(), db} }

func (s countedSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if program == nil && opts.Isolation == txn.RepeatableRead && opts.Since == 0 {
		s.db.asks++
	}
	answer, err := s.Session.Run(ctx, opts, program, attempt)
	if s.Last().Commit != 0 {
		s.db.commits++
	}
	return answer, err
}

// An adjudicator has only the rows that the first attempt read, so a rerun must choose the same keys.
func TestRerunDrawsTheSameRandomNumbers(t *testing.T) {
	var s *Session
	var same bool
	rerunner := NewEngine().NewRerun()
	db := txntest.New(txntest.Options{Rerun: func(tx txn.Tx, program, buf []byte) ([]byte, bool, error) {
		answer, commit, err := rerunner(tx, program, buf)
		same = s != nil && string(answer) == string(s.answer)
		return answer, commit, err
	}})
	s, out := start(t, db)
	for range 2 {
		s.Query([]byte("INSERT INTO t DEFAULT VALUES RETURNING id, now()"))
		if out.expect(t, "INSERT 0 1, I"); !same {
			t.Error("the rerun's answer differs from the first attempt's")
		}
	}
}

// stuckPeeks is a database whose stores, once it is set, answer no Peek.
type stuckPeeks struct {
	txn.Database
	stuck bool
}

func (db *stuckPeeks) Peek(ctx context.Context, read func(txn.Tx) error) error {
	if !db.stuck {
		return db.Database.Peek(ctx, read)
	}
	select {
	case <-ctx.Done():
		db.stuck = false
	case <-time.After(9 * time.Second):
	}
	return pgerr.New(pgerr.CannotServe, "no store answers")
}

func TestLookAtTheCatalogLeavesAStatementItsPatience(t *testing.T) {
	db := &stuckPeeks{Database: txntest.New(txntest.Options{})}
	s, out := start(t, db)
	db.stuck = true
	s.Query([]byte("SELECT FROM missing"))
	if out.expect(t, "42P01, I"); db.stuck {
		t.Error("the look was not cut short")
	}
}

// Its template parses, though it does not.
func TestSyntaxErrorInALiteralsPlaceIsNoBug(t *testing.T) {
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query([]byte("SELECT extract(1 FROM now())"))
	if out.expect(t, "42601, I"); strings.Contains(logged.String(), "met a bug") {
		t.Errorf("it logged %.200s", &logged)
	}
}

func TestSearchForALargeValueIsPaidForEachElement(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	for _, function := range []string{"array_position", "array_remove"} {
		s.Query([]byte("SELECT " + function + "(array_fill('b'::bpchar, ARRAY[n * 40000]), repeat(' ', n * 1000000)::bpchar) FROM (VALUES (1)) v (n)"))
		out.expect(t, "54000, I")
	}
}
