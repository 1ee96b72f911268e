package plan

import (
	"slices"
	"sync"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
)

// The plain way, which is PostgreSQL's, takes each row all its way before it makes the next. A statement makes rows ahead, to
// fetch their keys together, only if all of it is known to do nothing by which that could show. Its reads cannot tell, since
// they go by a snapshot, and nor can what waits for its end, as AFTER triggers do.

// conduct is the most that a call may do, beside reading its caller's snapshot.
type conduct uint8

const (
	// acts is anything that is not known to be one of the others.
	acts conduct = iota
	// computes gives a value, which no other call can change unless that acts.
	computes
	// draws takes values from sequences, and seesDraws may tell how many have been taken.
	draws
	seesDraws
)

// with returns the conduct of a call that does two things.
func (c conduct) with(other conduct) conduct {
	switch {
	case c == other || other == computes:
		return c
	case c == computes:
		return other
	}
	return acts
}

// conduct goes by the code that a routine can reach. What it is declared to be proves nothing, and most functions are volatile
// only because that is the default. Like AllEffects, it must not be used while a function is being compiled.
func (r *Routine) conduct() conduct {
	all := computes
	for _, reached := range reachable([]*Routine{r}) {
		all = all.with(reached.ownConduct())
	}
	return all
}

func (r *Routine) ownConduct() conduct {
	// callsOut finds the tables that are read as of the present.
	rest := r.unit.Effects
	rest.ReadsCatalog, rest.ReadsSettings, rest.UsesTables = false, false, false
	switch {
	case r.native != nil && volatility(r.Def) == builtin.Volatile:
		return acts
	case r.native != nil && rest == Effects{Local: true}: // It may be pg_sequences.
		return seesDraws
	case rest == Effects{}:
		return computes
	case rest == Effects{Draws: true}:
		return draws
	}
	return acts
}

// site is a place in a statement that calls a routine, or else has a conduct of its own.
type site struct {
	routine *Routine
	conduct conduct
}

// stretch has the positions of the sites that were compiled between two moments.
type stretch struct{ from, to int }

// note follows the compiling of something that does not only compute, and is no routine.
func (u *Unit) note(c conduct) {
	u.sites = append(u.sites, site{conduct: c})
	u.Draws, u.Acts = u.Draws || c == draws, u.Acts || c != draws
}

// since returns the sites that have been compiled since there were so many.
func (a *actions) since(count int) stretch { return stretch{count, len(a.sites)} }

// pacing is what the parts of a statement need to know of the whole, and so is filled in once all of it has been compiled.
// Until then, or if that never happens, no row is made ahead.
type pacing struct {
	// survey returns the stretch from the first site that draws to the last, if that is all by which the order could show.
	survey func() (drawing stretch, quiet bool)
	// writes and writesInWith are about the statement itself.
	writes, writesInWith bool
	callsOut             func() bool
}

func (a *actions) pacingOf() *pacing {
	if a.pacing == nil {
		a.pacing = &pacing{survey: func() (stretch, bool) { return stretch{}, false }, writes: true}
	}
	return a.pacing
}

// unseen returns a test, for run time, of whether rows may be made ahead. The sites of making must be evaluated only for those
// rows, all of which must be wanted. Those that are compiled later must have no part in them.
func (a *actions) unseen(making stretch) func() bool {
	whole := a.pacingOf()
	return func() bool {
		drawing, quiet := whole.survey()
		// Draws keep their order if all of them are made ahead, or none.
		return quiet && (drawing == stretch{} || drawing.from >= making.to || drawing.from >= making.from && drawing.to <= making.to)
	}
}

// writesBetweenRows returns a test, for run time, of whether the statement may write between two rows of one of its queries.
func (a *actions) writesBetweenRows() func() bool {
	whole := a.pacingOf()
	return func() bool {
		drawing, quiet := whole.survey()
		return whole.writes && (!quiet || drawing != stretch{}) || whole.writesInWith || whole.callsOut()
	}
}

// settlePacing follows all of a statement. Beside its calls, a subquery that locks can tell the order, since it skips the rows
// written so far. So can two writes of which one reads the other, by their AFTER triggers or by the keys of a table that they share.
func (u *Unit) settlePacing() {
	p := u.pacing
	if p == nil {
		return
	}
	p.writes, p.writesInWith, p.callsOut = len(u.written) > 0, u.changing != nil, u.callsOut()
	isRead := func(c *cte) bool { return c.references > 0 }
	shows := u.locksOwnRows || len(u.written) > 1 && (u.hasAfterTrigger || u.writesAnyTwice()) && slices.ContainsFunc(u.changing, isRead)
	if sites := u.sites; !shows && u.takes(exec.RowsAhead) {
		p.survey = sync.OnceValues(func() (stretch, bool) {
			drawing, quiet := surveySites(sites)
			return drawing, quiet && !p.callsOut()
		})
	}
}

func surveySites(sites []site) (drawing stretch, quiet bool) {
	all, known := computes, map[*Routine]conduct{}
	for i, s := range sites {
		if s.routine != nil {
			if _, ok := known[s.routine]; !ok {
				known[s.routine] = s.routine.conduct()
			}
			s.conduct = known[s.routine]
		}
		if s.conduct == draws {
			if drawing.to = i + 1; all != draws {
				drawing.from = i
			}
		}
		if all = all.with(s.conduct); all == acts {
			return drawing, false
		}
	}
	return drawing, true
}

// takes reports whether the unit may take a shortcut.
func (u *Unit) takes(s exec.Shortcut) bool { return u.shortcuts().Takes(s) }

func (u *Unit) shortcuts() *exec.Shortcuts {
	if u.schema == nil { // A store compiles without one.
		return new(exec.UsualShortcuts())
	}
	return &u.schema.library.Shortcuts
}
