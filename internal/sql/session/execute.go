package session

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
)

var errInFailedBlock = pgerr.New("25P02", "current transaction is aborted, commands ignored until end of transaction block")

// allows reports whether a statement may be prepared or run now, and fails the request if not.
func (s *Session) allows(st *statement) bool {
	if s.block != failedBlock && !s.expired || st.empty() {
		return true
	}
	switch st.Node.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return true
	}
	if s.expired {
		s.expired = false
		s.fail(s.lost)
	} else {
		s.fail(errInFailedBlock)
	}
	return false
}

func (s *Session) execute(p *portal, limit int) {
	s.logStatement(p)
	switch st := p.prepared.statement; {
	case s.skipping:
	case st.empty():
		s.signal(EmptyQuery)
	case p.stage != portalBound:
		s.resume(p, limit)
	case st.needsNoSnapshot() && !s.stillLoggedIn():
	case st.query == nil:
		s.command(p, limit)
	case st.local != nil:
		s.beforeChanging(p)
		p.stage = portalStarted
		s.runLocal(p, limit)
	case st.standsAlone() && s.sharesTransaction():
		s.Fail(pgerr.New(activeTransaction, "CREATE DATABASE and DROP DATABASE cannot run inside a transaction block"))
	case st.standsAlone():
		s.executeLater(p, limit, nil)
		s.commitAtOnce()
	case st.Node.GetLockStmt() != nil && s.block == noBlock && !s.several:
		s.Fail(pgerr.New(noActiveTransaction, "LOCK TABLE can only be used in transaction blocks"))
	case st.Node.GetCopyStmt().GetIsFrom():
		s.startCopy(p)
	default:
		s.executeLater(p, limit, nil)
	}
}

var errPortalFailed = pgerr.New("55000", "the portal cannot be run, because its statement has failed")

// resume runs a portal that has been run before. If that is a mistake it must be found now, and not
// when the reply is sent, which may be after the commit.
func (s *Session) resume(p *portal, limit int) {
	switch {
	case p.stage == portalFailed:
		s.Fail(errPortalFailed)
	case !p.prepared.willReturnRows():
		s.Fail(pgerr.New("55000", "the portal has been run, and cannot be run again"))
	case p.parts != nil && p.stage != portalDone:
		s.fetchLater(p, limit, "", reply{portal: p})
	case p.holdsWhole && (p.stage != portalFilled || len(p.enums) > 0 && len(p.rest) > 0):
		learnt := new(portal)
		if err := s.learnFromCatalog(learnt); err != nil {
			s.Fail(err)
		}
		s.send(reply{kind: replyFetch, prepared: p.prepared, portal: p, learnt: learnt, limit: limit})
	default:
		s.send(reply{kind: replyFetch, prepared: p.prepared, portal: p, limit: limit})
	}
}

// executeLater adds a statement to the program.
func (s *Session) executeLater(p *portal, limit int, copied *copyIn) {
	undo := len(s.undo)
	s.freezeOthers(p)
	o, ok := s.startPortal(p)
	if !ok {
		return
	}
	s.absorbBind(p)
	o.endsQuery = s.simple && s.endsQuery && s.block == noBlock && p.prepared.under == nil && o.statement.isPlannable()
	if copied != nil {
		o.copyData, o.copyFile, o.announced = copied.data, copied.file, copied.announced
	}
	if limit > 0 && o.statement.inParts() {
		p.parts = new(parts)
		o.join(p.parts)
		o.limit, limit = limit, 0
	} else if limit > 0 && s.mayOutlastLabels(p) {
		o.noting, o.holdsWhole, p.holdsWhole = p, true, true
	}
	s.postponeOrRun(o, reply{kind: replyResult, prepared: p.prepared, portal: p, limit: limit, undo: undo})
}

// startPortal returns a portal's first op, or reports false if the request has failed.
func (s *Session) startPortal(p *portal) (o op, ok bool) {
	prepared := p.prepared
	if prepared.shape != nil && !prepared.pinned && !s.skipping {
		if err := s.pin(prepared); err != nil {
			s.Fail(err)
		}
	}
	if s.skipping || s.provisional != nil && !s.confirmLogin(s.stalenessOf(p)) {
		return o, false
	}
	if !s.executed {
		if err := s.noteOpening(p); err != nil {
			s.Fail(err)
			return o, false
		}
	}
	s.start()
	o = s.newOp(opExecute, prepared.statement)
	o.args, o.argsBy, o.preparedIn = p.args, p.argsBy, prepared.otherZone(s.settings.identity)
	if prepared.under != nil {
		o.prepared = prepared
	}
	if prepared.labels != nil {
		o.meanings = prepared.labels.meanings
	}
	if p.declared && (p.hold != notHeld || !prepared.statement.inParts()) {
		o.noting, o.holdsWhole, p.holdsWhole = p, true, true
	}
	if prepared.statement.fixed != nil {
		o.openQueries = s.openQueries()
	}
	if prepared.statement.Lifted {
		o.lifted = p
	}
	if prepared.shape != nil {
		o.expect = prepared.shape.hash
	} else {
		o.index = prepared.describedBy
	}
	s.beforeChanging(p)
	p.stage = portalStarted
	return o, true
}

// postponeOrRun adds an op to the program, whose failure takes the session back to r.undo.
// A transaction that is already interactive has nothing to gain by waiting.
func (s *Session) postponeOrRun(o op, r reply) {
	s.postpone(o, r, len(o.args))
	if s.replies[len(s.replies)-1].undo = r.undo; s.open != nil && s.block != noBlock {
		s.force()
	}
}

// command carries out a statement that concerns only the session.
func (s *Session) command(p *portal, limit int) {
	var tag string
	var err error
	st := p.prepared.statement
	if s.beforeChanging(p); st.Node.GetExecuteStmt() == nil {
		p.stage = portalStarted
	}
	switch node := st.Node.Node.(type) {
	case *pg.Node_TransactionStmt:
		tag, err = s.transactionCommand(node.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		tag, err = s.set(node.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		err = s.show(node.VariableShowStmt.Name, p, limit)
	case *pg.Node_DiscardStmt:
		tag, err = s.discard(node.DiscardStmt.Target)
	case *pg.Node_PrepareStmt:
		tag, err = "PREPARE", s.prepareCommand(st.Text, node.PrepareStmt)
	case *pg.Node_DeallocateStmt:
		tag, err = s.deallocate(node.DeallocateStmt)
	case *pg.Node_DeclareCursorStmt:
		err = s.declare(p, node.DeclareCursorStmt)
	case *pg.Node_FetchStmt:
		err = s.readCursor(p, node.FetchStmt, limit)
	case *pg.Node_ClosePortalStmt:
		tag, err = s.closeCursor(node.ClosePortalStmt.Portalname)
	case *pg.Node_ListenStmt:
		tag, err = "LISTEN", s.changeChannels(node.ListenStmt.Conditionname, true)
	case *pg.Node_UnlistenStmt:
		tag, err = "UNLISTEN", s.changeChannels(node.UnlistenStmt.Conditionname, false)
	case *pg.Node_ExecuteStmt:
		if err = s.executeCommand(p, node.ExecuteStmt); err == nil {
			s.execute(p, limit)
		}
	}
	switch {
	case err == nil && tag != "":
		s.complete(tag)
	case err == nil:
	case st.Node.GetVariableSetStmt() != nil, st.Node.GetVariableShowStmt() != nil:
		s.fail(err) // even in failing, these leave tidewater.next_name for the next transaction
	default:
		s.Fail(err)
	}
}

func (s *Session) discard(target pg.DiscardMode) (tag string, err error) {
	switch target {
	case pg.DiscardMode_DISCARD_PLANS:
		return "DISCARD PLANS", nil
	case pg.DiscardMode_DISCARD_SEQUENCES:
		s.discardSequences()
		return "DISCARD SEQUENCES", nil
	case pg.DiscardMode_DISCARD_TEMP:
		if s.temporary.schema != "" && (s.block != noBlock || s.started) {
			return "", pgerr.New(pgerr.NotSupported, "DISCARD TEMP inside a transaction is not supported; use DROP TABLE")
		}
		s.setTemporaryAside()
		return "DISCARD TEMP", nil
	}
	if s.sharesTransaction() {
		return "", pgerr.New(activeTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.deallocateAll()
	s.discardSequences()
	s.resetAll()
	s.unlockAll()
	s.stopListening()
	s.closeCursors()
	s.discardTemporary()
	s.commitAtOnce()
	return "DISCARD ALL", nil
}

// sharesTransaction reports whether the present statement is not the only one of its transaction.
func (s *Session) sharesTransaction() bool {
	return s.block != noBlock || s.several || s.started || s.pipelined > 1
}

// commitAtOnce follows a statement that may not be part of a block. What comes after it in a pipeline cannot take it back.
func (s *Session) commitAtOnce() {
	if !s.skipping {
		s.finish(true)
	}
}
