package tpcc

import (
	"context"
	"fmt"

	"tidewater/internal/harness/workload/app"
)

// A districtID numbers the districts of all warehouses from 0.
type districtID int64

func districtOf(warehouse, district int64) districtID {
	return districtID((warehouse-1)*districts + district - 1)
}

func (d districtID) warehouse() int64 { return int64(d)/districts + 1 }

func (d districtID) number() int64 { return int64(d)%districts + 1 }

func (d districtID) String() string {
	return fmt.Sprintf("district %d of warehouse %d", d.number(), d.warehouse())
}

// digest stands for a line in a sum that tells one order's lines from another's.
func (l line) digest() int64 { return (l.item*(largestOrderedLot+1) + l.quantity) * (2*l.supplier + 1) }

func (o newOrder) facts(order int64) app.Facts {
	var lines int64
	for _, l := range o.lines {
		lines += l.digest()
	}
	return app.Facts{int64(districtOf(o.warehouse, o.district)), order, o.customer, lines}
}

func (p payment) facts(customer int64) app.Facts {
	return app.Facts{int64(districtOf(p.warehouse, p.district)), int64(districtOf(p.payer.warehouse, p.payer.district)), customer, int64(p.amount)}
}

// deliveryFacts packs two orders' numbers into each fact after the first.
func deliveryFacts(warehouse, carrier int64, orders []int64) app.Facts {
	facts := app.Facts{warehouse<<32 | carrier}
	for i, order := range orders[:min(len(orders), districts)] {
		facts[1+i/2] |= order << (i % 2 * 32)
	}
	return facts
}

// A historyRow is a payment as its receipt and its row both tell it.
type historyRow struct {
	district, payersDistrict districtID
	customer                 int64
	amount                   app.Cents
}

type placedOrder struct{ number, customer, lines int64 }

type deliveredOrder struct{ number, carrier int64 }

// told is what the clients of one district were told. Those in doubt are only counted.
type told struct {
	placed    []placedOrder
	delivered []deliveredOrder
	payments  []historyRow

	doubtedOrders, doubtedDeliveries int64
	doubtedPay                       app.Cents
}

func sortReceipts(receipts []app.Receipt, s size) []told {
	all := make([]told, s.warehouses*districts)
	for _, r := range receipts {
		switch f := r.Facts; r.Kind {
		case kindNewOrder:
			if t := &all[f[0]]; r.InDoubt {
				t.doubtedOrders++
			} else if f[1] != 0 {
				t.placed = append(t.placed, placedOrder{f[1], f[2], f[3]})
			}
		case kindPayment:
			if t := &all[f[0]]; r.InDoubt {
				t.doubtedPay += app.Cents(f[3])
			} else {
				t.payments = append(t.payments, historyRow{districtID(f[0]), districtID(f[1]), f[2], app.Cents(f[3])})
			}
		case kindDelivery:
			for i := range int64(districts) {
				t, order := &all[districtOf(f[0]>>32, i+1)], int64(uint32(f[1+i/2]>>(i%2*32)))
				if r.InDoubt {
					t.doubtedDeliveries++
				} else if order != 0 {
					t.delivered = append(t.delivered, deliveredOrder{order, int64(uint32(f[0]))})
				}
			}
		}
	}
	return all
}

// districtMarks says how far a district has come.
type districtMarks struct {
	paid              app.Cents
	orders, delivered int64
}

const marksWidth = 3

func marksAt(opening []int64, d districtID) districtMarks {
	m := opening[d*marksWidth:]
	return districtMarks{app.Cents(m[0]), m[1], m[2]}
}

func readOpening(ctx context.Context, db app.DB, s size) ([]int64, error) {
	opening := make([]int64, s.warehouses*districts*marksWidth)
	return opening, db.Each(ctx, int(s.warehouses), func(ctx context.Context, db app.DB, job int) error {
		sql := fmt.Sprintf(`SELECT d_id, d_ytd, d_next_o_id - 1, (SELECT count(*) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id)
			FROM district WHERE d_w_id = %d`, job+1)
		return db.Scan(ctx, sql, nil, func(r app.Row) {
			m := opening[districtOf(int64(job+1), r.Int(0))*marksWidth:]
			m[0], m[1], m[2] = int64(r.Cents(1)), r.Int(2), r.Int(2)-r.Int(3)
		})
	})
}
