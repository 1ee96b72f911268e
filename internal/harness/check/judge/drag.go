package judge

import (
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// dragLimit is how far timestamps may gain on the checker's clock during one fault. Healthy
	// clocks and the time that an answer takes account for a fraction of it.
	dragLimit = time.Second
	// dragWindow is the calm on either side of an episode, in which the gain is measured too.
	dragWindow = 3 * time.Second
)

// checkDrag looks for a minority of wrong clocks that took the cluster's timestamps along. It
// compares with the time just before, since an earlier fault of all clocks may have left them ahead.
func (j *judge) checkDrag() {
	for _, f := range j.h.Faults {
		if len(f.Fenced) == 0 {
			continue
		}
		before := j.furthestAhead(f.Begin-dragWindow, f.Begin)
		after := j.furthestAhead(f.Begin, min(f.Recovered, history.Never-dragWindow)+dragWindow)
		if before != nil && after != nil && lead(after)-lead(before) > dragLimit {
			j.broke(history.Drag, "%v has a timestamp that gained %s on real time, after %q",
				after, history.Format(lead(after)-lead(before)), f.Commands)
		}
	}
}

// furthestAhead returns the commit acknowledged within the span that has the greatest lead, or nil.
func (j *judge) furthestAhead(begin, end history.Time) (furthest *history.Txn) {
	for t := range j.txns {
		if t.CommitTS != 0 && begin <= t.End && t.End < end && (furthest == nil || lead(t) > lead(furthest)) {
			furthest = t
		}
	}
	return furthest
}

// lead is how far t's timestamp is ahead of the checker's clock, plus a constant.
func lead(t *history.Txn) time.Duration { return time.Duration(t.CommitTS) - t.End }
