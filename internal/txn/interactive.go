package txn

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
)

// interactive implements Open: a transaction whose client sees its results before it commits, and so must make any further try itself.
type interactive struct {
	*session
	state openState
	// holds, if not nil, counts those of HoldSnapshot. Each transaction has its own, so that a late release does no harm.
	holds *int
	use   snapshotUse
}

type openState uint8

const (
	notOpen openState = iota
	inProgress
	// aborted says that a statement has failed with a conflict.
	aborted
	// replaying says that its client has sent COMMIT, and that it may be run again.
	replaying
)

var errConflict = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access due to a concurrent update",
	Hint:    "Try the transaction again at once on this connection, which keeps its place in line.",
}

// Begin implements Session.
func (s *session) Begin(ctx context.Context, opts Options) (Open, error) {
	s.onlyCalled = false
	s.open.Rollback()
	s.takePlace(!opts.ReadOnly)
	if s.ctx = ctx; !opts.Continues && !opts.Resumes {
		s.startWatch()
	}
	s.opts, s.oneMessage, s.fresh = opts, false, opts.Since != 0 || opts.Resumes && s.resumeRead()
	if at, ok := s.g.recent(opts.MaxStaleness); ok {
		s.readAt(at)
	} else if err := s.admit(); err != nil {
		return nil, err
	} else if err := s.startInteractive(); err != nil {
		s.releaseLocks()
		s.discharge(1)
		s.pin.Store(0)
		s.attempt.reset(s) // The first statement may have been run, to find its locks.
		return nil, err
	} else if opts.At != 0 {
		s.readAt(min(opts.At, s.at))
	} else if opts.Since != 0 {
		s.rewindTo(opts.Since)
	}
	s.endBeginning()
	s.open, s.opts.FirstLocks = interactive{session: s, state: inProgress}, nil
	return &s.open, nil
}

// SetLockTimeout implements Open.
func (t *interactive) SetLockTimeout(limit time.Duration) { t.opts.LockTimeout = limit }

// SetIsolation implements Open.
func (t *interactive) SetIsolation(level Isolation) { t.opts.Isolation = level }

// SetName implements Open.
func (t *interactive) SetName(name string) { t.opts.Name = name }

// MayBeStale implements Stale.
func (t *interactive) MayBeStale() bool { return t.opts.MaxStaleness != 0 }

// Rollback implements Open.
func (t *interactive) Rollback() {
	switch t.state {
	case aborted:
		t.end(Summary{Start: t.at, Attempts: t.place.tries}, true)
	case inProgress, replaying:
		t.end(Summary{Start: t.at, Attempts: t.place.tries + 1}, t.idle())
	}
}

func (t *interactive) end(summary Summary, staysInLine bool) {
	t.state = notOpen
	t.finish(summary, staysInLine)
}

// Commit implements Open.
func (t *interactive) Commit() error {
	if err := t.mayCommit(); err != nil {
		return err
	}
	summary := Summary{Start: t.at, Attempts: t.place.tries + 1, Simple: t.noteSimpleRead()}
	o := t.decide(t.prepare(), t.giveUp)
	if o.commit != nil && o.commit.Wrote {
		summary.Commit, summary.OnlyName = o.commit.Timestamp, o.commit.OnlyName
	}
	t.end(summary, o.err == errConflict || t.idle())
	return t.explained(o.err)
}

// mayCommit ends a transaction that cannot be committed, and says why.
func (t *interactive) mayCommit() (err error) {
	switch t.state {
	case notOpen:
		return pgerr.New(pgerr.Internal, "no transaction is open")
	case aborted:
		err = t.explained(errConflict)
	default:
		err = t.CheckLocks()
	}
	if err != nil {
		t.Rollback()
	}
	return err
}

// onlyReads reports whether the transaction has no write and no lock left, so that its snapshot alone makes it serializable.
func (t *interactive) onlyReads() bool {
	if t.hasWrites() || !t.locked {
		return !t.hasWrites()
	}
	return t.locksRows && len(t.locks.rows) == 0 && !slices.ContainsFunc(t.rows, func(r row) bool { return r.lock != unlocked })
}

// prepare fills in the request for the commit, if that needs one.
func (t *interactive) prepare() outcome {
	if t.onlyReads() {
		if t.opts.Name == "" {
			return outcome{kind: decided}
		}
		t.attempt.reset(t.session) // Its reads stand at its snapshot, so only its name can conflict.
	}
	if err := t.claimName(); err != nil {
		return failure(err)
	}
	t.request(t.opts.Isolation, nil).Start = t.at
	if left, ok := timeLeft(t.ctx); ok && t.place.missedTurn {
		t.submitting.lineEnd = t.g.env.Now() + left // An earlier statement may have spent the request's time in line.
	}
	return outcome{kind: ready}
}

// giveUp follows an attempt that was not decided. A client is not told to try again if it is its name that was taken meanwhile.
func (t *interactive) giveUp(o outcome) outcome {
	if o.kind == lockTimedOut {
		return failure(o.err)
	}
	if taken := t.nameTakenMeanwhile(); taken != nil {
		return failure(taken)
	}
	t.waitBeforeFailing()
	return failure(errConflict)
}
