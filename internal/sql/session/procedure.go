package session

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
)

// procedure follows a DO or a CALL that ends transactions. Each of those is a one-message transaction: see exec.Pause.
type procedure struct {
	// from is where the present transaction begins, or nil for the first.
	from *engine.Pause
	// ends has the pauses of its attempts. The answer that counts says which one does.
	ends []*engine.Pause
	// wrote says that an earlier transaction has committed writes.
	wrote bool
}

// resumes may be called on nil.
func (p *procedure) resumes() bool { return p != nil && p.from != nil }

var (
	errNamedProcedure = pgerr.New(exec.InvalidTermination,
		"invalid transaction termination: tidewater.next_name names one transaction, and this statement would make several; send it without a name")
	errProcedureNotLast = pgerr.New(pgerr.NotSupported,
		"COMMIT or ROLLBACK in a DO or a CALL is not supported in a READ ONLY transaction, nor unless Sync directly follows its Execute")
	errProcedureInLocalPath = pgerr.New(pgerr.NotSupported,
		"COMMIT or ROLLBACK in a DO or a CALL is not supported after an earlier statement has set search_path for the transaction alone; set it for the session")
)

// whyNoPause returns nil if the running op may end its transaction.
func (r *runner) whyNoPause() error {
	switch p := r.program; {
	case r.op.inBlock:
		return exec.ErrInvalidTermination
	case r.session.name != "":
		return errNamedProcedure
	case r.openTx() != nil || !p.commit || p.replays || r.session.block != noBlock || r.op != &p.ops[len(p.ops)-1] || r.op.precedesSettings:
		return errProcedureNotLast
	case r.pathEndsWithTransaction(): // The statement would go on with the names that it has found in that path.
		return errProcedureInLocalPath
	}
	return nil
}

func (r *runner) pathEndsWithTransaction() bool {
	local := func(o override) bool { return o.Name == "search_path" && o.Extent == exec.UntilCommit }
	return r.session.settings.identity.scope.SearchPath != r.session.ifCommit.identity.scope.SearchPath || slices.ContainsFunc(r.overrides, local)
}

// runProcedure runs a plan that MayPause, and ends the op's records.
func (r *runner) runProcedure(plan *engine.Plan) error {
	s, run := r.session, &engine.Procedure{Refusal: r.whyNoPause()}
	if s.procedure != nil {
		run.From = s.procedure.from
	}
	r.x.Procedure = run
	defer func() { r.x.Procedure = nil }()
	tag, err := r.x.Run(plan, r.params, r)
	if r.rollsBack = err == nil && run.To != nil && !run.To.Commits; r.rollsBack {
		r.x.TakeOverrides()
	}
	if err = r.keepOverrides(r.keepPending(err)); err != nil {
		return err
	}
	if run.To == nil {
		r.endResult(tag)
		return nil
	}
	if s.procedure == nil {
		s.procedure = new(procedure)
	}
	r.out = appendRecord(r.out, recordPaused, string(binary.AppendUvarint(nil, uint64(len(s.procedure.ends)))))
	s.procedure.ends = append(s.procedure.ends, run.To)
	return nil
}

// passPause reports whether an answer is that of an attempt which has paused. If so it ends the transaction, and readies
// the session for the statement's next one, unless the request has failed.
func (s *Session) passPause(answer []byte) bool {
	for rest := answer; s.procedure != nil && len(rest) > 0; {
		kind, body, after := nextRecord(rest)
		if kind != recordPaused {
			rest = after
			continue
		}
		pause := s.procedure.ends[(&reader{data: body}).uvarint()]
		s.procedure, s.trail.stage = &procedure{from: pause, wrote: s.procedure.wrote || s.last.Commit != 0}, offTrail
		s.deliver(answer[:len(answer)-len(rest)])
		s.writeReplies() // Its notices tell how far it has come.
		if s.conclude(after); !s.skipping {
			s.beginNextTransaction(pause.Commits)
		}
		return true
	}
	return false
}

func (s *Session) beginNextTransaction(committed bool) {
	if s.settleTransaction(committed); committed {
		s.ifRollback = s.ifCommit
	}
	s.settings, s.ifCommit, s.channelChanges = s.ifRollback.after(s.settings), s.ifRollback, nil
	for i := s.sent; i < len(s.replies); i++ {
		s.replies[i].state = s.state
	}
	p := &s.program
	p.ops = append(p.ops[:0], p.ops[len(p.ops)-1])
	p.ops[0].expect, p.ops[0].index = 0, 0
	p.ops[0].settings, p.ops[0].identity = s.settings, s.identityFor(nil)
	p.now, s.continues = max(s.db.TimeOfDay(), p.now+1), false
	p.drawSeed(s.engine.env)
	s.chooseCounting(false)
}

// report returns the error that the statement's client is to get. It may be called on nil. Clients send a request again
// after an error that passes, which would repeat what has been committed.
func (p *procedure) report(err *pgerr.Error) *pgerr.Error {
	if p == nil || !p.wrote {
		return err
	}
	e := *err
	if slices.Contains(passingCodes, e.Code) {
		e = pgerr.Error{Code: pgerr.CompletionUnknown, Message: "the statement has committed some of its transactions, and cannot go on", Detail: e.Message}
	}
	e.Hint = cmp.Or(e.Hint, "What the statement had committed before this stays committed, and would be repeated if you sent it again.")
	return &e
}

// writeReplies writes the replies so far, in the middle of a request.
func (s *Session) writeReplies() {
	if out, buffers := s.out.(interface{ Send() }); buffers {
		out.Send()
	}
}
