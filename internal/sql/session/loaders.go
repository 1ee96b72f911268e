package session

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// pg_restore --jobs sends loads and schema changes side by side, and retries none. This file has them take turns: see engine/loaders.go.

// beginLoad takes a loader's locks, if the transaction may be one, and returns what its snapshot must have. They are released
// with the request, unless the TRUNCATE keeps them.
func (s *Session) beginLoad() (since clock.Timestamp, _ error) {
	if s.block == noBlock || s.readOnly {
		return 0, nil
	}
	for i := range s.program.ops {
		o := &s.program.ops[i]
		if o.kind != opExecute || o.statement == nil {
			continue
		}
		load := engine.LoadAfter(o.statement.Statement)
		if load == nil {
			continue
		}
		s.catchUp()
		plan, err := o.identity.sees(s.engine.sql.Latest()).PlanUntil(s.ctx, load)
		if err != nil {
			break // Nothing can be loaded.
		}
		s.locks.loading = plan.LoadClaims(o.identity.userOID, o.identity.scope)
		for _, claim := range s.locks.loading {
			at, err := s.acquire(claim, true, s.lockTimeout())
			if err != nil {
				return 0, err
			}
			since = max(since, at)
		}
		break
	}
	return since, nil
}

// AwaitLoaders implements engine.Env.
func (r *runner) AwaitLoaders(locks []advisory.Name) error {
	s := r.session
	if len(locks) == 0 || r.program.scouts || r.program.replays || len(r.program.ops) == 0 {
		return nil
	}
	if s != nil && s.locks.loading != nil {
		return nil // Two loaders that waited for each other would be in a deadlock.
	}
	// An open transaction would get 40001 for a loader that comes or goes meanwhile.
	isOpen, mode := s != nil && s.open != nil, txn.Guard
	if isOpen {
		mode = txn.Unchecked
	}
	barriers := make([]keys.Key, len(locks))
	for i, name := range locks {
		barriers[i] = name.BarrierKey(nil)
	}
	if err := r.tx.Prefetch(barriers); err != nil {
		r.x.Abort(err)
		return err
	}
	for _, name := range locks {
		claim := name.Writing()
		if s != nil && s.locks.holds(claim) {
			continue
		}
		switch b, err := r.readBarrier(name, mode); {
		case err != nil:
			return err
		case !b.Closed():
		case s == nil:
			return r.sendBack()
		case isOpen || r.startsOver:
			if _, err := r.obtain(claim, true, r.lockTimeout()); err != nil {
				return err
			}
		default: // It is a step of a build.
			err := &txn.RetryAfter{Wait: func() (clock.Timestamp, error) { return s.acquire(claim, true, s.lockTimeout()) }}
			r.x.Abort(err)
			return err
		}
	}
	return nil
}

// Any two schema changes conflict, so slow ones can only take turns, which may last far longer than a transaction waits in line.
// If its client has asked to wait without a limit, one that is refused its turn tries again whenever another has changed a table.
// Each round is then some other's last. It watches for that every watchSchemaEvery, for up to schemaPatience.
const schemaPatience, watchSchemaEvery = 20 * time.Second, 100 * time.Millisecond

// waitsWithoutLimit reports whether lock_timeout has been set to 0, as by pg_restore, and is not just that by default.
func (in *settings) waitsWithoutLimit() bool {
	_, set := in.values["lock_timeout"]
	return set && in.lockTimeout == 0
}

// noteAltered follows an attempt at a one-message transaction.
func (s *Session) noteAltered(tx txn.Tx) {
	s.alteredFrom = cmp.Or(s.alteredFrom, exec.PendingOf(tx).Committed)
}

// awaitSchemaTurn follows each round of attempts, and reports whether to make another.
func (s *Session) awaitSchemaTurn(ctx context.Context, err error) bool {
	from, env := s.alteredFrom, s.engine.env
	if s.alteredFrom = nil; from == nil || !txn.MissedTurn(err) || !s.settings.waitsWithoutLimit() {
		return false
	}
	s.task.Pause()
	var seen *engine.Schema
	for began, changed := env.Now(), false; !changed; sched.Sleep(ctx, env, watchSchemaEvery) {
		err := s.db.Peek(ctx, func(tx txn.Tx) error {
			latest, err := s.engine.sql.SchemaOf(tx)
			changed, seen = err == nil && latest != seen && latest.ChangedTablesOf(from), latest
			return err
		})
		if err != nil || ctx.Err() != nil || !changed && sched.Since(env, began) > schemaPatience {
			return false
		}
	}
	return true
}
