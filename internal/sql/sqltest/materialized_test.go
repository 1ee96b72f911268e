package sqltest

import (
	"slices"
	"testing"

	"tidewater/internal/base/keys"
)

func TestLargeRefreshGivesTheRowsOfItsQuery(t *testing.T) {
	c := seeminglyLarge(t, func(keys.Table) float64 { return 1000 })
	const query = "SELECT nullif(gate / 4, 0) g, sum(amount) FROM entries GROUP BY 1 UNION ALL SELECT NULL, n % 3 FROM entries WHERE gate < 30"
	c.must(reportSchema, "CREATE MATERIALIZED VIEW kept AS "+query, "CREATE UNIQUE INDEX ON kept (g)")
	for _, change := range []string{"UPDATE entries SET gate = gate / 2 WHERE n % 5 = 0", "DELETE FROM entries WHERE n % 2 = 0", "SELECT", "TRUNCATE entries"} {
		c.must(change, "REFRESH MATERIALIZED VIEW CONCURRENTLY kept")
		for _, rest := range []string{" ORDER BY 1, 2", " WHERE g = 7"} {
			if got, want := c.run("SELECT * FROM kept"+rest), c.run("SELECT * FROM ("+query+") x"+rest); sqlstate(want) != "" || !slices.Equal(got, want) {
				t.Errorf("after %s:\ngot  %q\nwant %q", change, got, want)
			}
		}
	}
}

// A function in plain SQL is compiled whole, so its query would read the rows that the refresh has discarded.
func TestFunctionInSQLCannotReadWhatItHasRefreshed(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE MATERIALIZED VIEW one AS SELECT 1 n", "CREATE FUNCTION fresh() RETURNS int LANGUAGE sql AS 'REFRESH MATERIALIZED VIEW one; TABLE one'")
	if got := sqlstate(c.run("SELECT fresh()")); got != "55006" {
		t.Errorf("got %q, want 55006", got)
	}
}
