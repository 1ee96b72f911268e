package session

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// later is a node to which all others seem to have been silent for a minute.
type later struct{ txn.Database }

func (db later) Now() clock.Timestamp { return db.Database.Now() + clock.Timestamp(time.Minute) }

// The holder's node has had no time to learn of the revocation, so only the fence can stop these.
func TestFormerHolderOfALockCommitsNothing(t *testing.T) {
	const insert = "INSERT INTO t DEFAULT VALUES"
	for _, c := range []struct{ before, after string }{
		{"SELECT pg_advisory_lock(1)", insert},
		{"SELECT pg_advisory_lock(1)", "CREATE INDEX by_id ON t (id DESC)"},
		{"BEGIN; SELECT pg_advisory_xact_lock(1); " + insert, "COMMIT"},
		{"SELECT pg_advisory_lock(1); BEGIN; " + insert, "SELECT pg_advisory_unlock(1); COMMIT"},
		{"SET tidewater.replay = on; SELECT pg_advisory_lock(1); COMMIT; BEGIN; " + insert, "COMMIT"},
	} {
		db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		holder, out := start(t, db)
		holder.Query([]byte(c.before))
		next, seen := join(t, later{db})
		next.Query([]byte("SELECT WHERE pg_try_advisory_lock(1)"))
		seen.expect(t, "SELECT 1, I")
		out.take()
		holder.Query([]byte(c.after))
		if got := out.take(); !strings.Contains(got, "57P01") && !strings.Contains(got, "40001") {
			t.Errorf("after %q, %q gave %s", c.before, c.after, got)
		}
		next.Query([]byte("SELECT FROM t UNION ALL SELECT FROM pg_class WHERE relname = 'by_id'"))
		seen.expect(t, "SELECT 0, I")
	}
}

func TestFormerHolderOfALockSetsNoSequence(t *testing.T) {
	const set = "SELECT setval('ids', 100)"
	for _, after := range []string{set, "BEGIN; " + set, "BEGIN; " + set + "; ROLLBACK", set + "; SELECT 1 / 0", "BEGIN; " + set + ", pg_advisory_lock(1)"} {
		db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		holder, _ := start(t, db)
		holder.Query([]byte("CREATE SEQUENCE ids; SELECT pg_advisory_lock(1)"))
		next, seen := join(t, later{db})
		expectRow(t, next, seen, "SELECT WHERE pg_try_advisory_lock(1)", "I")
		holder.Query([]byte(after))
		expectRow(t, next, seen, "SELECT WHERE nextval('ids') = 1 -- after "+after, "I")
	}
}

// meddler runs a function between the gateway's attempt at a transaction and its rerun.
type meddler struct {
	txn.Database
	txn.Session
	between *func()
}

func (m meddler) NewSession() txn.Session {
	m.Session = m.Database.NewSession()
	return m
}

func (m meddler) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	return m.Session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) {
		if between := *m.between; between != nil && opts.Preamble != nil {
			*m.between = nil
			defer between()
		}
		return attempt(tx)
	})
}

// overloading is a database that is overloaded while a statement waits outside its transaction, and until it has been run again.
type overloading struct {
	*txntest.Database
	txn.Session
	waited *bool
}

func (o overloading) NewSession() txn.Session {
	o.Session, o.waited = o.Database.NewSession(), new(bool)
	return o
}

func (o overloading) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	o.Overload(*o.waited && opts.Fingerprint != 0)
	defer o.Overload(false)
	answer, err := o.Session.Run(ctx, opts, program, attempt)
	if _, waits := err.(*txn.RetryAfter); waits {
		*o.waited = true
	}
	return answer, err
}

func TestStatementThatHasWaitedForALockIsNotRefused(t *testing.T) {
	s, out := start(t, overloading{Database: txntest.New(txntest.Options{})})
	s.Query([]byte("SELECT WHERE pg_advisory_lock(1) IS NOT NULL"))
	out.expect(t, "SELECT 1, I")
}

func TestRerunHeedsTheFence(t *testing.T) {
	db := meddler{Database: txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()}), between: new(func())}
	holder, out := start(t, db)
	next, seen := join(t, later{db.Database})
	holder.Query([]byte("SELECT pg_advisory_lock(1)"))
	*db.between = func() { next.Query([]byte("SELECT WHERE pg_try_advisory_lock(1)")) }
	holder.Query([]byte("INSERT INTO t DEFAULT VALUES"))
	out.expect(t, "SELECT 1, I, 57P01, I")
	next.Query([]byte("TABLE t"))
	seen.expect(t, "SELECT 1, I, SELECT 0, I")
}

// stalling is a node whose next request for a lock hangs, as at a site that is cut off, and then takes effect.
type stalling struct {
	txn.Database
	txn.Session
	stalls chan chan struct{}
}

func (db stalling) NewSession() txn.Session {
	db.Session = db.Database.NewSession()
	return db
}

func (db stalling) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	stalls := db.stalls
	if opts.Preamble != nil { // It is the client's own.
		stalls = nil
	}
	select {
	case stall := <-stalls:
		stall <- struct{}{}
		<-stall
		defer close(stall)
	default:
	}
	return db.Session.Run(context.WithoutCancel(ctx), opts, program, attempt)
}

func TestCancelEndsARequestForALock(t *testing.T) {
	db := stalling{Database: txntest.New(txntest.Options{}), stalls: make(chan chan struct{}, 1)}
	s, out := start(t, db)
	stall := make(chan struct{})
	db.stalls <- stall
	go func() {
		<-stall
		s.Cancel()
	}()
	s.Query([]byte("SELECT pg_advisory_lock(1)"))
	out.expect(t, "57014, I")
	s.Query([]byte("SELECT pg_advisory_lock(2)")) // which follows the release
	stall <- struct{}{}
	<-stall
	other, seen := join(t, db.Database)
	other.Query([]byte("SELECT WHERE pg_try_advisory_lock(1)"))
	seen.expect(t, "SELECT 1, I")
}

func TestLockTimeoutAndAStallShareOneDeadline(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ timeout, heldUp, want time.Duration }{
		{5 * s, 0, 5 * s}, {8 * s, s / 2, 8 * s}, {5 * s, 2 * s, 5 * s}, {5 * s, 6 * s, 2 * s}, {5 * s, 9 * s, s / 4}, {20 * s, 6 * s, 20 * s},
	} {
		if got := lockWait(c.timeout, c.heldUp); got != c.want {
			t.Errorf("after %v, a lock_timeout of %v waits for %v, and not %v", c.heldUp, c.timeout, got, c.want)
		}
	}
}

// The statement starts over for each lock that it takes, and its time must not.
func TestTimeoutEndsAStatementThatKeepsTakingLocks(t *testing.T) {
	for _, begin := range []string{"SELECT", "BEGIN"} {
		s, out := start(t, txntest.New(txntest.Options{}))
		s.Query([]byte(begin))
		s.Query([]byte("SET statement_timeout = '300ms'"))
		out.take()
		s.Query([]byte("DO $$ BEGIN FOR i IN 1..30 LOOP PERFORM pg_advisory_lock(i), pg_sleep(0.003); END LOOP; END $$"))
		if got := out.take(); !strings.Contains(got, "57014") {
			t.Errorf("after %s it gave %s", begin, got)
		}
	}
}

// stalled is a node whose frontier stands still.
type stalled struct{ txn.Database }

func (stalled) Stalled() error { return pgerr.New(pgerr.CannotServe, "stalled") }

// The lease would end the wait 10 s after the stall began, however long the request had waited by then.
func TestWaitForALockEndsInTimeOnAStalledNode(t *testing.T) {
	db := txntest.New(txntest.Options{})
	holder, _ := start(t, db)
	holder.Query([]byte("SELECT pg_advisory_lock(1)"))
	s, out := join(t, stalled{db})
	s.Query([]byte("SET statement_timeout = '20s'"))
	out.take()
	s.enter()
	s.arrived.Add(-int64(5 * time.Second))
	s.Query([]byte("SELECT pg_advisory_lock(1)"))
	out.expect(t, "57P03, I")
}

// Those before the one that takes a lock are run again, each in its own time.
func TestLockDoesNotMakeStatementsShareATimeout(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query([]byte("SET statement_timeout = '1s'"))
	out.take()
	s.Query([]byte(strings.Repeat("SELECT pg_sleep(0.1);", 11) + "SELECT pg_advisory_xact_lock(1)"))
	if got := out.take(); strings.Contains(got, "57014") {
		t.Errorf("it gave %s", got)
	}
}

func TestExpiredTransactionReleasesItsLocks(t *testing.T) {
	for _, then := range []string{"", "; SAVEPOINT a; SELECT 1 / 0"} {
		db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		silent, _ := start(t, db)
		silent.Query([]byte("SELECT pg_advisory_lock(2)"))
		silent.Query([]byte("BEGIN; LOCK t; SELECT pg_advisory_xact_lock(1)" + then))
		other, seen := join(t, db)
		const try = "SELECT FROM generate_series(1, 2) n WHERE pg_try_advisory_xact_lock(n)"
		other.Query([]byte(try))
		seen.expect(t, "SELECT 0, I")
		if err := silent.Expire(); err != nil {
			t.Fatal(err)
		}
		other.Query([]byte(try)) // The session's own lock stays.
		seen.expect(t, "SELECT 1, I")
		other.Query([]byte("INSERT INTO t DEFAULT VALUES"))
		seen.expect(t, "INSERT 0 1, I")
	}
}

func TestStatementThatWantsAnotherLockInEachRunEnds(t *testing.T) {
	for begin, status := range map[string]string{"RESET lock_timeout": "I", "BEGIN": "T"} {
		s, out := start(t, txntest.New(txntest.Options{}))
		s.Query([]byte(begin))
		expectRow(t, s, out, "SELECT pg_advisory_xact_lock((extract(epoch FROM clock_timestamp()) * 1000000)::bigint)", status)
	}
}

// The key comes from a row, which changes after the first run has got its lock.
func TestRunWaitsWithNoLockThatOnlyADiscardedRunWanted(t *testing.T) {
	c := newClient(t, "")
	other, runs := c.another(), 0
	c.neighbours = interlude{new(victims), func() {
		if runs++; runs == 1 {
			other.must("UPDATE c SET n = 7 WHERE id = 1")
		} else {
			other.gives("SELECT pg_try_advisory_xact_lock(0) AND NOT pg_try_advisory_xact_lock(7) AND NOT pg_try_advisory_xact_lock(9)", "t")
		}
	}}
	c.gives("SELECT pg_advisory_xact_lock(9), pg_advisory_xact_lock(n) FROM c WHERE id = 1; UPDATE c SET n = 1 WHERE id = 1 RETURNING pg_cancel_backend(1)", "| f")
	if runs != 2 {
		t.Errorf("it came to its end %d times", runs)
	}
}
