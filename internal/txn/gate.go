package txn

// Every move of a snapshot asks here first. Recorded reads are compared with the new snapshot, but what has no record would
// silently be carried along.

// mayMoveSnapshot reports whether nothing rests on this very snapshot, but for so many surveys that the caller brings up to date.
func (s *session) mayMoveSnapshot(surveys int) bool {
	return s.pinned <= surveys && s.opts.At == 0 && (s.oneMessage || s.open.holds == nil || *s.open.holds == 0)
}

// HoldSnapshot implements Open.
func (t *interactive) HoldSnapshot() (release func()) {
	if t.holds == nil {
		t.holds = new(int)
	}
	holds, held := t.holds, 1
	*holds++
	return func() { *holds, held = *holds-held, 0 }
}
