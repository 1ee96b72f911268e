package exec

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
)

// WindowFrame says which rows of its partition a call looks at.
type WindowFrame struct {
	Unit       FrameUnit
	Start, End FrameEdge
	Exclude    Exclusion
	// InRange is set for a frame of Range that has an offset.
	InRange builtin.RangeTest
}

// FrameUnit is what a frame's offsets count.
type FrameUnit uint8

// Range measures the value by which the rows are ordered, and Groups counts groups of peers.
const (
	FrameRange FrameUnit = iota
	FrameRows
	FrameGroups
)

// Exclusion is what EXCLUDE takes out of a frame.
type Exclusion uint8

// The ties are the current row's peers, and with it they are its group.
const (
	ExcludeNothing Exclusion = iota
	ExcludeCurrent
	ExcludeGroup
	ExcludeTies
)

// FrameEdge is the first or the last row of a frame.
type FrameEdge struct {
	// Direction is -1 for PRECEDING, 0 for CURRENT ROW, and 1 for FOLLOWING.
	Direction int
	Unbounded bool
	// Offset is the slot of the offset, if it has one.
	Offset int
}

// rowSpan is a partition's rows from start up to end.
type rowSpan struct{ start, end int }

func (s rowSpan) count() int { return s.end - s.start }

// frameRows has a frame's rows before those that are excluded, the current row if only its ties are, and the rows after.
type frameRows [3]rowSpan

func (r frameRows) count() int { return r[0].count() + r[1].count() + r[2].count() }

// framing is what a call keeps from one row of a partition to the next.
type framing struct {
	start, end edgeCursor
	running    running
	// sliding has a part for each of frameRows, once the frame has let go of a row.
	sliding *[len(frameRows{})]sliding
}

// edgeCursor is where an edge was for the last row. It only moves forward, and has passed so many rows and groups of peers.
type edgeCursor struct{ rows, groups int }

func (w *WindowFrame) rows(f *Frame, p *partition, state *framing) frameRows {
	start := w.rowsBefore(f, p, &w.Start, &state.start, 0)
	end := max(start, w.rowsBefore(f, p, &w.End, &state.end, 1))
	if w.Exclude == ExcludeNothing {
		return frameRows{{start, end}}
	}
	clip := func(from, to int) rowSpan { return rowSpan{min(max(from, start), end), min(max(to, start), end)} }
	if w.Exclude == ExcludeCurrent {
		return frameRows{clip(start, p.current), {}, clip(p.current+1, end)}
	}
	rows := frameRows{clip(start, p.firstPeer), {}, clip(p.pastPeers, end)}
	if w.Exclude == ExcludeTies {
		rows[1] = clip(p.current, p.current+1)
	}
	return rows
}

// rowsBefore counts the rows before an edge, and those right on it too if inclusive is 1.
func (w *WindowFrame) rowsBefore(f *Frame, p *partition, edge *FrameEdge, at *edgeCursor, inclusive int) int {
	all := len(p.order)
	distance := func() int { return edge.Direction * int(min(f.Slots[edge.Offset].Int(), int64(all))) }
	switch {
	case edge.Unbounded:
		return inclusive * all
	case w.Unit == FrameRows && edge.Direction == 0:
		return p.current + inclusive
	case edge.Direction == 0:
		return [...]int{p.firstPeer, p.pastPeers}[inclusive]
	case w.Unit == FrameRows:
		return max(0, min(p.current+distance()+inclusive, all))
	case w.Unit == FrameGroups:
		for groups := p.peerGroups - 1 + distance() + inclusive; at.groups < groups && at.rows < all; at.groups++ {
			at.rows = p.run(at.rows, p.by)
		}
	default:
		for at.rows < all && w.compareWithEdge(f, p, edge, at.rows) < inclusive {
			at.rows++
		}
	}
	return at.rows
}

// compareWithEdge tells whether a row comes before an edge of a Range, on it or after it, in the window's order.
func (w *WindowFrame) compareWithEdge(f *Frame, p *partition, edge *FrameEdge, i int) int {
	f.Tick()
	key, row, current := p.by[0], p.row(i), p.row(p.current)
	v, base, offset := row[key.Column], current[key.Column], f.Slots[edge.Offset]
	if v.IsNull() || base.IsNull() {
		return compareRows(row, current, p.by)
	}
	f.Spend(base.Size() + offset.Size())
	if key.Descending {
		return -fail.Must(w.InRange(f.Builtin, v, base, offset, -edge.Direction))
	}
	return fail.Must(w.InRange(f.Builtin, v, base, offset, edge.Direction))
}
