package judge

import "tidewater/internal/harness/check/history"

// checkNames holds tidewater.outcome to what really committed. An answer of true is the
// acknowledgement given again, so it also counts as one for every later check.
func (j *judge) checkNames() {
	j.named = map[string]*history.Txn{}
	firstUse := map[string]*history.Txn{}
	for t := range j.txns {
		if t.Name == "" {
			continue
		}
		if firstUse[t.Name] == nil {
			firstUse[t.Name] = t
		}
		if j.fates[t.ID].appends == 0 && t.Result != history.OK {
			continue
		}
		if first := j.named[t.Name]; first != nil {
			j.broke(history.Names, "the name %q committed twice: %v and %v", t.Name, first, t)
		}
		j.named[t.Name] = t
	}

	for _, answer := range j.h.Outcomes {
		t, at := j.named[answer.Name], history.Format(answer.End)
		switch {
		case answer.Committed && t == nil:
			j.broke(history.Names, "at %s, %s said that %q committed, but the final rows lack %v", at, answer.Node, answer.Name, firstUse[answer.Name])
		case !answer.Committed && t != nil:
			j.broke(history.Names, "at %s, %s said that %q did not commit, but %v did", at, answer.Node, answer.Name, t)
		case answer.Committed:
			j.fates[t.ID].acked = min(j.fates[t.ID].acked, answer.End)
		}
	}
}

func (j *judge) checkOutcomeTimestamps() {
	for _, answer := range j.h.Outcomes {
		if t := j.named[answer.Name]; t != nil && answer.Committed {
			if c := j.fates[t.ID].commit; c != nil && c.TS != answer.CommitTS {
				j.broke(history.Names, "%s said that %q committed at %d, and the changes say %d", answer.Node, answer.Name, answer.CommitTS, c.TS)
			}
		}
	}
}
