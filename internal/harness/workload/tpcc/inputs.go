package tpcc

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"tidewater/internal/harness/workload/app"
)

// The constants C of clause 2.1.6. Those for last names must differ by 65 to 119 between the load and a run.
const (
	cLoadedName, cRunName = 173, 86
	cCustomer, cItem      = 511, 4099
)

type random struct{ *rand.Rand }

func (r random) between(least, most int64) int64 { return least + r.Int64N(most-least+1) }

func (r random) percent(p int) bool { return r.IntN(100) < p }

// skewed is NURand of clause 2.1.6.
func (r random) skewed(a, c, least, most int64) int64 {
	return ((r.between(0, a)|r.between(least, most))+c)%(most-least+1) + least
}

// lastName follows clause 4.3.2.3.
func lastName(n int64) string {
	syllables := [...]string{"BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"}
	return syllables[n/100] + syllables[n/10%10] + syllables[n%10]
}

// inputs draws what a terminal's user would type.
type inputs struct {
	random
	size
}

// otherWarehouse returns home only if there is no other.
func (in inputs) otherWarehouse(home int64) int64 {
	if in.warehouses == 1 {
		return home
	}
	return (home+in.Int64N(in.warehouses-1))%in.warehouses + 1
}

func (in inputs) customerID() int64 { return in.skewed(1023, cCustomer, 1, in.customers) }

// A customerRef names a customer by id, or if that is 0 by last name.
type customerRef struct {
	warehouse, district, id int64
	lastName                string
}

func (in inputs) customerRef(warehouse, district int64) customerRef {
	if in.percent(60) {
		return customerRef{warehouse, district, 0, lastName(in.skewed(255, cRunName, 0, in.lastNames()-1))}
	}
	return customerRef{warehouse, district, in.customerID(), ""}
}

type line struct{ supplier, item, quantity int64 }

type newOrder struct {
	warehouse, district, customer int64
	lines                         []line
	// mistyped says that the last line's item does not exist.
	mistyped bool
}

// newOrder follows clause 2.4.1.
func (in inputs) newOrder(warehouse int64) newOrder {
	o := newOrder{warehouse: warehouse, district: in.between(1, districts), customer: in.customerID(), mistyped: in.percent(1)}
	for count := in.between(fewestLines, mostLines); int64(len(o.lines)) < count; {
		l := line{warehouse, in.skewed(8191, cItem, 1, in.items), in.between(1, largestOrderedLot)}
		if in.percent(1) {
			l.supplier = in.otherWarehouse(warehouse)
		}
		if !slices.ContainsFunc(o.lines, func(other line) bool { return other.item == l.item }) {
			o.lines = append(o.lines, l)
		}
	}
	// In one order for all, so that a database that locks does not deadlock.
	slices.SortFunc(o.lines, func(a, b line) int { return cmp.Compare(a.item, b.item) })
	if o.mistyped {
		o.lines[len(o.lines)-1].item = in.items + 1
	}
	return o
}

func (o newOrder) columns() (items, suppliers, quantities []int64) {
	for _, l := range o.lines {
		items, suppliers, quantities = append(items, l.item), append(suppliers, l.supplier), append(quantities, l.quantity)
	}
	return items, suppliers, quantities
}

type payment struct {
	warehouse, district int64
	payer               customerRef
	amount              app.Cents
}

// payment follows clause 2.5.1.
func (in inputs) payment(warehouse int64) payment {
	p := payment{warehouse: warehouse, district: in.between(1, districts), amount: app.Cents(in.between(1_00, 5000_00))}
	if in.percent(15) {
		p.payer = in.customerRef(in.otherWarehouse(warehouse), in.between(1, districts))
	} else {
		p.payer = in.customerRef(warehouse, p.district)
	}
	return p
}
