package session

import (
	"math/bits"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/txn"
)

// A client mostly sends the same few requests again and again, with other parameters. If such a request was one call, or could have been, and left
// the session as it found it, then the next of its kind needs none of the session's work: its call can be made straight from the
// parameters, and its replies straight from the answer. That is a shortcut.
//
// An idle session is lent to a goroutine that takes the shortcuts of many. If a call's answer is anything but plain results, the
// session is given back, and gets the request's messages in the ordinary way. Its transaction then resumes the call that was made.
// So errors, notices and second attempts have no code here. Only refusals do, since they come in floods.

// maxShortcutStatements is the width of Shortcut.runs.
const maxShortcutStatements = 64

// Shortcut stands for a request that has been one call, or could have been.
type Shortcut struct {
	template *txn.Template
	digest   uint64
	// runs has a bit for each of the request's Executes, which is clear for BEGIN and COMMIT.
	runs uint64
	// executes has one for each.
	executes []shortExecute
	// guesses has the shape that the template expects of each statement that the request parses.
	guesses []*shape
	// unnamed is the statement that the request's last Parse made, if it had any.
	unnamed           *prepared
	seeded, onlyReads bool
}

// shortExecute is what a shortcut keeps of an Execute.
type shortExecute struct {
	form *monitor.Form
	// limit, if not 0, is the number of rows after which its portal is suspended. The request does not fetch from it again.
	limit int
}

// Runs reports whether the answer has the result of an Execute, given its place among those of the request.
func (sc *Shortcut) Runs(execute int) bool { return sc.runs>>execute&1 != 0 }

// trailStage says how far a request has come on the one way that makes a shortcut: any BEGIN, statements, and any COMMIT.
type trailStage uint8

const (
	offTrail trailStage = iota
	beforeCall
	afterCall
)

// trail follows the present request.
type trail struct {
	stage trailStage
	Shortcut
}

// loan is what the session keeps for its shortcuts.
type loan struct {
	// version changes whenever they lapse, which is with the named statements and with settings.
	version  uint64
	settings *settings
	// basis is that of basisOf.
	basis   Basis
	basisOf *settings
	// taken is the shortcut of the call that is to be resumed.
	taken Shortcut
	lent
}

// lent is the part of that which each call touches. It has copies of some settings, which are not in the processor's cache.
type lent struct {
	// call is the one that was begun last, by shortcut at began, which is a time since the engine started.
	call     txn.Call
	shortcut *Shortcut
	began    time.Duration
	// slow is log_min_duration_statement, and idles says that there is an idle_session_timeout.
	slow  time.Duration
	idles bool
	// resumes says that the session's next request is that call's.
	resumes bool
	// unnamed, if not nil, is what the shortcuts have left as the unnamed statement.
	unnamed *prepared
}

func (s *Session) beginTrail() {
	s.trail = trail{Shortcut: Shortcut{executes: emptied(s.trail.executes), guesses: emptied(s.trail.guesses)}}
	// A resumed call has an older template, which the request's program may no longer fit.
	if s.isPlain() && !s.loan.resumes {
		s.trail.stage = beforeCall
	}
}

// guessShape returns the shape for which an empty recordShape is to stand, or nil. A call that has been made already was sent
// with its shortcut's, whatever other sessions have made of the statement since.
func (s *Session) guessShape(st *statement) *shape {
	guess := st.latest.Load()
	if taken := &s.loan.taken; s.loan.resumes && len(taken.guesses) > 0 {
		guess, taken.guesses = taken.guesses[0], taken.guesses[1:]
	} else if !s.loan.resumes && s.trail.stage == beforeCall {
		s.trail.guesses = append(s.trail.guesses, guess)
	}
	return guess
}

// isPlain reports whether a transaction that began now would depend on nothing but the settings and the statements, and
// owe the connection nothing but its replies.
func (s *Session) isPlain() bool {
	switch {
	case s.block != noBlock, s.nextName != "", s.repeat.name != "", s.provisional != nil:
		return false
	case s.locks.holder != nil, s.listening.listener != nil, s.temporary.schema != "", len(s.portals) > 0:
		return false
	}
	return !s.settings.log.coversQuickRequests()
}

// noteParse follows a Parse that has succeeded.
func (t *trail) noteParse(name []byte, p *prepared) {
	if t.unnamed = p; len(name) > 0 || p.retained != nil || t.stage == afterCall {
		t.stage = offTrail
	}
}

// noteExecute comes before a statement is run.
func (t *trail) noteExecute(st *statement, limit int) {
	command := st.Node.GetTransactionStmt()
	begins := command.GetKind() == pg.TransactionStmtKind_TRANS_STMT_BEGIN || command.GetKind() == pg.TransactionStmtKind_TRANS_STMT_START
	switch {
	case t.stage != beforeCall || len(t.executes) == maxShortcutStatements:
		t.stage = offTrail
	case st.query != nil && st.local == nil && st.Node.GetCopyStmt() == nil:
		t.runs |= 1 << len(t.executes)
	case begins && len(t.executes) == 0:
	case command.GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT && !command.Chain && t.runs != 0:
	default:
		t.stage = offTrail
	}
	if t.stage != offTrail {
		t.executes = append(t.executes, shortExecute{&st.form, limit})
	}
}

// noteCall follows a transaction that has been answered, of which encoded was the program.
func (s *Session) noteCall(encoded, answer []byte) {
	if encoded != nil && s.endsTrail(answer) {
		s.endTrail(s.txn.Template(), encoded)
	}
}

// noteRead follows a read that has succeeded, and has sent none of its answer yet.
func (s *Session) noteRead(answer []byte) {
	if !s.endsTrail(answer) {
		return
	}
	encoded := s.program.encode(s.encoded[:0])
	if !s.attemptWasNeeded() {
		s.endTrail(s.txn.NoteRead(encoded[:s.callableBytes()], answer), encoded)
		s.trail.onlyReads = true
	}
	s.encoded = reuse(encoded)
}

func (s *Session) endsTrail(answer []byte) bool {
	return s.trail.stage == beforeCall && (s.last.Called || s.last.Simple) && s.program.commit && isPlainAnswer(answer)
}

func (s *Session) endTrail(template *txn.Template, encoded []byte) {
	if t := &s.trail; template != nil {
		t.stage, t.template = afterCall, template
		t.digest, t.seeded = digestOfTemplate(encoded[:s.program.templateBytes]), encoded[0]&programHasSeed != 0
	}
}

// isPlainAnswer reports whether every statement has succeeded, with the shape that was expected, and with nothing to tell but its result.
func isPlainAnswer(answer []byte) bool {
	for len(answer) > 0 {
		kind, body, rest := nextRecord(answer)
		switch answer = rest; kind {
		case recordRow, recordTag, recordSelected, recordSuspended, recordDrawn:
		case recordShape:
			if len(body) > 0 {
				return false
			}
		default:
			return false
		}
	}
	return true
}

// Shortcut returns that of the request which is just ending, if it has one. The caller must see to it that the request had only
// unnamed portals, each run at once and only once, and that it parsed the unnamed statement before it used that.
func (s *Session) Shortcut() (Shortcut, bool) {
	sc := s.trail.Shortcut
	if s.trail.stage != afterCall || sc.runs == 0 {
		return Shortcut{}, false
	}
	sc.executes, sc.guesses = slices.Clone(sc.executes), slices.Clone(sc.guesses)
	return sc, true
}

// ShortcutVersion returns a number that changes when the session's shortcuts so far are no longer valid.
func (s *Session) ShortcutVersion() uint64 {
	if l := &s.loan; l.settings != s.settings {
		l.settings = s.settings
		l.version++
	}
	return s.loan.version
}

// Lend reports whether shortcuts may be taken now. If so, another goroutine may call StartCall and FinishCall until Reclaim.
// done is as in txn.Call.
func (s *Session) Lend(done func()) bool {
	if s.busy || !s.isPlain() {
		return false
	}
	if s.ctx.Err() != nil {
		s.renewContext()
	}
	s.loan.slow, s.loan.idles = s.settings.log.slow, s.settings.idleSessionTimeout > 0
	s.loan.call = txn.Call{
		Context: s.ctx, LockTimeout: s.settings.lockTimeout, StatementTimeout: s.settings.statementTimeout, Done: done,
	}
	return s.ctx.Err() == nil
}

// Reclaim ends a loan.
func (s *Session) Reclaim() {
	l := &s.loan
	if l.resumes && l.shortcut != nil {
		l.taken = *l.shortcut
	}
	if l.shortcut = nil; l.unnamed != nil {
		s.setPrepared("", l.unnamed)
		l.unnamed = nil
	}
}

// Arguments gathers those of one call at a time.
type Arguments struct{ encoded []byte }

// Begin is followed by an Add for each Execute that the shortcut Runs.
func (a *Arguments) Begin(sc *Shortcut) {
	a.encoded = append(a.encoded[:0], make([]byte, timeBytes+int(byteOf(sc.seeded))*seedBytes)...)
}

// Add takes what a statement is bound to.
func (a *Arguments) Add(params []Param, results Formats) {
	start := len(a.encoded) + 1
	a.encoded = closeSized(appendArguments(append(a.encoded, 0), params, results), start, 0)
}

// PrefetchCall asks the processor for the session's own memory that a step of a call is about to need.
func (s *Session) PrefetchCall(step txn.CallStep) {
	if prefetch.Unread(s); step == txn.Starting {
		prefetch.FieldsToWrite(&s.loan.call, &s.out)
	} else {
		prefetch.FieldsToWrite(&s.loan.shortcut, &s.monitored.Connection)
	}
	s.monitored.Prefetch()
}

// PrefetchTransaction asks for the rest, to which that leads.
func (s *Session) PrefetchTransaction(step txn.CallStep) { s.txn.PrefetchCall(step) }

// A Moment has readings of the clocks, which the calls of a few sessions may share.
type Moment struct{ engine, monitor time.Duration }

// Now returns the present Moment.
func (e *Engine) Now() Moment { return Moment{sched.Since(e.env, e.started), monitor.Now()} }

// StartCall takes a shortcut. If it reports false, the session must be reclaimed and given the request.
// The shortcut must not change before Reclaim.
func (s *Session) StartCall(in txn.Batch, sc *Shortcut, a *Arguments, at Moment) bool {
	appendTime(a.encoded[:0], s.db.TimeOfDay())
	if sc.seeded {
		drawSeed((*[seedBytes]byte)(a.encoded[timeBytes:]), s.engine.env)
	}
	l := &s.loan
	l.shortcut, l.began = sc, at.engine
	l.call.Template, l.call.Arguments, l.call.Digest = sc.template, a.encoded, 0
	if !sc.onlyReads {
		l.call.Digest = sc.digest ^ digestOfArguments(a.encoded)
	}
	started := s.txn.StartCall(in, &l.call)
	if l.resumes = started; l.resumes {
		s.monitored.Announce(sc.executes[bits.TrailingZeros64(sc.runs)].form, at.monitor)
		if sc.onlyReads {
			s.monitored.Await(monitor.SnapshotWait)
		}
	}
	return started
}

// FinishCall follows the done of a call. It gives the Output each result, after a call of beforeResult, and leaves the other replies to
// its caller. If it reports false it has done nothing, and the session must be reclaimed and given the request.
func (s *Session) FinishCall(at Moment, beforeResult func()) bool {
	answer, ok := s.txn.CallAnswer()
	if !ok || !isPlainAnswer(answer) {
		return false
	}
	if s.callWasSlow() {
		return false
	}
	l := &s.loan
	s.monitorCall()
	for runs := l.shortcut.runs; len(answer) > 0; {
		switch kind, body, rest := nextRecord(answer); kind {
		case recordShape:
			answer = rest
		case recordDrawn:
			s.draws.readLatest(body)
			s.endDraws(true)
			answer = rest
		default:
			beforeResult()
			answer = s.sendResult(answer, l.shortcut.executes[bits.TrailingZeros64(runs)].limit)
			runs &= runs - 1
		}
	}
	s.txn.EndCall()
	s.last, l.resumes = s.txn.Last(), false
	s.monitored.Finish(max(s.last.Attempts-1, 0), at.monitor)
	if l.shortcut.unnamed != nil {
		l.unnamed = l.shortcut.unnamed
	}
	if l.shortcut.onlyReads {
		l.shortcut.template.NoteAnswered()
	} else {
		s.noteAnswered(l.shortcut.template)
	}
	if l.idles {
		s.startIdling()
	}
	return true
}

// sendResult sends the result with which a plain answer goes on, and returns what follows that. As in PostgreSQL, a portal that has
// given as many rows as were asked for is suspended, even if it has no more.
func (s *Session) sendResult(answer []byte, limit int) (rest []byte) {
	var to reply
	for rows := 0; ; rows++ {
		kind, body, rest := nextRecord(answer)
		switch answer = rest; {
		case limit == 0 || rows < limit:
			s.sendRecord(&to, kind, body)
		case kind.ends():
			s.out.Signal(PortalSuspended)
		}
		if kind != recordRow {
			return rest
		}
	}
}

// monitorCall tells the monitor of the statements whose results are about to be sent.
func (s *Session) monitorCall() {
	l := &s.loan
	for i, execute := range l.shortcut.executes {
		s.monitored.Add(execute.form, l.shortcut.Runs(i))
	}
	if !l.shortcut.Runs(0) {
		s.monitored.Answer(0) // BEGIN
	}
}

// FinishRefusal is FinishCall for a call that admission control has refused. The error takes the place of the first result, and only Ready may follow.
func (s *Session) FinishRefusal(beforeResult func()) bool {
	l := &s.loan
	// The failure of a Parse changes the session, and a line for the log needs the request's text.
	if !s.txn.CallRefused() || l.shortcut.unnamed != nil || s.settings.log.asked() {
		return false
	}
	s.monitorCall()
	beforeResult()
	s.out.Error(txn.ErrRefused)
	s.monitored.Ready(monitor.Idle)
	s.txn.EndCall()
	s.last, l.resumes = s.txn.Last(), false
	if l.idles {
		s.startIdling()
	}
	return true
}

// callWasSlow reports whether the call is to be logged, which is left to the session's ordinary way.
func (s *Session) callWasSlow() bool {
	slow := s.loan.slow
	return slow >= 0 && sched.Since(s.engine.env, s.engine.started)-s.loan.began >= slow
}

// resumeStatement is startStatement for the request of a call that has been made already.
func (s *Session) resumeStatement() {
	limit := s.settings.statementTimeout
	if left := limit - s.requestAge(); limit == 0 || left > 0 {
		s.startTimer(max(left, 0))
	} else {
		s.cancel(errTimeout)
	}
}

var errCallNotResumed = &pgerr.Error{
	Code:    pgerr.CompletionUnknown,
	Message: "the transaction was submitted, and its gateway could not pass on the answer",
	Hint:    "Repeat it if it is idempotent.",
}

// dropUnresumedCall comes before a request fails. It reports whether the request has a call that was not resumed, and may have
// committed: the client must not take that one for rolled back. The usual cause is a bad parameter, of which the call has failed too.
func (s *Session) dropUnresumedCall() (mayHaveCommitted bool) {
	if !s.loan.resumes {
		return false
	}
	answer, answered := s.txn.CallAnswer()
	inDoubt := s.txn.CallInDoubt()
	s.loan.resumes = false
	s.txn.EndCall()
	for answered && len(answer) > 0 {
		var kind recordKind
		kind, _, answer = nextRecord(answer)
		answered = kind != recordError && kind != recordRefusal && !kind.repeats()
	}
	return (answered || inDoubt) && !s.loan.taken.onlyReads
}
