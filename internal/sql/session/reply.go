package session

import (
	"bytes"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
)

const (
	// maxHeld bounds what one request may send ahead of its Sync, COPY's data included.
	maxHeld = 512 << 20
	// replyCharge is about the memory of a reply that waits, with its op and portal.
	replyCharge = 400
)

type replyKind uint8

const (
	replySignal replyKind = iota
	replyParams
	replyColumns
	// replyColumnsIfAny is silent about a statement with no result, as a simple query is.
	replyColumnsIfAny
	// replyLocal is a result that the session has made itself.
	replyLocal
	// replyCursor is rows of a cursor, for the SQL command FETCH.
	replyCursor
	// replyFetch is more rows from a portal that has been started.
	replyFetch
	// replyAbsorbedBind has no op, but waits to see how the records of the next one begin.
	replyAbsorbedBind
	// replyShape and those after it wait for the records of an op.
	replyShape
	replyBind
	replyResult
)

// reply is something that the client is to be told, in its turn.
type reply struct {
	// learnt, on a replyFetch, has the enums by whose labels the rows are to be shown.
	learnt   *portal
	kind     replyKind
	signal   Signal
	limit    int
	prepared *prepared
	portal   *portal
	// cursor is what a DECLARE makes, or a FETCH reads.
	cursor *portal
	// guess is the shape that an empty recordShape stands for.
	guess   *shape
	records []byte
	// ifSuperuser, on a SHOW that waits to learn of its role, takes the place of records if that is a superuser.
	ifSuperuser []byte
	// shown is that of the reply's op, if there is a transcript.
	shown *shown
	// state and undo are what the session goes back to, if this reply turns out to be an error.
	state state
	undo  int
}

func (s *Session) signal(signal Signal) {
	if len(s.replies) == 0 && !s.skipping {
		s.out.Signal(signal)
		return
	}
	s.send(reply{kind: replySignal, signal: signal})
}

// send sends a reply that needs no op, at once unless others are waiting.
func (s *Session) send(r reply) {
	if s.skipping {
		return
	}
	r.state, r.undo = s.state, len(s.undo)
	if len(s.replies) == 0 {
		s.sendNow(&r)
		return
	}
	r.records = bytes.Clone(r.records)
	s.replies = append(s.replies, r)
	s.hold(replyCharge + len(r.records))
}

func (s *Session) answerLocally(p *portal, limit int, records []byte) {
	s.send(reply{kind: replyLocal, portal: p, limit: limit, records: records})
}

func (s *Session) complete(tag string) {
	s.scratch = appendRecord(s.scratch[:0], recordTag, tag)
	s.answerLocally(nil, 0, s.scratch)
}

func (s *Session) warn(code pgerr.Code, message string) {
	s.scratch = appendReport(s.scratch[:0], recordNotice, "WARNING", &pgerr.Error{Code: code, Message: message})
	s.answerLocally(nil, 0, s.scratch)
}

func (s *Session) newOp(kind opKind, st *statement) op {
	return op{
		kind: kind, statement: st, readOnly: s.readOnly, guarded: s.savepoints != nil, call: s.monitored.Latest(),
		identity: s.identityFor(st), settings: s.settings, nextName: s.nextName, received: s.received, inBlock: s.block != noBlock || s.simple && s.several,
	}
}

// postpone adds an op to the program, and puts its reply in line. size is the input that it holds.
func (s *Session) postpone(o op, r reply, size int) {
	r.state, r.undo = s.state, len(s.undo)
	s.program.ops, s.replies = append(s.program.ops, o), append(s.replies, r)
	if o.kind != opDescribe {
		s.executes++
	}
	s.hold(replyCharge + size)
}

// hold accounts for memory that is kept until the program has run, and fails the request if it is too much.
func (s *Session) hold(size int) {
	s.held += size
	if s.held > maxHeld {
		s.giveUp(pgerr.New(pgerr.LimitExceeded, "the request has grown past the limit of %d MiB; split it into several transactions", maxHeld>>20))
	} else if !s.buffered.Covers(s.held) {
		if err := s.buffered.Set(s.User(), s.held); err != nil {
			s.giveUp(err)
		}
	}
}

// forgetPending drops the program and the replies, which have been dealt with or never will be.
func (s *Session) forgetPending() {
	s.program.ops, s.replies, s.undo = emptied(s.program.ops), emptied(s.replies), emptied(s.undo)
	s.executes, s.sent, s.held, s.spilled = 0, 0, 0, false
	s.buffered.Close()
	s.endDroppedQueries()
}

// emptied returns a slice for reuse, unless it has grown too large to keep in an idle session.
func emptied[T any](list []T) []T {
	if cap(list) > 8 {
		return nil
	}
	clear(list)
	return list[:0]
}

// deliver sends the waiting replies, for as far as there are records to fill them. It returns those left over.
func (s *Session) deliver(records []byte) []byte {
	s.task.Pause() // The client may be slow.
	for s.sent < len(s.replies) {
		r := &s.replies[s.sent]
		if r.kind < replyAbsorbedBind {
			s.sent++
			s.sendNow(r)
			continue
		}
		if len(records) == 0 {
			return nil
		}
		if r.kind == replyAbsorbedBind {
			s.sent++
			records = s.sendAbsorbedBind(r, records)
			continue
		}
		kind, body, rest := nextRecord(records)
		if s.adoptOverride(kind, body) {
			records = rest
			continue
		}
		if kind.ends() || kind == recordShape {
			s.sent++
		}
		if r.limit == 0 {
			r.shown.note(kind, body)
			s.sendRecord(r, kind, body)
		} else {
			s.setAside(r, kind, records[:len(records)-len(rest)])
		}
		records = rest
	}
	return records
}

// setAside gathers the records of a portal whose rows are fetched in parts, and then sends the first.
func (s *Session) setAside(r *reply, kind recordKind, record []byte) {
	switch p := r.portal; {
	case kind == recordError:
		_, body, _ := nextRecord(record)
		r.shown.noteOnlyError(body)
		s.sendRecord(r, kind, body)
	case s.spilled && len(p.rest) > maxAnswer: // an answer that is whole has been limited already
		s.failAt(r, errAnswerTooLarge)
	default:
		grows := len(p.rest)+len(record) > cap(p.rest)
		p.rest = append(p.rest, record...)
		// An answer that is whole may have been committed, and must not be followed by an error.
		if s.spilled && (grows || kind.ends()) {
			if err := s.checkKept(); err != nil {
				s.failAt(r, err)
				return
			}
		}
		if kind.ends() {
			s.firstFetch(r)
		}
	}
}

// firstFetch follows the last of a portal's records.
func (s *Session) firstFetch(r *reply) {
	r.portal.stage = portalFilled
	if r.limit != keepAll {
		s.fetch(r)
	}
}

func (s *Session) sendNow(r *reply) {
	switch r.kind {
	case replySignal:
		s.out.Signal(r.signal)
	case replyParams:
		s.out.ParameterDescription(r.prepared.shape.params)
	case replyColumns, replyColumnsIfAny:
		var formats Formats
		if r.portal != nil {
			formats, _ = r.portal.args.split()
		}
		if sh := r.prepared.results(); sh.returnsRows {
			s.out.RowDescription(sh.columns, formats)
		} else if r.kind == replyColumns {
			s.out.Signal(NoData)
		}
	case replyLocal, replyCursor:
		if r.kind == replyCursor {
			r.records = takeRows(r.cursor, r.portal, r.state.settings.identity)
		} else if r.ifSuperuser != nil && r.portal.bySuperuser {
			r.records = r.ifSuperuser
		}
		if r.limit != 0 {
			r.portal.rest = bytes.Clone(r.records)
			s.firstFetch(r)
			return
		}
		for rest := r.records; len(rest) > 0; {
			var kind recordKind
			var body []byte
			kind, body, rest = nextRecord(rest)
			s.sendRecord(r, kind, body)
		}
	case replyFetch:
		s.fetch(r)
	}
}

func (s *Session) sendRecord(to *reply, kind recordKind, body []byte) {
	if kind.ends() && kind != recordSuspended && to.portal != nil && to.portal.stage == portalStarted {
		to.portal.stage = portalDone
	}
	switch kind {
	case recordSuspended:
		s.out.Signal(PortalSuspended)
	case recordShape:
		if to.kind == replyBind {
			s.out.Signal(BindComplete)
			break
		}
		to.prepared.shape = to.guess
		if len(body) > 0 {
			to.prepared.shape = decodeShape(body)
		}
	case recordRow:
		s.out.DataRow(body)
	case recordTag:
		s.sendTag(to, body)
	case recordSelected:
		s.sendSelected(to, int((&reader{data: body}).uvarint()))
	case recordNotice:
		severity, notice := decodeReport(body)
		if s.logReport(to.state.settings, severity, notice); to.state.settings.shows(severity) {
			s.out.Notice(severity, notice)
		}
	case recordCopyOut:
		r := reader{data: body}
		s.out.CopyResponse(false, r.byte() != 0, int(r.uvarint()))
	case recordCopyData:
		s.out.CopyData(body)
	case recordCopyDone:
		s.out.Signal(CopyDone)
	case recordError:
		_, err := decodeReport(body)
		if err.Position > 0 && to.prepared != nil {
			err.Position += to.prepared.offset + to.prepared.statement.offset
		}
		s.failAt(to, err)
	}
}

// sendTag keeps back the tag that ends a simple query until its transaction has committed, so that the client does not
// hear of success and then of failure.
func (s *Session) sendTag(to *reply, tag []byte) {
	if to.state.endsQuery && to.state.block == noBlock {
		s.lastTag = append(s.lastTag[:0], tag...)
	} else {
		s.out.CommandComplete(tag)
	}
}

func (s *Session) sendSelected(to *reply, rows int) {
	s.sendTag(to, engine.Tag{Command: "SELECT", Rows: int64(rows), Counted: true}.Append(s.tag[:0]))
}

// failAt takes back all that the session did after a reply was put in line, and sends err in its place.
func (s *Session) failAt(r *reply, err error) {
	s.rewind(r)
	for _, p := range [...]*portal{r.portal, r.cursor} {
		if p != nil && r.kind == replyResult {
			p.stage = portalFailed
		}
	}
	s.spendName()
	s.expectRepeat(err)
	s.abort(err)
}

func (s *Session) rewind(r *reply) {
	for _, u := range slices.Backward(s.undo[r.undo:]) {
		if u.back != nil {
			u.back()
		} else {
			s.replacePrepared(u.name, u.previous)
		}
	}
	s.undo = s.undo[:r.undo]
	s.state = r.state
}

// giveUp fails a request because its program cannot be run, or run any further.
func (s *Session) giveUp(err error) {
	if s.dropUnresumedCall() {
		err = errCallNotResumed
	}
	s.lost = err
	if s.sent < len(s.replies) {
		s.failAt(&s.replies[s.sent], err)
	} else {
		s.abort(err)
	}
}

// fail reports an error that the session found by itself. The statements before it still have to
// be answered, and if one of them fails too, that is the error that counts.
func (s *Session) fail(err error) {
	if s.dropUnresumedCall() { // The earlier statements must not run again, and meet their own writes.
		s.giveUp(errCallNotResumed)
		return
	}
	switch {
	case s.open != nil || s.executes == 0:
		s.force()
	case s.block == noBlock:
		s.decide(false)
	default:
		s.runUpToError()
	}
	if !s.skipping {
		s.abort(err)
	}
}

// abort sends an error, and skips the rest of the request. The error may have come from the middle of
// a statement that is still running, so the cleaning up is left to the end of the request.
func (s *Session) abort(err error) {
	s.trail.stage = offTrail
	report := s.procedure.report(s.makeFinal(pgerr.From(err)))
	s.logReport(s.settings, "ERROR", report)
	s.out.Error(report)
	s.skipping, s.copying = true, nil
	s.sent = len(s.replies)
	if s.block != noBlock {
		s.block = failedBlock
	}
}
