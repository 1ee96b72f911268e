package tpcc

import (
	"context"
	"fmt"

	"tidewater/internal/harness/workload/app"
)

type orderRow struct {
	number, customer, carrier, lineCount int64
	// The rest is added up from other tables.
	isNew                         bool
	lines, deliveredLines, digest int64
	billed                        app.Cents
}

type lineRow struct {
	line
	order     int64
	amount    app.Cents
	delivered bool
}

type customerRow struct {
	id, payments, deliveries int64
	balance, paid            app.Cents
}

// districtRows is all that belongs to one district.
type districtRows struct {
	id        districtID
	paid      app.Cents
	nextOrder int64
	orders    []*orderRow
	newOrders []int64
	lines     []lineRow
	customers []customerRow
}

func (a *audit) readDistrict(ctx context.Context, db app.DB, job int) (err error) {
	d := districtRows{id: districtID(job)}
	in := func(sql string) string { return fmt.Sprintf(sql, d.id.warehouse(), d.id.number()) }
	if err := db.Scan(ctx, in("SELECT d_ytd, d_next_o_id FROM district WHERE d_w_id = %d AND d_id = %d"), nil,
		func(r app.Row) { d.paid, d.nextOrder = r.Cents(0), r.Int(1) }); err != nil {
		return err
	}
	if d.orders, err = app.Collect(ctx, db, in("SELECT o_id, o_c_id, o_carrier_id, o_ol_cnt FROM orders WHERE o_w_id = %d AND o_d_id = %d"),
		func(r app.Row) *orderRow {
			return &orderRow{number: r.Int(0), customer: r.Int(1), carrier: r.Int(2), lineCount: r.Int(3)}
		}); err != nil {
		return err
	}
	if d.newOrders, err = app.Collect(ctx, db, in("SELECT no_o_id FROM new_order WHERE no_w_id = %d AND no_d_id = %d ORDER BY no_o_id"),
		func(r app.Row) int64 { return r.Int(0) }); err != nil {
		return err
	}
	if d.lines, err = app.Collect(ctx, db, in(`SELECT ol_supply_w_id, ol_i_id, ol_quantity, ol_o_id, ol_amount, ol_delivery_d
		FROM order_line WHERE ol_w_id = %d AND ol_d_id = %d`),
		func(r app.Row) lineRow {
			return lineRow{line{r.Int(0), r.Int(1), r.Int(2)}, r.Int(3), r.Cents(4), !r.Null(5)}
		}); err != nil {
		return err
	}
	if d.customers, err = app.Collect(ctx, db, in(`SELECT c_id, c_payment_cnt, c_delivery_cnt, c_balance, c_ytd_payment
		FROM customer WHERE c_w_id = %d AND c_d_id = %d`),
		func(r app.Row) customerRow { return customerRow{r.Int(0), r.Int(1), r.Int(2), r.Cents(3), r.Cents(4)} }); err != nil {
		return err
	}

	a.marks[d.id] = districtMarks{d.paid, int64(len(d.orders)), int64(len(d.orders) - len(d.newOrders))}
	orders := a.joinOrders(&d)
	a.checkCounts(&d)
	a.checkOrders(&d)
	a.checkCustomers(&d)
	if a.opening != nil {
		a.checkAcknowledged(d.id, orders)
	}
	return nil
}

// joinOrders adds up what new_order and order_line say of each order, and returns the orders by number.
func (a *audit) joinOrders(d *districtRows) map[int64]*orderRow {
	orders := make(map[int64]*orderRow, len(d.orders))
	for _, o := range d.orders {
		orders[o.number] = o
	}
	for _, number := range d.newOrders {
		if o := orders[number]; o != nil {
			o.isNew = true
		} else {
			a.report(condition(5), "%v has a new order %d, but no such order", d.id, number)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range d.lines {
		o := orders[l.order]
		if o == nil {
			continue // which breaks condition 4
		}
		o.lines++
		o.digest += l.digest()
		if l.delivered {
			o.deliveredLines++
			o.billed += l.amount
		}
		if l.order > a.customers { // The orders that were loaded took no stock.
			id := stockID{l.supplier, l.item}
			use := a.ordered[id]
			use.quantity += l.quantity
			use.orders++
			if l.supplier != d.id.warehouse() {
				use.remote++
			}
			a.ordered[id] = use
		}
	}
	return orders
}

func (a *audit) checkCounts(d *districtRows) {
	var last, lines int64
	for _, o := range d.orders {
		last, lines = max(last, o.number), lines+o.lineCount
	}
	if last != d.nextOrder-1 || last != int64(len(d.orders)) {
		a.report(condition(2), "%v has %d orders up to %d, and its next is %d", d.id, len(d.orders), last, d.nextOrder)
	}
	if n := int64(len(d.newOrders)); n > 0 {
		oldest, newest := d.newOrders[0], d.newOrders[n-1]
		if newest != last {
			a.report(condition(2), "the last order of %v is %d, but its last new order is %d", d.id, last, newest)
		}
		if newest-oldest+1 != n {
			a.report(condition(3), "%v has %d new orders from %d to %d", d.id, n, oldest, newest)
		}
	}
	if lines != int64(len(d.lines)) {
		a.report(condition(4), "the orders of %v count %d lines, but there are %d", d.id, lines, len(d.lines))
	}
	if d.paid != a.paidTo[d.id] {
		a.report(condition(9), "%v was paid %v, but the history says %v", d.id, d.paid, a.paidTo[d.id])
	}
}

func (a *audit) checkOrders(d *districtRows) {
	for _, o := range d.orders {
		if o.isNew != (o.carrier == 0) {
			a.report(condition(5), "order %d of %v has carrier %d, and new is %v", o.number, d.id, o.carrier, o.isNew)
		}
		if o.lines != o.lineCount {
			a.report(condition(6), "order %d of %v counts %d lines, but has %d", o.number, d.id, o.lineCount, o.lines)
		}
		shouldBeDelivered := o.lines
		if o.carrier == 0 {
			shouldBeDelivered = 0
		}
		if o.deliveredLines != shouldBeDelivered {
			a.report(condition(7), "order %d of %v has carrier %d, and %d of %d lines delivered", o.number, d.id, o.carrier, o.deliveredLines, o.lines)
		}
	}
}

func (a *audit) checkCustomers(d *districtRows) {
	if int64(len(d.customers)) != a.customers {
		a.report(clauseRows, "%v has %d customers, not %d", d.id, len(d.customers), a.customers)
	}
	billed := map[int64]app.Cents{}
	for _, o := range d.orders {
		billed[o.customer] += o.billed
	}
	deliveries := a.openingDelivered()
	for _, c := range d.customers {
		deliveries += c.deliveries
		history := a.paidBy[customerID{d.id, c.id}]
		if c.balance != billed[c.id]-history.amount || c.payments != history.count {
			a.report(condition(10), "customer %d of %v owes %v after %d payments, but was billed %v, and the history has %d of %v in all",
				c.id, d.id, c.balance, c.payments, billed[c.id], history.count, history.amount)
		}
		if c.balance+c.paid != billed[c.id] {
			a.report(condition(12), "customer %d of %v owes %v and paid %v, but was billed %v", c.id, d.id, c.balance, c.paid, billed[c.id])
		}
	}
	// As it is written, the condition holds only until the first delivery.
	if delivered := a.marks[d.id].delivered; delivered != deliveries {
		a.report(condition(11), "%v has delivered %d orders, but the load and its customers account for %d", d.id, delivered, deliveries)
	}
}

// checkAcknowledged makes sure that the district gained what its clients were told, and beyond that at most what is in doubt.
func (a *audit) checkAcknowledged(d districtID, orders map[int64]*orderRow) {
	t, before, after := &a.told[d], marksAt(a.opening, d), a.marks[d]
	placed, delivered := map[int64]bool{}, map[int64]bool{}
	for _, p := range t.placed {
		if o := orders[p.number]; o == nil || o.customer != p.customer || o.digest != p.lines {
			a.report(clauseAcknowledged, "order %d of %v is missing, or is not what its client asked for", p.number, d)
		}
		if placed[p.number] || p.number <= before.orders {
			a.report(clauseAcknowledged, "two orders of %v were given the number %d", d, p.number)
		}
		placed[p.number] = true
	}
	for _, told := range t.delivered {
		if o := orders[told.number]; o == nil || o.carrier != told.carrier {
			a.report(clauseAcknowledged, "order %d of %v does not show its delivery by carrier %d", told.number, d, told.carrier)
		}
		if delivered[told.number] || told.number <= before.delivered {
			a.report(clauseAcknowledged, "order %d of %v was delivered twice", told.number, d)
		}
		delivered[told.number] = true
	}
	var paid app.Cents
	for _, p := range t.payments {
		paid += p.amount
	}
	compare := func(what string, gained, acknowledged, doubted int64) {
		if gained < acknowledged || gained > acknowledged+doubted {
			a.report(clauseAcknowledged, "%v gained %d %s, but %d were acknowledged and %d are in doubt", d, gained, what, acknowledged, doubted)
		}
	}
	compare("orders", after.orders-before.orders, int64(len(t.placed)), t.doubtedOrders)
	compare("deliveries", after.delivered-before.delivered, int64(len(t.delivered)), t.doubtedDeliveries)
	compare("cents", int64(after.paid-before.paid), int64(paid), int64(t.doubtedPay))
}
