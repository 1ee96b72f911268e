package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A one-message transaction's setval is part of its commit, also if that commits only an error. One that is cancelled, terminated, or waits
// too long for a lock, has no commit. Its calls of setval are then committed apart, as far as PostgreSQL would have come: up to the first row
// that another has locked.

// stoppedSetsWait bounds how long the error waits for each step of that.
const stoppedSetsWait = time.Second

// reached is the calls of setval to which an attempt has come, and the rows that it has taken to be free on its way, both in order.
type reached struct {
	sets   []reachedSet
	rows   []takenRow
	listed map[string]txn.ReadMode
}

type reachedSet struct {
	heldSet
	// rowsBefore counts the rows that came before it.
	rowsBefore int
}

type takenRow struct {
	key  keys.Key
	mode txn.ReadMode
}

func (re *reached) noteRow(key keys.Key, mode txn.ReadMode) {
	if was, ok := re.listed[string(key)]; ok && was.Stronger(mode) == was {
		return
	}
	if re.listed == nil {
		re.listed = map[string]txn.ReadMode{}
	}
	re.listed[string(key)] = mode
	re.rows = append(re.rows, takenRow{slices.Clone(key), mode})
}

func (re *reached) lastOf(series sequence.Series) *reachedSet {
	for i := len(re.sets) - 1; i >= 0; i-- {
		if re.sets[i].series == series {
			return &re.sets[i]
		}
	}
	return nil
}

// noteReached comes before a setval moves the attempt's counter.
func (r *runner) noteReached(def *catalog.Sequence, source sequence.Source, to sequence.Position) error {
	attempt, ok := r.tx.(txn.Provisional)
	if !ok || r.program.scouts {
		return nil
	}
	d := r.draws()
	quietSince, isRecalled := d.recalled[source.Series]
	if def.Cache <= 1 {
		quietSince, isRecalled = r.tx.Snapshot(), true
	}
	taken, _, err := source.StateAt(r.tx)
	if err != nil {
		return err
	}
	goesBack := source.GoesBack(taken.Position, to)
	switch listed := attempt.EachRowTakenAsFree(d.reached.noteRow); {
	case goesBack && !isRecalled && r.startsOver:
		r.resumeLater()
		s := r.session
		return &txn.RetryAfter{Unasked: true, Wait: func() (clock.Timestamp, error) { return s.recallBlocks(source) }}
	case goesBack && !listed:
		return nil // If PostgreSQL would not have come so far, it would give out the ids of rows that are still there.
	case goesBack:
		r.endIfOnlyAGuess() // Nobody may get to check what it was computed from.
	}
	set := d.reached.lastOf(source.Series)
	if set == nil || set.rowsBefore < len(d.reached.rows) {
		first := heldSet{setCall: setCall{series: source.Series}, seen: sequence.Sight(def.OID, r.tx)}
		d.reached.sets = append(d.reached.sets, reachedSet{first, len(d.reached.rows)})
		set = d.reached.lastOf(source.Series)
	}
	set.within, set.to, set.quietSince = source.Range, to, quietSince
	return nil
}

// noteLastRows ends an attempt. One of the rows after its last setval may be the one that it is stopped at.
func (r *runner) noteLastRows() {
	if attempt, ok := r.tx.(txn.Provisional); ok && len(r.draws().reached.sets) > 0 {
		attempt.EachRowTakenAsFree(r.draws().reached.noteRow)
	}
}

// recallBlocks comes before a setval takes back a sequence with a CACHE. A draw from a node's block moves no counter, so nothing
// would tell whether the setval is still in time when it takes effect. If it never does, the blocks are only a gap.
func (s *Session) recallBlocks(source sequence.Source) (clock.Timestamp, error) {
	s.task.Pause()
	ctx, stop := txn.UntilOverdue(s.ctx, s.db)
	defer stop()
	at, err := s.engine.sequences.Recall(ctx, s.db, source)
	if err == nil {
		if s.draws.recalled == nil {
			s.draws.recalled = map[sequence.Series]clock.Timestamp{}
		}
		s.draws.recalled[source.Series] = at
	}
	return at, err
}

// stopsMidway reports whether an error is one at which PostgreSQL too would have stopped, with all that came before it done.
func stopsMidway(err error) bool {
	switch pgerr.From(err).Code {
	case pgerr.QueryCanceled, pgerr.LockNotAvailable, pgerr.LimitExceeded, errTerminated.Code:
		return true
	}
	return false
}

// commitReachedSets takes the error of a transaction that was not decided, and returns the one to send.
func (s *Session) commitReachedSets(stop error) error {
	d := &s.draws
	if d.doubt != nil {
		return d.doubt
	}
	if len(d.reached.sets) == 0 || !stopsMidway(stop) {
		return stop
	}
	free, unchanged := s.probeRows(&d.reached)
	made := map[sequence.Series]bool{}
	for _, set := range slices.Backward(d.reached.sets) {
		if set.rowsBefore > free || made[set.series] {
			continue
		}
		check := (*heldSet).overtakesNobody
		if made[set.series] = true; set.rowsBefore > unchanged { // With those rows as they are now, it might not have been called.
			check = (*heldSet).goesForward
		}
		ctx, cancel := s.afterStop()
		err := s.commitSets(ctx, []heldSet{set.heldSet}, nil, check)
		if cancel(); isInDoubt(err) {
			return err
		} else if err != nil && !isConflict(err) {
			break // The others would fare no better, and each would keep the client waiting.
		}
	}
	return stop
}

func (s *Session) afterStop() (context.Context, context.CancelFunc) {
	return sched.WithTimeout(context.WithoutCancel(s.ctx), s.engine.env, stoppedSetsWait)
}

func isInDoubt(err error) bool { return err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown }

// probeRows returns how many of the first rows nobody has locked, and how many of those it has surely passed as they are now.
// If none is locked, the one that it waited for may have been let go since the stop, and could be any.
func (s *Session) probeRows(re *reached) (free, unchanged int) {
	if len(re.rows) == 0 {
		return 0, 0
	}
	s.task.Pause()
	ctx, cancel := s.afterStop()
	defer cancel()
	aside := s.db.NewSession()
	defer aside.Close()
	tx, err := aside.Begin(ctx, txn.Options{Upkeep: true})
	if err != nil {
		return 0, 0
	}
	err = tx.Locking(func() error {
		for free = 0; free < len(re.rows); free++ {
			if row := re.rows[free]; row.mode.Locks() {
				if locked, err := tx.TryLock(row.key, row.mode, txn.NoWait); !locked {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return 0, 0
	}
	for ; unchanged < free; unchanged++ {
		row := re.rows[unchanged]
		if row.mode.Locks() && free == len(re.rows) {
			break
		}
		version, err := tx.Version(row.key)
		if err != nil || version > re.sets[0].seen.At || version == 0 && row.mode.Locks() {
			break
		}
	}
	return free, unchanged
}
