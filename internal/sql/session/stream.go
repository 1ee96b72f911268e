package session

import (
	"errors"
	"sync"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

func (s *Session) takeRunner() *runner {
	r := s.engine.runners.Get().(*runner)
	r.serve(s)
	return r
}

func (r *runner) serve(s *Session) {
	r.session = s
	r.x.Govern(&s.task)
	r.x.ShowProgress(&s.monitored.Meter)
}

// release returns a runner to its pool, with its buffer if that was in use and is of a usual size.
func (r *runner) release(pool *sync.Pool) {
	if r.out != nil && cap(r.out) <= 4*spillAt {
		r.own = poison.Reuse(r.out)
	}
	r.endQueries()
	r.x.Govern(nil)
	r.x.ShowProgress(nil)
	r.x.Finish()
	r.startsOver, r.interactive, r.queries, r.suspend = false, false, nil, nil
	r.present, r.x.Origin = nil, nil
	r.session, r.tx, r.program, r.op, r.out, r.spill = nil, nil, nil, nil, nil, nil
	clear(r.params)
	pool.Put(r)
}

// force runs the program so far, because the client is waiting and the transaction has not ended.
func (s *Session) force() {
	if len(s.replies) == 0 || s.skipping {
		return
	}
	if s.trail.stage = offTrail; s.open == nil && s.block == noBlock && s.executes == 0 {
		s.describeOnly()
		return
	}
	s.startStatement(s.replies[0].state.settings)
	s.continues = false
	ready := s.openTransaction
	if s.open != nil {
		ready = s.continueTransaction
	}
	if err := ready(); err != nil {
		s.giveUp(err)
		return
	}
	// Only with a transcript does each op vary the seed. Without one, every request would draw the same numbers.
	s.program.hasSeed = s.program.hasSeed && s.transcript != nil
	r := s.takeRunner()
	r.spill = s.spillFunc
	err := r.begin(s.open, &s.program, r.own[:0])
	if err != nil {
		s.lost = err
	} else {
		r.marks = append(r.marks, s.marks...)
		err = s.runOps(r)
		s.marks = append(s.marks[:0], r.marks...)
	}
	s.deliverAll(r, err)
}

// openTransaction takes the snapshot of an interactive transaction.
func (s *Session) openTransaction() error {
	s.start()
	s.startTranscript()
	next := s.newOp(opExecute, nil)
	opts := s.options(s.readOnly && !s.wasWritable() && !next.mayWriteTemporary())
	s.slotSnapshot.adjust(&opts)
	opts.FirstLocks = s.firstLocks()
	locked, err := s.beginLoad()
	if err != nil {
		return err
	}
	if opts.Since, err = s.claimAhead(&opts); err != nil {
		return err
	}
	opts.Since = max(opts.Since, locked)
	open, err := s.takeSnapshot(opts)
	s.draws.forgetAttempt() // Begin may have run the first statement.
	if err != nil {
		return err
	}
	s.draws.openedBy = s.received
	s.open, s.openedAt, s.openedStale, s.newer = open, s.engine.env.Now(), opts.MaxStaleness != 0, nil
	if s.openedIn, err = s.engine.sql.SchemaOf(open); err != nil {
		s.lost = err
	}
	return err
}

// continueTransaction looks for a schema change since the snapshot, which may have taken privileges
// away. It goes by this site's newest snapshot, since a fresh one would cost every statement a round trip.
func (s *Session) continueTransaction() error {
	s.open.SetContext(s.ctx)
	s.queries.endClosed(&s.program)
	if err := s.checkLocks(); err != nil {
		return err
	}
	if err := s.refreshAfterTableLocks(); err != nil {
		return err
	}
	return s.db.Peek(s.ctx, func(tx txn.Tx) error {
		latest, err := s.engine.sql.SchemaOf(tx)
		if err == nil && !latest.SameVersion(s.openedIn) {
			s.newer = latest
		}
		return err
	})
}

// wasWritable reports whether a transaction that is READ ONLY now could write earlier, or could again
// after a return to a savepoint.
func (s *Session) wasWritable() bool {
	for i := range s.program.ops {
		if !s.program.ops[i].readOnly {
			return true
		}
	}
	return false
}

func (s *Session) options(cannotWrite bool) txn.Options {
	opts := txn.Options{Isolation: s.isolation, Name: s.name, NameRule: nameRule{s}, Role: s.User(), Preamble: &s.preamble}
	if s.locks.keepsWritersOut {
		opts.Isolation = txn.Serializable
	}
	opts.Bulk = opts.Role == catalog.Founder
	opts.LockTimeout = s.lockTimeout()
	if opts.Replays = s.transcript != nil; opts.Replays {
		opts.Shown = func() string { return s.showPass() }
	}
	opts.Continues, s.continues = s.continues, true
	opts.Fingerprint = s.program.fingerprint()
	if cannotWrite && s.name == "" {
		opts.ReadOnly, opts.MaxStaleness = true, s.maxStaleness()
	}
	return opts
}

// errRequestFailed stops a statement whose request has already been answered with an error.
var errRequestFailed = errors.New("the request has failed")

func (s *Session) spill(records []byte) error {
	s.spilled = true
	s.deliver(records)
	if s.skipping {
		return errRequestFailed
	}
	return nil
}

// runOps runs the program in a snapshot.
func (s *Session) runOps(r *runner) error {
	defer r.endQueries()
	var err error
	// A lock in an early statement must be free to move the snapshot past a change of what it, or a later one, was planned for.
	if r.x.WithoutRelying(func() { err = r.prefetch() }); err != nil {
		s.dropTranscript()
		s.lost = err // Not even the program's savepoints have been made.
		return err
	}
	if s.transcript != nil {
		s.watchReplies()
	}
	for i := 0; i < len(s.program.ops) && !s.skipping; i++ {
		o := &s.program.ops[i]
		err := s.runOp(r, o)
		if s.transcribe(*o); err != nil {
			return err
		}
		// An op's reply may yet fail, for want of room for its rows. Then no later op must have run.
		if r.interactive && r.spill != nil && o.answers() {
			records := r.out
			r.out = records[:0]
			_ = r.spill(records) // The loop sees that.
		}
	}
	return nil
}

// deliverAll sends the rest of the replies, given how the program ended, and releases the runner.
func (s *Session) deliverAll(r *runner, err error) {
	defer r.release(&s.engine.runners)
	if err != nil {
		s.noteLoss(r, err) // Even if the client has had an error already.
	}
	if s.skipping {
		return
	}
	if err != nil {
		r.out = r.appendError(r.out, err)
	}
	s.deliver(r.out)
	switch {
	case s.skipping:
	case err != nil:
		s.giveUp(err)
	default:
		s.forgetPending()
	}
}

// noteLoss remembers an error after which not even a savepoint can save the transaction.
// One that a savepoint can get past is a cancellation, which no replay would repeat.
func (s *Session) noteLoss(r *runner, err error) {
	if !r.fromTx(err) {
		return
	}
	if s.dropTranscript(); pgerr.From(err).Code != pgerr.QueryCanceled {
		s.lost = err
	}
}

// describeOnly answers a program that runs no statement. Its snapshot is not one of the client's
// transactions, so it keeps out of the connection's own txn.Session and its place in line.
func (s *Session) describeOnly() {
	if len(s.replies) == 0 {
		return
	}
	var opts txn.Options
	if s.firstSettings().maxStaleness > 0 && s.judge() == readsOnly {
		opts.MaxStaleness = s.maxStaleness()
	}
	if !s.confirmLogin(opts.MaxStaleness) {
		return
	}
	aside := s.db.NewSession()
	defer aside.Close()
	s.startStatement(s.firstSettings())
	tx, err := s.beginReading(opts, func(opts txn.Options) (txn.Open, error) { return aside.Begin(s.ctx, opts) })
	if err != nil {
		s.giveUp(err)
		return
	}
	defer tx.Rollback()
	r := s.takeRunner()
	r.spill = s.spillFunc
	if err = r.begin(tx, &s.program, r.own[:0]); err == nil {
		err = s.runOps(r)
	}
	s.deliverAll(r, asLostSnapshot(r, err))
}
