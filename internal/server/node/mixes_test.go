package node

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"tidewater/internal/harness/workload"
	"tidewater/internal/harness/workload/app"
	"tidewater/internal/harness/workload/tpcc"
	"tidewater/internal/sql/session"
)

// A mix is an application whose traffic can be recorded.
type mix struct {
	load func(*session.Session)
	// statements has the types of their parameters, or nil.
	statements map[string][]uint32
	request    func(*caller)
}

// zipf returns a function that draws from 1 to n, as docs/ferrolink.md says.
func zipf(random *rand.Rand, n int) func() int {
	totals := make([]float64, n+1)
	for rank := 1; rank <= n; rank++ {
		totals[rank] = totals[rank-1] + math.Pow(float64(rank), -0.8)
	}
	return func() int {
		rank, _ := slices.BinarySearch(totals, (1-random.Float64())*totals[n])
		return rank
	}
}

const (
	tap      = "SELECT tap($1, $2, $3)"
	topUp    = "SELECT top_up($1, $2, $3, $4)"
	transfer = "SELECT transfer($1, $2, $3, $4)"
	inspect  = "SELECT inspect($1, $2)"

	bigint = pgtype.Int8OID
)

// ferrolink is peak's mix on a schema. The SQL in keyOf and moneyOf, and the functions key and money, turn numbers into its types.
func ferrolink(schema string, cards int, keyOf, moneyOf string, key, money func(int) any) mix {
	random := rand.New(rand.NewPCG(1, 2))
	gate, fleetCard := zipf(random, 3000), zipf(random, 2000)
	card := func() int {
		if random.IntN(20) == 0 {
			return fleetCard()
		}
		return (2001 + random.IntN(cards)) * 59 // Their ids are as long as at full size.
	}
	return mix{
		load: func(client *session.Session) {
			client.Query([]byte(schema))
			client.Query([]byte(strings.NewReplacer("key(", keyOf+"(", "money(", moneyOf+"(", "$cards", fmt.Sprint(2000+cards)).Replace(`
				CREATE FUNCTION padded(n bigint) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN lpad(n::text, 10, '0'); END $$;
				INSERT INTO cards SELECT key(i), money(1000000000) FROM generate_series(1, 2000) i;
				INSERT INTO cards SELECT key(i * 59), money(100 + i * 7919::bigint % 5000) FROM generate_series(2001, $cards) i;
				INSERT INTO accounts SELECT key(i), 0 FROM generate_series(1, 3300) i;
				INSERT INTO fares SELECT i, money(100 + 20 * i) FROM generate_series(1, 12) i;
				INSERT INTO gates SELECT key(i), i % 12 + 1, key((i - 1) % 3000 + 1) FROM generate_series(1, 9000) i`)))
		},
		statements: map[string][]uint32{tap: {bigint}, topUp: {bigint}, transfer: {bigint}, inspect: nil},
		request: func(c *caller) {
			request := int(c.board.Self.Boot>>34)<<32 | int(c.submitted)
			switch from, to, n := card(), card(), random.IntN(100); {
			case n < 80 || from == to:
				c.call(tap, request, key(from), keyOfGate(key, gate()))
			case n < 92:
				c.call(topUp, request, key(from), key(3001+random.IntN(300)), money(500+random.IntN(4500)))
			case n < 95:
				c.call(transfer, request, key(from), key(to), money(1+random.IntN(500)))
			default:
				c.call(inspect, key(from), keyOfGate(key, gate()))
			}
		},
	}
}

// keyOfGate sends a gate's number as text, since it is no bigint.
func keyOfGate(key func(int) any, gate int) any { return fmt.Sprint(key(gate)) }

func asInt(n int) any       { return n }
func asCents(cents int) any { return app.Cents(cents) }

func peak(cards int) mix { return ferrolink(workload.Schema, cards, "", "", asInt, asInt) }

// numericPeak is peak with numeric balances, and a CHECK on the accounts'.
func numericPeak(cards int) mix {
	money := regexp.MustCompile(`\b((?:[pv]_)?(?:balance|balance_after|amount|price|earlier) +)bigint`)
	schema := strings.ReplaceAll(money.ReplaceAllString(workload.Schema, "${1}numeric(16, 2)"), "RETURNS bigint", "RETURNS numeric")
	schema += "ALTER TABLE accounts ADD CHECK (balance BETWEEN -1000000000000 AND 1000000000000);"
	return ferrolink(schema, cards, "", "0.01 * ", asInt, asCents)
}

func tiered(cards int) mix {
	return ferrolink(workload.TieredSchema, cards, "padded", "0.01 * ", func(id int) any { return fmt.Sprintf("%010d", id) }, asCents)
}

// hotRow has every request branch on one row.
func hotRow() mix {
	const draw = "SELECT draw(1)"
	return mix{
		load: func(client *session.Session) {
			client.Query([]byte(workload.HotRowSchema + "INSERT INTO tanks VALUES (1, 0, 0)"))
		},
		statements: map[string][]uint32{draw: nil},
		request:    func(c *caller) { c.call(draw) },
	}
}

// tpccWrites is those of TPC-C's transactions that come to an adjudicator, on a tenth of the items, customers and orders.
func tpccWrites(warehouses int64) mix {
	a, random := &tpcc.App{Warehouses: warehouses, Shrink: 10}, rand.New(rand.NewPCG(1, 2))
	m := mix{statements: map[string][]uint32{}}
	for _, text := range a.Mix().Statements {
		m.statements[text] = nil
	}
	m.load = func(client *session.Session) {
		schema := a.Schema()
		client.Query([]byte(schema.Create))
		for _, batch := range schema.Batches {
			for _, rows := range batch() {
				client.Query([]byte("COPY " + rows.Table + " FROM STDIN"))
				client.CopyData(rows.Text)
				client.CopyDone()
			}
		}
	}
	m.request = func(c *caller) {
		for {
			next := a.Draw(random, 0, random.Int())
			if kind := a.Mix().Kinds[next.Kind]; kind != "order status" && kind != "stock level" {
				_ = next.Try(unanswered{c}, new(app.Facts))
				return
			}
		}
	}
	return m
}

// unanswered is an app.Conn that sends one statement.
type unanswered struct{ *caller }

func (c unanswered) Query(sql string, args ...any) ([]app.Row, error) {
	c.call(sql, args...)
	return nil, errors.ErrUnsupported
}

func (unanswered) Transact(func() error) error { return errors.ErrUnsupported }
