package session

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// expectRow checks that a query has one row for which a condition holds.
func expectRow(t *testing.T, s *Session, out *listener, query, status string) {
	t.Helper()
	out.take()
	s.Query([]byte(query))
	if got := out.take(); got != "SELECT 1, "+status {
		t.Errorf("%s gave %s", query, got)
	}
}

func TestLastValueIsAheadOfAnOldSnapshot(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, _ := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s"))
	s.Query([]byte("SELECT nextval('s')"))
	s.Query([]byte("BEGIN; SELECT FROM s"))
	other.Query([]byte("SELECT nextval('s')"))
	expectRow(t, s, out, "SELECT FROM s WHERE last_value >= 1025", "T")
	expectRow(t, s, out, "SELECT FROM pg_sequences WHERE last_value >= 1025", "T")
	s.Query([]byte("SELECT setval('s', last_value, is_called) FROM s; COMMIT"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') > 1025", "I")
}

func TestAlterSequenceThatIsRolledBackRepeatsNothing(t *testing.T) {
	for _, change := range []string{"INCREMENT BY -1", "MAXVALUE 12 CYCLE", "MAXVALUE 5000 INCREMENT BY 1000 CYCLE"} {
		db := txntest.New(txntest.Options{})
		s, out := start(t, db)
		other, seen := join(t, db)
		s.Query([]byte("CREATE SEQUENCE s"))
		s.Query([]byte("SELECT nextval('s') FROM generate_series(1, 10)"))
		s.Query([]byte("BEGIN; ALTER SEQUENCE s " + change))
		s.Query([]byte("SELECT nextval('s') FROM generate_series(1, 5)"))
		s.Query([]byte("ROLLBACK"))
		expectRow(t, other, seen, "SELECT WHERE nextval('s') > 10", "I")
		expectRow(t, s, out, "SELECT WHERE nextval('s') > 10", "I")
	}
}

// A snapshot from before NO CYCLE may still wrap around, but only for itself.
func TestOldSnapshotDoesNotWrapASequenceAround(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	old, _ := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s MAXVALUE 5 CYCLE"))
	s.Query([]byte("SELECT nextval('s') FROM generate_series(1, 4)"))
	old.Query([]byte("BEGIN; SELECT FROM t"))
	s.Query([]byte("ALTER SEQUENCE s MAXVALUE 100 NO CYCLE"))
	old.Query([]byte("SELECT nextval('s') FROM generate_series(1, 2)"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') = 6", "I")
}

func TestSequenceGoesOnFromWhereItHasWrappedTo(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query([]byte("CREATE SEQUENCE s MAXVALUE 5 CYCLE"))
	s.Query([]byte("SELECT nextval('s') FROM generate_series(1, 12)"))
	expectRow(t, s, out, "SELECT FROM s WHERE last_value = 2", "I")
	s.Query([]byte("ALTER SEQUENCE s MAXVALUE 100 NO CYCLE"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') = 3", "I")
	s.Query([]byte("ALTER SEQUENCE s INCREMENT BY -1"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') = 2", "I")
}

// stepped is a database whose one-message transactions each say that they have arrived, and then wait to be let go.
type stepped struct {
	txn.Database
	txn.Session
	arrived chan chan struct{}
}

func (s stepped) NewSession() txn.Session {
	s.Session = s.Database.NewSession()
	return s
}

func (s stepped) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	proceed := make(chan struct{})
	s.arrived <- proceed
	<-proceed
	return s.Session.Run(ctx, opts, program, attempt)
}

func TestCallersWithTwoDefinitionsOfASequenceBothGetValues(t *testing.T) {
	db := stepped{Database: txntest.New(txntest.Options{}), arrived: make(chan chan struct{})}
	var allocator sequence.Allocator
	values := make(chan int64)
	var claims []chan struct{}
	for _, greatest := range []int64{1 << 30, 1 << 31} {
		source := sequence.Source{Series: sequence.Series{From: sequence.Position{Last: 1}}, Range: sequence.Range{Min: 1, Max: greatest, Increment: 1}}
		go func() {
			v, _ := allocator.Next(t.Context(), db, source)
			values <- v
		}()
		claims = append(claims, <-db.arrived)
	}
	for i, want := range []int64{1, 1025} {
		close(claims[i])
		select {
		case got := <-values:
			if got != want {
				t.Errorf("caller %d got %d, want %d", i, got, want)
			}
		case <-db.arrived:
			t.Fatalf("caller %d has claimed a block, and claims another", i)
		case <-time.After(time.Minute):
			t.Fatalf("caller %d gets no value", i)
		}
	}
}

func TestSmallSequenceGivesAllItsValues(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, seen := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s MAXVALUE 1000"))
	expectRow(t, s, out, "SELECT count(nextval('s')) FROM generate_series(1, 3)", "I")
	expectRow(t, other, seen, "SELECT count(nextval('s')) FROM generate_series(4, 1000)", "I")
}

func TestSequenceIsNotExhaustedWhileANodeHasValues(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, seen := join(t, db)
	go s.engine.AnswerRecalls(t.Context(), db)
	s.Query([]byte("CREATE SEQUENCE s AS smallint"))
	expectRow(t, s, out, "SELECT nextval('s')", "I")
	other.Query([]byte("SELECT count(nextval('s')) FROM generate_series(2, 32767)"))
	if got := seen.take(); got != "SELECT 1, I" {
		t.Errorf("the rest of the range gave %s", got)
	}
	s.Query([]byte("SELECT nextval('s')"))
	out.expect(t, "2200H, I")
}

// The nodes stop drawing at different times, and so leave blocks behind while others go on to the end.
func TestNodesGiveEachValueOfASequenceOnce(t *testing.T) {
	const nodes, values = 4, 20_000
	for _, r := range []sequence.Range{{Min: 1, Max: values, Increment: 1}, {Min: -3 * values, Max: -1, Increment: -3}} {
		db, source := txntest.New(txntest.Options{}), sequence.Source{Range: r}
		if source.From.Last = r.Min; r.Increment < 0 {
			source.From.Last = r.Max
		}
		var drawn [nodes][]int64
		var all sync.WaitGroup
		var asked atomic.Int64
		for i, wanted := range [nodes]int{1, 700, values, values} {
			var allocator sequence.Allocator
			go allocator.AnswerRecalls(t.Context(), db)
			all.Go(func() {
				for len(drawn[i]) < wanted && asked.Add(1) <= values {
					v, err := allocator.Next(t.Context(), db, source)
					if err != nil {
						t.Error(err)
						return
					}
					drawn[i] = append(drawn[i], v)
				}
			})
		}
		all.Wait()
		got := slices.Sorted(slices.Values(slices.Concat(drawn[:]...)))
		if count, distinct := len(got), len(slices.Compact(got)); count != values || distinct != values {
			t.Errorf("%+v gave %d values, of which %d differ", r, count, distinct)
		}
	}
}

// The unused end of a node's block can go back to the counter, or to a recall, but not to both.
func TestRecalledValuesAreNotGivenAgainAfterAlterSequence(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, seen := join(t, db)
	go s.engine.AnswerRecalls(t.Context(), db)
	s.Query([]byte("CREATE SEQUENCE s MAXVALUE 5000; CREATE TABLE given (n int PRIMARY KEY)"))
	s.Query([]byte("INSERT INTO given SELECT nextval('s')"))
	other.Query([]byte("INSERT INTO given SELECT nextval('s') FROM generate_series(2, 4999)"))
	seen.expect(t, "INSERT 0 4998, I")
	s.Query([]byte("ALTER SEQUENCE s MAXVALUE 5002"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') = 5001", "I")
	expectRow(t, other, seen, "SELECT WHERE nextval('s') = 5002", "I")
}

// Another node's block makes the sequence seem further on than it is, so a bound is accepted that lies within that block.
func TestValuesThatAreGivenBackStayWithinANewBound(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, _ := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s"))
	s.Query([]byte("SELECT nextval('s')"))
	other.Query([]byte("ALTER SEQUENCE s MINVALUE 500 START 500"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') >= 500", "I")
}

// overlapWatcher notes whether two of its sessions have been open at once. Each stays open for a while, as across a link.
type overlapWatcher struct {
	txn.Database
	open       atomic.Int64
	overlapped atomic.Bool
}

type lingeringSession struct {
	txn.Session
	watcher *overlapWatcher
}

func (c *overlapWatcher) NewSession() txn.Session {
	if c.open.Add(1) > 1 {
		c.overlapped.Store(true)
	}
	time.Sleep(time.Millisecond)
	return lingeringSession{c.Database.NewSession(), c}
}

func (s lingeringSession) Close() {
	s.Session.Close()
	s.watcher.open.Add(-1)
}

// Each would otherwise queue for the one row, until those at the back were refused.
func TestCallersAtOneNodeTakeRecalledValuesTogether(t *testing.T) {
	const callers, values = 100, 200_000
	db := txntest.New(txntest.Options{})
	source := sequence.Source{Series: sequence.Series{From: sequence.Position{Last: 1}}, Range: sequence.Range{Min: 1, Max: values, Increment: 1}}
	var idle, busy sequence.Allocator
	go idle.AnswerRecalls(t.Context(), db)
	v, err := idle.Next(t.Context(), db, source)
	for err == nil && v < values {
		v, err = busy.Next(t.Context(), db, source)
	}
	if err != nil {
		t.Fatal(err)
	}
	watcher, drawn := &overlapWatcher{Database: db}, make([]int64, callers)
	var all sync.WaitGroup
	for i := range drawn {
		all.Go(func() {
			var err error
			if drawn[i], err = busy.Next(t.Context(), watcher, source); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if slices.Sort(drawn); drawn[0] < 2 || len(slices.Compact(drawn)) != callers || watcher.overlapped.Load() {
		t.Errorf("got %v, and their transactions overlapped: %t", drawn, watcher.overlapped.Load())
	}
}

// interrupted is a database whose next one-message transaction loses its first attempt to something that happens meanwhile.
type interrupted struct {
	txn.Database
	txn.Session
	meanwhile *atomic.Pointer[func()]
}

func (d interrupted) NewSession() txn.Session {
	d.Session = d.Database.NewSession()
	return d
}

func (d interrupted) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if meanwhile := d.meanwhile.Swap(nil); meanwhile != nil {
		_, _ = d.Session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) {
			answer, _, err := attempt(tx)
			return answer, false, err
		})
		(*meanwhile)()
	}
	return d.Session.Run(ctx, opts, program, attempt)
}

// The first attempt has drawn 1 to 3, of which the second can use only the last.
func TestAttemptRepeatsNoValueAfterItsSequenceWasNarrowed(t *testing.T) {
	db := interrupted{Database: txntest.New(txntest.Options{}), meanwhile: new(atomic.Pointer[func()])}
	s, out := start(t, db)
	other, _ := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s; CREATE TABLE drawn (v bigint)"))
	db.meanwhile.Store(new(func() { other.Query([]byte("ALTER SEQUENCE s MINVALUE 3 START 3")) }))
	s.Query([]byte("INSERT INTO drawn SELECT nextval('s') FROM generate_series(1, 3)"))
	expectRow(t, s, out, "SELECT FROM drawn HAVING min(v) >= 3", "I")
	expectRow(t, s, out, "SELECT FROM drawn HAVING count(DISTINCT v) = 3", "I")
}
