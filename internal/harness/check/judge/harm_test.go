package judge

import (
	"testing"

	"tidewater/internal/harness/check/history"
)

func TestHarm(t *testing.T) {
	// Of a hundred requests, the first few are spoiled.
	hundred := func(few, wait int, code string) func(*sketch) {
		return func(s *sketch) {
			for i := range 100 {
				if i >= few {
					s.txn(1000+i, 1100+i)
				} else if d := s.txn(1000+i, 1000+i+wait); code != "" {
					d.told(code, "")
				}
			}
		}
	}
	under := func(a history.Attack) func(*history.History) {
		a.Name, a.Begin, a.End = "it", ms(1000), ms(5000)
		return func(h *history.History) { h.Attacks = append(h.Attacks, a) }
	}
	calm, refused := hundred(0, 0, ""), map[string]int{"54000": 1}
	judgeStories(t, []story{
		{name: "one slow request", tell: hundred(1, 900, ""), spoil: under(history.Attack{})},
		{name: "two", tell: hundred(2, 300, ""), spoil: under(history.Attack{}), broken: history.NoHarm, says: "p99 was 0.300s"},
		{name: "a slow writer among quick readers", spoil: under(history.Attack{}), broken: history.NoHarm, says: "on hot rows", tell: func(s *sketch) {
			calm(s)
			s.txn(2000, 2400).commits(x)
		}},
		{name: "a writer that is stalled with an honest rival", spoil: under(history.Attack{}), broken: history.NoHarm, says: "on hot rows", tell: func(s *sketch) {
			calm(s)
			s.txn(1900, 3000).commits(x).as(history.Interactive).with(func(t *history.Txn) { t.Replayed = true })
			s.txn(2000, 3000).commits(x)
		}},
		{name: "quick refusals", tell: hundred(2, 1, "53000"), spoil: under(history.Attack{}), broken: history.NoHarm, says: "p99"},
		{name: "silence", tell: func(s *sketch) { s.txn(0, 10) }, spoil: under(history.Attack{}), broken: history.NoHarm, says: "no other client"},
		{name: "memory", tell: calm, spoil: under(history.Attack{Nodes: history.Processes{PeakMemory: 5 << 30}}), broken: history.Limits, says: "5120 MiB"},
		{name: "files", tell: calm, spoil: under(history.Attack{Nodes: history.Processes{OutOfFiles: true}}), broken: history.Limits, says: "no files"},
		{name: "a crash", tell: calm, spoil: under(history.Attack{Nodes: history.Processes{Ended: true}}), broken: history.Limits, says: "was gone"},
		{name: "a limit holds", tell: calm, spoil: under(history.Attack{MustBeRefused: true, Answers: refused})},
		{name: "a limit does not", tell: calm, spoil: under(history.Attack{MustBeRefused: true}), broken: history.Limits, says: "never given"},
	})
}
