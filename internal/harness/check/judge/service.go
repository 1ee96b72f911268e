package judge

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// answerLimit is the contract's 10 s, and a little for the answer to reach a busy checker.
	answerLimit = 10*time.Second + 250*time.Millisecond
	// doorLimit is how long a refusal "at the door" may take. A later one is a request that starved.
	doorLimit = 2 * time.Second
	// fenceLimit is how soon a node with a wrong clock must stop taking commits.
	fenceLimit = 2 * time.Second
	// attemptLimit is the attempt by which a client that keeps its place in line must win.
	attemptLimit = 5
	// handBackWindow is how long after a fault the return of the best placement, itself a
	// fail-over, may still abort an interactive transaction.
	handBackWindow = 30 * time.Second
)

// during reports whether a fault that matches overlaps the span.
func (j *judge) during(begin, end history.Time, matches func(*history.Fault) bool) bool {
	for i := range j.h.Faults {
		if f := &j.h.Faults[i]; f.Overlaps(begin, end) && matches(f) {
			return true
		}
	}
	return false
}

func (j *judge) excused(t *history.Txn) bool {
	return j.during(t.Begin, t.End, func(f *history.Fault) bool { return slices.Contains(f.Excused, t.Node) })
}

func anyFault(*history.Fault) bool { return true }

// checkAnswers judges each answer by itself: whether that error was allowed there and then, and in time.
func (j *judge) checkAnswers() {
	for t := range j.txns {
		if t.Slowest > answerLimit && !j.during(t.Begin, t.End, func(f *history.Fault) bool { return slices.Contains(f.Frozen, t.Node) }) {
			j.brokeBySlowness(history.AnswerTime, "%v waited %s for one answer", t, history.Format(t.Slowest))
		}
		if t.Code == "" || t.Invited {
			continue
		}
		switch t.Code {
		case "53000":
			if t.Slowest > doorLimit && !j.excused(t) {
				j.brokeBySlowness(history.Door, "%v was not refused at the door: it waited %s to be told %q", t, history.Format(t.Slowest), t.Message)
			}
		case "40001":
			j.checkConflict(t)
		case "55P03":
			j.checkLockTimeout(t)
		case "57P03", "40003", history.Broken, history.NoAnswer:
			j.checkUnavailable(t)
		default:
			j.broke(history.Errors, "%v was told %q", t, t.Message)
		}
	}
}

func (j *judge) checkConflict(t *history.Txn) {
	switch {
	case t.Form != history.Interactive:
		j.broke(history.Conflicts, "%v was one message, but was told %q", t, t.Message)
	case !t.MayConflict && !j.during(t.Begin-handBackWindow, t.End, anyFault):
		j.brokeBySlowness(history.Conflicts, "%v only read, and met no fail-over, but was told %q", t, t.Message)
	case t.Attempt >= attemptLimit && !j.during(t.Begin-attemptLimit*time.Second, t.End, anyFault):
		j.brokeBySlowness(history.PlaceInLine, "%v lost on attempt %d: %q", t, t.Attempt, t.Message)
	}
}

func (j *judge) checkUnavailable(t *history.Txn) {
	says := func(why string) bool { return strings.Contains(t.Message, why) }
	switch {
	case t.Code == "57P03" && !says("cut off") && !says("clock") && !says("catching up"):
		j.broke(history.Errors, "%v was told %q, which says none of cut off, clock and catching up", t, t.Message)
	case j.excused(t):
	case t.Code == "57P03" && says("clock"):
		j.brokeBySlowness(history.Fencing, "%v was told %q, though that clock was within the bound", t, t.Message)
	default:
		j.brokeBySlowness(history.Errors, "%v was told %q, though its node was up and in touch with a majority", t, t.Message)
	}
}

// checkRefusals looks for answers from nodes that had to refuse.
func (j *judge) checkRefusals() {
	for _, f := range j.h.Faults {
		if len(f.Isolated) == 0 && len(f.Fenced) == 0 {
			continue
		}
		for t := range j.txns {
			if t.Begin < f.Applied || t.End > f.Lifted {
				continue
			}
			committed := t.Result == history.OK && len(t.Writes) > 0
			if (committed || len(t.Reads) > 0 && t.Level != history.Stale) && slices.Contains(f.Isolated, t.Node) {
				j.broke(history.CutOff, "%v was served, though its node had been cut off since %s", t, history.Format(f.Applied))
			}
			if committed && t.Begin > f.Applied+fenceLimit && slices.Contains(f.Fenced, t.Node) {
				j.broke(history.Fencing, "%v committed, though its node's clock had been wrong since %s", t, history.Format(f.Applied))
			}
		}
	}
}

// checkProgress fails a run in which little committed, since a database that refuses everything
// breaks no other promise. Probes do not count: they meet no conflicts.
func (j *judge) checkProgress() {
	bySite, byForm := map[string]int{}, map[history.Form]int{}
	for t := range j.txns {
		commits := 0
		if t.Result == history.OK && len(t.Writes) > 0 {
			commits = 1
		}
		j.verdict.Commits += commits
		byForm[t.Form] += commits
		if t.Form != history.Probe {
			bySite[t.Site] += commits
		}
	}
	for site, commits := range bySite {
		if least := int(j.h.Duration / time.Second); commits < least {
			j.broke(history.Progress, "the clients of %s committed %d times in %d s, less than once a second", site, commits, least)
		}
	}
	for _, form := range []history.Form{history.Interactive, history.Statement, history.Function, history.Script, history.Pipeline} {
		if byForm[form] == 0 {
			j.broke(history.Progress, "no %s transaction committed", form)
		}
	}
}
