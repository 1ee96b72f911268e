package caps

import (
	"slices"
	"testing"

	"tidewater/internal/harness/workload/app"
)

func TestAudit(t *testing.T) {
	spent := func(id, total int64) credit { return credit{1, id, spendAmount, total} }
	told := func(id, total int64) app.Receipt { return app.Receipt{ID: id, Kind: spend, Facts: app.Facts{1, total}} }
	var toTheLimit []credit
	for i := range int64(10) {
		toTheLimit = append(toTheLimit, spent(-i, -100*(i+1)))
	}
	for name, c := range map[string]struct {
		credits  []credit
		receipts []app.Receipt
		broken   []string
	}{
		"a chain that returns to 0":   {credits: []credit{spent(-1, 0), {1, -2, 300, 200}, spent(-3, -100), spent(-4, 100), spent(-5, -100)}},
		"two spends from one sum":     {credits: []credit{spent(-1, -100), spent(-2, -100)}, broken: []string{clauseChain}},
		"a cycle off the chain":       {credits: []credit{{1, -1, 300, 900}, spent(-2, 800), spent(-3, 700), spent(-4, 600)}, broken: []string{clauseChain}},
		"a spend beyond the limit":    {credits: append(slices.Clone(toTheLimit), spent(-11, -1100)), broken: []string{clauseLimit}},
		"a decline at the limit":      {credits: toTheLimit, receipts: []app.Receipt{told(1, -1100)}},
		"a decline with room to go":   {receipts: []app.Receipt{told(1, -1100)}, broken: []string{clauseRequests}},
		"an acknowledged row is lost": {receipts: []app.Receipt{told(1, -100)}, broken: []string{clauseRequests}},
		"a failed request has a row":  {credits: []credit{spent(1, -100)}, broken: []string{clauseRequests}},
		"either fate of a doubt":      {credits: []credit{spent(1, -100)}, receipts: []app.Receipt{{ID: 1, InDoubt: true}, {ID: 2, InDoubt: true}}},
	} {
		var broken []string
		check(c.credits, c.receipts, func(id int64) bool { return id > 0 }, func(clause, _ string, _ ...any) { broken = append(broken, clause) })
		if !slices.Equal(broken, c.broken) {
			t.Errorf("%s: broke %q, want %q", name, broken, c.broken)
		}
	}
}
