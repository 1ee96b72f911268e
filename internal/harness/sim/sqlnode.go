package sim

import (
	"cmp"
	"math/rand/v2"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/filter"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// reruns gives a process its SQL engine, if it is to have one, and returns what its adjudicator runs requests with.
// There is no watchdog, which goes by the clock: reruns are bounded by their count of work alone.
func (p *process) reruns() adjudicator.Reruns {
	if p.sqlShape == nil {
		return adjudicator.Reruns{Run: p.newRunner(), Open: txn.Routines(openRoutine), ApplyDelta: applyDelta, Compile: compileCounted}
	}
	sched.PinWeak()
	p.sql = session.NewEngineIn(scheduler{p})
	p.sql.NameNode(string(p.id))
	p.sql.FollowShortcuts(p.board.Shortcuts)
	r := adjudicator.Reruns{Run: p.newRunner(), ApplyDelta: types.ApplyDelta, Compile: filter.CompileCounted}
	r.Open = txn.Routines(p.sql.OpenRoutine)
	return r
}

func (p *process) newRunner() adjudicator.Runner {
	switch {
	case p.sqlShape == nil:
		return txn.NewRunner(rerun)
	case p.rerunsAtGateways:
		return func(adjudicator.Source, []byte, adjudicator.Allowance) adjudicator.Result {
			return adjudicator.Result{Ending: adjudicator.NeedsGateway}
		}
	}
	return txn.NewRunner(p.sql.NewRerun())
}

// adjudicatorThreads has the core take the threads' steps itself, in a seeded order. In a drawn run each process has a number of its own.
func (p *process) adjudicatorThreads() adjudicator.Threads {
	random := rand.New(rand.NewPCG(uint64(p.board.Self.Boot), 2))
	return adjudicator.Threads{Count: cmp.Or(p.ranges, oneOf(random, 1, 2, 3, 8))}
}
