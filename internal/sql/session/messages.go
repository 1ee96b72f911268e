package session

import (
	"encoding/binary"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// This file has a method for each message of PostgreSQL's protocol. None keeps its arguments.

// Query runs a simple query.
func (s *Session) Query(text []byte) {
	if !s.enterOwnRequest() || s.walsender.serves(text) {
		return
	}
	s.simple = true
	s.noteArrival()
	s.setPrepared("", nil)
	s.dropPortal("")
	notePassword(s, text)
	list, err := s.split(text)
	if err != nil {
		s.Fail(err)
	}
	s.rest, s.several = list, len(list) > 1
	s.noteRequested(len(list))
	s.continueQuery()
}

// enterOwnRequest is enter for a message that ends with a Ready of its own. After an error in the extended protocol such a
// message is skipped like any other, and only Sync ends the skipping. So what is waiting must run first, since it may fail.
func (s *Session) enterOwnRequest() bool {
	if s.enter() {
		s.force()
	}
	return !s.skipping
}

// FailRequest is Fail for a message that ends with a Ready of its own.
func (s *Session) FailRequest(err error) {
	if s.enterOwnRequest() {
		s.Fail(err)
		s.Sync()
	}
}

// FunctionCall refuses a call by the fast path.
func (s *Session) FunctionCall() {
	if s.block == failedBlock {
		s.FailRequest(errInFailedBlock)
	} else {
		s.FailRequest(pgerr.New(pgerr.NotSupported, "the fast-path function call is not supported; use SELECT"))
	}
}

// continueQuery runs a simple query's statements, until they end or one waits for COPY's data.
func (s *Session) continueQuery() {
	for len(s.rest) > 0 && !s.skipping && s.copying == nil {
		next := &s.rest[0]
		s.rest = s.rest[1:]
		s.endsQuery = len(s.rest) == 0
		if !s.allows(next.statement) {
			break
		}
		if next.statement.empty() && s.block == noBlock && s.started {
			s.commitAtOnce() // Its reply must not come before the error of a pipeline that it ends.
		}
		p := &portal{prepared: s.newPrepared(s.localIfUnlocked(next.statement)), args: next.args, written: next.written, commented: next.commented}
		p.prepared.offset = next.offset
		s.describeLater(p.prepared)
		if next.statement.Lifted {
			o := &s.program.ops[len(s.program.ops)-1]
			o.args, o.lifted = p.args, p
		}
		s.send(reply{kind: replyColumnsIfAny, prepared: p.prepared})
		s.beginCall(p)
		s.execute(p, 0)
	}
	if s.copying == nil {
		s.Sync()
	}
}

// Parse makes a prepared statement. A parameter's type is 0 if it is to be inferred.
func (s *Session) Parse(name, text []byte, paramOIDs []uint32) {
	if !s.enter() {
		return
	}
	if len(name) == 0 {
		s.setPrepared("", nil)
	}
	key := binary.AppendUvarint(s.scratch[:0], uint64(len(paramOIDs)))
	for _, oid := range paramOIDs {
		if _, known := types.ByOID(oid); !known && oid != 0 {
			s.Fail(pgerr.New(pgerr.NotSupported, "parameters of the type with OID %d are not supported", oid))
			return
		}
		if oid == types.Unknown.OID {
			oid = 0
		}
		key = binary.AppendUvarint(key, uint64(oid))
	}
	notePassword(s, text)
	s.scratch = append(key, text...)
	st, err := single(s.parse(s.scratch))
	if err != nil {
		s.Fail(err)
	} else if s.allows(st) && s.prepare(string(name), st) {
		s.trail.noteParse(name, s.prepared[string(name)])
		s.signal(ParseComplete)
	}
}

// Param is the value of a parameter. Data is nil for NULL.
type Param struct {
	Data   []byte
	Binary bool
}

// Bind makes a portal.
func (s *Session) Bind(portalName, statementName []byte, params []Param, results Formats) {
	if !s.enter() {
		return
	}
	prepared := s.findPrepared(statementName)
	if prepared == nil {
		s.expectRepeatOfMissing(statementName, params)
		return
	}
	notePassword(s, prepared.statement.Text)
	if sh := prepared.shape; sh != nil && len(params) != len(sh.params) {
		s.Fail(pgerr.New(protocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d", len(params), statementName, len(sh.params)))
		return
	}
	if prepared.statement.empty() && s.block == failedBlock {
		s.fail(errInFailedBlock)
	}
	if s.skipping || !s.allows(prepared.statement) {
		return
	}
	if prepared.target == nil && prepared.statement.Node.GetFetchStmt() != nil { // Its cursor may exist by now.
		prepared = s.newPrepared(prepared.statement)
	}
	p := s.newPortal(portalName, prepared)
	if p == nil {
		return
	}
	p.args = appendArguments(p.args, params, results)
	switch fits := len(portalName) == 0 && s.kept.Covers(len(p.args)) || s.portalsFit(); {
	case fits && (len(params) > 0 || prepared.shape == nil && prepared.statement.mayHaveParams()):
		s.completeBind(p)
	case fits:
		s.signal(BindComplete)
	}
}

// DescribeStatement reports a prepared statement's parameters and columns.
func (s *Session) DescribeStatement(name []byte) {
	if s.enter() {
		if p := s.findPrepared(name); p != nil {
			s.send(reply{kind: replyParams, prepared: p})
			s.send(reply{kind: replyColumns, prepared: p})
		}
	}
}

// DescribePortal reports a portal's columns.
func (s *Session) DescribePortal(name []byte) {
	if s.enter() {
		if p := s.findPortal(name); p != nil {
			s.send(reply{kind: replyColumns, prepared: p.prepared, portal: p})
		}
	}
}

// Execute runs a portal, for at most limit rows if that is positive.
func (s *Session) Execute(name []byte, limit int) {
	if s.noteRequested(1); s.enter() {
		if p := s.findPortal(name); p != nil && s.allows(p.prepared.statement) {
			limit = max(limit, 0)
			s.noteArrival()
			s.trail.noteExecute(p.prepared.statement, limit)
			s.beginCall(p)
			if !p.prepared.statement.empty() {
				s.pipelined++
			}
			s.execute(p, limit)
		}
	}
}

func (s *Session) noteArrival() {
	if s.received = 0; s.program.now != 0 {
		s.received = s.db.TimeOfDay()
	}
}

// CloseStatement drops a prepared statement, if there is one of that name.
func (s *Session) CloseStatement(name []byte) {
	if s.enter() {
		s.setPrepared(string(name), nil)
		s.signal(CloseComplete)
	}
}

// ClosePortal drops a portal, if there is one of that name.
func (s *Session) ClosePortal(name []byte) {
	if s.enter() {
		s.dropPortal(string(name))
		s.signal(CloseComplete)
	}
}

// Flush sends every reply that is due. If that includes a result, the transaction becomes interactive.
func (s *Session) Flush() {
	if !s.skipping {
		s.force()
		s.stopTimer()
		s.monitored.Pause()
	}
}

// Sync ends a request, and with it the transaction, unless that began with BEGIN.
func (s *Session) Sync() {
	switch {
	case !s.enter():
	case s.block == noBlock:
		s.finish(true)
	default:
		s.force()
	}
	s.ready()
}

// Fail reports a mistake in the message that the session was to get next.
func (s *Session) Fail(err error) {
	if s.enter() {
		s.fail(err)
		s.spendName()
	}
}
