// Package tpcc is TPC-C's five transactions in the standard mix, written from revision 5.11 of its specification,
// whose clauses the comments cite. It is not the benchmark: terminals neither key nor think, a delivery is awaited
// and not queued, and an order names no item twice.
package tpcc

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"

	"tidewater/internal/harness/workload/app"
)

var (
	//go:embed schema.sql
	tables string
	//go:embed functions.sql
	functions string
)

const dropAll = `
DROP FUNCTION IF EXISTS tpcc_new_order(int, int, int, int[], int[], int[]);
DROP FUNCTION IF EXISTS tpcc_find_customer(int, int, int, text);
DROP FUNCTION IF EXISTS tpcc_payment(int, int, int, int, int, text, numeric);
DROP FUNCTION IF EXISTS tpcc_order_status(int, int, int, text);
DROP FUNCTION IF EXISTS tpcc_delivery(int, int);
DROP FUNCTION IF EXISTS tpcc_stock_level(int, int, int);
DROP TABLE IF EXISTS warehouse, district, customer, history, orders, new_order, order_line, item, stock`

// The kinds of transaction.
const (
	kindNewOrder = iota
	kindPayment
	kindOrderStatus
	kindDelivery
	kindStockLevel
)

// DefaultWarehouses are loaded if no number is given.
const DefaultWarehouses = 10

// App implements app.App.
type App struct {
	// Warehouses is how many to load, or how many of those loaded to use. With 0, a run uses all.
	Warehouses int64
	// Shrink divides the items, and each district's customers and orders, as they are loaded. It is for tests.
	Shrink int64
	// Interactive sends statements, and not calls of functions. With ForUpdate too, a new order begins by locking its district.
	Interactive, ForUpdate bool

	// inUse is set by Open.
	inUse size
}

const (
	districts                   = 10
	fullItems, fullCustomers    = 100_000, 3000
	openingPayment              = app.Cents(10_00)
	fewestLines, mostLines      = 5, 15
	carriers, largestOrderedLot = 10, 10
)

// A size gives the number of warehouses, of items, and of each district's customers.
type size struct{ warehouses, items, customers int64 }

// openingDelivered is how many of a district's orders are loaded as delivered. It is loaded with one for each customer.
func (s size) openingDelivered() int64 { return s.customers * 7 / 10 }

func (s size) lastNames() int64 { return s.customers / 3 }

func readSize(ctx context.Context, db app.DB) (s size, err error) {
	const sql = `SELECT (SELECT count(*) FROM warehouse), (SELECT count(*) FROM stock WHERE s_w_id = 1),
		(SELECT count(*) FROM customer WHERE c_w_id = 1 AND c_d_id = 1)`
	err = db.Scan(ctx, sql, nil, func(r app.Row) { s = size{r.Int(0), r.Int(1), r.Int(2)} })
	if err == nil && min(s.warehouses, s.items, s.customers) == 0 {
		err = errors.New("the load of tpcc was not finished; load it again with `tidewater workload init --workload tpcc --drop`")
	}
	return s, err
}

// Open implements app.App. The opening has a districtMarks for each district.
func (a *App) Open(ctx context.Context, db app.DB) ([]int64, error) {
	loaded, err := readSize(ctx, db)
	if err != nil {
		return nil, err
	}
	if a.Warehouses > loaded.warehouses {
		return nil, fmt.Errorf("the database has %d warehouses, not %d; load it again with `tidewater workload init --drop`", loaded.warehouses, a.Warehouses)
	}
	if a.inUse = loaded; a.Warehouses > 0 {
		a.inUse.warehouses = a.Warehouses
	}
	return readOpening(ctx, db, loaded)
}

// Mix implements app.App.
func (a *App) Mix() app.Mix {
	mix := app.Mix{Statements: calls, Kinds: []string{
		kindNewOrder: "new order", kindPayment: "payment", kindOrderStatus: "order status", kindDelivery: "delivery", kindStockLevel: "stock level",
	}}
	if a.Interactive {
		mix.Statements = statements
	}
	return mix
}

// A terminal sends the five transactions, in one way or another.
type terminal interface {
	// newOrder returns the order's number, or 0 if it was rolled back for an item that does not exist.
	newOrder(newOrder) (order int64, err error)
	payment(payment) (customer int64, err error)
	orderStatus(customerRef) error
	// delivery returns the order that was delivered in each district, or 0.
	delivery(warehouse, carrier int64) (orders []int64, err error)
	stockLevel(warehouse, district, threshold int64) error
}

func (a *App) terminalOn(c app.Conn) terminal {
	if a.Interactive {
		return interactive{c, a.ForUpdate}
	}
	return caller{c}
}

// Draw implements app.App, with the mix of clause 5.2.3. A terminal keeps to its warehouse, and for stock levels to its district.
func (a *App) Draw(r *rand.Rand, _ int64, terminal int) app.Transaction {
	in := inputs{random{r}, a.inUse}
	warehouse, district := int64(terminal)%in.warehouses+1, int64(terminal)/in.warehouses%districts+1
	switch percent := r.IntN(100); {
	case percent < 45:
		o := in.newOrder(warehouse)
		return app.Transaction{Kind: kindNewOrder, Try: func(c app.Conn, facts *app.Facts) error {
			order, err := a.terminalOn(c).newOrder(o)
			*facts = o.facts(order)
			if err == nil && (order == 0) != o.mistyped {
				return app.WrongAnswer(fmt.Sprintf("%+v became order %d", o, order))
			}
			return err
		}}
	case percent < 88:
		p := in.payment(warehouse)
		return app.Transaction{Kind: kindPayment, Try: func(c app.Conn, facts *app.Facts) error {
			customer, err := a.terminalOn(c).payment(p)
			*facts = p.facts(customer)
			return err
		}}
	case percent < 92:
		customer := in.customerRef(warehouse, in.between(1, districts))
		return app.Transaction{Kind: kindOrderStatus, Try: func(c app.Conn, _ *app.Facts) error {
			return a.terminalOn(c).orderStatus(customer)
		}}
	case percent < 96:
		carrier := in.between(1, carriers)
		return app.Transaction{Kind: kindDelivery, Try: func(c app.Conn, facts *app.Facts) error {
			orders, err := a.terminalOn(c).delivery(warehouse, carrier)
			*facts = deliveryFacts(warehouse, carrier, orders)
			return err
		}}
	}
	threshold := in.between(10, 20)
	return app.Transaction{Kind: kindStockLevel, Try: func(c app.Conn, _ *app.Facts) error {
		return a.terminalOn(c).stockLevel(warehouse, district, threshold)
	}}
}
