package lsm

// A table among whose keys no other input has any goes to a merge's output as it is. So rows whose keys rise, and those of a partition
// that is no longer written, are not rewritten once they fill tables of their own. See journal/merges.md.

// Tables of less than one part in movedPart of TableBytes are rewritten, so that files stay few.
const movedPart = 8

// canMove reports whether that holds for the slice of the winner, from which no entry has been written.
func (m *merge) canMove(next *tournament) bool {
	c := next.winner
	all := c.run.slices
	s := &all[c.slice]
	shared := c.slice > 0 && all[c.slice-1].table == s.table || c.slice+1 < len(all) && all[c.slice+1].table == s.table
	switch {
	case m.sweeps(), s.size < m.db.TableBytes/movedPart, shared, s.table.isWasteful(s.size):
		return false
	case m.final && s.table.mayHaveDeletions:
		return false
	}
	return next.othersAreFrom(s.end)
}

// borders finds where a merge should end a table before it is full.
type borders struct {
	*merge
	// entered has, for each input, one more than the last of its slices from which an entry has come.
	entered []int
	// section is that of the last entry, and sectionAt the table's size before its first.
	section   uint64
	sectionAt int64
}

func (m *merge) newBorders(inputs int) *borders {
	return &borders{merge: m, entered: make([]int, inputs)}
}

// endTable is asked before each entry. A table ends after a large section, and before one that can be moved.
func (b *borders) endTable(next *tournament) bool {
	c := next.winner
	return (c.head.high>>(64-8*b.db.SectionBytes) != b.section || c.slice >= b.entered[c.age]) && b.cross(next)
}

func (b *borders) cross(next *tournament) bool {
	c, t := next.winner, b.writer.table
	section, entering := c.head.high>>(64-8*b.db.SectionBytes), c.slice >= b.entered[c.age]
	if t != nil && section != b.section {
		if t.size-b.sectionAt >= b.db.TableBytes/movedPart {
			return true
		}
		b.sectionAt = t.size
	}
	b.section, b.entered[c.age] = section, c.slice+1
	return t != nil && entering && b.canMove(next)
}
