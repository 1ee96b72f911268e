package tpcc

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/harness/workload/app"
)

// The statements are right at any level of isolation, so that PostgreSQL can run them at its default.
const (
	lockDistrict    = "SELECT d_next_o_id, d_tax FROM district WHERE d_w_id = $1 AND d_id = $2 FOR UPDATE"
	setOrderNumber  = "UPDATE district SET d_next_o_id = $3 WHERE d_w_id = $1 AND d_id = $2"
	takeOrderNumber = "UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = $1 AND d_id = $2 RETURNING d_next_o_id - 1, d_tax"
	readTerms       = `SELECT w_tax, c_discount, c_last, c_credit FROM warehouse, customer
		WHERE w_id = $1 AND c_w_id = $1 AND c_d_id = $2 AND c_id = $3`
	addOrder    = "INSERT INTO orders VALUES ($1, $2, $3, $4, now(), NULL, $5, $6)"
	addNewOrder = "INSERT INTO new_order VALUES ($1, $2, $3)"
	readItems   = "SELECT i_id, i_price, i_name, i_data FROM item WHERE i_id = ANY ($1::int[])"
	takeStock   = `UPDATE stock
		SET s_quantity = s_quantity - l.quantity + CASE WHEN s_quantity >= l.quantity + 10 THEN 0 ELSE 91 END,
			s_ytd = s_ytd + l.quantity, s_order_cnt = s_order_cnt + 1,
			s_remote_cnt = s_remote_cnt + CASE WHEN s_w_id = $1 THEN 0 ELSE 1 END
		FROM unnest($3::int[], $4::int[], $5::int[]) AS l (item, supplier, quantity)
		WHERE s_w_id = l.supplier AND s_i_id = l.item
		RETURNING s_i_id, CASE $2::int WHEN 1 THEN s_dist_01 WHEN 2 THEN s_dist_02 WHEN 3 THEN s_dist_03 WHEN 4 THEN s_dist_04
			WHEN 5 THEN s_dist_05 WHEN 6 THEN s_dist_06 WHEN 7 THEN s_dist_07 WHEN 8 THEN s_dist_08 WHEN 9 THEN s_dist_09
			ELSE s_dist_10 END, s_quantity, s_data`
	addLines = `INSERT INTO order_line
		SELECT $1::int, $2::int, $3::int, l.number, l.item, l.supplier, NULL, l.quantity, l.amount, l.info
		FROM unnest($4::int[], $5::int[], $6::int[], $7::int[], $8::numeric[], $9::text[]) AS l (number, item, supplier, quantity, amount, info)`

	payWarehouse = `UPDATE warehouse SET w_ytd = w_ytd + $2 WHERE w_id = $1
		RETURNING w_name, w_street_1, w_street_2, w_city, w_state, w_zip`
	payDistrict = `UPDATE district SET d_ytd = d_ytd + $3 WHERE d_w_id = $1 AND d_id = $2
		RETURNING d_name, d_street_1, d_street_2, d_city, d_state, d_zip`
	findNamesakes  = "SELECT c_id FROM customer WHERE c_w_id = $1 AND c_d_id = $2 AND c_last = $3 ORDER BY c_first"
	chargeCustomer = `UPDATE customer
		SET c_balance = c_balance - $4, c_ytd_payment = c_ytd_payment + $4, c_payment_cnt = c_payment_cnt + 1,
			c_data = CASE c_credit WHEN 'BC' THEN left($5 || c_data, 500) ELSE c_data END
		WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3
		RETURNING c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, c_zip, c_phone, c_since,
			c_credit, c_credit_lim, c_discount, c_balance, CASE c_credit WHEN 'BC' THEN left(c_data, 200) END`
	addHistory = "INSERT INTO history VALUES ($1, $2, $3, $4, $5, now(), $6, $7)"

	readCustomer  = "SELECT c_balance, c_first, c_middle, c_last FROM customer WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3"
	readLastOrder = `SELECT o_id, o_ol_cnt, o_entry_d, o_carrier_id FROM orders
		WHERE o_w_id = $1 AND o_d_id = $2 AND o_c_id = $3 ORDER BY o_id DESC LIMIT 1`
	readLines = `SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM order_line
		WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3`

	lockOldestOrder = "SELECT no_o_id FROM new_order WHERE no_w_id = $1 AND no_d_id = $2 ORDER BY no_o_id LIMIT 1 FOR UPDATE"
	dropNewOrder    = "DELETE FROM new_order WHERE no_w_id = $1 AND no_d_id = $2 AND no_o_id = $3"
	setCarrier      = "UPDATE orders SET o_carrier_id = $4 WHERE o_w_id = $1 AND o_d_id = $2 AND o_id = $3 RETURNING o_c_id"
	deliverLines    = "UPDATE order_line SET ol_delivery_d = now() WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3 RETURNING ol_amount"
	billCustomer    = `UPDATE customer SET c_balance = c_balance + $4, c_delivery_cnt = c_delivery_cnt + 1
		WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3`

	readOrderNumber = "SELECT d_next_o_id FROM district WHERE d_w_id = $1 AND d_id = $2"
	countLowStock   = `SELECT count(DISTINCT s_i_id) FROM order_line JOIN stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id
		WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id >= $3::int - 20 AND ol_o_id < $3 AND s_quantity < $4`
)

var statements = []string{
	lockDistrict, setOrderNumber, takeOrderNumber, readTerms, addOrder, addNewOrder, readItems, takeStock, addLines,
	payWarehouse, payDistrict, findNamesakes, chargeCustomer, addHistory, readCustomer, readLastOrder, readLines,
	lockOldestOrder, dropNewOrder, setCarrier, deliverLines, billCustomer, readOrderNumber, countLowStock,
}

// interactive is a terminal that sends a statement at a time, and waits for each answer.
type interactive struct {
	app.Conn
	forUpdate bool
}

var errNoSuchItem = errors.New("item number is not valid")

func (c interactive) exec(sql string, args ...any) error {
	_, err := c.Query(sql, args...)
	return err
}

func (c interactive) newOrder(o newOrder) (order int64, err error) {
	err = c.Transact(func() error {
		if order, err = c.numberOrder(o); err != nil {
			return err
		}
		if _, err := app.QueryRow(c, readTerms, o.warehouse, o.district, o.customer); err != nil {
			return err
		}
		allLocal := 1
		if slices.ContainsFunc(o.lines, func(l line) bool { return l.supplier != o.warehouse }) {
			allLocal = 0
		}
		if err := c.exec(addOrder, o.warehouse, o.district, order, o.customer, len(o.lines), allLocal); err != nil {
			return err
		}
		if err := c.exec(addNewOrder, o.warehouse, o.district, order); err != nil {
			return err
		}
		return c.fillOrder(o, order)
	})
	if errors.Is(err, errNoSuchItem) {
		return 0, nil
	}
	return order, err
}

func (c interactive) numberOrder(o newOrder) (int64, error) {
	first := takeOrderNumber
	if c.forUpdate {
		first = lockDistrict
	}
	row, err := app.QueryRow(c, first, o.warehouse, o.district)
	if err != nil {
		return 0, err
	}
	if c.forUpdate {
		err = c.exec(setOrderNumber, o.warehouse, o.district, row.Int(0)+1)
	}
	return row.Int(0), err
}

// byItem runs a query whose first column is an item's id.
func (c interactive) byItem(sql string, args ...any) (map[int64]app.Row, error) {
	rows, err := c.Query(sql, args...)
	found := make(map[int64]app.Row, len(rows))
	for _, row := range rows {
		found[row.Int(0)] = row
	}
	return found, err
}

func (c interactive) fillOrder(o newOrder, order int64) error {
	ids, suppliers, quantities := o.columns()
	items, err := c.byItem(readItems, ids)
	if err != nil {
		return err
	}
	stock, err := c.byItem(takeStock, o.warehouse, o.district, ids, suppliers, quantities)
	if err != nil {
		return err
	}
	var numbers []int64
	var amounts []app.Cents
	var infos []string
	for i, l := range o.lines {
		if items[l.item] == nil || stock[l.item] == nil {
			return errNoSuchItem
		}
		numbers = append(numbers, int64(i+1))
		amounts = append(amounts, app.Cents(l.quantity)*items[l.item].Cents(1))
		infos = append(infos, stock[l.item].Text(1))
	}
	return c.exec(addLines, o.warehouse, o.district, order, numbers, ids, suppliers, quantities, amounts, infos)
}

func (c interactive) findCustomer(who customerRef) (int64, error) {
	if who.id != 0 {
		return who.id, nil
	}
	namesakes, err := c.Query(findNamesakes, who.warehouse, who.district, who.lastName)
	if err != nil {
		return 0, err
	}
	if len(namesakes) == 0 {
		return 0, app.WrongAnswer(fmt.Sprintf("there is no customer %+v", who))
	}
	return namesakes[(len(namesakes)-1)/2].Int(0), nil
}

func (c interactive) payment(p payment) (customer int64, err error) {
	err = c.Transact(func() error {
		warehouse, err := app.QueryRow(c, payWarehouse, p.warehouse, p.amount)
		if err != nil {
			return err
		}
		district, err := app.QueryRow(c, payDistrict, p.warehouse, p.district, p.amount)
		if err != nil {
			return err
		}
		if customer, err = c.findCustomer(p.payer); err != nil {
			return err
		}
		note := fmt.Sprintf("%d %d %d %d %d %v ", customer, p.payer.district, p.payer.warehouse, p.district, p.warehouse, p.amount)
		if _, err := app.QueryRow(c, chargeCustomer, p.payer.warehouse, p.payer.district, customer, p.amount, note); err != nil {
			return err
		}
		return c.exec(addHistory, p.warehouse, p.district, p.payer.warehouse, p.payer.district, customer, p.amount,
			warehouse.Text(0)+"    "+district.Text(0))
	})
	return customer, err
}

func (c interactive) orderStatus(who customerRef) error {
	return c.Transact(func() error {
		customer, err := c.findCustomer(who)
		if err != nil {
			return err
		}
		if _, err := app.QueryRow(c, readCustomer, who.warehouse, who.district, customer); err != nil {
			return err
		}
		order, err := app.QueryRow(c, readLastOrder, who.warehouse, who.district, customer)
		if err != nil {
			return err
		}
		lines, err := c.Query(readLines, who.warehouse, who.district, order.Int(0))
		if err == nil && int64(len(lines)) != order.Int(1) {
			return partOfAnOrder(who, len(lines))
		}
		return err
	})
}

func (c interactive) delivery(warehouse, carrier int64) ([]int64, error) {
	orders := make([]int64, districts)
	return orders, c.Transact(func() (err error) {
		for i := 0; i < districts && err == nil; i++ {
			orders[i], err = c.deliverOldest(warehouse, int64(i+1), carrier)
		}
		return err
	})
}

func (c interactive) deliverOldest(warehouse, district, carrier int64) (order int64, err error) {
	oldest, err := c.Query(lockOldestOrder, warehouse, district)
	if err != nil || len(oldest) == 0 {
		return 0, err
	}
	order = oldest[0].Int(0)
	if err := c.exec(dropNewOrder, warehouse, district, order); err != nil {
		return 0, err
	}
	customer, err := app.QueryRow(c, setCarrier, warehouse, district, order, carrier)
	if err != nil {
		return 0, err
	}
	lines, err := c.Query(deliverLines, warehouse, district, order)
	if err != nil {
		return 0, err
	}
	var total app.Cents
	for _, l := range lines {
		total += l.Cents(0)
	}
	return order, c.exec(billCustomer, warehouse, district, customer.Int(0), total)
}

func (c interactive) stockLevel(warehouse, district, threshold int64) error {
	return c.Transact(func() error {
		next, err := app.QueryRow(c, readOrderNumber, warehouse, district)
		if err != nil {
			return err
		}
		_, err = app.QueryRow(c, countLowStock, warehouse, district, next.Int(0), threshold)
		return err
	})
}
