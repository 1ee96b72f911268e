package txn

import "testing"

func TestRuleOfAnAttempt(t *testing.T) {
	const rr = RepeatableRead
	for name, c := range map[string]struct {
		attemptFacts
		want checkRule
	}{
		"a fare":                              {attemptFacts{writes: true, rerunnable: true}, checkAndRerun},
		"a fare at REPEATABLE READ":           {attemptFacts{isolation: rr, writes: true, rerunnable: true, fresh: true}, checkAndRerun},
		"a fare that was sent back":           {attemptFacts{writes: true, rerunnable: true, lostBefore: true}, checkAndRerun},
		"a declined fare":                     {attemptFacts{rerunnable: true}, checkAndRerun},
		"a declined fare that was sent back":  {attemptFacts{rerunnable: true, lostBefore: true}, retryFresh},
		"a declined fare on a fresh snapshot": {attemptFacts{rerunnable: true, fresh: true}, answerAtOnce},
		"a large read":                        {attemptFacts{scans: true}, retryFresh},
		"a large write":                       {attemptFacts{writes: true, scans: true}, checkAllReads},
		"a large write on a fresh snapshot":   {attemptFacts{writes: true, scans: true, fresh: true}, checkAllReads},
		"snapshot isolation, by keys":         {attemptFacts{isolation: rr, writes: true}, checkAllReads},
		"snapshot isolation, with scans":      {attemptFacts{isolation: rr, writes: true, scans: true}, retryFresh},
		"snapshot isolation, fresh":           {attemptFacts{isolation: rr, writes: true, scans: true, fresh: true}, checkAsSnapshot},
	} {
		if got := c.rule(); got != c.want {
			t.Errorf("%s gets rule %d, and not %d", name, got, c.want)
		}
	}
}

func TestNoRuleLeavesAStaleReadUnchecked(t *testing.T) {
	for bits := range 1 << 7 {
		is := func(bit int) bool { return bits>>bit&1 == 1 }
		f := attemptFacts{Isolation(bits & 1), is(1), is(2), is(3), is(4), is(5), is(6)}
		safe := map[checkRule]bool{
			answerAtOnce:    f.fresh && !f.writes && !f.missedHolder,
			retryFresh:      !f.fresh, // or it would be tried for ever
			checkAndRerun:   f.rerunnable,
			checkAllReads:   true,
			checkAsSnapshot: f.fresh && f.isolation == RepeatableRead,
		}
		if !safe[f.rule()] {
			t.Errorf("%+v gets rule %d", f, f.rule())
		}
	}
}
