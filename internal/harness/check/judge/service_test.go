package judge

import (
	"testing"
	"time"

	"tidewater/internal/harness/check/history"
)

func TestAnswers(t *testing.T) {
	east := []string{"east-1"}
	told := func(at int, code, message string) func(*sketch) {
		return func(s *sketch) {
			s.fault(100, 200)
			s.txn(at, at+10).told(code, message)
		}
	}
	loses := func(attempt int) func(*sketch) {
		return func(s *sketch) {
			s.txn(0, 10).as(history.Interactive).tries(x).told("40001", "").with(func(t *history.Txn) { t.Attempt = attempt })
		}
	}
	judgeStories(t, []story{
		{name: "a refusal during a fault", tell: told(150, "57P03", "east-1 is cut off")},
		{name: "a refusal after it", tell: told(300, "57P03", "east-1 is cut off"), broken: history.Errors, says: "was up"},
		{name: "a refusal with no reason", tell: told(150, "57P03", "no"), broken: history.Errors, says: "says none"},
		{name: "an error outside the contract", tell: told(150, "XX000", "oops"), broken: history.Errors, says: "oops"},
		{name: "a survivor's client is left in doubt", tell: told(150, "40003", ""), broken: history.Errors, says: "was up",
			spoil: func(h *history.History) { h.Faults[0].Excused = []string{"west-1"} }},
		{name: "overload, at the door", tell: told(300, "53000", "")},
		{name: "overload, after a long wait", broken: history.Door, says: "not refused at the door", tell: func(s *sketch) {
			s.txn(0, 8000).tries(x).told("53000", "")
		}},
		{name: "a healthy clock is fenced", tell: told(300, "57P03", "its clock is off"), broken: history.Fencing},
		{name: "one message gets 40001", tell: told(150, "40001", ""), broken: history.Conflicts, says: "one message"},
		{name: "a reader gets 40001", broken: history.Conflicts, says: "only read", tell: func(s *sketch) {
			s.txn(0, 10).as(history.Interactive).saw(x).told("40001", "")
		}},
		{name: "the fourth attempt may lose", tell: loses(4)},
		{name: "the fifth may not", tell: loses(5), broken: history.PlaceInLine},
		{name: "a late answer", broken: history.AnswerTime, tell: func(s *sketch) {
			s.fault(0, 20000)
			s.txn(0, 11000).told("57P03", "cut off")
		}},
		{name: "a late answer from a paused node", tell: func(s *sketch) {
			s.fault(0, 20000).Frozen = east
			s.txn(0, 11000).told("57P03", "cut off")
		}},
		{name: "a commit while cut off", broken: history.CutOff, tell: func(s *sketch) {
			s.fault(0, 100).Isolated = east
			s.txn(10, 20).commits(x)
		}},
		{name: "a fresh read while cut off", broken: history.CutOff, tell: func(s *sketch) {
			s.fault(0, 100).Isolated = east
			s.txn(10, 20).saw(x)
		}},
		{name: "a stale read while cut off, and a commit once healed", tell: func(s *sketch) {
			s.fault(0, 100).Isolated = east
			s.txn(10, 20).at(history.Stale).saw(x)
			s.txn(10, 120).commits(x)
		}},
		{name: "a wrong clock has 2 s", tell: func(s *sketch) {
			s.fault(0, 5000).Fenced = east
			s.txn(1900, 2100).commits(x)
		}},
		{name: "and no more", broken: history.Fencing, tell: func(s *sketch) {
			s.fault(0, 5000).Fenced = east
			s.txn(2100, 2200).commits(x)
		}},
	})
}

func TestLiveness(t *testing.T) {
	// Neither probe is slow, but together they are one wait of 2.5 s.
	probes := func(excused ...string) func(*sketch) {
		return func(s *sketch) {
			f := s.fault(0, 5000)
			f.PauseLimit, f.Excused = 2*time.Second, excused
			s.txn(0, 1200).as(history.Probe).tries(x).told("53000", "")
			s.txn(1300, 2500).as(history.Probe).commits(x)
		}
	}
	during := func(excused string, tell func(*sketch)) func(*sketch) {
		return func(s *sketch) {
			f := s.fault(0, 5000)
			f.PauseLimit, f.Excused = 2*time.Second, []string{excused}
			tell(s)
		}
	}
	contends := func(s *sketch) { s.txn(0, 2500).commits(x) }
	locksAfter := func(held int) func(*sketch) {
		return func(s *sketch) {
			s.txn(0, held).locks(history.Waits, 1, 0)
			s.txn(100, 3000).locks(history.Waits, 1, 1).as(history.Statement).with(func(t *history.Txn) { t.Lock.Answered = t.End })
		}
	}
	loadWaits := func(w history.LoadWait) func(*history.History) {
		return func(h *history.History) { h.Load = []history.LoadWait{w} }
	}
	late := history.LoadWait{Nodes: []string{"east-1"}, End: 2500 * time.Millisecond}
	failed := history.LoadWait{Nodes: []string{"east-1", "east-2"}, End: time.Second, Failed: true}
	nothing := func(*sketch) {}
	judgeStories(t, []story{
		{name: "a long pause", tell: probes("west-1"), broken: history.Pause, says: "2.500s"},
		{name: "a long pause at the node that was lost", tell: probes("east-1")},
		{name: "a contended request waits", tell: during("west-1", contends), broken: history.Pause, says: "contended"},
		{name: "or does so at the node that was lost", tell: during("east-1", contends)},
		{name: "a one-message lock waits for a holder", tell: during("west-1", locksAfter(2800))},
		{name: "or for long after that has ended", tell: during("west-1", locksAfter(500)), broken: history.Pause, says: "2.500s"},
		{name: "the load waits", tell: during("west-1", nothing), spoil: loadWaits(late), broken: history.Pause, says: "the load"},
		{name: "or does so at the node that was lost", tell: during("east-1", nothing), spoil: loadWaits(late)},
		{name: "the load fails at a site that is partly up", tell: during("east-1", nothing), spoil: loadWaits(failed), broken: history.Pause, says: "never"},
		{name: "little committed", tell: nothing, broken: history.Progress, says: "less than once a second",
			spoil: func(h *history.History) { h.Duration = time.Minute }},
		{name: "one form never committed", tell: nothing, broken: history.Progress, says: "no interactive",
			spoil: func(h *history.History) { h.Txns[0].Form = history.Script }},
		{name: "no final rows", tell: nothing, broken: history.Recovery, spoil: func(h *history.History) { h.Final = nil }},
		{name: "the time runs back", tell: nothing, spoil: clockFalls(900, 1100), broken: history.SequenceOrder},
		{name: "or does so as wrong clocks are set right", tell: nothing, spoil: clockFalls(900, 1100, wrongClocks)},
		{name: "or between two entries after that", tell: nothing, spoil: clockFalls(1001, 1100, wrongClocks), broken: history.SequenceOrder},
		{name: "or while only some clocks are wrong", tell: nothing, broken: history.SequenceOrder,
			spoil: clockFalls(900, 1100, history.Fault{BadClocks: true, Recovered: time.Second})},
		{name: "what a client noticed by itself", tell: nothing, broken: history.SchemaChanges,
			spoil: func(h *history.History) { h.Noticed = []history.Violation{{Promise: history.SchemaChanges}} }},
	})
}

var wrongClocks = history.Fault{BadClocks: true, AllClocksBad: true, Recovered: time.Second}

// clockFalls takes its times in milliseconds.
func clockFalls(begin, end history.Time, faults ...history.Fault) func(*history.History) {
	return func(h *history.History) {
		h.Faults, h.ClockFalls = faults, []history.ClockFall{{Begin: begin * time.Millisecond, End: end * time.Millisecond}}
	}
}
