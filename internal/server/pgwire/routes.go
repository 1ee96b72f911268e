package pgwire

import (
	"bytes"
	"slices"
	"sync"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/session"
)

// A request that goes through its session costs several times what one in a loop does. The connections of a pool all send the
// same few, and after a start or a fail-over thousands would each learn them at once. So a connection shares what it learns, and
// takes over the routes of those that have the same settings and statements. See journal/holding-peak.md.

const (
	// A connection has at most maxRoutes, with patterns of maxRouteBytes in all.
	maxRoutes, maxRouteBytes = 32, 32 << 10
	// As many are shared for each of maxSharedSettings.
	maxSharedSettings = 64
)

// route is what a connection needs to serve one kind of request in a loop. It never changes, and connections share it, so that
// it stays in the processor's cache.
type route struct {
	*pattern
	session.Shortcut
	// basis is that of the pattern's statements, or nil if the route is for no other connection.
	basis *session.Basis
}

func (r *route) isSame(other *route) bool {
	return r.pattern == other.pattern && r.Equal(&other.Shortcut)
}

// routes are oldest first.
type routes []*route

// index returns that of the route which fits the same requests as a pattern, or -1.
func (rs routes) index(p *pattern) int {
	return slices.IndexFunc(rs, func(r *route) bool {
		return r.pattern == p || slices.Equal(r.statements, p.statements) && bytes.Equal(r.appendRequest(nil), p.appendRequest(nil))
	})
}

func (rs routes) haveRoom(p *pattern) bool {
	size := p.size
	for _, r := range rs {
		size += r.size
	}
	return len(rs) == 0 || len(rs) < maxRoutes && size <= maxRouteBytes
}

// add drops any other route for the same requests, and as many of the oldest as it must.
func (rs *routes) add(r *route) {
	if i := rs.index(r.pattern); i >= 0 {
		*rs = slices.Delete(*rs, i, i+1)
	}
	for !rs.haveRoom(r.pattern) {
		*rs = slices.Delete(*rs, 0, 1)
	}
	*rs = append(*rs, r)
}

// sharedRoutes has those that the server's connections have learnt last. It is safe for concurrent use, and a list that it has given out never changes.
type sharedRoutes struct {
	mu         sync.Mutex
	bySettings map[session.Basis]routes
}

// add returns the route, or an earlier one that is the same.
func (s *sharedRoutes) add(settings session.Basis, r *route) *route {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := slices.Clone(s.bySettings[settings])
	if i := slices.IndexFunc(list, func(old *route) bool { return old.isSame(r) && *old.basis == *r.basis }); i >= 0 {
		return list[i]
	}
	if s.bySettings == nil || list == nil && len(s.bySettings) == maxSharedSettings {
		s.bySettings = map[session.Basis]routes{}
	}
	list.add(r)
	s.bySettings[settings] = list
	return r
}

func (s *sharedRoutes) of(settings session.Basis) routes {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bySettings[settings]
}

// learnRoutes follows a request's last reply.
func (c *conn) learnRoutes() {
	c.dropLapsedRoutes()
	r, isNew := c.routeOfRequest()
	if !isNew && !c.recording.prepares {
		return
	}
	settings := c.session.SettingsBasis()
	if isNew {
		if basis, ok := c.session.StatementsBasis(r.statements); ok && !r.Parses() {
			r.basis = &basis
			r = c.server.routes.add(settings, r)
		}
		c.loan.routes.add(r)
	}
	if c.server.opts.Shortcuts.Allows(shortcut.Patterns) {
		c.adoptRoutes(c.server.routes.of(settings))
	}
}

// routeOfRequest reports false if the request that is ending has no route, or the connection has just that one.
func (c *conn) routeOfRequest() (r *route, isNew bool) {
	sc, ok := c.session.Shortcut()
	if !ok || c.recording.abandoned {
		return r, false
	}
	p := new(pattern)
	if !p.learnRequest(c.recording.request) || !p.learnReplies(c.recording.replies, &sc) {
		return r, false
	}
	c.loan.misses = 0
	// Requests that the loop gives back come here again and again, and must not pay for the shared patterns each time.
	if slices.ContainsFunc(c.loan.routes, func(known *route) bool { return known.Equal(&sc) && known.sameBytes(p) }) {
		return nil, false
	}
	return &route{pattern: c.server.patterns.share(p), Shortcut: sc}, true
}

// adoptRoutes takes those that the connection would itself learn, as far as it has room.
func (c *conn) adoptRoutes(shared routes) {
	l := &c.loan
	for _, r := range shared {
		if l.routes.index(r.pattern) >= 0 || !l.routes.haveRoom(r.pattern) {
			continue
		}
		if basis, ok := c.session.StatementsBasis(r.statements); ok && basis == *r.basis {
			l.routes, l.misses = append(l.routes, r), 0
		}
	}
}

func (c *conn) dropLapsedRoutes() {
	if version := c.session.ShortcutVersion(); version != c.loan.version {
		clear(c.loan.routesRoom[:])
		c.loan.routes, c.loan.version = c.loan.routesRoom[:0], version
	}
}
