package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/transport"
)

// Most runs switch most features off, and rewrite a few rows so often that a wrong one is soon repaired. A crossed run has
// all features meet: cold rows, calls that read and decline, large commits to the rows that small ones write, every strength
// of lock, and a reader of the change feed. Its adjudicator is away for long enough to be replaced, and comes back with its table of rows.

// The cold rows follow the contended ones. Clients read them often, and seldom write them.
const firstCold, coldRows = 32, 96

func isCrossed(seed uint64) bool { return seed%3 == 0 }

// cross makes a drawn shape that of a crossed run.
func (s *shape) cross(random *rand.Rand) {
	s.crossed, s.leaps, s.misled, s.tinyPieces = true, false, 0, false
	s.settings.Adjudicators, s.settings.Placement = 1, "auto" // Only a lone adjudicator has a table of rows.
	if !s.calm {
		// Such a run is long, since it waits for the role to go back.
		s.length, s.think, s.tick = min(s.length, 8*time.Second), max(s.think, 300*ms), max(s.tick, 20*ms)
	}
	if s.sqlShape != nil {
		s.applications, s.calls = []*application{purses}, purses.calls
		s.shortcuts[shortcut.Calls] = oneOf(random, shortcut.Forced, shortcut.Forced, s.shortcuts[shortcut.Calls])
		return
	}
	s.steps = append(s.steps, get, total, lockAs, lockAs, lockAs)
	s.calling, s.interactive = max(s.calling, 0.7), max(s.interactive, 0.2)
}

// stageWideCommits has a process commit in pieces whatever writes more rows than a client's usual transaction.
func (p *process) stageWideCommits() {
	random := rand.New(rand.NewPCG(uint64(p.board.Self.Boot), 3))
	sizes := &p.cores.Gateway.Sizes
	sizes.WholeWrites, sizes.RequestBytes, sizes.PieceBytes = 12, oneOf(random, 200, 4096), oneOf(random, 1, 200, 4096)
}

func (w *world) coldRow() int { return firstCold + w.rand.IntN(coldRows) }

// stretch is the rows that a wide commit writes. Their number is even.
type stretch struct{ first, count int }

// drawStretch mostly takes in the contended rows, or else only cold ones, which let it commit at once.
func (w *world) drawStretch() stretch {
	first := oneOf(w.rand, 0, firstCold, firstCold+w.rand.IntN(coldRows/2))
	return stretch{first, 2 * (8 + w.rand.IntN((firstCold+coldRows-first)/2-7))}
}

// crossRequest now and then turns a request to the cold rows.
func (c *client) crossRequest(r *request) {
	switch kind := c.rand.IntN(100); {
	case kind < 25:
		r.steps = append(r.steps, step{kind: get, row: uint8(c.coldRow())}, step{probe, uint8(c.coldRow()), 1})
	case kind < 35:
		r.steps = append(r.steps, step{kind: get, row: uint8(c.coldRow())}, step{kind: decline})
	case kind < 42:
		r.steps[0].row = uint8(c.coldRow())
	case kind < 44:
		r.steps = c.drawStretch().steps()
	}
}

func (s stretch) steps() []step { return []step{{bonus, uint8(s.first), uint8(s.count)}} }

func (c *client) commitWide(s stretch) {
	if c.sql != nil {
		c.sayOnce(s.statement())
	} else {
		c.transact(request{steps: s.steps(), interactive: c.chance(0.5)})
	}
}

// callOn sends a call that reads a row. It may write that row, write another, or decline.
func (c *client) callOn(row int, writes bool) {
	switch {
	case c.sql != nil && writes:
		c.sayOnce(spend(row, c.coldRow(), 1))
	case c.sql != nil:
		c.sayOnce(spend(row, c.row(), moreThanAPurseHas))
	case writes:
		c.send(request{call: true, steps: []step{{add, uint8(row), 3}}})
	default:
		c.send(request{call: true, steps: []step{{kind: get, row: uint8(row)}, {kind: oneOf(c.rand, decline, blind)}}})
	}
}

// keepFollowing reads the change feed until the run is over. The nodes' readers share their place in it.
func (c *client) keepFollowing() {
	for ; !c.resting; c.sleep(c.between(0, time.Duration(len(c.machines))*time.Second)) {
		c.followed = c.feedRead
		if op := c.followChanges(); op.err == nil && len(op.changes.commits) > 0 {
			c.reach("a reader kept up with the change feed")
		}
		c.feedRead = max(c.feedRead, c.followed)
	}
}

// absences keep an adjudicator's process, and so its table of rows.
var absences = []fault{
	{"pause", each((*machine).pause, (*machine).resume)},
	{"cut", cutOff},
	{"unnoticed cut", unnoticedCut},
	{"stalled link", func(w *world, target []*machine, lasts time.Duration) func() {
		return w.hinderBoth(hindrance{from: target, to: w.others(target), until: w.now + lasts})
	}},
	{"late requests", lateRequests},
	{"late requests", lateRequests},
}

func cutOff(w *world, target []*machine, _ time.Duration) func() {
	return w.hinderBoth(hindrance{from: target, to: w.others(target), loss: 1})
}

// unnoticedCut also stalls the core that would tell the others of it.
func unnoticedCut(w *world, target []*machine, lasts time.Duration) func() {
	target[0].stall(actor.Control, lasts)
	return cutOff(w, target, lasts)
}

// holdFor is a transaction that locks a card, and goes on with a statement every 100 ms.
func holdFor(locks step, length time.Duration) request {
	return request{steps: append([]step{locks}, slices.Repeat([]step{{kind: get, row: locks.row}}, int(length/(100*ms)))...), interactive: true, pause: 100 * ms}
}

// lateRequests cuts the target off. What is sent to its adjudicator arrives shortly before the cut heals, and so
// before the news that it has been replaced.
func lateRequests(w *world, target []*machine, lasts time.Duration) func() {
	isRequest := func(e *transport.Envelope) bool { return e.To == target[0].id && e.Part == actor.Adjudicator }
	hold := w.hinder(hindrance{from: w.machines, to: target, until: w.now + lasts - w.between(50*ms, 300*ms), only: isRequest})
	heal := w.hinderBoth(hindrance{from: target, to: w.others(target), loss: 1, only: func(e *transport.Envelope) bool { return !isRequest(e) }})
	return func() { hold(); heal() }
}

func (w *world) adjudicator() *machine { return w.machine(w.record.epoch().Logs[0].Adjudicator().Node) }

// sendAdjudicatorAway has large and small commits and calls meet on the same rows before, during and after an absence.
func (w *world) sendAdjudicatorAway() {
	old, absence, lasts := w.adjudicator(), oneOf(w.rand, absences...), w.between(2*time.Second, 5*time.Second)
	former := old.process
	elsewhere := func(within time.Duration, send func(*client)) {
		w.after(w.between(0, within), func() {
			if p := oneOf(w.rand, w.others([]*machine{old})...).process; p != nil {
				p.spawn(send)
			}
		})
	}
	calls := func(s stretch, within time.Duration, writes bool) {
		for range 12 {
			elsewhere(within, func(c *client) { c.callOn(s.first+c.rand.IntN(s.count), writes) })
		}
	}
	before, during := w.drawStretch(), w.drawStretch()
	elsewhere(0, func(c *client) { c.commitWide(before) })
	contested := uint8(w.coldRow())
	hold := func(length time.Duration) func(*client) {
		return func(c *client) {
			if c.sql == nil {
				c.send(holdFor(step{lockAs, contested, uint8(c.rand.IntN(len(strengths)))}, length))
			}
		}
	}
	if former != nil && w.chance(0.4) {
		former.spawn(hold(lasts))
	}
	w.runFor(w.between(0, 400*ms))

	w.tracef("FAULT %s on the adjudicator %s for %v", absence.name, old.id, lasts)
	end, over := absence.strike(w, []*machine{old}, lasts), w.now+lasts
	calls(during, 100*ms, false)
	if w.runUntil(lasts, func() bool { return w.adjudicator() != old }) {
		elsewhere(300*ms, func(c *client) { c.commitWide(during) })
		elsewhere(time.Second, hold(500*ms))
		calls(before, time.Second, true)
	}
	w.runFor(max(over-w.now, 0))
	w.tracef("END %s on %s", absence.name, old.id)
	end()

	replaced := w.adjudicator() != old
	w.runFor(w.between(500*ms, 2*time.Second))
	if w.adjudicator().site == old.site && replaced { // Within a site, nothing else would move the role back.
		for _, m := range w.site(old.site) {
			if m != old {
				drain(m)
			}
		}
	}
	if w.runUntil(returnLimit, func() bool { return w.adjudicator() == old }) && replaced && old.process == former {
		w.reach("an adjudicator that had been replaced got its role back")
	}
	calls(before, time.Second, true)
	calls(during, time.Second, true)
	w.runFor(time.Second)
}

// returnLimit is about how long the role takes to go back to the best site. It need not, if the sites are alike.
const returnLimit = 9 * time.Second

// crossedStory has an absence before the random faults, or among them.
func (w *world) crossedStory() {
	if w.sqlShape != nil {
		w.runUntil(recoveryLimit, func() bool { return w.installed })
	} else if w.chance(0.7) { // Otherwise the cold rows begin as absent keys.
		w.machines[0].process.spawn(func(c *client) { c.commitWide(stretch{firstCold, coldRows}) })
	}
	w.runFor(w.between(time.Second, 2*time.Second))
	if w.chance(0.3) {
		w.beginFaults()
		w.after(w.length, w.endFaults)
		w.sendAdjudicatorAway()
		w.runFor(max(w.nemesis.end-w.now, 0))
		return
	}
	w.sendAdjudicatorAway()
	w.sufferFaults()
}
