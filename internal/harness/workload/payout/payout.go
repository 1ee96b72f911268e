// Package payout takes money out of Ferrolink's fare accounts, as a back office would while the gates write to them:
// from the busiest in an interactive transaction, or from many in one message.
//
// Ferrolink's own audit checks the balances, and allows for the payouts by Read.
package payout

import (
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/harness/workload/app"
)

//go:embed schema.sql
var schema string

// FareAccounts is the number of accounts from which payouts are drawn. The first is the busiest.
const FareAccounts = 3000

const (
	readBalance  = "SELECT balance FROM accounts WHERE id = $1"
	lockBalance  = readBalance + " FOR UPDATE"
	writeBalance = "UPDATE accounts SET balance = $2 WHERE id = $1"
	addPayout    = "INSERT INTO payouts VALUES ($1, $2, $3)"
	payOutList   = "SELECT pay_out($1, $2, $3)"
	payOutRange  = "SELECT pay_out_range($1, $2, $3)"
)

// The facts of a transaction.
const (
	factAmount = iota
	factAccounts
	factSumOfAccounts
)

const clausePayouts = "payouts"

// App implements app.App.
type App struct {
	// Accounts is how many one message changes. With 0, an interactive transaction changes the busiest.
	Accounts int
	// Range draws neighbours, and finds them with BETWEEN.
	Range bool
	// ForUpdate has the interactive transaction lock its account as it reads it.
	ForUpdate bool
}

// Schema implements app.App.
func (App) Schema() app.Schema {
	return app.Schema{
		Create: schema,
		Drop: `DROP FUNCTION IF EXISTS pay_out(bigint, bigint[], bigint);
			DROP FUNCTION IF EXISTS pay_out_range(bigint, bigint[], bigint);
			DROP TABLE IF EXISTS payouts`,
		Probe: "SELECT 1 FROM payouts WHERE id = 0",
	}
}

// Open implements app.App. Ids tell a run's rows from earlier ones, so there is nothing to note.
func (App) Open(context.Context, app.DB) ([]int64, error) { return nil, nil }

// Mix implements app.App.
func (a App) Mix() app.Mix {
	if a.Accounts > 0 {
		return app.Mix{Kinds: []string{"payout"}, Statements: []string{payOutList, payOutRange}}
	}
	return app.Mix{Kinds: []string{"payout"}, Statements: []string{readBalance, lockBalance, writeBalance, addPayout}}
}

// Draw implements app.App.
func (a App) Draw(r *rand.Rand, id int64, _ int) app.Transaction {
	p := Payout{ID: id, Accounts: a.drawAccounts(r), Amount: 1 + r.Int64N(100)}
	return app.Transaction{Try: func(c app.Conn, facts *app.Facts) (err error) {
		*facts = p.facts()
		switch {
		case a.Accounts == 0:
			err = c.Transact(func() error { return a.readAndWrite(c, p) })
		case a.Range:
			_, err = c.Query(payOutRange, p.ID, p.Accounts, p.Amount)
		default:
			_, err = c.Query(payOutList, p.ID, p.Accounts, p.Amount)
		}
		return err
	}}
}

func (a App) drawAccounts(r *rand.Rand) (accounts []int64) {
	if a.Accounts == 0 {
		return []int64{1}
	}
	if a.Range {
		for id := 1 + r.Int64N(int64(FareAccounts-a.Accounts+1)); len(accounts) < a.Accounts; id++ {
			accounts = append(accounts, id)
		}
		return accounts
	}
	for _, i := range r.Perm(FareAccounts)[:a.Accounts] {
		accounts = append(accounts, int64(i+1))
	}
	slices.Sort(accounts)
	return accounts
}

func (a App) readAndWrite(c app.Conn, p Payout) error {
	read := readBalance
	if a.ForUpdate {
		read = lockBalance
	}
	row, err := app.QueryRow(c, read, p.Accounts[0])
	if err != nil {
		return err
	}
	if _, err := c.Query(writeBalance, p.Accounts[0], row.Int(0)-p.Amount); err != nil {
		return err
	}
	_, err = c.Query(addPayout, p.ID, p.Accounts, p.Amount)
	return err
}

// A Payout took its amount from each of its accounts.
type Payout struct {
	ID       int64
	Accounts []int64
	Amount   int64
}

func (p Payout) facts() app.Facts {
	facts := app.Facts{factAmount: p.Amount, factAccounts: int64(len(p.Accounts))}
	for _, id := range p.Accounts {
		facts[factSumOfAccounts] += id
	}
	return facts
}

// Read returns all the payouts that there have been.
func Read(ctx context.Context, db app.DB) ([]Payout, error) {
	return app.Collect(ctx, db, "SELECT id, accounts, amount FROM payouts", func(r app.Row) Payout {
		return Payout{r.Int(0), r.Ints(1), r.Int(2)}
	})
}

// Audit implements app.App.
func (App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	payouts, err := Read(ctx, db)
	if err != nil || h == nil {
		return fmt.Sprintf("%d payouts", len(payouts)), err
	}
	unexplained := map[int64]app.Facts{}
	for _, p := range payouts {
		if h.Ours(p.ID) {
			unexplained[p.ID] = p.facts()
		}
	}
	for _, r := range h.Receipts {
		if !r.InDoubt && unexplained[r.ID] != r.Facts {
			report(clausePayouts, "payout %d was acknowledged, but its row is missing or differs", r.ID)
		}
		delete(unexplained, r.ID)
	}
	for id := range unexplained {
		report(clausePayouts, "payout %d failed, but has a row", id)
	}
	return fmt.Sprintf("%d payouts, %d requests", len(payouts), len(h.Receipts)), nil
}
