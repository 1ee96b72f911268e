package tpcc

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/harness/workload/app"
)

// A batch has the rows of so many items, stocks, customers or orders, which is a few megabytes at most.
const itemsPerBatch, stockPerBatch, customersPerBatch, ordersPerBatch = 10_000, 5000, 1500, 1000

// Schema implements app.App, with the population of clause 4.3.3.1.
func (a *App) Schema() app.Schema {
	shrink := cmp.Or(a.Shrink, 1)
	s := size{cmp.Or(a.Warehouses, DefaultWarehouses), fullItems / shrink, fullCustomers / shrink}
	schema := app.Schema{Create: tables + functions, Drop: dropAll, Probe: "SELECT 1 FROM warehouse WHERE w_id = 1"}
	now := time.Now().UTC().Format(time.DateTime)
	// split adds the batches for rows 1 to n.
	split := func(n, perBatch int64, rows func(p population, first, last int64) []app.Copy) {
		for first := int64(1); first <= n; first += perBatch {
			seed := uint64(len(schema.Batches))
			schema.Batches = append(schema.Batches, func() []app.Copy {
				return rows(population{random{rand.New(rand.NewPCG(seed, 0))}, s, now}, first, min(first+perBatch-1, n))
			})
		}
	}
	split(s.items, itemsPerBatch, population.itemRows)
	// Neighbouring batches are of different warehouses, which spreads them over a database's machines.
	for d := int64(1); d <= districts; d++ {
		for w := int64(1); w <= s.warehouses; w++ {
			before := (d - 1) * s.items / districts
			split(s.items/districts, stockPerBatch, func(p population, first, last int64) []app.Copy { return p.stockRows(w, before+first, before+last) })
			split(s.customers, customersPerBatch, func(p population, first, last int64) []app.Copy { return p.customerRows(w, d, first, last) })
			split(s.customers, ordersPerBatch, func(p population, first, last int64) []app.Copy { return p.orderRows(w, d, first, last) })
		}
	}
	split(s.warehouses, 100, population.warehouseRows)
	return schema
}

type population struct {
	random
	size
	now string
}

func (p population) from(alphabet string, length int64) string {
	text := make([]byte, length)
	for i := range text {
		text[i] = alphabet[p.IntN(len(alphabet))]
	}
	return string(text)
}

const (
	capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	digits   = "0123456789"
)

func (p population) text(shortest, longest int64) string {
	return p.from(capitals+"abcdefghijklmnopqrstuvwxyz"+digits, p.between(shortest, longest))
}

// data is an item's or a stock's, of which a tenth say that they are original.
func (p population) data() string {
	const mark = "ORIGINAL"
	text := p.text(26, 50)
	if !p.percent(10) {
		return text
	}
	at := p.IntN(len(text) - len(mark) + 1)
	return text[:at] + mark + text[at+len(mark):]
}

// address is five columns.
func (p population) address() string {
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s11111", p.text(10, 20), p.text(10, 20), p.text(10, 20), p.from(capitals, 2), p.from(digits, 4))
}

// rate is a tax or a discount, given its limit in ten-thousandths.
func (p population) rate(most int64) string { return fmt.Sprintf("0.%04d", p.between(0, most)) }

func (p population) itemRows(first, last int64) []app.Copy {
	items := app.Copy{Table: "item"}
	for id := first; id <= last; id++ {
		items.Add(id, p.between(1, 10_000), p.text(14, 24), app.Cents(p.between(1_00, 100_00)), p.data())
	}
	return []app.Copy{items}
}

func (p population) warehouseRows(first, last int64) []app.Copy {
	warehouses, districtRows := app.Copy{Table: "warehouse"}, app.Copy{Table: "district"}
	paid := openingPayment * app.Cents(p.customers)
	for w := first; w <= last; w++ {
		warehouses.Add(w, p.text(6, 10), p.address(), p.rate(2000), districts*paid)
		for d := 1; d <= districts; d++ {
			districtRows.Add(w, d, p.text(6, 10), p.address(), p.rate(2000), paid, p.customers+1)
		}
	}
	return []app.Copy{warehouses, districtRows}
}

func (p population) stockRows(w, first, last int64) []app.Copy {
	stock := app.Copy{Table: "stock"}
	for id := first; id <= last; id++ {
		row := []any{w, id, p.between(10, 100)}
		for range districts {
			row = append(row, p.text(24, 24))
		}
		stock.Add(append(row, 0, 0, 0, p.data())...)
	}
	return []app.Copy{stock}
}

func (p population) customerRows(w, d, first, last int64) []app.Copy {
	customers, history := app.Copy{Table: "customer"}, app.Copy{Table: "history"}
	for id := first; id <= last; id++ {
		name, credit := id-1, "GC"
		if name >= p.lastNames() {
			name = p.skewed(255, cLoadedName, 0, p.lastNames()-1)
		}
		if p.percent(10) {
			credit = "BC"
		}
		customers.Add(w, d, id, p.text(8, 16), "OE", lastName(name), p.address(), p.from(digits, 16), p.now, credit,
			app.Cents(50_000_00), p.rate(5000), -openingPayment, openingPayment, 1, 0, p.text(300, 500))
		history.Add(w, d, w, d, id, p.now, openingPayment, p.text(12, 24))
	}
	return []app.Copy{customers, history}
}

func (p population) orderRows(w, d, first, last int64) []app.Copy {
	orders, undelivered, lines := app.Copy{Table: "orders"}, app.Copy{Table: "new_order"}, app.Copy{Table: "order_line"}
	// All the batches of a district must agree on this.
	customers := rand.New(rand.NewPCG(uint64(w), uint64(d))).Perm(int(p.customers))
	for id := first; id <= last; id++ {
		var carrier, deliveredAt any
		if id <= p.openingDelivered() {
			carrier, deliveredAt = p.between(1, carriers), p.now
		} else {
			undelivered.Add(w, d, id)
		}
		count := p.between(fewestLines, mostLines)
		orders.Add(w, d, id, customers[id-1]+1, p.now, carrier, count, 1)
		for number := range count {
			var amount app.Cents
			if carrier == nil {
				amount = app.Cents(p.between(1, 9999_99))
			}
			lines.Add(w, d, id, number+1, p.between(1, p.items), w, deliveredAt, 5, amount, p.text(24, 24))
		}
	}
	return []app.Copy{orders, undelivered, lines}
}
