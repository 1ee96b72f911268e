package main

const inAForcedLab = "--shortcuts forced --faults none"

// These lie in the commit path's shortcuts. Random seeds must catch each, but for those of pgwire, which only a lab runs.
func init() {
	bugs = append(bugs, []bug{
		{"pattern-fits-any-statement", []edit{
			{"server/pgwire/pattern.go", "!bytes.HasPrefix(whole[headerLen:], want.names)", "len(want.names) == 0"},
		}, inAForcedLab},
		{"loop-serves-a-request-twice", []edit{
			{"server/pgwire/visit.go", "c.taken += c.loan.requestBytes", "if time.Now().UnixMicro()%64 != 0 { c.taken += c.loan.requestBytes }"},
		}, inAForcedLab},

		{name: "batch-answers-the-wrong-client", edits: []edit{
			{"txn/batch.go", "b.settled, b.delivering[:0], false", "b.settled, b.delivering[:0], false; b.swapAnswers()"},
			{"txn/batch.go", "// batch implements Batch.", `func (b *batch) swapAnswers() {
				if len(b.delivering) > 1 {
					if x, y := b.delivering[0].session, b.delivering[1].session; x.template == y.template && x.submitting.commit != nil && y.submitting.commit != nil {
						x.submitting.commit.Answer, y.submitting.commit.Answer = y.submitting.commit.Answer, x.submitting.commit.Answer
					}
				}
			}`},
		}},
		{name: "batch-shares-its-arguments", edits: []edit{
			{"txn/batch.go", `append(BeginArguments(poison.Reuse(s.programBuffer), ""), c.Arguments...)`,
				`append(BeginArguments(b.shared[:0], ""), c.Arguments...); b.shared, _ = s.programBuffer, poison.On()`},
			{"txn/batch.go", "type batch struct {", "type batch struct { shared []byte;"},
		}},
		{name: "batch-keeps-only-the-last-answer", edits: []edit{
			{"txn/batch.go", "append(b.settled, c), true", "append(b.settled[:0], c), true"},
		}},
		{name: "call-leaves-its-name-behind", edits: []edit{
			{"txn/call.go", "poison.Reuse(r.programBuffer), r.opts.Name)", `poison.Reuse(r.programBuffer), "")`},
		}},

		{name: "answer-is-logged-in-the-clear", edits: []edit{
			{"adjudicator/decide.go", "t.answerKeys.encrypt(c)", ""},
		}},
		{name: "call-that-is-sent-ahead-has-no-key", edits: []edit{
			{"txn/standby.go", "m.AnswerKey = g.answers.key", ""},
		}},
		{name: "row-that-is-not-brought-counts-as-absent", edits: []edit{
			{"txn/brought.go", "a.Seen, a.Old = false, nil", "a.Old = nil"},
		}},
		{name: "span-that-is-not-brought-counts-as-empty", edits: []edit{
			{"txn/brought.go", "\tmakeBare(span)", "span.Rows = nil"},
		}},

		{name: "delta-is-applied-to-the-old-row", edits: []edit{
			{"adjudicator/commutative.go", "a.was, write.Value, item.value)", "a.was, write.Value, a.was)"},
		}},
		{name: "any-change-of-a-row-commutes", edits: []edit{
			{"adjudicator/commutative.go", "case item.commutative && row.Value != nil:", "case len(x.deltas) > 0 && row.Value != nil:"},
		}},

		{name: "get-misses-the-gathered-writes", edits: []edit{
			{"storage/store/memtable.go", "(recent.Row, bool) {\n\tm.settle()", "(recent.Row, bool) {"},
		}},
		{name: "scan-misses-the-gathered-writes", edits: []edit{
			{"storage/store/memtable.go", "[]recent.Row {\n\tm.settle()", "[]recent.Row {"},
		}},

		{name: "heir-skips-the-entries-that-it-is-given", edits: []edit{
			{"adjudicator/heir.go", "r.applyEntries(m.Entries, m.Through)", "r.applyEntries(m.Entries[:min(len(m.Entries), 2)], m.Through)"},
		}},
		{name: "heir-takes-a-fetched-row-for-the-newest", edits: []edit{
			{"adjudicator/heir.go", "r.Fill(row.Key, row.Value, read.At)", "r.Fill(row.Key, row.Value, r.Through())"},
		}},
	}...)
}
