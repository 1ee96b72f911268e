package plan

import (
	"math"

	"github.com/cockroachdb/apd/v3"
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
	startCurrent   = 0x200
	startPreceding = 0x800
	startFollowing = 0x2000
	excludeCurrent = 0x8000
	excludeGroup   = 0x10000
	excludeTies    = 0x20000
)

// frame gives a call its frame, and returns the value at each edge that RANGE gives by an offset.
func (u *Unit) frame(def *pg.WindowDef, w *window, call *exec.WindowCall) (bounds []*expr) {
	options := def.FrameOptions
	if options&frameGroups != 0 && len(w.order) == 0 {
		fail.With(windowingError, "GROUPS mode requires an ORDER BY clause")
	}
	call.Exclusion = map[int32]exec.Exclusion{
		excludeCurrent: exec.ExcludeCurrent, excludeGroup: exec.ExcludeGroup, excludeTies: exec.ExcludeTies,
	}[options&(excludeCurrent|excludeGroup|excludeTies)]
	unit := exec.InGroups
	if options&frameRows != 0 {
		unit = exec.InRows
	}
	// outward is the direction in which the edge is unbounded.
	edge := func(bits int32, offset *pg.Node, outward int) exec.FrameEdge {
		direction := 1
		if bits&startPreceding != 0 {
			direction = -1
		}
		switch {
		case bits&startCurrent != 0:
			return exec.FrameEdge{Unit: unit}
		case bits&(startPreceding|startFollowing) == 0:
			return exec.FrameEdge{Offset: outward * math.MaxInt32}
		case options&(frameRows|frameGroups) != 0:
			return exec.FrameEdge{Unit: unit, Offset: direction * u.frameCount(offset)}
		}
		bounds = append(bounds, u.frameBound(w, offset, direction))
		return exec.FrameEdge{Unit: exec.InValues}
	}
	call.Start, call.End = edge(options, def.StartOffset, -1), edge(options>>1, def.EndOffset, 1)
	return bounds
}

// frameOffset compiles an offset, which must be known by now.
func (u *Unit) frameOffset(n *pg.Node, convert func(*expr) *expr) *expr {
	e := convert(u.expr(n, &scope{clause: "a window's frame"}))
	switch e.needValue(); {
	case e.kind != constant:
		fail.Unsupported("a window frame whose offset is not a constant")
	case e.value.IsNull():
		fail.With("22004", "frame offset must not be null")
	}
	zero, err := types.ParseText(e.typ.Base(), "0", nil)
	if err != nil || e.typ.Category() != 'N' && e.typ.Category() != 'T' {
		fail.Unsupported("RANGE with an offset of type %s", e.typ)
	}
	if types.Compare(e.value, zero) < 0 {
		fail.With("22013", "frame offset must not be negative")
	}
	return e
}

func (u *Unit) frameCount(n *pg.Node) int {
	count := u.frameOffset(n, func(e *expr) *expr { return u.coerce(e, types.Int8, builtin.Assignment, "the frame's offset") })
	return int(min(count.value.Int(), math.MaxInt32))
}

// frameBound returns the window's one value, moved by an offset.
func (u *Unit) frameBound(w *window, n *pg.Node, direction int) *expr {
	if len(w.order) != 1 {
		fail.With(windowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	value, offsetType := w.order[0].value, types.Interval
	switch t := value.typ; {
	case t.IsInteger():
		// The bound may lie beyond the type's range.
		value, offsetType = u.coerce(value, types.Int8, builtin.Implicit, ""), types.Int8
	case t.Is(types.Numeric):
		offsetType = types.Numeric
	case t == types.Date:
		// Its bound is a timestamp, so the window is ordered by that.
		value = u.coerce(value, types.Timestamp, builtin.Implicit, "")
		w.order[0].value = value
	case !t.Is(types.Timestamp) && !t.Is(types.Timestamptz) && !t.Is(types.Interval):
		fail.Unsupported("RANGE with an offset, for a value of type %s,", t)
	}
	offset := u.frameOffset(n, func(e *expr) *expr {
		if _, ok := builtin.Cast(e.typ, offsetType, builtin.Implicit); !ok {
			fail.Unsupported("RANGE with an offset of type %s, for a value of type %s,", e.typ, value.typ)
		}
		return u.coerce(e, offsetType, builtin.Implicit, "")
	})
	if isSpecial(offset.value) {
		fail.Unsupported("RANGE with an offset that is not finite")
	}
	if w.order[0].Descending != (direction < 0) {
		return u.binary("-", value, offset, -1)
	}
	return u.binary("+", value, offset, -1)
}

func isSpecial(v types.Value) bool {
	return v.Kind() == types.KindNumeric && v.Numeric().Form != apd.Finite
}
