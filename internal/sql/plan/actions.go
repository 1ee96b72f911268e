package plan

import (
	"slices"
	"sync"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
)

// What a statement reads never depends on the order in which its parts run: see exec.Snapshot. But the order of its writes, locks,
// draws and volatile calls may show. See pacing.go.

// actions are what one statement does beside reading.
type actions struct {
	// written has the table of each INSERT, UPDATE and DELETE in it, and ownRows has an entry for each whose old rows it replaces.
	written []*exec.Table
	ownRows []*ownRows
	// writing is the target of the write that is being compiled. locksOwnRows says that one may lock rows of its target between two writes.
	writing      *exec.Table
	locksOwnRows bool
	// lockedTables has the table of each of its locking clauses so far.
	lockedTables []*exec.Table
	// volatileCalls and otherCalls are the users' functions that it calls.
	volatileCalls, otherCalls []*Routine
	// acts is for Statement.Acts, and actingNatives counts the calls that have set it.
	acts          bool
	actingNatives int
	// sites are in the order in which they were compiled.
	sites []site
	// changing has the WITH queries that write, and acting those that act or may run once. actingReads has each use of one that acts.
	changing, acting, actingReads []*cte
	// writtenInWith has their tables once all of the statement has been compiled, if it locks rows.
	writtenInWith map[*exec.Table]bool
	// cascades are the actions of foreign keys that it may set off.
	cascades        []*Routine
	pacing          *pacing
	hasAfterTrigger bool
}

// ChangesRows reports whether the unit itself has an INSERT, UPDATE or DELETE.
func (a *actions) ChangesRows() bool { return len(a.written) > 0 }

// ChangesNoRows is of the unit itself, whatever the functions that it calls do.
func (a *actions) ChangesNoRows() bool { return len(a.written) == 0 }

// writesTwice reports whether several parts of the statement write a table.
func (a *actions) writesTwice(t *exec.Table) bool {
	return slices.ContainsFunc(a.written[slices.IndexFunc(a.written, t.MayShareRows)+1:], t.MayShareRows)
}

func (a *actions) writesAnyTwice() bool { return slices.ContainsFunc(a.written, a.writesTwice) }

// actingCalls grows with each call of a user's volatile function or of a Native such as nextval, and each use of a WITH query that acts.
func (a *actions) actingCalls() int {
	return len(a.volatileCalls) + a.actingNatives + len(a.actingReads)
}

// callsOut returns a test, for run time, of whether the statement calls a volatile function that uses tables,
// if only through one that is not. Most functions are volatile because that is the default, and should not cost batching.
func (a *actions) callsOut() func() bool {
	volatile, others := a.volatileCalls, a.otherCalls
	if len(volatile)+len(others) == 0 {
		return func() bool { return false }
	}
	return sync.OnceValue(func() bool {
		// One that is bound late may write by calls that nobody can foresee, whatever it is declared to be.
		indirect := slices.DeleteFunc(reachable(others), func(r *Routine) bool {
			return r.native != nil || volatility(r.Def) != builtin.Volatile && !r.unit.Writes
		})
		return withCalls(Effects{}, slices.Concat(volatile, indirect)).UsesTables
	})
}

// CallsVolatile is callsOut for a client's statement, which is its unit's only one.
func (a *actions) CallsVolatile() bool { return a.callsOut()() }

// MayCallForEachRow reports whether the latest statement is a query that calls a user's volatile function for a value.
func (a *actions) MayCallForEachRow() bool {
	return len(a.written) == 0 && slices.ContainsFunc(a.volatileCalls, func(r *Routine) bool { return !r.Def.Set })
}

// orderShows reports whether anything in the statement could tell in which order its parts run.
func (a *actions) orderShows() bool {
	// A function that is not volatile may call one that is.
	return len(a.volatileCalls)+len(a.otherCalls)+len(a.cascades) > 0 || a.hasAfterTrigger || a.acts || a.writesAnyTwice()
}
