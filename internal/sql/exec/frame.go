package exec

import (
	"sort"

	"tidewater/internal/sql/types"
)

// FrameUnit is what the edge of a window's frame counts.
type FrameUnit uint8

// The units. CURRENT ROW in RANGE mode is no groups away.
const (
	InRows FrameUnit = iota
	InGroups
	InValues
)

// FrameEdge is the first or the last row that a call looks at.
type FrameEdge struct {
	Unit FrameUnit
	// Offset counts rows, or groups of peers, from the current one.
	Offset int
	// Bound is, for InValues, the position in Carry of the order's one value as it is at the edge.
	Bound int
}

// Exclusion is what EXCLUDE leaves out of a frame.
type Exclusion uint8

// The exclusions.
const (
	ExcludeNothing Exclusion = iota
	ExcludeCurrent
	ExcludeGroup
	ExcludeTies
)

// rowRange is the rows of a partition from start up to end.
type rowRange struct{ start, end int }

// edge returns where a frame starts, or if past is 1 where it ends.
func (p *partition) edge(e FrameEdge, past int) int {
	switch e.Unit {
	case InGroups:
		return p.groups[max(0, min(p.group+e.Offset+past, len(p.groups)-1))]
	case InValues:
		bound, by := p.row(p.current)[e.Bound:][:1], []SortKey{{Order: p.by[0].Order}}
		return sort.Search(len(p.order), func(i int) bool { return compareRows(p.row(i)[p.by[0].Column:], bound, by) >= past })
	}
	return max(0, min(p.current+e.Offset+past, len(p.order)))
}

// frame returns the rows that a call looks at, which an exclusion may have cut into three.
func (c *WindowCall) frame(p *partition) (parts [3]rowRange) {
	start := p.edge(c.Start, 0)
	end := max(start, p.edge(c.End, 1))
	within := func(from, to int) rowRange { return rowRange{min(max(from, start), end), min(max(to, start), end)} }
	gap := rowRange{p.groups[p.group], p.groups[p.group+1]}
	switch c.Exclusion {
	case ExcludeNothing:
		return [3]rowRange{{start, end}}
	case ExcludeCurrent:
		gap = rowRange{p.current, p.current + 1}
	case ExcludeTies:
		parts[1] = within(p.current, p.current+1)
	}
	parts[0], parts[2] = within(start, gap.start), within(gap.end, end)
	return parts
}

// at returns an input of the nth row of a frame, counted from 0, or NULL if there is none.
func (p *partition) at(frame [3]rowRange, n, input int) types.Value {
	for _, part := range frame {
		if n >= 0 && n < part.end-part.start {
			return p.row(part.start + n)[input]
		}
		n -= part.end - part.start
	}
	return types.Null
}
