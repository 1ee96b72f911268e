package lsm

import "bytes"

// KeysAt returns the keys that lie at some fractions of the bytes in [start, end), taking one run after the other. It leaves out
// those that it cannot find. A key may be one that a newer run has deleted.
func (s *Snapshot) KeysAt(start, end []byte, fractions []float64) (keys [][]byte) {
	var c tableCursor
	defer c.reset()
	parts, size := s.partsOf(&c, span{start, end})
	for _, fraction := range fractions {
		offset := int64(fraction * float64(size))
		for _, part := range parts {
			if offset >= 0 && offset < part.size && c.clamp(&part, span{start, end}) && c.skipBytes(part.table, offset) {
				keys = append(keys, bytes.Clone(c.rows.key))
			}
			offset -= part.size
		}
	}
	return keys
}

// skipBytes moves to the entry that lies about so many bytes after the first.
func (c *tableCursor) skipBytes(t *table, count int64) bool {
	if !c.first(t) {
		return false
	}
	target := blockPlace(c.index.value).offset + int64(c.rows.at) + count
	// A group's index follows its blocks.
	for c.group+1 < len(c.summary.groups) && c.summary.groups[c.group].index.place.end() <= target {
		c.group++
	}
	ok := c.loadIndex() && c.index.forward()
	for ok && blockPlace(c.index.value).end() <= target {
		ok = c.index.forward()
	}
	ok = ok && c.loadRows() && c.rows.forward()
	for ok && blockPlace(c.index.value).offset+int64(c.rows.next) <= target {
		ok = c.rows.forward()
	}
	return ok && c.belowEnd()
}
