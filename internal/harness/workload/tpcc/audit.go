package tpcc

import (
	"context"
	"fmt"
	"sync"

	"tidewater/internal/harness/workload/app"
)

// The audit's clauses, beside the twelve consistency conditions of clause 3.3.2, which it names by number.
const (
	clauseRows         = "rows"
	clauseStock        = "stock"
	clauseAcknowledged = "acknowledged"
)

func condition(number int) string { return fmt.Sprintf("condition %d", number) }

type customerID struct {
	district districtID
	id       int64
}

type paidTotal struct {
	count  int64
	amount app.Cents
}

type stockID struct{ warehouse, item int64 }

type stockUse struct{ quantity, orders, remote int64 }

// An audit reads one site: the history first, then each district, then each warehouse with its stock. It does the
// arithmetic itself, so that the database does not mark its own work.
type audit struct {
	size
	report app.Reporter
	// opening is nil if there is no record of a run.
	opening []int64
	told    []told

	paidBy map[customerID]paidTotal
	paidTo []app.Cents
	// marks is filled in as each district is read.
	marks []districtMarks

	mu sync.Mutex
	// ordered is what the orders since the load have taken from each stock that has not been read yet.
	ordered map[stockID]stockUse
}

// Audit implements app.App.
func (*App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	s, err := readSize(ctx, db)
	if err != nil {
		return "", err
	}
	if h == nil {
		h = new(app.History)
	} else if int64(len(h.Opening)) != s.warehouses*districts*marksWidth {
		report(clauseRows, "there are %d warehouses, and were %d before the run", s.warehouses, len(h.Opening)/districts/marksWidth)
		return "", nil
	}
	a := &audit{
		size: s, report: report, opening: h.Opening, told: sortReceipts(h.Receipts, s),
		paidBy: map[customerID]paidTotal{}, paidTo: make([]app.Cents, s.warehouses*districts),
		marks: make([]districtMarks, s.warehouses*districts), ordered: map[stockID]stockUse{},
	}
	if err := a.readHistory(ctx, db); err != nil {
		return "", err
	}
	if err := db.Each(ctx, len(a.marks), a.readDistrict); err != nil {
		return "", err
	}
	if err := db.Each(ctx, int(s.warehouses), a.readWarehouse); err != nil {
		return "", err
	}
	for id, use := range a.ordered {
		report(clauseStock, "stock %+v shows no use, but order lines took %+v", id, use)
	}
	var orders int64
	for _, m := range a.marks {
		orders += m.orders
	}
	return fmt.Sprintf("%d warehouses, %d orders, %d transactions", s.warehouses, orders, len(h.Receipts)), nil
}

func (a *audit) readHistory(ctx context.Context, db app.DB) error {
	rows, err := app.Collect(ctx, db, "SELECT h_w_id, h_d_id, h_c_w_id, h_c_d_id, h_c_id, h_amount FROM history", func(r app.Row) historyRow {
		return historyRow{districtOf(r.Int(0), r.Int(1)), districtOf(r.Int(2), r.Int(3)), r.Int(4), r.Cents(5)}
	})
	if err != nil {
		return err
	}
	missing := map[historyRow]int{}
	for _, t := range a.told {
		for _, p := range t.payments {
			missing[p]++
		}
	}
	for _, row := range rows {
		if row.district < 0 || int(row.district) >= len(a.paidTo) {
			a.report(clauseRows, "the history has a payment to %v", row.district)
			continue
		}
		payer := customerID{row.payersDistrict, row.customer}
		a.paidBy[payer] = paidTotal{a.paidBy[payer].count + 1, a.paidBy[payer].amount + row.amount}
		a.paidTo[row.district] += row.amount
		if missing[row]--; missing[row] <= 0 {
			delete(missing, row)
		}
	}
	for p := range missing {
		a.report(clauseAcknowledged, "the history lacks a payment of %v to %v", p.amount, p.district)
	}
	return nil
}

func (a *audit) readWarehouse(ctx context.Context, db app.DB, job int) error {
	w := int64(job + 1)
	var paid, toDistricts, inHistory app.Cents
	if err := db.Scan(ctx, fmt.Sprintf("SELECT w_ytd FROM warehouse WHERE w_id = %d", w), nil, func(r app.Row) { paid = r.Cents(0) }); err != nil {
		return err
	}
	for d := districtOf(w, 1); d <= districtOf(w, districts); d++ {
		toDistricts, inHistory = toDistricts+a.marks[d].paid, inHistory+a.paidTo[d]
	}
	if paid != toDistricts {
		a.report(condition(1), "warehouse %d was paid %v, but its districts %v", w, paid, toDistricts)
	}
	if paid != inHistory {
		a.report(condition(8), "warehouse %d was paid %v, but the history says %v", w, paid, inHistory)
	}

	type stockRow struct {
		item, left int64
		use        stockUse
	}
	sql := fmt.Sprintf(`SELECT s_i_id, s_quantity, s_ytd, s_order_cnt, s_remote_cnt FROM stock
		WHERE s_w_id = %d AND (s_ytd <> 0 OR s_order_cnt <> 0 OR s_remote_cnt <> 0)`, w)
	rows, err := app.Collect(ctx, db, sql, func(r app.Row) stockRow {
		return stockRow{r.Int(0), r.Int(1), stockUse{r.Int(2), r.Int(3), r.Int(4)}}
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, row := range rows {
		id := stockID{w, row.item}
		if row.use != a.ordered[id] || row.left < 10 || row.left > 100 {
			a.report(clauseStock, "stock %+v has %d left and shows %+v, but order lines took %+v", id, row.left, row.use, a.ordered[id])
		}
		delete(a.ordered, id)
	}
	return err
}
