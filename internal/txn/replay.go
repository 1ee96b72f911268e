package txn

import (
	"tidewater/internal/adjudicator"
	"tidewater/internal/base/pgerr"
)

// maxReplays bounds the attempts that a gateway makes for one COMMIT. Each has the rows of the last
// reserved for it, so a second is needed only where a replay moves on to other contended rows.
const maxReplays = 3

// replayer makes the attempts at one CommitOrReplay.
type replayer struct {
	*interactive
	program []byte
	replay  Attempt
	summary Summary
	replays int
}

// CommitOrReplay implements Open.
func (t *interactive) CommitOrReplay(program []byte, replay Attempt) error {
	if t.state != inProgress || t.onlyReads() {
		return t.Commit()
	}
	if err := t.mayCommit(); err != nil {
		return err
	}
	t.state = replaying
	r := replayer{interactive: t, program: program, replay: replay, summary: Summary{Start: t.at, Attempts: t.place.tries + 1}}
	o := t.decide(r.prepare(), r.again)
	r.summary.note(o.commit)
	t.end(r.summary, o.err == errConflict)
	return t.explained(o.err)
}

// prepare fills in the request, and lets its adjudicator replay the attempt if that is small enough.
func (r *replayer) prepare() outcome {
	if err := r.claimName(); err != nil {
		return failure(err)
	}
	if !r.rerunnable(r.program, nil) {
		return r.prepareAsItIs()
	}
	r.replayableRequest(r.wrapped(r.program))
	return outcome{kind: ready}
}

func (r *replayer) prepareAsItIs() outcome {
	r.request(r.opts.Isolation, nil).Start = r.summary.Start
	return outcome{kind: ready}
}

// again follows an attempt that was not decided. After a conflict it makes another, at a snapshot that shows what the last one
// conflicted with. That is later than the first, and so as fresh. If the new attempt may not commit, the conflict stands.
func (r *replayer) again(o outcome) outcome {
	if o.kind == void || o.kind == waitedForLock {
		// An attempt that is older than the adjudicator's memory has not conflicted for that. The stores can
		// still check it, where a one-message transaction would simply start over.
		return r.prepareAsItIs()
	}
	if r.replays++; o.kind != conflicted || r.replays > maxReplays || r.waited >= waitTimeout/2 {
		return r.giveUp(o)
	}
	same, err := false, r.startInTurn(false, true)
	if err == nil {
		_, same, err = r.replay(&r.attempt)
	}
	switch {
	case err == nil && !same, err != nil && pgerr.From(err).Code == pgerr.SerializationFailure:
		return r.giveUp(o)
	case err != nil:
		return failure(err)
	}
	r.summary.Start = r.at
	r.summary.Attempts++
	return r.prepare()
}

// replayableRequest is checked as the transaction's level says, and brings along what a replay will read.
func (s *session) replayableRequest(program []byte) {
	request := s.request(s.opts.Isolation, program)
	request.Start = s.at
	if s.opts.Isolation == Serializable {
		return
	}
	// An attempt whose deltas are applied takes a new start, which only reads that are all checked can follow.
	for i := range request.Accesses {
		request.Accesses[i].Delta = nil
	}
	for i := range s.rows {
		if r := &s.rows[i]; r.read && r.op == 0 && !r.guarded && !r.peeked {
			request.Accesses = append(request.Accesses, adjudicator.Access{Key: r.Key, Seen: true, Old: r.Value, Unchecked: true})
		}
	}
}
