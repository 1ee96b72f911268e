package plan

import (
	"fmt"

	"tidewater/internal/sql/exec"
)

// Analysis says what EXPLAIN is to measure of each step. A unit that measures is good for only one run.
type Analysis uint8

// The zero value measures nothing.
const (
	AnalyzeRows Analysis = iota + 1
	AnalyzeTimes
)

// measures belong to a node of a unit that has an Analysis.
type measures struct {
	Analysis
	// found is from before the step's filters, and passed from after them.
	found, passed *exec.Figures
}

// measured follows the making of a step that does not simply stand on another.
func (u *Unit) measured(r rel) rel { return r.measuredBy(u.Analysis) }

func (r rel) measuredBy(analysis Analysis) rel {
	if analysis == 0 {
		return r
	}
	step, figures := *r.explain, new(exec.Figures)
	if step.Analysis, step.passed = analysis, figures; step.found == nil {
		step.found = figures
	}
	r.source, r.explain = figures.Measure(r.source), &step
	return r
}

// analysis returns the node's, or else that of the step on which it stands.
func (n *node) analysis() Analysis {
	if n.Analysis == 0 && len(n.children) > 0 && n.children[0] != nil {
		return n.children[0].Analysis
	}
	return n.Analysis
}

// actual follows a step's label. As in PostgreSQL, the figures are for an average loop.
func (m *measures) actual() string {
	switch f := m.passed; {
	case f == nil:
		return ""
	case f.Loops == 0:
		return " (never executed)"
	case m.Analysis == AnalyzeRows:
		return fmt.Sprintf(" (actual rows=%.0f loops=%d)", m.perLoop(float64(f.Rows)), f.Loops)
	default:
		first, total := m.perLoop(f.First.Seconds()*1000), m.perLoop(f.Total.Seconds()*1000)
		return fmt.Sprintf(" (actual time=%.3f..%.3f rows=%.0f loops=%d)", first, total, m.perLoop(float64(f.Rows)), f.Loops)
	}
}

func (m *measures) perLoop(sum float64) float64 { return sum / float64(m.passed.Loops) }

// appendRemoved tells of the rows that the gateway has dropped. Those that the stores have dropped are not counted.
func (m *measures) appendRemoved(lines []string, indent string) []string {
	if m.passed == nil || m.passed.Rows == m.found.Rows {
		return lines
	}
	return append(lines, fmt.Sprintf("%sRows Removed by Filter: %.0f", indent, m.perLoop(float64(m.found.Rows-m.passed.Rows))))
}
