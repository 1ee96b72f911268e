package session

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/txn"
)

const (
	activeTransaction   pgerr.Code = "25001"
	noActiveTransaction pgerr.Code = "25P01"

	maxSavepoints = 1 << 16
)

// block says where the session stands between BEGIN and COMMIT.
type block uint8

const (
	noBlock block = iota
	inBlock
	failedBlock
)

// state is all that an error may take back. It is copied into each reply that waits, so what it
// points to never changes.
type state struct {
	block block
	// started is set by the first statement that needs the transaction's snapshot.
	started bool
	// executed is set by the first that is real work, and is run, not only prepared.
	executed bool
	modes
	// firstModes are those with which the transaction began, before its BEGIN or SET TRANSACTION.
	firstModes modes
	// endsQuery is set during the last statement of a simple query.
	endsQuery bool
	naming
	// nameAtBegin is what nextName was at BEGIN.
	nameAtBegin string
	// opening is set if the transaction has a name and is no block.
	opening opening
	repeat  repeat
	// repeats says that name has come from repeat.
	repeats        bool
	savepoints     *savepoint
	channelChanges *exec.List[channelChange]
	// settings are in force now. ifCommit leaves out SET LOCAL, and ifRollback all of the transaction.
	settings, ifCommit, ifRollback *settings
}

// modes are what SET TRANSACTION sets.
type modes struct {
	isolation txn.Isolation
	readOnly  bool
}

type savepoint struct {
	name string
	// index is its depth, from 0, and number its place among all that the transaction has made, from 1.
	index, number      int
	outer              *savepoint
	readOnly           bool
	settings, ifCommit *settings
	channelChanges     *exec.List[channelChange]
	naming             naming
	// bytes is the memory of this savepoint and the outer ones.
	bytes int
}

func (sp *savepoint) size() int {
	if sp == nil {
		return 0
	}
	return sp.bytes
}

func (sp *savepoint) depth() int {
	if sp == nil {
		return 0
	}
	return sp.index + 1
}

func (s *Session) resetState(in *settings) {
	defaults := modes{in.isolation, in.readOnly}
	s.state = state{
		modes: defaults, firstModes: defaults, naming: naming{nextName: s.lastingName()}, repeat: s.repeat,
		settings: in, ifCommit: in, ifRollback: in,
	}
}

func (s *Session) start() {
	s.counts, s.started = true, true
	s.transactionTime()
}

// transactionTime returns now(), which its first call in a transaction fixes.
func (s *Session) transactionTime() int64 {
	if s.program.now == 0 {
		s.program.now = s.db.TimeOfDay()
	}
	return s.program.now
}

// finish runs what is left of the transaction, and ends it. If a statement fails, it leaves the
// transaction in the state that follows that error.
func (s *Session) finish(commit bool) {
	switch {
	case s.open != nil:
		s.commitOpen(commit)
	case s.executes > 0, commit && s.name != "":
		s.decide(commit)
	case len(s.replies) > 0 && s.hasSavepoints(): // If a statement does not compile, the transaction stays open.
		s.commitOpen(commit)
	default:
		s.describeOnly()
	}
	if !s.skipping {
		s.endTransaction(commit)
	}
}

func (s *Session) commitOpen(commit bool) {
	s.force()
	if s.skipping || !commit {
		return
	}
	s.dropPortals(0)
	s.endQueries()
	s.open.SetName(s.name)
	s.open.SetLockTimeout(s.settings.lockTimeout)
	s.startStatement(s.settings)
	err := s.settleOpen()
	if err == nil {
		err = s.checkHeldOver()
	}
	if err == nil {
		err = s.submitChanges(changesOf(s.open))
	}
	if err == nil {
		s.giveBackUnused()
		defer s.monitored.Await(s.monitored.Await(monitor.CommitWait))
		// A deferred trigger may just have ended the transcript.
		if s.replaysAtCommit() {
			err = s.commitOrReplay()
		} else {
			err = s.commitAsRun()
		}
		s.noteOutcome(err)
		s.settleSubmission(err)
	}
	if err != nil {
		s.block = noBlock
		s.abort(err)
	}
}

func (s *Session) replaysAtCommit() bool {
	return s.transcript != nil && (s.transcript.oneMessage || s.settings.replay)
}

func (s *Session) commitAsRun() error {
	s.open.SetContext(s.ctx)
	if err := s.tidyOpen(); err != nil {
		return err
	}
	err := s.open.Commit()
	s.open, s.last, s.summed = nil, s.txn.Last(), true
	s.committing = s.committing || err != nil || s.last.Commit != 0
	return err
}

// settleOpen runs what the open transaction has deferred until its commit.
func (s *Session) settleOpen() error {
	if s.locks.holder == nil && !exec.LeavesWorkForCommit(s.open) {
		return nil
	}
	s.open.SetContext(s.ctx)
	r := s.takeRunner()
	defer r.release(&s.engine.runners)
	err := r.begin(s.open, &program{ops: []op{s.newOp(opExecute, nil)}, now: s.program.now}, r.own[:0])
	if err == nil && exec.PendingOf(s.open).Checks != nil {
		err = s.runLocking(s.open, r, r.settle)
	}
	if err == nil && exec.PendingOf(s.open).HasSurveys() {
		err = r.settleAndFinish() // Outside a statement that locks, the snapshot is free to move.
	} else if err == nil {
		err = r.writeJournal()
	}
	if err == nil {
		err = r.guardBarriers()
	}
	if err == nil {
		err = r.passFence()
	}
	if s.transcript != nil {
		s.transcript.settled = digestOfAll(appendChanges(r.out, s.open)) // A replay must make the changes that will be recorded.
	}
	s.conclude(r.out)
	return err
}

func (s *Session) rollbackOpen() {
	if s.open != nil {
		s.dropPortals(0)
		s.discardOpen()
		s.last, s.summed = s.txn.Last(), true
	}
	s.dropTranscript()
}

// discardOpen ends the open attempt, and leaves the session's transaction as it is.
func (s *Session) discardOpen() {
	s.dropTranscript()
	s.endQueries()
	s.open.Rollback()
	s.open, s.locks.stirred = nil, true
}

func (s *Session) endQueries() {
	s.queries.endAll()
	s.queries = nil
}

func (s *Session) endTransaction(committed bool) {
	if s.trail.stage == beforeCall {
		s.trail.stage = offTrail
	}
	s.rollbackOpen()
	if s.counts && !s.summed { // It never had a snapshot.
		s.last = txn.Summary{Start: s.db.Now(), Attempts: 1}
	}
	s.counts, s.summed, s.slotSnapshot, s.pipelined = false, false, nil, 0
	s.settleTransaction(committed)
	s.forgetPending()
	s.dropPortals(0)
	s.holdCursors(committed)
	s.program.now, s.marks, s.savepointsMade, s.lost, s.expired = 0, nil, 0, nil, false
	if committed {
		s.resetState(s.ifCommit.after(s.settings))
	} else {
		s.resetState(s.ifRollback.after(s.settings))
	}
}

// settleTransaction ends what the connection has beside the database for as long as a transaction lasts.
func (s *Session) settleTransaction(committed bool) {
	s.endDraws(committed)
	if s.locks.holder != nil {
		s.endLocks()
	}
	if s.listening.changed {
		s.settleChannels(committed)
	}
	if s.discarded.schema != "" {
		s.settleTemporary(committed)
	}
}

// cleanUpAfterError frees what a failed transaction holds, unless the client may yet revive it.
func (s *Session) cleanUpAfterError() {
	if s.block == noBlock {
		s.endTransaction(false)
		return
	}
	s.dropUnfilled()
	// Any way on takes back the latest settings, and PostgreSQL does not wait for it.
	if s.savepoints != nil {
		s.settings = s.savepoints.settings.after(s.settings)
	} else {
		s.settings = s.ifRollback.after(s.settings)
	}
	if s.savepoints != nil && s.open == nil && len(s.replies) > 0 && s.lost == nil {
		s.lost = pgerr.New("3B001", "the transaction failed before its savepoints were made; roll it back")
	}
	// Until there is a snapshot the program holds only savepoints, which must stay.
	if len(s.replies) > 0 || s.open != nil || s.lost != nil {
		s.forgetPending()
	}
	switch {
	case s.savepoints == nil || s.lost != nil:
		s.rollbackOpen()
	case s.open != nil:
		// Any way on leads at least this far back, so the locks that were taken since need not wait for it.
		s.open.RollbackTo(s.marks[s.savepoints.index])
		s.locks.stirred = true
	}
}

func (s *Session) transactionCommand(node *pg.TransactionStmt) (tag string, err error) {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", s.begin(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", s.begin(node.Options)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		if s.block == failedBlock {
			return "ROLLBACK", s.end(false, node.Chain)
		}
		return "COMMIT", s.end(true, node.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return "ROLLBACK", s.end(false, node.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return "SAVEPOINT", s.savepoint(node.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		sp, err := s.findSavepoint("RELEASE SAVEPOINT", node.SavepointName)
		if err == nil {
			s.savepoints, s.readOnly = sp.outer, sp.readOnly
		}
		return "RELEASE", err
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return "ROLLBACK", s.rollbackTo(node.SavepointName)
	}
	return "", pgerr.New(pgerr.NotSupported, "two-phase commit (PREPARE TRANSACTION) is not supported; see tidewater.next_name")
}

func (s *Session) begin(options []*pg.Node) error {
	if s.block != noBlock {
		s.warn(activeTransaction, "there is already a transaction in progress")
	}
	if s.skipping {
		return nil
	}
	if s.block == noBlock {
		s.nameAtBegin = s.nextName
	}
	s.block, s.counts = inBlock, true
	s.transactionTime()
	return s.setTransaction(options, "")
}

// end is COMMIT and ROLLBACK.
func (s *Session) end(commit, chain bool) error {
	if s.block == noBlock {
		if chain {
			return pgerr.New(noActiveTransaction, "AND CHAIN can only be used in transaction blocks")
		}
		s.warn(noActiveTransaction, "there is no transaction in progress")
	}
	if commit && s.expired {
		s.block = noBlock
		return s.lost
	}
	switch {
	case s.block == failedBlock:
		s.spendName()
	case s.block == inBlock && !commit && !s.executed && s.nextName != s.nameAtBegin:
		s.nextName = "" // The name was set for this transaction, and goes with it.
	}
	next := s.chainedModes(commit)
	if !s.skipping {
		s.finish(commit)
	}
	if chain && !s.skipping {
		s.modes, s.firstModes = next, next
		return s.begin(nil)
	}
	return nil
}

// chainedModes returns those with which AND CHAIN goes on.
func (s *Session) chainedModes(commit bool) modes {
	if s.block == failedBlock && s.savepoints == nil { // In PostgreSQL the error has already undone all that the transaction set.
		return s.firstModes
	}
	next := s.modes
	for sp := s.savepoints; sp != nil && !commit; sp = sp.outer { // What a savepoint has set goes with it.
		next.readOnly = sp.readOnly
	}
	return next
}

func (s *Session) savepoint(name string) error {
	index := s.savepoints.depth()
	switch {
	case s.block == noBlock:
		return pgerr.New(noActiveTransaction, "SAVEPOINT can only be used in transaction blocks")
	case index >= maxSavepoints || s.savepoints.size() > maxSavepointBytes:
		return pgerr.New(pgerr.LimitExceeded, "a transaction may have %d savepoints at a time, of %d MiB with their settings; release some",
			maxSavepoints, maxSavepointBytes>>20)
	}
	if err := s.checkKept(); err != nil {
		return err
	}
	bytes := s.savepoints.size() + savepointCharge
	if s.savepoints != nil && s.savepoints.settings != s.settings {
		bytes += s.settings.size
	}
	s.savepointsMade++
	s.savepoints = &savepoint{
		name: name, index: index, number: s.savepointsMade, outer: s.savepoints, readOnly: s.readOnly, settings: s.settings, ifCommit: s.ifCommit,
		channelChanges: s.channelChanges, naming: s.naming, bytes: bytes,
	}
	if s.open != nil && len(s.program.ops) == 0 {
		s.marks = append(s.marks[:index], s.open.Savepoint())
		s.transcribeSilentOp(opSavepoint, index)
	} else {
		s.postponeSilentOp(opSavepoint, index)
	}
	return nil
}

// postponeSilentOp adds an op that has no reply, so that it does not call for a snapshot by itself.
func (s *Session) postponeSilentOp(kind opKind, index int) {
	s.noteSettingsUsed() // A savepoint keeps them.
	o := s.newOp(kind, nil)
	o.index = index
	s.program.ops = append(s.program.ops, o)
	s.hold(replyCharge)
}

func (s *Session) findSavepoint(command, name string) (*savepoint, error) {
	if s.block == noBlock {
		return nil, pgerr.New(noActiveTransaction, "%s can only be used in transaction blocks", command)
	}
	for sp := s.savepoints; sp != nil; sp = sp.outer {
		if sp.name == name {
			return sp, nil
		}
	}
	return nil, pgerr.New("3B001", "savepoint %q does not exist", name)
}

func (s *Session) rollbackTo(name string) error {
	sp, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	s.expired = false
	if s.lost != nil {
		return s.lost
	}
	s.dropPortals(sp.number)
	s.block, s.savepoints = inBlock, sp
	s.rollBackNextName(sp.naming)
	s.readOnly, s.settings, s.ifCommit = sp.readOnly, sp.settings.after(s.settings), sp.ifCommit
	s.channelChanges, s.locks.stirred = sp.channelChanges, true
	if s.open != nil && len(s.program.ops) == 0 {
		s.open.RollbackTo(s.marks[sp.index])
		s.transcribeSilentOp(opRollbackTo, sp.index)
	} else {
		s.postponeSilentOp(opRollbackTo, sp.index)
	}
	return nil
}
