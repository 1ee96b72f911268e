package caps

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/harness/workload/app"
)

// The clauses of the audit.
const (
	clauseChain    = "chain"
	clauseLimit    = "limit"
	clauseRequests = "requests"
)

// Cards are read in scans ranges of scanWidth, of which the outer two are open-ended.
const scans, scanWidth = 64, quietCards / 64

type credit struct{ card, id, amount, total int64 }

func scanOf(card int64) int { return int(min(max(card/scanWidth, 0), scans-1)) }

// Audit implements app.App.
func (App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	if h == nil {
		h = &app.History{Ours: func(int64) bool { return false }}
	}
	var receipts [scans][]app.Receipt
	for _, r := range h.Receipts {
		scan := scanOf(r.Facts[factCard])
		receipts[scan] = append(receipts[scan], r)
	}
	var rows atomic.Int64
	err := db.Each(ctx, scans, func(ctx context.Context, db app.DB, scan int) error {
		first, last := int64(scan)*scanWidth, int64(scan+1)*scanWidth-1
		switch scan {
		case 0:
			first = -math.MaxInt64
		case scans - 1:
			last = math.MaxInt64
		}
		sql := fmt.Sprintf("SELECT card_id, id, amount, total FROM credits WHERE card_id BETWEEN %d AND %d", first, last)
		credits, err := app.Collect(ctx, db, sql, func(r app.Row) credit { return credit{r.Int(0), r.Int(1), r.Int(2), r.Int(3)} })
		if err == nil {
			rows.Add(int64(len(credits)))
			check(credits, receipts[scan], h.Ours, report)
		}
		return err
	})
	return fmt.Sprintf("%d credits, %d requests", rows.Load(), len(h.Receipts)), err
}

// check takes all the credits and receipts of some cards.
func check(credits []credit, receipts []app.Receipt, ours func(id int64) bool, report app.Reporter) {
	byCard, unexplained := map[int64][]credit{}, map[int64]credit{}
	for _, c := range credits {
		byCard[c.card] = append(byCard[c.card], c)
		if c.total < limit {
			report(clauseLimit, "card %d reached %d", c.card, c.total)
		}
		if ours(c.id) {
			unexplained[c.id] = c
		}
	}
	for card, list := range byCard {
		if !isChain(list) {
			report(clauseChain, "no order of the %d credits of card %d explains their totals", len(list), card)
		}
	}
	for _, r := range receipts {
		want := credit{card: r.Facts[factCard], id: r.ID, amount: spendAmount, total: r.Facts[factTotal]}
		if r.Kind == grant {
			want.amount = grantAmount
		}
		got := unexplained[r.ID]
		switch {
		case want.total < limit:
			if !slices.ContainsFunc(byCard[want.card], func(c credit) bool { return c.total == want.total-want.amount }) {
				report(clauseRequests, "a spend was declined at a sum of %d, which card %d never had", want.total-want.amount, want.card)
			}
			continue // If it has a row, that stays unexplained.
		case !r.InDoubt && got != want:
			report(clauseRequests, "%+v was acknowledged, but the row is %+v", want, got)
		}
		delete(unexplained, r.ID)
	}
	for _, c := range unexplained {
		report(clauseRequests, "%+v is of a request that was declined or failed", c)
	}
}

// isChain reports whether some order of a card's credits makes each total the sum so far. Each credit is an edge
// from the total before it to its own, so that order is an Eulerian path from 0.
func isChain(credits []credit) bool {
	next, surplus, sum := map[int64][]int64{}, map[int64]int{0: 1}, int64(0)
	for _, c := range credits {
		before := c.total - c.amount
		next[before] = append(next[before], c.total)
		surplus[before]--
		surplus[c.total]++
		sum += c.amount
	}
	surplus[sum]--
	if slices.ContainsFunc(slices.Collect(maps.Values(surplus)), func(n int) bool { return n != 0 }) {
		return false
	}
	// The degrees fit, but there may be a cycle that the path never reaches.
	for reached := []int64{0}; len(reached) > 0; {
		total := reached[0]
		reached = append(reached[1:], next[total]...)
		delete(next, total)
	}
	return len(next) == 0
}
