package lsm

// Size returns about how many bytes the entries in [start, end) take, with those that newer runs override.
func (s *Snapshot) Size(start, end []byte) (bytes int64) {
	var c tableCursor
	for _, r := range s.version.runs {
		for i := r.find(start); i < len(r.slices) && string(r.slices[i].start) < string(end); i++ {
			if part, some := c.narrow(r.slices[i], span{start, end}); some {
				bytes += part.size
			}
		}
	}
	c.reset()
	return bytes
}
