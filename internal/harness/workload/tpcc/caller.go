package tpcc

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/workload/app"
)

const (
	callNewOrder    = "SELECT * FROM tpcc_new_order($1, $2, $3, $4, $5, $6)"
	callPayment     = "SELECT * FROM tpcc_payment($1, $2, $3, $4, $5, $6, $7)"
	callOrderStatus = "SELECT * FROM tpcc_order_status($1, $2, $3, $4)"
	callDelivery    = "SELECT tpcc_delivery($1, $2)"
	callStockLevel  = "SELECT tpcc_stock_level($1, $2, $3)"
)

var calls = []string{callNewOrder, callPayment, callOrderStatus, callDelivery, callStockLevel}

const noDataFound = "P0002"

// A caller is a terminal that sends each transaction as one call of a function.
type caller struct{ app.Conn }

func (c caller) newOrder(o newOrder) (int64, error) {
	items, suppliers, quantities := o.columns()
	row, err := app.QueryRow(c, callNewOrder, o.warehouse, o.district, o.customer, items, suppliers, quantities)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == noDataFound {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return row.Int(0), nil
}

func (c caller) payment(p payment) (int64, error) {
	row, err := app.QueryRow(c, callPayment, p.warehouse, p.district, p.payer.warehouse, p.payer.district, p.payer.id, p.payer.lastName, p.amount)
	if err != nil {
		return 0, err
	}
	return row.Int(0), nil
}

func (c caller) orderStatus(who customerRef) error {
	lines, err := c.Query(callOrderStatus, who.warehouse, who.district, who.id, who.lastName)
	if err != nil {
		return err
	}
	if len(lines) == 0 || lines[0].Int(0) != int64(len(lines)) {
		return partOfAnOrder(who, len(lines))
	}
	return nil
}

func partOfAnOrder(who customerRef, lines int) error {
	return app.WrongAnswer(fmt.Sprintf("the last order of %+v showed %d lines, which is not its count of them", who, lines))
}

func (c caller) delivery(warehouse, carrier int64) ([]int64, error) {
	row, err := app.QueryRow(c, callDelivery, warehouse, carrier)
	if err != nil {
		return nil, err
	}
	return row.Ints(0), nil
}

func (c caller) stockLevel(warehouse, district, threshold int64) error {
	_, err := app.QueryRow(c, callStockLevel, warehouse, district, threshold)
	return err
}
