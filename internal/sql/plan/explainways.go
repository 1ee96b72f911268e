package plan

import (
	"fmt"
	"slices"
	"strings"
)

// statementCounts is what EXPLAIN tells of a function's SQL.
type statementCounts struct {
	all int
	// untyped has the start of each statement that has no instructions, and the reason.
	untyped []string
}

// CountStatement is told of each statement of a function.
func (u *Unit) CountStatement(s *Statement) {
	const shown = 40
	if u.counts.all++; s.typed.emit != nil {
		return
	}
	text := strings.Join(strings.Fields(u.source.Text[:min(len(u.source.Text), 4*shown)]), " ")
	if len(text) > shown {
		text = text[:shown] + "..."
	}
	u.counts.untyped = append(u.counts.untyped, strings.ToValidUTF8(text, "")+", since "+s.whyUntyped())
}

func (s *Statement) whyUntyped() string {
	if !s.rel.one {
		return "it may have several rows"
	}
	return "it does more than read and write rows by their keys"
}

// AllTyped reports whether a client's statement, and every one in its functions and triggers, has instructions.
// Like AllEffects, it must not be used while a function is being compiled.
func (s *Statement) AllTyped() bool {
	return s.typed.emit != nil && !slices.ContainsFunc(reachable(s.unit.calls), func(r *Routine) bool { return len(r.unit.counts.untyped) > 0 })
}

// ExplainTyped says how a client's statement and its functions run. Like AllEffects, it must not be used while a function is being compiled.
func (s *Statement) ExplainTyped() []string {
	lines := []string{"Typed: yes"}
	if s.typed.emit == nil {
		lines[0] = "Typed: no, since " + s.whyUntyped()
	}
	for _, r := range reachable(s.unit.calls) {
		counts := r.unit.counts
		if counts.all > 0 {
			lines = append(lines, fmt.Sprintf("Typed in %s: %d of %d statements", r.Def.Name, counts.all-len(counts.untyped), counts.all))
		}
		for _, text := range counts.untyped {
			lines = append(lines, "  Not typed: "+text)
		}
	}
	if name := s.unit.watchedFor(); name != "" {
		lines = append(lines, "Needs a watchdog beside the adjudicator, for: "+name)
	}
	return lines
}
