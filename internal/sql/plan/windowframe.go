package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// The bits of WindowDef.FrameOptions. Each of the END bits is twice its START bit.
const (
	frameWritten   = 0x1
	frameRows      = 0x4
	frameGroups    = 0x8
	frameBetween   = 0x10
	startCurrent   = 0x200
	startPreceding = 0x800
	startFollowing = 0x2000
	excludeCurrent = 0x8000
	excludeGroup   = 0x10000
	excludeTies    = 0x20000
	// frameSpelling has those that make no difference to the rows.
	frameSpelling = frameWritten | frameBetween
)

var (
	frameUnits = map[int32]exec.FrameUnit{frameRows: exec.FrameRows, frameGroups: exec.FrameGroups}
	exclusions = map[int32]exec.Exclusion{excludeCurrent: exec.ExcludeCurrent, excludeGroup: exec.ExcludeGroup, excludeTies: exec.ExcludeTies}
)

// frameOf fills in a call's frame, and returns its offsets.
func (u *Unit) frameOf(def *pg.WindowDef, w *window, frame *exec.WindowFrame, s *scope) (offsets []*expr) {
	frame.Unit = frameUnits[def.FrameOptions&(frameRows|frameGroups)]
	frame.Exclude = exclusions[def.FrameOptions&(excludeCurrent|excludeGroup|excludeTies)]
	if frame.Unit == exec.FrameGroups && len(w.order) == 0 {
		u.failAt(def.Location, windowingError, "GROUPS mode requires an ORDER BY clause")
	}
	// edge reads the START bits of options. outward is the direction in which the edge is unbounded.
	edge := func(options int32, written *pg.Node, outward int) exec.FrameEdge {
		switch {
		case options&startCurrent != 0:
			return exec.FrameEdge{}
		case options&(startPreceding|startFollowing) == 0:
			return exec.FrameEdge{Direction: outward, Unbounded: true}
		}
		offset, slot := u.frameOffset(written, w, frame, s), u.NewSlots(1)
		offsets, w.offsets = append(offsets, offset), append(w.offsets, func(f *exec.Frame) {
			if f.Slots[slot] = offset.eval(f); f.Slots[slot].IsNull() {
				fail.With("22004", "frame offset must not be null")
			} else if frame.Unit != exec.FrameRange && f.Slots[slot].Int() < 0 {
				fail.With("22013", "frame offset must not be negative")
			}
		})
		if options&startPreceding != 0 {
			return exec.FrameEdge{Direction: -1, Offset: slot}
		}
		return exec.FrameEdge{Direction: 1, Offset: slot}
	}
	frame.Start, frame.End = edge(def.FrameOptions, def.StartOffset, -1), edge(def.FrameOptions>>1, def.EndOffset, 1)
	return offsets
}

func (u *Unit) frameOffset(n *pg.Node, w *window, frame *exec.WindowFrame, s *scope) *expr {
	const clause = "the offset of a window frame"
	s.clause = clause
	e, t := u.expr(n, s), types.Int8
	if s.clause = ""; frame.Unit == exec.FrameRange {
		if len(w.order) != 1 {
			fail.With(windowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
		}
		ordered := w.order[0].value.typ
		if t, frame.InRange = builtin.InRange(ordered); frame.InRange == nil {
			fail.Unsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s", u.typeName(ordered))
		}
		if ordered.IsInteger() && e.typ == types.Unknown {
			t = ordered
		}
		if _, ok := u.Cast(e.typ, t, builtin.Implicit); !ok {
			fail.Unsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s and offset type %s", u.typeName(ordered), u.typeName(e.typ))
		}
	}
	if e = u.coerce(e, t, builtin.Assignment, clause); !e.refs.within(s.outer) {
		fail.With("42P10", "%s must not contain variables", clause)
	}
	return e
}
