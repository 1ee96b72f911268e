package lsm

// Size returns about how many bytes the entries in [start, end) take, with those that newer runs override.
func (s *Snapshot) Size(start, end []byte) int64 {
	var c tableCursor
	defer c.reset()
	_, bytes := s.partsOf(&c, span{start, end})
	return bytes
}

// partsOf returns what each run has of a span, and the size of all that.
func (s *Snapshot) partsOf(c *tableCursor, within span) (parts []slice, bytes int64) {
	for _, r := range s.version.runs {
		for i := r.find(within.start); i < len(r.slices) && string(r.slices[i].start) < string(within.end); i++ {
			if part, some := c.narrow(r.slices[i], within); some {
				parts, bytes = append(parts, part), bytes+part.size
			}
		}
	}
	return parts, bytes
}
