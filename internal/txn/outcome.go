package txn

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/storage/commitlog"
)

// outcome says what has come of one step of a transaction on its way to being decided, and so what the next step is.
type outcome struct {
	kind outcomeKind
	// floor, for due, is the snapshot up to which the request must first be checked again, or 0.
	floor clock.Timestamp
	// commit goes with decided. It is nil if the attempt needed no adjudicator.
	commit *commitlog.Commit
	// err goes with failed and lockTimedOut.
	err error
}

type outcomeKind uint8

const (
	// decided and failed end the transaction.
	decided outcomeKind = iota
	failed

	// ready says that an attempt has filled in the session's request, and due that this is to be sent, or sent again.
	ready
	due

	// The rest end an attempt, and leave it to the kind of transaction whether there is another.

	// conflicted says that the attempt has lost, and that its place in line is noted.
	conflicted
	// void says that it was not decided, and is cheaper to make again than to check again.
	void
	// waitedForLock is void, for one that has grown old behind another client's lock. lockTimedOut says that it may wait no longer.
	waitedForLock
	lockTimedOut
	// needsFresh says that it must be made on a fresh snapshot.
	needsFresh
)

func failure(err error) outcome { return outcome{kind: failed, err: err} }

// outcomeOf classifies the error with which a Tx has ended an attempt.
func outcomeOf(err error) outcome {
	switch err {
	case errNeedFresh:
		return outcome{kind: needsFresh}
	case errConflict:
		return outcome{kind: conflicted}
	}
	return failure(err)
}

// decide is the gateway's one loop. It takes a transaction from the outcome of its first attempt to its end. again is
// called whenever an attempt has ended undecided, and either makes another or gives up.
func (s *session) decide(o outcome, again func(outcome) outcome) outcome {
	for {
		switch o.kind {
		case decided, failed:
			return o
		case ready, due:
			if o = s.submit(o); o.kind != due {
				s.endSubmission(o)
			}
		default:
			o = again(o)
		}
	}
}

// answerOf returns the answer that counts: a rerun's, or that of the last attempt which was made here.
func answerOf(commit *commitlog.Commit, attempted []byte) []byte {
	if commit != nil && commit.Reruns > 0 && !commit.Commuted {
		return commit.Answer
	}
	return attempted
}

// note adds a commit, if there was one, to the summary of its transaction.
func (summary *Summary) note(commit *commitlog.Commit) {
	if commit == nil {
		return
	}
	if summary.Start, summary.Attempts = commit.Start, summary.Attempts+commit.Reruns; commit.Wrote {
		summary.Commit, summary.OnlyName = commit.Timestamp, commit.OnlyName
	}
}
