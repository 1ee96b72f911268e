package session

import (
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/txn/txntest"
)

// A statement is first compiled for a guess, before it has a transaction that could say that it is cancelled.
func TestCancelledRequestIsNotCompiledToItsEnd(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	query := []byte("SELECT coalesce(" + strings.Repeat("(chr(97))::char(10000000), ", 40) + "NULL) IS NULL FROM u")
	s.Query(query) // It is parsed, which a cancelled request could not have done.
	s.Query([]byte("CREATE TABLE u ()"))
	s.Abandon()
	out.take()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.Query(query)
	runtime.ReadMemStats(&after)
	if made := (after.TotalAlloc - before.TotalAlloc) >> 20; made > 200 || !strings.Contains(out.take(), "57014") {
		t.Errorf("it made %d MiB of constants", made)
	}
}
