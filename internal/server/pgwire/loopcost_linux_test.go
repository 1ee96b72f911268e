//go:build !race

package pgwire_test

import (
	"io"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/poison"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/txn"
)

// parrot gives each call of a batch the answer of the first, at no cost.
type parrot struct {
	txn.Database
	answer   []byte
	done     func()
	repeated atomic.Int64
}

type parrotBatch struct {
	txn.Batch
	db *parrot
}

type parrotSession struct {
	txn.Session
	db *parrot
}

func (db *parrot) NewSession() txn.Session { return parrotSession{db.Database.NewSession(), db} }

func (db *parrot) NewBatch(wake func()) txn.Batch {
	return &parrotBatch{Batch: db.Database.NewBatch(wake)}
}

func (b *parrotBatch) Deliver() int {
	pending := b.Batch.Deliver()
	for b.db != nil {
		done := b.db.done
		b.db = nil
		done()
	}
	return pending
}

func (s parrotSession) StartCall(in txn.Batch, c *txn.Call) bool {
	b := in.(*parrotBatch)
	if s.db.answer == nil {
		return s.Session.StartCall(b.Batch, c)
	}
	b.db, s.db.done = s.db, c.Done
	s.db.repeated.Add(1)
	return true
}

func (s parrotSession) CallAnswer() ([]byte, bool) {
	if s.db.answer == nil {
		s.db.answer, _ = s.Session.CallAnswer()
	}
	return s.db.answer, true
}

func TestRequestInALoopDoesNotAllocate(t *testing.T) {
	defer poison.Set(false)()
	db := new(parrot)
	c := connectPrepared(t, startCalling(t, func(o *pgwire.Options) { db.Database, o.Database = o.Database, db }))
	var reply []byte
	eventually(t, "an answer is repeated", func() bool { reply = c.raw("Bind - pay binary: 1 0|Execute -|Sync"); return db.repeated.Load() > 0 })
	request, _ := encodeRequests(t, "Bind - pay binary: 1 0|Execute -|Sync")
	allocations := testing.AllocsPerRun(1000, func() {
		_, err := c.conn.Write(request)
		if _, readErr := io.ReadFull(c.conn, reply); err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
	})
	if allocations > 0 {
		t.Fatalf("a request makes %v allocations", allocations)
	}
}
