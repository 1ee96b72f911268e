package judge

import (
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// lineLimit is how long a FOR UPDATE waits before it gets 55P03.
	lineLimit = 10 * time.Second
	// unlockTakes is ample for the end of a transaction to reach the adjudicator.
	unlockTakes = time.Second
	// giveUpTakes is how long after its loss a node's locks are dropped.
	giveUpTakes = 3 * time.Second
)

// checkLocks judges the transactions that begin by locking a row of their own table.
func (j *judge) checkLocks() {
	var lockers []*history.Txn
	added := map[[2]int64]*history.Txn{}
	for t := range j.txns {
		if t.Lock == nil {
			continue
		}
		lockers = append(lockers, t)
		if t.Result != history.OK || t.Lock.Got == 0 {
			continue
		}
		count := [2]int64{int64(t.Lock.Got), t.Lock.Saw}
		if first := added[count]; first != nil {
			j.broke(history.NoLostUpdate, "%v and %v both added one to the %d of locked row %d", first, t, t.Lock.Saw, t.Lock.Got)
		}
		added[count] = t
	}
	for _, t := range lockers {
		j.checkExclusion(t, lockers)
		if j.metFault(t) {
			continue
		}
		if t.Code == "40001" {
			j.broke(history.Turns, "%v began by locking its row, and was told %q", t, t.Message)
		}
		if t.Lock.Policy != history.Waits {
			j.checkTry(t, lockers)
		}
	}
}

// checkExclusion judges a transaction that got a row. Only a fault lets it have one that another has locked, and even then
// the two must not both go on with it.
func (j *judge) checkExclusion(t *history.Txn, lockers []*history.Txn) {
	l := t.Lock
	for _, other := range lockers {
		o := other.Lock
		if other == t || l.Got == 0 || o.Got != l.Got || other.Form != history.Interactive {
			continue
		}
		if o.Answered <= l.Answered && l.Answered < min(l.WentOn, o.WentOn) {
			j.broke(history.Locked, "%v and %v both went on with row %d locked", other, t, l.Got)
		}
		// A one-message transaction's answer may come after the next holder's.
		got := l.Answered
		if t.Form != history.Interactive {
			got = t.Begin
		}
		// A fault that came only afterwards does not explain it.
		if o.Answered < got && l.Answered < other.Submitted && !j.during(other.Begin, l.Answered, anyFault) {
			j.broke(history.Locked, "%v got row %d, which %v had locked all the while", t, l.Got, other)
		}
	}
}

// metFault reports whether a transaction was open during a fault, which may lose a lock. The hand-back that follows one may not.
func (j *judge) metFault(t *history.Txn) bool { return j.during(t.Begin, t.End, anyFault) }

// checkTry judges a NOWAIT or a SKIP LOCKED: it passed no row that was free.
func (j *judge) checkTry(t *history.Txn, lockers []*history.Txn) {
	l := t.Lock
	for row := 1; row <= history.TurnRows; row++ {
		refused := t.Code == "55P03" && row == l.Wanted
		skipped := l.Policy == history.SkipLocked && l.Answered != history.Never && (l.Got == 0 || row < l.Got)
		if (refused || skipped) && !j.mayBeLocked(row, t, lockers) {
			j.broke(history.Locked, "%v passed over row %d, which nobody had locked", t, row)
		}
	}
}

func (j *judge) mayBeLocked(row int, t *history.Txn, lockers []*history.Txn) bool {
	for _, other := range lockers {
		if other == t || other.Begin > t.End || j.unlockedBy(other) < t.Begin {
			continue
		}
		// SKIP LOCKED may have any row for a moment.
		if other.Lock.Wanted == row || other.Lock.Policy == history.SkipLocked {
			return true
		}
	}
	return false
}

// unlockedBy returns when a transaction's locks must be gone. Those of a node that is lost stay until it has been given up.
func (j *judge) unlockedBy(t *history.Txn) history.Time {
	if j.excused(t) {
		return t.End + giveUpTakes + unlockTakes
	}
	return t.End + unlockTakes
}

// checkLockTimeout judges a 55P03.
func (j *judge) checkLockTimeout(t *history.Txn) {
	switch {
	case t.Lock != nil && t.Lock.Policy == history.NoWait:
	case t.Slowest < lineLimit:
		j.broke(history.Turns, "%v had not been in line for %v, and was told %q", t, lineLimit, t.Message)
	}
}
