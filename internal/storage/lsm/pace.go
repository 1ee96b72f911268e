package lsm

import (
	"time"

	"tidewater/internal/base/budget"
)

const (
	// A merge rests each time that it has worked for workSpell, so that commits do not go short of a processor.
	workSpell = time.Millisecond
	// At their full speed all merges together take fullDuty of a processor, and never less than leastDuty.
	fullDuty, leastDuty = 1.0 / 2, budget.LeastShare
	// From usualRuns on they take more, whatever the budget says. With manyRuns they neither rest nor wait for a turn.
	usualRuns, manyRuns = 24, 48
	// A merge of more than largeMerge bytes takes a second of a processor, and works only in the node's turn.
	largeMerge = 128 << 20
	// turnPause is how long it waits before it looks again.
	turnPause = 100 * time.Millisecond
)

// SetBudget has merges keep to a node's budget. Until then they go at their full speed.
func (db *DB) SetBudget(b *budget.Budget) { db.budget.Store(b) }

// duty returns the part of a processor that merges may take, given their share of the budget.
func duty(share float64, runs int) float64 {
	return max(share*fullDuty, leastDuty, float64(runs-usualRuns)/(manyRuns-usualRuns))
}

func (db *DB) runCount() int {
	db.mu.Lock()
	defer db.mu.Unlock()
	return len(db.current.runs)
}

// pacedStep is step for a merge that has a goroutine.
func (m *merge) pacedStep() (done bool, err error) {
	m.db.stepping.Add(1)
	defer m.db.stepping.Add(-1)
	if m.inputSize > largeMerge {
		m.db.Counters.LargeMerges.Add(1)
		defer m.db.Counters.LargeMerges.Add(-1)
	}
	if done, err = m.step(); done || err != nil {
		return done, err
	}
	return false, m.rest() // One that has moved a table has not rested yet.
}

// rest follows some work.
func (m *merge) rest() (err error) {
	db, worked := m.db, time.Since(m.rested)
	if worked < workSpell || db.Inline {
		return nil
	}
	var factor float64
	if runs := db.runCount(); runs < manyRuns {
		factor = float64(max(db.stepping.Load(), 1))/duty(db.budget.Load().Share(budget.Merges), runs) - 1
	}
	// A spell that took long has mostly waited, for the disk or for a processor.
	err = m.wait(time.Duration(factor * float64(min(worked, 4*workSpell))))
	m.rested, m.yields = time.Now(), !m.hasTurn()
	return err
}

// hasTurn reports whether the merge may work now. One that is wanted for its room need not wait.
func (m *merge) hasTurn() bool {
	db := m.db
	return m.inputSize <= largeMerge || db.budget.Load().InTurn() || db.compacting.Load() > 0 || db.runCount() >= manyRuns
}

// awaitTurn comes between two steps, where the merge holds no version.
func (m *merge) awaitTurn() (err error) {
	for err == nil && !m.hasTurn() {
		err = m.wait(turnPause)
	}
	return err
}
