package sim

import (
	"slices"

	"tidewater/internal/base/shortcut"
)

// A change can leave a way to commit unreached, and the seeds would stay clean. So they count each, and a batch can be required to reach all.

// countedWays are read from the counters of each process, as it ends.
var countedWays = []struct {
	name  string
	times func(*process) uint64
}{
	{"a transaction was run again beside an adjudicator", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Reruns.Load() }},
	{"an attempt's deltas were applied", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Commuted.Load() }},
	{"a request was carried over to the next adjudicator", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Carried.Load() }},
	{"a request was submitted again in a later epoch", func(p *process) uint64 { return p.cores.Gateway.Counters.Resubmitted.Load() }},

	{"a call was committed by its routine", func(p *process) uint64 { return p.cores.Adjudicator.Counters.TypedCalls.Load() }},
	{"a call was committed by a flat program", func(p *process) uint64 { return p.cores.Adjudicator.Counters.FlatCalls.Load() }},
	{"a call was committed by a fused program", func(p *process) uint64 { return p.cores.Adjudicator.Counters.FusedCalls.Load() }},
	{"the history was indexed in the background", func(p *process) uint64 { return p.cores.Adjudicator.Counters.HandedOff.Load() }},
	{"SQL was committed with typed programs on", func(p *process) uint64 { return p.sqlCommitsUnder(shortcut.Usual, shortcut.Forced) }},
	{"SQL was committed by closures alone", func(p *process) uint64 { return p.sqlCommitsUnder(shortcut.Off) }},
	{"a call took the ordinary way", func(p *process) uint64 { return p.cores.Adjudicator.Counters.OrdinaryCalls.Load() }},
	{"a call was not decided, and its gateway went on", func(p *process) uint64 { return p.cores.Gateway.Counters.CallsSentBack.Load() }},

	{"several ranges decided at once", func(p *process) uint64 { return p.cores.Adjudicator.Counters.InRounds.Load() }},
	{"one range added to the write of another", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Summed.Load() }},
	{"one range spoiled the attempt of another", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Spoiled.Load() }},
	{"threads that come and go decided a commit", func(p *process) uint64 {
		if p.shortcuts[shortcut.Threads] != shortcut.Random {
			return 0
		}
		return p.cores.Adjudicator.Counters.InRounds.Load()
	}},

	{"an adjudicator began with a warm table of rows", func(p *process) uint64 { return p.cores.Adjudicator.Counters.Rows.Inherited.Load() }},
	{"a store gathered writes before it sorted them", func(p *process) uint64 { return p.cores.Gathered.Load() }},
	{"a commit was run again as a spot check", func(p *process) uint64 { return p.cores.Gateway.Counters.SpotChecks.Load() }},
}

// These ways are noted where the simulator sees them.
const (
	intactAttempt       = "an attempt was committed as its gateway had made it"
	severalAdjudicators = "a transaction was committed by one of several adjudicators"
	linkedPieces        = "a commit linked its pieces"
	writeInLoop         = "a write was answered in the clients' loop"
	readInLoop          = "a read was answered in the clients' loop"
	sharedBatch         = "the calls of several clients left in one batch"
	resumedCall         = "a session resumed the call of a shortcut"
)

var notedWays = []string{intactAttempt, severalAdjudicators, linkedPieces, writeInLoop, readInLoop, sharedBatch, resumedCall}

func (p *process) sqlCommitsUnder(typedPrograms ...shortcut.Mode) uint64 {
	if p.sql == nil || !slices.Contains(typedPrograms, p.shortcuts[shortcut.TypedPrograms]) {
		return 0
	}
	return p.cores.Adjudicator.Counters.Commits.Load()
}

func (p *process) countWays() {
	for _, way := range countedWays {
		p.reached[way.name] += int(way.times(p))
	}
}

// countCommits notes the ways that only the logs show.
func (w *world) countCommits() {
	for i := range w.record.accepted {
		c := &w.record.accepted[i]
		if c.Wrote && c.Reruns == 0 {
			w.reach(intactAttempt)
		}
		if n := int(c.epoch); c.Wrote && n <= len(w.record.epochs) && len(w.record.epochs[n-1].Logs) > 1 {
			w.reach(severalAdjudicators)
		}
	}
}

// Unreached returns the ways to commit that no seed of the batch has taken.
func (r *Report) Unreached() []string {
	ways := slices.Clone(notedWays)
	for _, way := range countedWays {
		ways = append(ways, way.name)
	}
	return slices.DeleteFunc(ways, func(way string) bool { return r.Times[way] > 0 })
}
