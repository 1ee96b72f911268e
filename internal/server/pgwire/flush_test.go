package pgwire_test

import (
	"strings"
	"testing"

	"tidewater/internal/server/pgwire"
)

// A Flush that is carried out makes its transaction interactive, which takes a second round trip.
func TestFlushBeforeASyncIsPutOffWhereverAReadEnds(t *testing.T) {
	// TLS would make several writes of a larger request, and so it need not arrive whole.
	for mode, edges := range map[string][]int{"plain": {1 << 10, 8 << 10}, "TLS": {1 << 10}} {
		n := start(t, false, func(o *pgwire.Options) {
			if mode == "TLS" {
				o.TLS = testTLS()
			}
		})
		c := connect(t, n.url)
		c.must("CREATE TABLE t (id int PRIMARY KEY, memo text); INSERT INTO t VALUES (1)")
		for _, edge := range edges {
			for size := edge - 120; size < edge; size++ {
				before := n.db.RoundTrips()
				c.exchange("Parse -: UPDATE t SET memo = '"+strings.Repeat("x", size)+"' WHERE id = 1", "Bind - -", "Execute -", "Flush", "Sync")
				if trips := n.db.RoundTrips() - before; trips != 1 {
					t.Errorf("%s, with a text of %d bytes, took %d round trips", mode, size, trips)
				}
			}
		}
	}
}
