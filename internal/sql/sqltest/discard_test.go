package sqltest

import "testing"

// To drop them is a schema change, which would otherwise abort the connection's own next transaction.
func TestDiscardHasDroppedTheTemporaryObjectsWhenItAnswers(t *testing.T) {
	c := tidewater(t)
	for range 50 {
		for _, discard := range []string{"DISCARD ALL", "DISCARD TEMP"} {
			c.must("CREATE TEMP TABLE scratch (n int)", discard)
			c.gives("SELECT count(*) FROM pg_class WHERE relname = 'scratch'", "| 0 |")
		}
	}
}
