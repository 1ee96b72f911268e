// Package caps keeps a limit on the sum of a card's credits, with no parent row to stand for them. Interactive
// transactions and function calls meet on the same ranges of rows. docs/internals/workloads.md describes it.
package caps

import (
	"context"
	_ "embed"
	"math/rand/v2"
	"time"

	"tidewater/internal/harness/workload/app"
)

//go:embed schema.sql
var schema string

const (
	grantShare, busyShare    = 0.3, 0.2
	grantAmount, spendAmount = 300, -100
	limit                    = -1000
	quietCards               = 1_000_000
	thinkTime                = 2 * time.Millisecond
)

// The kinds of transaction.
const (
	spend = iota
	grant
)

// The facts of a transaction. The total is the card's sum with its credit, also if that was declined.
const (
	factCard = iota
	factTotal
)

const (
	callGrant    = "SELECT grant_credit($1, $2, 300)"
	sumCredits   = "SELECT coalesce(sum(amount), 0) FROM credits WHERE card_id = $1"
	insertCredit = "INSERT INTO credits VALUES ($1, $2, $3, $4)"
)

// App implements app.App.
type App struct {
	// BusyCards share a fifth of the requests.
	BusyCards int64
}

// Schema implements app.App.
func (App) Schema() app.Schema {
	return app.Schema{
		Create: schema,
		Drop:   "DROP FUNCTION IF EXISTS grant_credit(bigint, bigint, bigint); DROP TABLE IF EXISTS credits",
		Probe:  "SELECT 1 FROM credits WHERE card_id = 0",
	}
}

// Open implements app.App. Ids tell a run's rows from earlier ones, so there is nothing to note.
func (App) Open(context.Context, app.DB) ([]int64, error) { return nil, nil }

// Mix implements app.App.
func (App) Mix() app.Mix {
	return app.Mix{
		Kinds:      []string{spend: "spend", grant: "grant"},
		Statements: []string{callGrant, sumCredits, insertCredit},
		// No lower level keeps the limit, and PostgreSQL's default is one.
		Settings: []string{"SET default_transaction_isolation = 'serializable'"},
	}
}

// Draw implements app.App.
func (a App) Draw(r *rand.Rand, id int64, _ int) app.Transaction {
	card := a.BusyCards + 1 + r.Int64N(quietCards)
	if r.Float64() < busyShare {
		card = 1 + r.Int64N(a.BusyCards)
	}
	if r.Float64() < grantShare {
		return app.Transaction{Kind: grant, Try: func(c app.Conn, f *app.Facts) error { return tryGrant(c, card, id, f) }}
	}
	return app.Transaction{Kind: spend, Try: func(c app.Conn, f *app.Facts) error { return trySpend(c, card, id, f) }}
}

func tryGrant(c app.Conn, card, id int64, facts *app.Facts) error {
	facts[factCard] = card
	row, err := app.QueryRow(c, callGrant, card, id)
	if err == nil {
		facts[factTotal] = row.Int(0)
	}
	return err
}

func trySpend(c app.Conn, card, id int64, facts *app.Facts) error {
	return c.Transact(func() error {
		row, err := app.QueryRow(c, sumCredits, card)
		if err != nil {
			return err
		}
		time.Sleep(thinkTime)
		total := row.Int(0) + spendAmount
		facts[factCard], facts[factTotal] = card, total
		if total >= limit {
			_, err = c.Query(insertCredit, card, id, spendAmount, total)
		}
		return err
	})
}
