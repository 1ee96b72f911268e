package session

import (
	"context"
	"errors"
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
	other.Query([]byte("SELECT nextval('s') FROM generate_series(2, 1025)"))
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

// A statement from before NO CYCLE may still wrap around, but only for itself.
func TestOldSnapshotDoesNotWrapASequenceAround(t *testing.T) {
	old := newClient(t, "CREATE SEQUENCE s MAXVALUE 5 CYCLE")
	other := old.another()
	other.gives("SELECT max(nextval('s')) FROM generate_series(1, 4)", "4")
	old.neighbours = interlude{new(victims), func() { other.must("ALTER SEQUENCE s MAXVALUE 100 NO CYCLE") }}
	old.must("BEGIN")
	old.gives("SELECT pg_cancel_backend(1), nextval('s'), nextval('s')", "f|5|1")
	other.gives("SELECT nextval('s')", "6")
	old.gives("SELECT nextval('s')", "7")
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
			v, _ := allocator.Next(t.Context(), db, source, 1024)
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
	s.Query([]byte("CREATE SEQUENCE s AS smallint"))
	expectRow(t, s, out, "SELECT nextval('s')", "I")
	other.Query([]byte("SELECT count(nextval('s')) FROM generate_series(2, 32767)"))
	if got := seen.take(); got != "SELECT 1, I" {
		t.Errorf("the rest of the range gave %s", got)
	}
	s.Query([]byte("SELECT nextval('s')"))
	out.expect(t, "2200H, I")
}

// The nodes stop drawing at different times, while others go on to the end.
func TestNodesGiveEachValueOfASequenceOnce(t *testing.T) {
	const values = 2000
	for _, definition := range []string{"MAXVALUE 2000", "INCREMENT -3 MINVALUE -6000"} {
		db := txntest.New(txntest.Options{})
		s, out := start(t, db)
		s.Query([]byte("CREATE TABLE given (n int PRIMARY KEY); CREATE SEQUENCE s " + definition))
		var all sync.WaitGroup
		var asked atomic.Int64
		for _, wanted := range []int{1, 70, values, values} {
			node, seen := join(t, db)
			all.Go(func() {
				for i := 0; i < wanted && asked.Add(1) <= values; i++ {
					node.Query([]byte("INSERT INTO given SELECT nextval('s')"))
					seen.expect(t, "INSERT 0 1, I")
				}
			})
		}
		all.Wait()
		expectRow(t, s, out, "SELECT FROM given HAVING count(*) = 2000", "I")
		s.Query([]byte("SELECT nextval('s')"))
		out.expect(t, "2200H, I")
	}
}

// A range may be exhausted while other nodes still have blocks of it, but no value comes twice.
func TestNodesWithBlocksGiveNoValueTwice(t *testing.T) {
	const nodes, values = 4, 20_000
	for first, r := range map[int64]sequence.Range{1: {Min: 1, Max: values, Increment: 1}, -1: {Min: -3 * values, Max: -1, Increment: -3}} {
		db, source := txntest.New(txntest.Options{}), sequence.Source{Series: sequence.Series{From: sequence.Position{Last: first}}, Range: r}
		var drawn [nodes][]int64
		var all sync.WaitGroup
		for i, wanted := range [nodes]int{1, 700, values, values} {
			all.Go(func() {
				var allocator sequence.Allocator
				for len(drawn[i]) < wanted {
					v, err := allocator.Next(t.Context(), db, source, 1024)
					if errors.Is(err, sequence.ErrExhausted) {
						return
					} else if err != nil || !r.Contains(v) {
						t.Errorf("got %d and %v", v, err)
						return
					}
					drawn[i] = append(drawn[i], v)
				}
			})
		}
		all.Wait()
		// Each of two nodes may have stopped with two blocks, of at most a 64th each.
		got := slices.Sorted(slices.Values(slices.Concat(drawn[:]...)))
		if count, distinct := len(got), len(slices.Compact(got)); count < values-4*values/64 || distinct != count {
			t.Errorf("%+v gave %d values, of which %d differ", r, count, distinct)
		}
	}
}

func TestValuesAreNotGivenAgainAfterAlterSequence(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, seen := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s MAXVALUE 5000; CREATE TABLE given (n int PRIMARY KEY)"))
	s.Query([]byte("INSERT INTO given SELECT nextval('s')"))
	other.Query([]byte("INSERT INTO given SELECT nextval('s') FROM generate_series(2, 5000)"))
	seen.expect(t, "INSERT 0 4999, I")
	s.Query([]byte("ALTER SEQUENCE s MAXVALUE 5002"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') = 5001", "I")
	expectRow(t, other, seen, "SELECT WHERE nextval('s') = 5002", "I")
}

// Another node's block makes the sequence seem further on than it is, so a bound is accepted that lies within that block.
func TestValuesThatAreGivenBackStayWithinANewBound(t *testing.T) {
	db := txntest.New(txntest.Options{})
	s, out := start(t, db)
	other, _ := join(t, db)
	s.Query([]byte("CREATE SEQUENCE s CACHE 1024"))
	s.Query([]byte("SELECT nextval('s')"))
	other.Query([]byte("ALTER SEQUENCE s MINVALUE 500 START 500"))
	expectRow(t, s, out, "SELECT WHERE nextval('s') >= 500", "I")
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
	s.Query([]byte("CREATE SEQUENCE s CACHE 1024; CREATE TABLE drawn (v bigint)"))
	db.meanwhile.Store(new(func() { other.Query([]byte("ALTER SEQUENCE s MINVALUE 3 START 3")) }))
	s.Query([]byte("INSERT INTO drawn SELECT nextval('s') FROM generate_series(1, 3)"))
	expectRow(t, s, out, "SELECT FROM drawn HAVING min(v) >= 3", "I")
	expectRow(t, s, out, "SELECT FROM drawn HAVING count(DISTINCT v) = 3", "I")
}
