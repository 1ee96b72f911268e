package e2e

import (
	"encoding/json"
	"slices"
	"testing"

	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// A sale reads a price, adds to its tenant's total, and inserts a row that has no key. Only its tenant should choose its
// adjudicator, and a lone one must be able to tell that beforehand.
func TestTrafficThatFallsApartByKeyNeedsOneAdjudicator(t *testing.T) {
	for _, adjudicators := range []int{1, 2} {
		options := labtest.Options(2)
		options.Cluster.Adjudicators = adjudicators
		l := labtest.Up(t, options)
		c := connect(t, l, "central")
		c.must(`CREATE TABLE prices (item int PRIMARY KEY, price int); CREATE TABLE totals (tenant int PRIMARY KEY, total int);
			CREATE TABLE sales (tenant int, item int);
			INSERT INTO prices SELECT n, n FROM generate_series(0, 99) n; INSERT INTO totals SELECT n, 0 FROM generate_series(0, 99) n`)
		var clients []client
		for range 24 {
			clients = append(clients, connect(t, l, "central"))
		}
		// until sends sales, each for so many tenants, until every range has had some and is as it should be.
		n := 0
		until := func(what string, tenants int, holds func(status.Range) bool) {
			eventually(t, what, func() bool {
				n += len(clients)
				together(t, len(clients), func(_ *testing.T, i int) {
					clients[i].must(`UPDATE totals SET total = total + (SELECT price FROM prices WHERE item = %[1]d) WHERE tenant IN (%[2]d, %[3]d);
						INSERT INTO sales VALUES (%[2]d, %[1]d)`, 7*(n+i)%100, (n+i)%100, (n+i+tenants-1)%100)
				})
				var report status.Report
				check(t, json.Unmarshal([]byte(c.must("SELECT tidewater.status()")), &report))
				return len(report.Ranges) == adjudicators && !slices.ContainsFunc(report.Ranges, func(r status.Range) bool { return r.Commits < 16 || !holds(r) })
			})
		}
		until("sales for two tenants are seen to need several ranges", 2, func(r status.Range) bool { return r.Scattered > 80 })
		until("sales for one tenant need one", 1, func(r status.Range) bool { return r.Scattered == 0 && r.Spanning == 0 })
	}
}
