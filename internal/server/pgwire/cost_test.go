//go:build !race

// The race detector makes pools forget, and so would count allocations that are not there.

package pgwire_test

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// freeDatabase makes transactions cost nothing once frozen is set, so that what is left is the cost of
// the protocol and the session. It keeps the first program that it then sees.
type freeDatabase struct {
	txn.Database
	frozen  *frozenTx
	program []byte
}

// frozenTx has a schema and no rows.
type frozenTx struct {
	txn.Tx
	version []byte
}

func (t *frozenTx) Step(int) error         { return nil }
func (t *frozenTx) Rely([]keys.Definition) {}

func (t *frozenTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	if bytes.Equal(key, keys.SchemaVersion) {
		return t.version, nil
	}
	if key.Table() == keys.SchemaTable { // It is the barrier of a table that has never been locked.
		return nil, nil
	}
	return t.Tx.Get(key, mode)
}

type freeSession struct {
	txn.Session
	db *freeDatabase
}

func (db *freeDatabase) NewSession() txn.Session { return freeSession{db.Database.NewSession(), db} }

func (s freeSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if s.db.frozen == nil {
		return s.Session.Run(ctx, opts, program, attempt)
	}
	if s.db.program == nil {
		s.db.program = bytes.Clone(program)
	}
	answer, _, err := attempt(s.db.frozen)
	return answer, err
}

// caller calls a function that might write and does not, as pgx would.
type caller struct {
	*client
	request, reply []byte
}

func startCallers(t testing.TB, count int) (*freeDatabase, []*caller) {
	db := new(freeDatabase)
	n := start(t, false, func(o *pgwire.Options) { db.Database, o.Database = o.Database, db })
	connect(t, n.url).must(`CREATE TABLE t (id int); CREATE FUNCTION tap(a bigint, b bigint, c int) RETURNS bigint
		LANGUAGE plpgsql AS $$ BEGIN IF c = 0 THEN DELETE FROM t; END IF; RETURN a; END $$`)
	var request []byte
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.Bind{
			PreparedStatement: "tap", ParameterFormatCodes: []int16{1}, ResultFormatCodes: []int16{1},
			Parameters: [][]byte{[]byte("request."), []byte("card...."), []byte("gate")},
		},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		request, _ = m.Encode(request)
	}
	const replyLen = 5 + 29 + 19 + 14 + 6 // BindComplete, RowDescription, DataRow, CommandComplete, ReadyForQuery
	callers := make([]*caller, count)
	for i := range callers {
		callers[i] = &caller{client: connect(t, n.url), request: request, reply: make([]byte, replyLen)}
		callers[i].must("Parse tap: SELECT tap($1, $2, $3)", "Describe S tap", "Sync")
	}
	if err := db.Peek(t.Context(), func(tx txn.Tx) (err error) {
		db.frozen = &frozenTx{Tx: tx}
		db.frozen.version, err = tx.Get(keys.SchemaVersion, txn.Guard)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	callers[0].call()
	return db, callers
}

func (c *caller) call() {
	_, err := c.conn.Write(c.request)
	if err == nil {
		_, err = io.ReadFull(c.conn, c.reply)
	}
	if err != nil || !bytes.Contains(c.reply, []byte("request.C")) {
		c.t.Errorf("the reply was %q, with %v", c.reply, err)
	}
}

func TestRerunIsSmallAndDoesNotAllocate(t *testing.T) {
	defer poison.Set(false)()
	db, _ := startCallers(t, 1)
	rerun, answer := txntest.Prepared(session.NewEngine().NewRerun()), make([]byte, 0, 64)
	allocations := testing.AllocsPerRun(100, func() { answer, _, _ = rerun(db.frozen, db.program, answer[:0]) })
	if allocations > 0 || len(db.program) > 80 || len(answer) > 14 || !bytes.Contains(answer, []byte("request.")) {
		t.Errorf("%v allocations, for a program of %d bytes and the answer %q", allocations, len(db.program), answer)
	}
}

func TestRequestDoesNotAllocate(t *testing.T) {
	_, callers := startCallers(t, 1)
	defer poison.Set(false)()
	if allocations := testing.AllocsPerRun(1000, callers[0].call); allocations > 0 {
		t.Errorf("a request makes %v allocations", allocations)
	}
}

func BenchmarkRerun(b *testing.B) {
	db, _ := startCallers(b, 1)
	rerun, answer := txntest.Prepared(session.NewEngine().NewRerun()), []byte(nil)
	b.ReportAllocs()
	for b.Loop() {
		answer, _, _ = rerun(db.frozen, db.program, answer[:0])
	}
	b.ReportMetric(float64(len(db.program)), "program-bytes")
	b.ReportMetric(float64(len(answer)), "answer-bytes")
}

// BenchmarkRequest reports the CPU time and the memory of both ends of many connections.
func BenchmarkRequest(b *testing.B) {
	const connections = 2000
	before := memoryInUse()
	_, callers := startCallers(b, connections)
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuMicroseconds(b)
	// Each goroutine goes round its connections, so that they are idle between requests, as they are
	// when a request waits for another site.
	const workers = 8
	var all sync.WaitGroup
	for w := range workers {
		all.Go(func() {
			for i := w; i < b.N; i += workers {
				callers[i%connections].call()
			}
		})
	}
	all.Wait()
	b.StopTimer()
	b.ReportMetric((cpuMicroseconds(b)-began)/float64(b.N), "cpu-µs/op")
	b.ReportMetric((memoryInUse()-before)/connections/1024, "KiB/connection")
	runtime.KeepAlive(callers)
}

func cpuMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

func memoryInUse() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}
