// Package tenants has some hundreds of tenants that share almost nothing, each with a few hot rows. docs/internals/workloads.md
// describes it.
package tenants

import (
	"cmp"
	"context"
	_ "embed"
	"math/rand/v2"

	"tidewater/internal/harness/workload/app"
)

//go:embed schema.sql
var schema string

const (
	// LeastTenants is the fewest between which a move can cross.
	LeastTenants   = 2
	defaultTenants = 300
	sizeTable      = "tenants_size"

	poolsEach     = 4
	openingLevel  = 1000
	mostAsked     = 500
	crossingShare = 0.05
	// With this exponent the busiest of 300 tenants has nine times the mean.
	zipfExponent = 0.5
)

// The kinds of transaction.
const (
	within = iota
	across
)

// The facts of a transaction. Pools are numbered through all tenants.
const (
	factFrom = iota
	factTo
	factAsked
	factLevel
)

const callMove = "SELECT move_credit($1, $2, $3, $4, $5, $6)"

// App implements app.App.
type App struct {
	// Tenants is how many to load. Open sets it to how many were.
	Tenants int64
	ranks   app.Weights
}

// Schema implements app.App.
func (a *App) Schema() app.Schema {
	size := cmp.Or(a.Tenants, defaultTenants)
	return app.Schema{
		Create: schema + app.CreateSize(sizeTable, size),
		Drop:   "DROP FUNCTION IF EXISTS move_credit(bigint, bigint, int, bigint, int, bigint); DROP TABLE IF EXISTS pools, moves, " + sizeTable,
		Probe:  "SELECT 1 FROM " + sizeTable,
		Batches: app.InBatches("pools (tenant, pool, level)", size*poolsEach, func(c *app.Copy, pool int64) {
			c.Add(pool/poolsEach, pool%poolsEach, openingLevel)
		}),
	}
}

// Open implements app.App. Ids tell a run's rows from earlier ones, so there is nothing to note.
func (a *App) Open(ctx context.Context, db app.DB) (_ []int64, err error) {
	a.Tenants, err = app.ReadSize(ctx, db, sizeTable, a.Tenants)
	a.ranks = app.Zipf(a.Tenants, zipfExponent)
	return nil, err
}

// Mix implements app.App.
func (*App) Mix() app.Mix {
	return app.Mix{Kinds: []string{within: "within", across: "across"}, Statements: []string{callMove}}
}

// Draw implements app.App.
func (a *App) Draw(r *rand.Rand, id int64, _ int) app.Transaction {
	kind, tenant, pool, asked := within, a.ranks.Draw(r), r.Int64N(poolsEach), 1+r.Int64N(mostAsked)
	toTenant, toPool := tenant, (pool+1+r.Int64N(poolsEach-1))%poolsEach
	if r.Float64() < crossingShare {
		for kind = across; toTenant == tenant; {
			toTenant = a.ranks.Draw(r)
		}
	}
	return app.Transaction{Kind: kind, Try: func(c app.Conn, facts *app.Facts) error {
		*facts = app.Facts{factFrom: tenant*poolsEach + pool, factTo: toTenant*poolsEach + toPool, factAsked: asked}
		row, err := app.QueryRow(c, callMove, id, tenant, pool, toTenant, toPool, asked)
		if err == nil {
			facts[factLevel] = row.Int(0)
		}
		return err
	}}
}
