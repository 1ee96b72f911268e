package session

import (
	"sync"

	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// At READ COMMITTED a value must be above those of the rows that its transaction has read, and of its locks' earlier holders. A claim that
// travels with the last lock before a draw mostly is, and so takes no round trip of its own. Which locks those are, is a habit.

// earlyClaim is a transaction's part in that. Its statements are numbered from 1.
type earlyClaim struct {
	// key is zero at any other level.
	key habitKey
	// claimsWith has the statements with which it has yet to claim, and beforeDraws those with which it should have.
	claimsWith, beforeDraws statementSet
	// statements counts those that have begun. lastTrip is the last that has taken the snapshot or a lock.
	statements, lastTrip int
	// pending is nil unless a claim is on its way.
	pending *sequence.Pending
}

// statementSet has a bit for each of a transaction's first statements.
type statementSet uint64

func just(statement int) statementSet { return 1 << statement }

// sharedHabits are those of a node's transactions at this level, so that a new connection need not learn them anew.
type sharedHabits struct {
	mu    sync.Mutex
	known map[habitKey]sharedHabit
}

// habitKey keeps a connection from claiming of sequences that only another role or database draws from.
type habitKey struct {
	identity string
	opening  uint64
}

type sharedHabit struct {
	habit
	claimsWith statementSet
}

const maxSharedHabits = 1024

func (all *sharedHabits) recall(key habitKey) sharedHabit {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.known[key]
}

// learn follows a commit.
func (all *sharedHabits) learn(key habitKey, drawn needs, claimsWith statementSet) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(drawn) == 0 {
		delete(all.known, key)
		return
	}
	h := all.known[key]
	if h.learn(drawn); all.known == nil || len(all.known) >= maxSharedHabits {
		all.known = map[habitKey]sharedHabit{}
	}
	all.known[key] = sharedHabit{h.habit, claimsWith}
}

// planEarlyClaim comes before the first snapshot.
func (s *Session) planEarlyClaim() {
	if s.joinEarlyClaim(); s.readOnly {
		return
	}
	key := habitKey{s.settings.identity.encoded, s.program.fingerprint()}
	h := s.engine.habits.recall(key)
	s.draws.expected, s.draws.early = h.expected, earlyClaim{key: key, claimsWith: h.claimsWith}
	s.claimIfDue(1)
}

// claimIfDue comes before a statement's first round trip.
func (s *Session) claimIfDue(statement int) {
	d := &s.draws
	if d.early.claimsWith&just(statement) == 0 {
		return
	}
	d.early.claimsWith &^= just(statement)
	var list needs
	for _, q := range d.expected {
		if q.Need -= d.used(q.Series); q.Need > 0 {
			q.Unused = d.surrender(q.Series) // The lock may outdate it. So a quiet sequence has no gap.
			list = append(list, q)
		}
	}
	if list != nil {
		d.early.pending = sequence.Begin(s.db, txn.Options{Role: s.User()}, list...)
	}
}

// beginStatement returns what to call when that has run.
func (s *Session) beginStatement(tx txn.ByStatement) (end func()) {
	e, grants := &s.draws.early, tx.Grants()
	if e.statements++; e.statements == 1 {
		e.lastTrip = 1
	}
	s.claimIfDue(e.statements)
	return func() {
		if tx.Grants() > grants {
			e.lastTrip = e.statements
		}
		s.joinEarlyClaim()
	}
}

func (s *Session) beforeDrawing() {
	s.draws.early.beforeDraws |= just(s.draws.early.lastTrip)
	s.joinEarlyClaim()
}

// joinEarlyClaim adds its runs, and comes before any other use of a sequence. If it has failed, whatever draws will claim anew, and meet the reason.
func (s *Session) joinEarlyClaim() {
	if pending := s.draws.early.pending; pending != nil {
		s.draws.early.pending = nil
		ctx, stop := s.txn.UntilDeadline(s.ctx)
		defer stop()
		_ = s.awaitClaims(ctx, pending)
	}
}
