package sim

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/plan"
	"tidewater/internal/storage/store"
)

// summarize is a store's. In a run of tiny pieces its summaries are tiny too, so that a report takes many rounds, and
// faults fall between them.
func (p *process) summarize(program []byte) store.Summary {
	summary := plan.Summarize(program)
	if !p.tinyPieces {
		return summary
	}
	return &tinySummary{summary, p, 1 + int(p.board.Self.Boot%8)}
}

type tinySummary struct {
	store.Summary
	process *process
	room    int
}

func (s *tinySummary) Add(key keys.Key, value []byte) bool {
	if s.room--; s.room == 0 {
		s.process.reach("a store's summary was full before the end of its rows")
	}
	return s.Summary.Add(key, value) && s.room > 0
}
