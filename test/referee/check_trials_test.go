package main

import "testing"

// trial tells of a deed of trialLoads.
func (s *story) trial(label, what, f string, start, end int64, saw ...int64) *Op {
	op := s.deed(label, what, call("east-1", start, end), Step{F: f, K: trialKey}, saw...)
	op.Trial = new(Trial)
	return op
}

var reportWays = []string{"groups", "view", "cursor", "copy", "writer"}

func goodTrials() *story {
	s := &story{History: History{Meta: &Meta{Later: trialLoads}}, op: map[string]*Op{}}
	rival := s.trial("rival", "skew/simple ok", "write", 2, 5)
	rival.Trial.Texts = []string{"1"}
	*s.trial("reader", "skew/interactive ok", "outlast", 0, 100).Trial = Trial{Rival: rival.ID, Texts: []string{"1", "1"}, Apart: true}

	holder := s.trial("holder", "wait/interactive ok", "hold", 0, 1000)
	holder.Trial.Rival = s.trial("patient", "wait/simple ok", "patient", 5, 1100, holder.ID).ID
	s.trial("holder2", "wait/interactive ok", "hold", 0, 1000).Trial.Rival = s.trial("nowait", "wait/simple fail 55P03", "nowait", 5, 100).ID

	s.trial("cancelled", "cancel/simple fail 57014", "cancel", 0, 1600).Trial.Due = waitLimit
	s.trial("spared", "cancel/simple ok", "late", 0, 400)

	s.trial("locker", "tablelock/interactive ok", "hold", 0, 1000).CommitTS = 900
	s.trial("intruder", "tablelock/simple ok", "write", 5, 1200).CommitTS = 1100

	s.trial("rule", "rule/simple ok", "add", 0, 100)
	s.trial("ruled", "rule/simple ok", "read", 200, 300, 1, 0)

	release := s.trial("release", "version/simple ok", "release", 10, 100)
	s.trial("user", "version/simple ok", "read", 200, 300, release.ID, release.ID)

	s.trial("transfer", "report/simple ok", "transfer", 0, 100)
	s.trial("refresh", "report/simple ok", "refresh", 200, 300)
	for _, way := range reportWays {
		s.trial(way, "report/simple ok", "read", 400, 500, fundRows, 0, 2).Steps[0].V = way
	}

	s.trial("named", "name/simple ok", "write", 0, 100).CommitTS = 50
	s.Outcomes = []*Outcome{{Name: "named", Committed: true, CommitTS: 50}}

	s.trial("set", "setval/interactive fail", "set", 0, 100, 1000)
	s.trial("draw", "setval/simple ok", "draw", 200, 300, 1001)
	s.trial("draw2", "setval/simple ok", "draw", 200, 300, 1021)

	visit := s.trial("visit", "guard/function ok", "visit", 2, 5)
	s.trial("follower", "guard/interactive ok", "follow", 0, 100, visit.ID).Trial.Rival = visit.ID
	s.trial("crosser", "deadlock/interactive ok", "cross", 0, 900)
	s.trial("first", "quiet/simple ok", "draw", 0, 100, 1)
	s.trial("second", "quiet/simple ok", "draw", 200, 300, 2)
	renamed := s.trial("renamed", "rename/simple ok", "rename", 0, 100)
	s.trial("feed", "rename/simple ok", "read", 200, 300, renamed.ID).Trial.Rival = renamed.ID

	s.trial("plodder", "plod/interactive ok", "slow", 0, 2000, 1).Attempt = slowTries
	s.trial("dasher", "plod/simple ok", "quick", 100000, 100100, 2)
	s.trial("", "tally/interactive ok", "add", 0, 100, 1)
	s.trial("loader", "tally/interactive ok", "load", 0, 200, 2)
	s.trial("", "tally/interactive fail 40001", "load", 0, 200, 2)
	s.trial("berthed", "berth/simple ok", "read", 200, 300, 1).Trial.Rival = s.trial("giver", "berth/simple ok", "give", 0, 100).ID
	published := s.trial("published", "mirror/simple ok", "write", 0, 100)
	published.CommitTS, published.Trial.Texts = 50, []string{"[[1 2 4]]"}
	s.trial("subscriber", "mirror/simple ok", "read", 200, 300, 50).Trial.Texts = []string{"[[1 2 4]]"}
	s.trial("refused", "berth/simple fail 53000", "give", 0, 100)

	s.Huge = 1e7
	s.trial("huge", "huge/interactive ok", "write", 0, 9000)
	s.trial("count", "huge/simple ok", "read", 9100, 9900, s.Huge)
	s.add("canary", "canary/statement ok", call("east-1", 100, 200), push(1, "a,"))

	s.Faults = []*Fault{{Start: 50000 * ms, Held: 50000 * ms, Release: 60000 * ms, Settled: 61000 * ms, Isolated: []string{"west-1"}}}
	s.Glances = []*Glance{{call("east-1", 0, 10), 1, true}, {call("east-1", 500, 510), 1, true}, {call("east-1", 55000, 55010), 2, false}}
	return s
}

func judgeTrials(s *story) map[string][]string {
	c := &checker{History: &s.History, counts: map[string]int{}, examples: map[string][]string{}}
	of, got := map[string][]*Op{}, receipts{}
	for _, op := range s.Deeds {
		if of[op.Load] = append(of[op.Load], op); op.wrote() {
			got[op.ID] = [3]int64{}
		}
		c.checkCall(op.Call, op, c.trialExpects(op))
	}
	c.checkTrials(of, got)
	c.checkGlances()
	c.checkCalmWaits()
	c.checkDoor()
	return c.examples
}

func TestGoodTrialsPass(t *testing.T) {
	if found := judgeTrials(goodTrials()); len(found) > 0 {
		t.Error(found)
	}
}

func TestTrialChecksFire(t *testing.T) {
	spoilers := map[string]func(*story){
		"snapshot-moved":    func(s *story) { s.op["reader"].Trial.Texts[1] = "2" },
		"conflict-missed":   func(s *story) { s.op["rival"].Trial.Texts[0] = "2" },
		"needless-conflict": func(s *story) { s.op["reader"].Status, s.op["reader"].Code = failed, "40001" },
		"lock-stale":        func(s *story) { s.op["patient"].Saw[0] = 0 },
		"wait-wrong":        func(s *story) { s.op["nowait"].End = 3000 * ms },
		"not-stopped":       func(s *story) { s.op["cancelled"].End = 5000 * ms },
		"cancel-strayed":    func(s *story) { s.trial("", "cancel/simple fail 57014", "late", 0, 10) },
		"table-lock-passed": func(s *story) { s.op["intruder"].CommitTS = 800 },
		"constraint-false":  func(s *story) { s.op["ruled"].Saw[1] = 1 },
		"schema-torn":       func(s *story) { s.op["user"].Saw[1] = 0 },
		"schema-stale":      func(s *story) { s.op["user"].Saw = []int64{0, 0} },
		"writer-stopped":    func(s *story) { s.op["transfer"].Wait = 4000 * ms },
		"name-taken":        func(s *story) { s.Outcomes[0].CommitTS = 40 },
		"setval-ignored":    func(s *story) { s.op["draw"].Saw[0] = 7 },
		"number-repeated":   func(s *story) { s.op["draw2"].Saw[0] = 1001 },
		"needless-failover": func(s *story) { s.Glances[1].Epoch = 2 },
		"status-false":      func(s *story) { s.Glances[2].Healthy = true },
		"guard-blind":       func(s *story) { s.op["follower"].Saw[0] = 0 },
		"deadlock-unseen":   func(s *story) { s.op["crosser"].Wait = 9000 * ms },
		"number-skipped":    func(s *story) { s.op["second"].Saw[0] = 3 },
		"sequence-conflict": func(s *story) { s.trial("", "order/interactive fail 40001", "free", 0, 10) },
		"feed-renamed":      func(s *story) { s.op["feed"].Saw[0]++ },
		"huge-refused":      func(s *story) { s.op["huge"].Status, s.op["count"].Saw[0] = failed, 0 },
		"torn-commit":       func(s *story) { s.op["count"].Saw[0]-- },
		"held-up":           func(s *story) { s.op["canary"].Wait = 2500 * ms },
		"error-code":        func(s *story) { s.trial("", "tablelock/simple fail 55P03", "write", 0, 10) },
		"too-little":        func(s *story) { s.op["rule"].Status = failed },

		"lost-update":        func(s *story) { s.op["dasher"].Saw[0] = 1 },
		"slow-starved":       func(s *story) { s.op["plodder"].Status, s.op["plodder"].Code = failed, "40001" },
		"locking-read-stale": func(s *story) { s.op["berthed"].Saw[0] = 0 },
		"mirror-misfit":      func(s *story) { s.op["subscriber"].Trial.Misfit = "a duplicate" },
		"mirror-differs":     func(s *story) { s.op["subscriber"].Saw, s.op["subscriber"].Trial.Texts = nil, nil },
		"refused-late":       func(s *story) { s.op["refused"].Wait = 4000 * ms },
		"slow-hogs": func(s *story) {
			for at := int64(101000); at < 170000; at += 5000 {
				s.trial("", "plod/simple ok", "quick", at, at+4000).Wait = 4000 * ms
			}
		},
	}
	for _, way := range reportWays {
		spoilers["torn-"+way] = func(s *story) { s.op[way].Saw[1] = 5 }
		spoilers["untimely-"+way] = func(s *story) { s.op[way].Saw[2] = 0 }
	}
	for kind, spoil := range spoilers {
		s := goodTrials()
		spoil(s)
		if found := judgeTrials(s); len(found) != 1 || found[kind] == nil {
			t.Errorf("want only %s, got %v", kind, found)
		}
	}
}

func TestTalliesAreJudged(t *testing.T) {
	for kind, spoil := range map[string]func(*story){
		"lost-update":    func(s *story) { s.op["loader"].Saw[0] = 1 },
		"needless-40001": func(s *story) { s.trial("", "tally/interactive fail 40001", "add", 0, 100) },
	} {
		s := goodTrials()
		spoil(s)
		if found := judgeTrials(s); len(found) != 1 || found[kind] == nil {
			t.Errorf("want only %s, got %v", kind, found)
		}
	}
}
