package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
)

// beSteady makes a drawn shape that of a busy application, whose connections repeat a few statements with the same settings.
// Only such requests are served by a loop, and only so many meet in a batch, or on the adjudicator's threads.
func (s *shape) beSteady(random *rand.Rand) {
	s.settings.Adjudicators, s.settings.Placement = 1, "auto"
	s.steady, s.protocols = oneOf(random, 0.85, 0.97), []protocol{prepared, prepared, unnamed}
	s.rounds, s.gathering = oneOf(random, 2*ms, 20*ms), oneOf(random, 0, 15*ms)
	s.clientsPerNode = max(2, 15/(s.nodes[0]+s.nodes[1]+s.nodes[2]))
	s.length, s.think, s.gap = min(s.length, 5*time.Second), 20*ms, max(s.gap, 2*time.Second)
}

// crowd gives a shape one adjudicator, whose threads have many calls at a time. Those of another drawn run seldom have more than two.
func (s *shape) crowd(random *rand.Rand) {
	s.settings.Adjudicators, s.settings.Placement = 1, "auto"
	s.ranges, s.gathering = oneOf(random, 2, 3, 4, 8), oneOf(random, 15*ms, 30*ms)
	s.clientsPerNode = max(s.clientsPerNode, 24/(s.nodes[0]+s.nodes[1]+s.nodes[2]))
	s.length, s.think, s.leaps = min(s.length, 3*time.Second), 5*ms, false
	s.gap, s.calm = max(s.gap, 2*time.Second), false
	s.shortcuts[shortcut.Calls], s.shortcuts[shortcut.Threads] = shortcut.Forced, oneOf(random, shortcut.Forced, shortcut.Forced, shortcut.Random)
	if s.sqlShape == nil {
		s.steps, s.calling, s.interactive = append(s.steps, tally, tally), max(s.calling, 0.7), min(s.interactive, 0.2)
	} else {
		s.steady, s.protocols, s.rounds = max(s.steady, 0.85), []protocol{prepared}, cmp.Or(s.rounds, 2*ms)
	}
}

// repeatSomething sends one statement by itself.
func (c *connection) repeatSomething(app *application) {
	draw := oneOf(c.rand, c.calls...)
	if app.glance != nil && c.chance(0.25) {
		draw = app.glance
	}
	if isMishap(c.say(draw(c)).err) {
		c.sleep(200 * ms)
	}
}

// clientsLoop carries the calls of all of a process's connections in one batch, as a loop of pgwire does.
type clientsLoop struct {
	*process
	batch     txn.Batch
	arguments session.Arguments
	// due says that a round has been scheduled, and started counts the calls that it will submit.
	due     bool
	started int
}

func (p *process) clientsLoop() *clientsLoop {
	if p.loop == nil {
		p.loop = &clientsLoop{process: p}
		p.loop.batch = p.cores.Gateway.NewBatch(p.loop.ring)
	}
	return p.loop
}

func (l *clientsLoop) ring() {
	if !l.due {
		l.due = true
		l.later(l.between(0, max(l.lag, l.rounds)), l.round)
	}
}

func (l *clientsLoop) round() {
	if l.started > 1 {
		l.reach(sharedBatch)
	}
	l.due, l.started = false, 0
	l.batch.Submit()
	l.batch.Deliver()
	l.batch.Submit()
}

// lender takes a session's shortcuts in its process's loop.
type lender struct {
	*clientsLoop
	parker *parker
	routes map[string]route
}

// route is a shortcut, with the results from which it was learnt.
type route struct {
	session.Shortcut
	version uint64
	results []result
}

func newLender(c *client) *lender {
	return &lender{clientsLoop: c.clientsLoop(), parker: &parker{client: c}, routes: map[string]route{}}
}

func routeKey(way protocol, statements []statement) string {
	key := fmt.Sprint(way)
	for _, st := range statements {
		key += "\x00" + st.text
	}
	return key
}

func (d *driver) learnShortcut(way protocol, statements []statement) {
	if sc, ok := d.session.Shortcut(); ok {
		d.lender.routes[routeKey(way, statements)] = route{sc, d.session.ShortcutVersion(), d.results}
	}
}

// takeShortcut reports false if the request's messages are to be sent after all.
func (d *driver) takeShortcut(way protocol, statements []statement) bool {
	l, s := d.lender, d.session
	r, known := l.routes[routeKey(way, statements)]
	if !known || r.version != s.ShortcutVersion() || !l.board.Shortcuts.Allows(shortcut.Loop) || !s.Lend(l.parker.Unpark) {
		return false
	}
	defer s.Reclaim()
	l.arguments.Begin(&r.Shortcut)
	for i, st := range statements {
		if r.Runs(i) {
			l.arguments.Add(st.params(), nil)
		}
	}
	if !s.StartCall(l.batch, &r.Shortcut, &l.arguments, d.engine.Now()) {
		return false
	}
	l.started++
	l.ring()
	l.parker.Park(context.Background())
	repeatFixed := func() {
		for len(d.results) < len(r.results) && !r.Runs(len(d.results)) {
			d.results = append(d.results, r.results[len(d.results)])
		}
		if len(d.results) < len(r.results) {
			d.next.columns = r.results[len(d.results)].columns
		}
	}
	if s.FinishRefusal(repeatFixed) {
		return true
	}
	if !s.FinishCall(d.engine.Now(), repeatFixed) {
		l.reach(resumedCall)
		return false
	}
	repeatFixed()
	if r.OnlyReads() {
		l.reach(readInLoop)
	} else {
		l.reach(writeInLoop)
	}
	return true
}
