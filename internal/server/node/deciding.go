package node

import (
	"log/slog"
	"runtime"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/crew"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/filter"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// deciding gives an adjudicator its SQL and its threads, and owns their goroutines.
type deciding struct {
	sql    *session.Engine
	logger *slog.Logger
	crew   crew.Crew

	// stopRunner ends the goroutine of the reruns.
	stopRunner func()
}

func (d *deciding) reruns() adjudicator.Reruns {
	run, stop := txn.Watched(d.logger, func() adjudicator.Runner { return txn.NewRunner(d.sql.NewRerun()) })
	d.stopRunner = stop
	return adjudicator.Reruns{Run: run, Open: txn.Routines(d.sql.OpenRoutine), ApplyDelta: types.ApplyDelta, Compile: filter.CompileCounted}
}

func (d *deciding) threads(count int) adjudicator.Threads {
	return adjudicator.Threads{Count: count, Run: d.crew.Run}
}

// threadCount gives a lab's node several even if it has too few cores to gain by them, when they are what is being tested.
func threadCount(shortcuts *shortcut.Switches) int {
	count := adjudicator.ThreadsFor(runtime.GOMAXPROCS(0))
	if mode := shortcuts.Mode(shortcut.Threads); mode == shortcut.Forced || mode == shortcut.Random {
		return max(count, 3)
	}
	return count
}

// stop is for when the adjudicator will not be run again.
func (d *deciding) stop() {
	d.crew.Stop()
	if d.stopRunner != nil {
		d.stopRunner()
	}
}
