package sim

import (
	"context"
	"fmt"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
)

// lender takes a session's shortcuts, as a loop of pgwire does.
type lender struct {
	parker    *parker
	batch     txn.Batch
	arguments session.Arguments
	routes    map[string]route
}

// route is a shortcut, with the results from which it was learnt.
type route struct {
	session.Shortcut
	version uint64
	results []result
}

func newLender(c *client) *lender {
	l := &lender{parker: &parker{client: c}, routes: map[string]route{}}
	l.batch = c.cores.Gateway.NewBatch(l.parker.Unpark)
	return l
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
	if !known || r.version != s.ShortcutVersion() || !l.parker.client.board.Shortcuts.Allows(shortcut.Loop) || !s.Lend(func() {}) {
		return false
	}
	defer s.Reclaim()
	l.arguments.Begin(&r.Shortcut)
	for i, st := range statements {
		if r.Runs(i) {
			l.arguments.Add(st.params(), nil)
		}
	}
	if !s.StartCall(l.batch, &r.Shortcut, &l.arguments) {
		return false
	}
	for pending := 1; pending > 0; pending = l.batch.Deliver() {
		l.batch.Submit()
		l.parker.Park(context.Background())
	}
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
	if !s.FinishCall(repeatFixed) {
		l.parker.client.reach("a session resumed the call of a shortcut")
		return false
	}
	repeatFixed()
	l.parker.client.reach("a request took a shortcut")
	return true
}
