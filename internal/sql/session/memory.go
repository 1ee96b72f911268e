package session

import (
	"sync"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/exec"
)

// A connection has its own limits, and so that many connections cannot add up, it shares two budgets with the rest.
const (
	// maxBuffered is for requests that are being received, parsed or answered.
	maxBuffered = 2 << 30
	// maxKeptByAll is for what lasts between requests: prepared statements, portals, savepoints and settings.
	maxKeptByAll = 2 << 30

	// maxSavepointBytes bounds one transaction's savepoints, each of which may keep a set of settings.
	maxSavepointBytes = 64 << 20
	savepointCharge   = 128
)

// Buffer returns an account for a connection's input.
func (e *Engine) Buffer() governor.Account { return e.buffered.Account() }

// Used returns the memory that all sessions and statements have been granted.
func (e *Engine) Used() int { return e.buffered.Used() + e.kept.Used() + e.sql.Used() }

// User returns the role that has logged in.
func (s *Session) User() string { return s.defaults.identity.user }

// checkKept follows any growth of the portals, savepoints, settings or pendingBytes.
func (s *Session) checkKept() error {
	portalBytes := 0
	for name, p := range s.portals {
		portalBytes += len(name) + len(p.args) + len(p.rest) + p.prepared.statement.unshared()
	}
	if len(s.portals) > maxPortals || portalBytes > maxPortalBytes {
		return errTooManyPortals
	}
	if p := s.unnamed; p != nil {
		portalBytes += len(p.args) + len(p.rest)
	}
	return s.kept.Set(s.User(), portalBytes+s.savepoints.size()+s.settings.size+s.pendingBytes())
}

// keepPending takes and returns a statement's error. A statement fails if the node has no room for what it has put off.
func (r *runner) keepPending(err error) error {
	if err != nil || r.session == nil || r.session.pendingBytes() == 0 {
		return err
	}
	return r.session.checkKept()
}

// pendingBytes is the memory of what the open transaction has put off until its commit, such as notes for the audit log.
func (s *Session) pendingBytes() int {
	if s.open == nil {
		return 0
	}
	return exec.PendingOf(s.open).Bytes()
}

// unshared returns the memory of a statement, unless that is small and most likely in the cache.
func (st *statement) unshared() int {
	const smallTree = 32 << 10
	if st.Memory > smallTree || len(st.Source) > maxCachedText {
		return st.Memory
	}
	return len(st.Text)
}

// retention counts the sessions that have a statement prepared. Thousands may share it, so only the first pays.
type retention struct {
	mu       sync.Mutex
	sessions int
	payer    string
	paid     int
}

// retain counts the session even if it returns an error, which says that nobody pays for the statement.
func (s *Session) retain(st *statement) error {
	r := &st.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sessions++; r.paid > 0 {
		return nil
	}
	// It is parsed once more when its parameters' types are known, and each has a plan.
	bytes := preparedCharge + 4*st.Memory
	if len(st.Source) > maxCachedText {
		bytes = 2 * st.Memory
	}
	if err := s.engine.kept.Take(s.User(), bytes); err != nil {
		return err
	}
	r.payer, r.paid = s.User(), bytes
	return nil
}

func (s *Session) letGo(st *statement) {
	r := &st.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sessions--; r.sessions == 0 {
		s.engine.kept.Return(r.payer, r.paid)
		r.paid = 0
	}
}
