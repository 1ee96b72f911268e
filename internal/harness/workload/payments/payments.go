// Package payments is the load called ledger: a double-entry ledger as applications write them, in which most money
// goes to a few merchants. docs/internals/workloads.md describes it.
package payments

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/workload/app"
)

// Wallets is the part of the schema that the simulator's ledger has too.
//
//go:embed wallets.sql
var Wallets string

//go:embed schema.sql
var schema string

// Wallets are numbered from 0: the fee accounts, then the merchants, then the customers.
const (
	feeAccounts   = 10
	merchants     = 500
	firstCustomer = feeAccounts + merchants

	// LeastWallets is the size of the smallest ledger.
	LeastWallets   = 1000
	defaultWallets = 1_000_000
	sizeTable      = "ledger_size"
)

// The kinds of transaction. A repeated one is a purchase that is sent again once it has been answered.
const (
	purchase = iota
	transfer
	refund
	repeated
)

var (
	kindWeights     = app.Weights{}.With(85).With(11).With(3).With(1)
	merchantWeights = app.Zipf(merchants, 1)
)

// One payment in largeOdds may be more than a customer has.
const (
	largeOdds    = 100
	usualAmount  = 50_00
	largeAmount  = 5000_00
	leastOpening = 2000_00
)

// The facts of a transaction.
const (
	factPayer = iota
	factPayee
	factFees
	factAmount
	// factBalances is the hash of the three balances that the client was told.
	factBalances
	factDeclined
)

const (
	callPay        = "SELECT * FROM pay($1, $2, $3, $4, $5, $6)"
	checkViolation = "23514"
	legCount       = 3
)

// App implements app.App.
type App struct {
	// Wallets is how many to load. Open sets it to how many were.
	Wallets int64
}

// uuid returns a key that falls anywhere, as a random one does, and ends with the number.
func uuid(number int64) string {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], uint64(app.Hash(number)))
	binary.BigEndian.PutUint64(b[8:], uint64(number))
	h := hex.EncodeToString(b[:])
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}

func owner(wallet int64) string { return "owner " + strconv.FormatInt(wallet, 10) }

func idempotencyKey(id int64) string { return "order-" + strconv.FormatUint(app.Mix64(uint64(id)), 36) }

func openingBalance(wallet int64) app.Cents {
	if wallet < firstCustomer {
		return 0
	}
	return app.Cents(leastOpening + wallet*7919%leastOpening)
}

// Schema implements app.App.
func (a *App) Schema() app.Schema {
	size := cmp.Or(a.Wallets, defaultWallets)
	return app.Schema{
		Create: Wallets + schema + app.CreateSize(sizeTable, size),
		Drop: `DROP FUNCTION IF EXISTS pay(uuid, text, uuid, uuid, uuid, numeric);
			DROP TABLE IF EXISTS postings, payments, wallets, ledger_size;
			DROP FUNCTION IF EXISTS guard_balance();
			DROP FUNCTION IF EXISTS book()`,
		Probe: "SELECT 1 FROM " + sizeTable,
		Batches: app.InBatches("wallets (id, owner, balance, overdraft)", size, func(c *app.Copy, wallet int64) {
			c.Add(uuid(wallet), owner(wallet), openingBalance(wallet), 0)
		}),
	}
}

// Open implements app.App. Ids tell a run's rows from earlier ones, so there is nothing to note.
func (a *App) Open(ctx context.Context, db app.DB) (_ []int64, err error) {
	a.Wallets, err = app.ReadSize(ctx, db, sizeTable, a.Wallets)
	return nil, err
}

// Mix implements app.App.
func (*App) Mix() app.Mix {
	return app.Mix{
		Kinds:      []string{purchase: "purchase", transfer: "transfer", refund: "refund", repeated: "repeated"},
		Statements: []string{callPay},
	}
}

// A payment is what a client asks for. Its wallets are the payer, the payee and the fee account.
type payment struct {
	id      int64
	wallets [legCount]int64
	amount  app.Cents
}

// legs returns what each of the wallets gains.
func (p payment) legs() [legCount]app.Cents {
	fee := (p.amount*2 + 50) / 100
	return [...]app.Cents{-p.amount, p.amount - fee, fee}
}

func (p payment) facts() app.Facts {
	return app.Facts{factPayer: p.wallets[0], factPayee: p.wallets[1], factFees: p.wallets[2], factAmount: int64(p.amount)}
}

// Draw implements app.App.
func (a *App) Draw(r *rand.Rand, id int64, _ int) app.Transaction {
	kind, customers := int(kindWeights.Draw(r)), a.Wallets-firstCustomer
	customer := r.Int64N(customers)
	payer, payee := firstCustomer+customer, feeAccounts+merchantWeights.Draw(r)
	switch kind {
	case transfer:
		payee = firstCustomer + (customer+1+r.Int64N(customers-1))%customers
	case refund:
		payer, payee = payee, payer
	}
	p := payment{id, [...]int64{payer, payee, r.Int64N(feeAccounts)}, 1 + app.Cents(r.IntN(usualAmount))}
	if r.IntN(largeOdds) == 0 {
		p.amount = 1 + app.Cents(r.IntN(largeAmount))
	}
	if kind == repeated {
		return app.Transaction{Kind: kind, Try: p.tryTwice}
	}
	return app.Transaction{Kind: kind, Try: p.try}
}

func (p payment) try(c app.Conn, facts *app.Facts) (err error) {
	*facts = p.facts()
	facts[factBalances], err = p.send(c, p.id)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == checkViolation {
		facts[factDeclined] = 1
		return nil
	}
	return err
}

// tryTwice repeats the payment under another id, as a client does that has lost the first. If only the repetition
// fails, the payment stands as it was acknowledged.
func (p payment) tryTwice(c app.Conn, facts *app.Facts) error {
	if err := p.try(c, facts); err != nil || facts[factDeclined] == 1 {
		return err
	}
	balances, err := p.send(c, -p.id)
	if _, wrong := errors.AsType[app.WrongAnswer](err); wrong {
		return err
	}
	if err == nil && balances != facts[factBalances] {
		return app.WrongAnswer(fmt.Sprintf("payment %d was told other balances when it was repeated", p.id))
	}
	return nil
}

// send calls pay, checks the postings that it answers, and returns the hash of their balances.
func (p payment) send(c app.Conn, id int64) (int64, error) {
	rows, err := c.Query(callPay, uuid(id), idempotencyKey(p.id), uuid(p.wallets[0]), uuid(p.wallets[1]), uuid(p.wallets[2]), p.amount)
	if err != nil {
		return 0, err
	}
	if len(rows) != legCount {
		return 0, app.WrongAnswer(fmt.Sprintf("payment %d was told of %d postings", p.id, len(rows)))
	}
	var balances [legCount]int64
	for leg, amount := range p.legs() {
		if row := rows[leg]; row.Text(0) != owner(p.wallets[leg]) || row.Cents(1) != amount {
			return 0, app.WrongAnswer(fmt.Sprintf("payment %d was told %q for %v to %s", p.id, row, amount, owner(p.wallets[leg])))
		}
		balances[leg] = int64(rows[leg].Cents(2))
	}
	return app.Hash(balances[:]...), nil
}
