package commitlog

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// mark says how far its segment was written. Nothing at the end of a file can tell a write that was never synced from one that
// was acknowledged and then damaged, since the damage may take that too. So the mark is at the start of the file, and each
// write gives it a new one under the same sync as its entries. No entry is voted for unless the mark on disk covers it.
//
// What lies beyond the mark is thus a torn end, whatever it looks like. So is a write that the file is too short for, since a
// sync makes the length durable. Anything else that is missing may have been acknowledged, and a seal is told so.
//
// That misjudges a last write which was cut off later, or whose pages came out of order. The watermark tells those.
type mark struct {
	version wire.Format
	// last is the end of the last write, and before that of the one before. An open end, which stands for a write whose own mark
	// is lost, closes cluster.Never.
	before, last point
}

// point is an offset in a segment, and the closed timestamp of the entries before it.
type point struct {
	offset int64
	closed clock.Timestamp
}

const (
	// markedSince is the first format whose segments have a mark.
	markedSince = wire.Format6
	markSize    = recordHeader + 1 + 4*8
)

func (m *mark) Fields(c *wire.Codec) {
	wire.Stamp(c, &m.version)
	for _, p := range [...]*point{&m.before, &m.last} {
		wire.Fixed(c, &p.offset)
		wire.Fixed(c, &p.closed)
	}
}

func markRecord(before, last point) []byte {
	return appendRecord(make([]byte, 0, markSize), wire.Append(nil, &mark{wire.Format9, before, last}))
}

// parseMark returns the mark of a segment, or nil if it has none that is whole.
func parseMark(data []byte) *mark {
	m := new(mark)
	if body, _, ok := nextRecord(data); !ok || wire.Decode(body, m) != nil || m.version < markedSince {
		return nil
	}
	return m
}

// mayBeSynced returns how much of the file may have been synced.
func (s *segment) mayBeSynced() point {
	switch {
	case s.mark != nil && !s.unwatched && s.mark.last.closed != cluster.Never && s.mark.before.offset <= s.size && s.size < s.mark.last.offset:
		return s.mark.before
	case s.mark != nil:
		return s.mark.last
	}
	return point{s.size, cluster.Never}
}

// watch tells a segment what the watermark, or nil, says of it.
func (s *segment) watch(w *watermark) {
	switch {
	case s.mark == nil || s.mark.version < watermarkedSince:
	case w == nil:
		s.unwatched = true
	default:
		s.voted = w.of(s.name)
	}
}

// tornAfter reports whether all that follows a point is of the last write, and has had no vote.
func (s *segment) tornAfter(p point) bool {
	return s.mark != nil && s.mark.before.offset <= p.offset && s.voted <= p.closed
}

// lostEnd returns the closed timestamp up to which a segment may have had entries after its last whole one, or 0.
// A file of an earlier format cannot tell, and is taken to be torn.
func (s *segment) lostEnd(whole point) clock.Timestamp {
	if s.tornAfter(whole) {
		return 0
	}
	unmarked := s.version != 0 && s.version < markedSince
	if synced := s.mayBeSynced(); !unmarked && whole.offset < synced.offset || s.size == 0 {
		return synced.closed
	}
	return 0
}

// remark returns the mark that a start must give the segment, whose last whole entry ends at a point, or nil if it may keep its own.
func (s *segment) remark(whole point) *mark {
	m := s.mark
	if m == nil {
		return nil
	}
	switch open := m.last.closed == cluster.Never; {
	case !open && whole.offset > s.mayBeSynced().offset:
		return &mark{m.version, whole, whole} // A process did not live to sync these entries, and the next will stand for them.
	case s.tornAfter(whole) && whole != m.last, open && whole.offset == m.last.offset:
		return &mark{m.version, m.before, whole} // Later votes must not count against a write that had none.
	case open && whole.offset >= m.before.offset && s.voted != cluster.Never:
		return &mark{m.version, m.before, point{m.last.offset, s.voted}}
	case open && m.before != m.last:
		// The watermark is lost, or more is missing than a power loss explains. The watermark that is made now must not excuse that.
		return &mark{m.version, m.last, m.last}
	}
	return nil
}
