package engine

import (
	"time"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// A query that may read much is planned anew for each run at a gateway, by statistics and with the values of its parameters.
// That custom plan is then thrown away. The plans that are kept never depend on statistics, so nothing changes for
// writes, functions, reruns or calls when the tables do.

// genericFor is how long a query does without custom plans, once the statistics have shown that it needs none.
const genericFor = time.Second

// customPlan returns the plan for one run of a query, which may be the one that is kept.
func (x *Executor) customPlan(kept *Plan, params []types.Value) *Plan {
	q, unit := kept.query, plan.NewUnit(kept.schema.Schema)
	if unit.Analysis = kept.analysis; kept.wantsStatistics() {
		if resources := x.run.Tx.Resources(); resources != nil && !kept.staysGeneric(x.run.Env.TransactionTime()) {
			unit.Statistics = &plan.Statistics{Run: x.run, Params: params, From: resources}
		}
	}
	if unit.Statistics == nil && unit.Analysis == 0 {
		return kept
	}
	// Nobody has a table sampled who may not read it.
	f := x.frame(kept, params)
	f.Origin = x.Origin
	kept.authorize(f)
	x.run.Pop()

	custom := &Plan{schema: kept.schema, unit: unit}
	x.run.Task.Pause()
	q.planning.Lock()
	defer q.planning.Unlock()
	err := fail.Try(func() { unit.Interruptibly(x.run.Interrupt, func() { custom.compile(q, x.run.Interrupt) }) })
	fail.If(x.run.TxErr)
	if s := unit.Statistics; s != nil && s.Matter {
		kept.genericSince.Store(0)
	} else if s != nil {
		kept.genericSince.Store(x.run.Env.TransactionTime())
	}
	if unit.Analysis == 0 && !unit.Statistics.Used {
		return kept
	}
	if err != nil || len(unit.Params) != len(kept.unit.Params) || custom.NeedsValues {
		return kept
	}
	x.relyOn(custom)
	return custom
}

func (p *Plan) wantsStatistics() bool {
	return (p.ReadOnly || p.unit.Refreshes) && p.unit.WantsStatistics
}

// staysGeneric lets only one run look whether the statistics have come to matter.
func (p *Plan) staysGeneric(now int64) bool {
	since := p.genericSince.Load()
	return since != 0 && (time.Duration(now-since).Abs() < genericFor || !p.genericSince.CompareAndSwap(since, now))
}
