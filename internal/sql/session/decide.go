package session

import (
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/txn"
)

// maxRereads bounds how often a query starts again because its snapshot did not outlive a fail-over.
const maxRereads = 5

// verdict is what a program needs, to judge by one version of the catalog.
type verdict uint8

const (
	readsOnly verdict = iota
	mayWrite
	// buildsOnline is a lone schema change that is made as a series of short transactions, if its table is large.
	buildsOnline
	// doesNotCompile is a program that reads only, up to a statement that has an error.
	doesNotCompile
)

// decide runs a one-message transaction, and sends its replies.
func (s *Session) decide(commit bool) {
	if s.start(); s.loan.resumes {
		s.resumeStatement()
	} else {
		s.startStatement(s.firstSettings())
	}
	s.continues = false
	s.program.commit = commit
	s.program.endAs(s.identityFor(nil), s.readOnly)
	s.program.drawSeed(s.engine.env)
	v := mayWrite
	if s.name == "" && !s.loan.resumes { // a name is a key that the transaction writes
		v = s.judge()
	} else if s.loan.resumes && s.loan.taken.onlyReads {
		v = readsOnly
	}
	if v == readsOnly && !s.hasSavepoints() && s.read() {
		return
	}
	s.program.mayBuildOnline = v == buildsOnline && commit && s.block == noBlock
	s.run()
	s.program.mayBuildOnline, s.procedure = false, nil
}

// judge goes by the latest catalog that the node has seen, which is only a hint.
func (s *Session) judge() verdict {
	v, failed := s.judgeBy(s.engine.sql.Latest())
	if v == doesNotCompile {
		s.catchUp()
		v, failed = s.judgeBy(s.engine.sql.Latest())
	}
	switch {
	case v != doesNotCompile:
		return v
	case failed.Node.GetSelectStmt() != nil:
		return readsOnly
	}
	return mayWrite
}

// catchUp shows the engine this site's newest catalog, since the node may have run nothing since a
// table or a function was made. That is only a hint, and must leave the statement its own time to wait.
func (s *Session) catchUp() {
	ctx, cancel := sched.WithTimeout(s.ctx, s.engine.env, 500*time.Millisecond)
	defer cancel()
	r := s.takeRunner()
	defer r.release(&s.engine.runners)
	_ = s.db.Peek(ctx, func(tx txn.Tx) error { return r.begin(tx, &s.program, nil) })
}

func (s *Session) judgeBy(schema *engine.Schema) (v verdict, failed *statement) {
	for i := range s.program.ops {
		o := &s.program.ops[i]
		// A statement that is only described needs no adjudicator, and in a READ ONLY transaction only one that writes a temporary table does.
		if o.readOnly && !o.mayWriteTemporary() || o.kind == opDescribe && s.executes > 0 {
			continue
		}
		for _, part := range [...]*op{{statement: o.argsBy}, o} {
			if part.statement == nil {
				continue
			}
			switch plan, err := s.plan(part, s.guessIn(o.identity.sees(schema))); {
			case err != nil:
				return doesNotCompile, part.statement
			case plan.Online && len(s.program.ops) == 1 && !o.readOnly:
				return buildsOnline, nil
			case !plan.ReadOnly:
				return mayWrite, nil
			}
		}
	}
	return readsOnly, nil
}

func (s *Session) hasSavepoints() bool {
	for i := range s.program.ops {
		if s.program.ops[i].kind == opSavepoint {
			return true
		}
	}
	return false
}

// read streams the results of a program from a snapshot. It reports false, having sent nothing, if
// by that snapshot's catalog the program may write after all.
func (s *Session) read() bool {
	for rereads := 0; ; rereads++ {
		opts := s.options(true)
		opts.Resumes, s.loan.resumes = s.loan.resumes, false
		tx, err := s.beginReading(opts, s.takeSnapshot)
		if err != nil {
			s.refuse(err)
			return true
		}
		r := s.takeRunner()
		r.spill = s.spillFunc
		s.rewindAttempt()
		v := readsOnly
		if err = r.begin(tx, &s.program, r.own[:0]); err == nil {
			if v, _ = s.judgeBy(r.x.Schema()); v == readsOnly || v == doesNotCompile {
				v, err = readsOnly, s.runOps(r)
			}
		}
		if err == nil && v == readsOnly {
			err = tx.Commit()
		}
		tx.Rollback()
		again := !s.spilled && rereads < maxRereads && isConflict(err) && r.fromTx(err)
		if v == readsOnly && !again {
			if s.last, s.summed = s.txn.Last(), true; err == nil && !s.spilled {
				s.noteRead(r.out)
			}
			s.deliverAll(r, asLostSnapshot(r, err))
			return true
		}
		r.release(&s.engine.runners)
		if !again {
			return false
		}
	}
}

var errSnapshotGone = &pgerr.Error{
	Code:    "72000",
	Message: "the stores no longer keep the query's snapshot, since they have restarted while it ran",
	Hint:    "Drop the rows that you have had, and run the query again.",
}

var errSnapshotOutdated = &pgerr.Error{
	Code:    errSnapshotGone.Code,
	Message: "the query's snapshot lacks what the last holder of its lock committed, and it is too late to start again",
	Hint:    "Drop the rows that you have had, and run the query again, with the lock in its first statement.",
}

// asLostSnapshot is for the error of a one-message read that cannot start again. It has met no conflict, and its
// client is promised no 40001.
func asLostSnapshot(r *runner, err error) error {
	if errors.Is(err, txn.ErrMissedHolder) {
		return errSnapshotOutdated
	}
	if isConflict(err) && r.fromTx(err) {
		return errSnapshotGone
	}
	return err
}

// run has the program decided by the adjudicators.
func (s *Session) run() {
	defer s.endSubmission(nil)
	defer s.draws.forgetEarlySets()
	encoded := s.program.encode(s.encoded[:0])
	s.unseeded = encoded != nil && encoded[0]&programHasSeed == 0
	s.drawSpares()
	s.chooseCounting(encoded != nil)
	var since clock.Timestamp
	waited := false
	for shortages, templateBytes := 0, s.callableBytes(); ; templateBytes = 0 {
		opts := s.options(false)
		opts.TemplateBytes, opts.Resumes, s.loan.resumes = templateBytes, s.loan.resumes, false
		opts.Digest, opts.Since, opts.Repeats = s.program.digest(encoded), since, s.trail.stage == beforeCall
		opts.Waited, opts.IsRepeated = waited, isRecoverable
		if s.draws.recalled != nil { // New blocks may be out by a later attempt, and only their rows then show that its setval is outdated.
			opts.Isolation = txn.Serializable
		}
		s.monitored.Await(monitor.CommitWait)
		answer, err := s.txn.Run(s.ctx, opts, encoded, s.attemptFunc)
		s.monitored.Await(monitor.NoWait)
		if mayCount(answer, err) {
			s.draws.sure = nil // They were a part of its commit.
			s.act(txn.Waiting)
		}
		if s.noteOutcome(err); err != nil {
			s.locks.rewind(0)
			s.draws.hideUncommitted()
			s.endSubmission(err)
		}
		if s.awaitSchemaTurn(s.ctx, err) {
			s.attempts, s.continues, waited = 0, false, true
			s.encoded, s.answer = nil, nil
			continue
		}
		if retry, ok := err.(*txn.RetryAfter); ok {
			var floor clock.Timestamp
			if floor, err = retry.Wait(); err == nil {
				// It keeps its program, since writers that have waited for a table together may all want one row.
				since, s.attempts, waited = max(since, floor), 0, true
				s.continues = retry.Unasked // Each lock that it asks for is progress, and a statement may take thousands.
				continue
			}
		}
		// Until an attempt has counted, tidewater.last_transaction() must describe the transaction before this one.
		kind, body, _ := nextRecord(answer)
		if s.attempts = 0; err != errEncodeAgain && (err != nil || !kind.repeats()) {
			s.last, s.summed = s.txn.Last(), true
		}
		s.committing = s.committing || err != txn.ErrRefused
		if s.unseeded = false; err == errEncodeAgain {
			encoded, s.encoded, s.answer = s.program.encode(nil), nil, nil
			continue
		} else if errors.Is(err, engine.ErrLarge) {
			s.encoded, s.answer = nil, nil
			s.buildOnline()
			return
		} else if err == txn.ErrRefused {
			s.encoded = reuse(encoded)
			s.refuse(err)
			return
		} else if err != nil {
			// A request that has failed may still be on its way, so its buffers are not used again.
			s.encoded, s.answer = nil, nil
			s.refuse(s.commitReachedSets(err))
			return
		}
		s.draws.reached = reached{}
		s.auditAnswer(answer)
		switch s.noteRun(kind); {
		case (kind == recordNeedsValues || kind == recordNeedsGateway) && s.txn.Last().Called: // An attempt here may find what it lacked.
		case kind == recordNeedsValues:
			// Whatever keeps it from drawing, the gateway's next attempt will meet too.
			if shortages++; shortages > maxShortages || s.drawMore(body) != nil {
				encoded = nil
			}
			s.encoded, s.answer = nil, nil
		case kind == recordNeedsGateway && encoded != nil:
			encoded, s.encoded, s.answer = nil, nil, nil
			s.draws.mustClaim = s.draws.mustClaim || len(s.draws.counters) > 0
		case kind == recordRecoverable:
			if s.answer = nil; s.failInteractively() {
				return
			}
		case s.passPause(answer):
			// The next transaction begins now, so nothing that the last one has seen makes it fresh.
			if encoded, s.encoded, s.answer, since = nil, nil, nil, 0; s.skipping {
				return
			}
		default:
			s.monitored.Rerun(max(s.last.Attempts-1, 0))
			s.noteCall(encoded, answer)
			if s.conclude(s.deliver(answer)); !s.skipping {
				s.forgetPending()
			}
			s.encoded, s.answer = reuse(encoded), reuse(s.answer)
			return
		}
	}
}

// mayCount reports whether the last attempt of a Run is the transaction's last, and has not surely been thrown away.
func mayCount(answer []byte, err error) bool {
	if err != nil {
		return isInDoubt(err)
	}
	kind, _, _ := nextRecord(answer)
	return !kind.repeats()
}

// maxShortages is how often a program is sent again with more values of a sequence.
const maxShortages = 4

// conclude takes the records that follow those of an answer's last statement.
func (s *Session) conclude(records []byte) {
	for len(records) > 0 {
		kind, body, rest := nextRecord(records)
		switch records = rest; kind {
		case recordDrawn:
			s.draws.readLatest(body)
		case recordNotice:
			s.sendRecord(&reply{state: s.state}, kind, body)
		case recordRefusal:
			_, err := decodeReport(body)
			s.block = noBlock
			s.abort(err)
		}
	}
}

// errEncodeAgain ends the first attempt at a statement that turns out to draw random numbers. Without the
// seed every rerun would want other keys than the last, and could never have its holds. It also ends one that draws
// from a sequence, and so is likely to be run again, if a template has turned out to be of no use. And it ends one that has followed a renamed label.
var errEncodeAgain = errors.New("the program must be encoded again")

// rewindAttempt takes back what the last attempt did to the connection.
func (s *Session) rewindAttempt() {
	s.draws.beginAttempt(finalNow, false)
	s.locks.rewind(0)
}

// attempt is the session's txn.Attempt. Only the first uses the session's buffer, since any may count.
func (s *Session) attempt(tx txn.Tx) (answer []byte, commit bool, err error) {
	r := s.takeRunner()
	r.startsOver, s.draws.reached = true, reached{}
	s.locks.rewind(0)
	if s.attempts++; s.attempts == 1 {
		answer, commit, err = r.attempt(tx, &s.program, s.answer[:0])
		s.answer = answer
	} else {
		s.noteWait()
		answer, commit, err = r.attempt(tx, &s.program, nil)
	}
	if s.attempts == 1 && err == nil && !s.procedure.resumes() && (s.unseeded && r.seeded || s.program.unlifted && len(s.draws.counters) > 0 || s.program.isRelabeled()) {
		err = errEncodeAgain
	}
	if commit && err == nil {
		s.noteAltered(tx)
		err = s.submitChanges(s.changesOfARerun(changesOf(tx), false))
	} else if err == nil && s.program.commit {
		err = s.submitChanges(s.changesOfARerun(nil, true))
	}
	r.release(&s.engine.runners)
	s.encodePreamble()
	return answer, commit, err
}

// refuse reports that a one-message transaction got no answer. The transaction is over, as after a
// COMMIT that fails, even if it had a BEGIN of its own.
func (s *Session) refuse(err error) {
	s.giveUp(err)
	s.block = noBlock
}

func isRecoverable(answer []byte) bool {
	kind, _, _ := nextRecord(answer)
	return kind == recordRecoverable
}
