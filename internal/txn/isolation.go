package txn

// A one-message transaction's first attempt runs on whatever snapshot its site has, which need not be fresh. Its answer may
// count only if that snapshot was fresh, or if an adjudicator finds that all its reads still hold. This file decides which.

// attemptFacts is all that the decision rests on.
type attemptFacts struct {
	isolation Isolation
	// fresh says that the snapshot has every commit from before the transaction began.
	fresh bool
	// writes says that the attempt is to commit writes, its name included, and scans that it has read a span.
	writes, scans bool
	// rerunnable says that it is small enough to be run again beside an adjudicator, and lostBefore that an earlier one was sent back.
	rerunnable, lostBefore bool
	// missedHolder says that it has been given a lock since its snapshot, which another has had meanwhile.
	missedHolder bool
}

// checkRule says what makes an attempt's answer count.
type checkRule uint8

const (
	// answerAtOnce needs no adjudicator.
	answerAtOnce checkRule = iota
	// retryFresh makes the attempt again on a fresh snapshot.
	retryFresh
	// checkAndRerun has every read checked, and the transaction run again beside the adjudicator if one has changed.
	checkAndRerun
	// checkAllReads has every read checked.
	checkAllReads
	// checkAsSnapshot has only the writes and the guarded reads checked, from the attempt's own snapshot.
	checkAsSnapshot
)

func (f attemptFacts) rule() checkRule {
	switch {
	case !f.writes && f.missedHolder:
		// Its snapshot may be fresh, but was taken before it had the lock.
		return checkAllReads
	case !f.writes && f.fresh:
		return answerAtOnce
	case !f.writes && (!f.rerunnable || f.lostBefore):
		// An error that rests on the whole schema could be sent back by every change of it.
		return retryFresh
	case f.rerunnable:
		return checkAndRerun
	case f.isolation == Serializable:
		return checkAllReads
	case f.fresh:
		return checkAsSnapshot
	case f.scans:
		// A round trip for a fresh snapshot is cheaper than having its scans checked.
		return retryFresh
	}
	return checkAllReads
}
