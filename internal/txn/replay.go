package txn

import (
	"tidewater/internal/adjudicator"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
)

// maxReplays bounds the attempts that a gateway makes for one COMMIT. Each has the rows of the last
// reserved for it, so a second is needed only where a replay moves on to other contended rows.
const maxReplays = 3

// CommitOrReplay implements Open.
func (s *session) CommitOrReplay(program []byte, replay Attempt) error {
	if !s.open || s.aborted || s.writes == 0 && !s.locked {
		return s.Commit()
	}
	if err := s.CheckLocks(); err != nil {
		s.Rollback()
		return err
	}
	summary := Summary{Start: s.at, Attempts: s.place.tries + 1}
	err := s.commitReplayable(program, &summary)
	for replays := 0; err == errConflict && replays < maxReplays && s.waited < patience/2; replays++ {
		var same bool
		if same, err = s.replayHere(replay); !same {
			break
		}
		summary.Start = s.at
		summary.Attempts++
		err = s.commitReplayable(program, &summary)
	}
	if err == errConflict {
		err = s.conflictUnlessNameTaken()
	}
	s.finish(summary, err == errConflict)
	return s.explained(err)
}

// replayHere makes another attempt, at a snapshot that shows what the last one conflicted with. That
// is later than the first, and so as fresh. If the attempt may not commit, the conflict stands.
func (s *session) replayHere(replay Attempt) (same bool, err error) {
	if err = s.startInTurn(false, true); err == nil {
		_, same, err = replay(&s.attempt)
	}
	if err == nil && !same || err != nil && pgerr.From(err).Code == pgerr.SerializationFailure {
		return false, errConflict
	}
	return same, err
}

// commitReplayable has the attempt decided, and lets its adjudicator replay it if it is small enough.
func (s *session) commitReplayable(program []byte, summary *Summary) error {
	if err := s.claimName(s.opts.Name); err != nil {
		return err
	}
	var commit *commitlog.Commit
	err := errVoid
	if s.rerunnable(program, nil) {
		s.program = s.appendProgram(s.program[:0], program)
		s.replayableRequest(s.program)
		commit, err = s.submit()
	}
	// An attempt that is older than the adjudicator's memory has not conflicted for that. The stores can
	// still check it, where a one-message transaction would simply start over.
	if err == errVoid || err == errWaitedForLock {
		s.request(s.opts.Isolation, nil).Start = summary.Start
		commit, err = s.submit()
	}
	if commit == nil {
		return err
	}
	if summary.Start, summary.Attempts = commit.Start, summary.Attempts+commit.Reruns; commit.Wrote {
		summary.Commit, summary.OnlyName = commit.Timestamp, commit.OnlyName
	}
	return err
}

// replayableRequest is checked as the transaction's level says, and brings along what a replay will read.
func (s *session) replayableRequest(program []byte) {
	request := s.request(s.opts.Isolation, program)
	request.Start = s.at
	if s.opts.Isolation == Serializable {
		return
	}
	// An amended attempt takes a new start, which only reads that are all checked can follow.
	for i := range request.Accesses {
		request.Accesses[i].Recipe = nil
	}
	for i := range s.rows {
		if r := &s.rows[i]; r.read && r.op == 0 && !r.guarded && !r.peeked {
			request.Accesses = append(request.Accesses, adjudicator.Access{Key: r.Key, Seen: true, Old: r.Value, Unchecked: true})
		}
	}
}
