package tenants

import (
	"context"
	"fmt"
	"sync/atomic"

	"tidewater/internal/harness/workload/app"
)

// The clauses of the audit.
const (
	clauseLogic    = "logic"
	clauseChain    = "chain"
	clauseRequests = "requests"
)

// An end is a pool, as a move left it.
type end struct{ pool, uses, level int64 }

func readEnd(r app.Row) end { return end{r.Int(0)*poolsEach + r.Int(1), r.Int(2), r.Int(3)} }

// A move is a row of moves.
type move struct {
	id, asked, moved int64
	from, to         end
}

// An audit is that of one site.
type audit struct {
	report   app.Reporter
	receipts *app.Matcher
	chains   []app.Chain
	moves    atomic.Int64
}

// Audit implements app.App.
func (*App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	size, err := app.ReadSize(ctx, db, sizeTable, 0)
	if err != nil {
		return "", err
	}
	a := &audit{report: report, receipts: app.NewMatcher(h), chains: make([]app.Chain, size*poolsEach)}
	if err := db.Each(ctx, int(size), a.readMoves); err != nil {
		return "", err
	}
	pools, err := app.Collect(ctx, db, "SELECT tenant, pool, uses, level FROM pools", readEnd)
	if err != nil {
		return "", err
	}
	if len(pools) != len(a.chains) {
		report(clauseChain, "there are %d pools, not %d", len(pools), len(a.chains))
	}
	var digest int64
	for _, p := range pools {
		if digest += app.Hash(p.pool, p.uses, p.level); !a.isPool(p) || !a.chains[p.pool].Leads(openingLevel, p.level, p.uses) {
			report(clauseChain, "the moves of pool %d do not lead to its level of %d in %d steps", p.pool, p.level, p.uses)
		}
	}
	for r := range a.receipts.Rowless {
		report(clauseRequests, "move %d was acknowledged, but has no row", r.ID)
	}
	return fmt.Sprintf("%d tenants, %d moves, %d requests, digest %08x", size, a.moves.Load(), a.receipts.Receipts(), uint32(digest)), nil
}

func (a *audit) isPool(e end) bool { return 0 <= e.pool && e.pool < int64(len(a.chains)) }

func (a *audit) readMoves(ctx context.Context, db app.DB, tenant int) error {
	sql := fmt.Sprintf("SELECT id, asked, moved, tenant, pool, uses, level, to_tenant, to_pool, to_uses, to_level FROM moves WHERE tenant = %d", tenant)
	moves, err := app.Collect(ctx, db, sql, func(r app.Row) move {
		return move{r.Int(0), r.Int(1), r.Int(2), readEnd(r[3:]), readEnd(r[7:])}
	})
	for _, m := range moves {
		a.add(m)
	}
	return err
}

func (a *audit) add(m move) {
	a.moves.Add(1)
	if !a.isPool(m.from) || !a.isPool(m.to) || m.moved != min(m.asked, (m.from.level+m.moved)/2) {
		a.report(clauseLogic, "the function cannot have made the move %+v", m)
		return
	}
	a.chains[m.from.pool].Add(m.from.uses, -m.moved, m.from.level)
	a.chains[m.to.pool].Add(m.to.uses, m.moved, m.to.level)

	receipt, stray := a.receipts.Match(m.id)
	facts := app.Facts{factFrom: m.from.pool, factTo: m.to.pool, factAsked: m.asked}
	if receipt != nil && !receipt.InDoubt {
		facts[factLevel] = m.from.level
	}
	if stray {
		a.report(clauseRequests, "move %d failed, but has a row", m.id)
	} else if receipt != nil && receipt.Facts != facts {
		a.report(clauseRequests, "move %d is booked as %v, but its client knows it as %v", m.id, facts, receipt.Facts)
	}
}
