package session

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"tidewater/internal/txn/txntest"
)

// runsIn reports whether any goroutine is in a function with that in its name.
func runsIn(function string) bool {
	traces := make([]byte, 1<<20)
	return bytes.Contains(traces[:runtime.Stack(traces, true)], []byte(function))
}

// Each statement has many seconds of work left when it is cancelled.
func TestCancellationEndsOneLongCall(t *testing.T) {
	const numbers = " FROM (SELECT jsonb_build_object('a', jsonb_agg(1e99999)) FROM generate_series(1, 1000) OFFSET 0) v (j)"
	for text, slowStep := range map[string]string{
		"SELECT jsonb_pretty(j)" + numbers:                       "appendNumericText",
		"SELECT j::text" + numbers:                               "appendNumericText",
		"SELECT j" + numbers:                                     "appendNumericText",
		"SELECT json_agg(j)" + numbers:                           "appendNumericText",
		"SELECT 1" + numbers + ", jsonb_each_text(j)":            "appendNumericText",
		"SELECT a" + numbers + ", jsonb_to_record(j) r (a text)": "appendNumericText",
		"INSERT INTO documents SELECT j" + numbers:               "appendNumericText",
		`SELECT pgp_sym_encrypt(repeat(string_agg(translate(md5(g::text), '0123456789abcdef', 'aaaaaaaaaaaaaaab'), ''), 100), 'k',
			'compress-algo=1,compress-level=9') FROM generate_series(1, 5000) g`: "compress/flate",
	} {
		s, out := start(t, txntest.New(txntest.Options{}))
		s.Query([]byte("CREATE EXTENSION pgcrypto; CREATE TABLE documents (j jsonb)"))
		out.take()
		done, cancelled := make(chan struct{}), make(chan time.Time, 1)
		go func() {
			defer close(cancelled)
			for !runsIn(slowStep) {
				select {
				case <-done:
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
			s.Cancel()
			cancelled <- time.Now()
		}()
		s.Query([]byte(text))
		close(done)
		if got, took := out.take(), time.Since(<-cancelled); got != "57014, I" || took > 3*time.Second {
			t.Errorf("%.60s gave %s, %v after it was cancelled", text, got, took)
		}
	}
}
