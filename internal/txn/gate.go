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

// snapshotUse says what an open transaction's client has had of its snapshot.
type snapshotUse uint8

const (
	// unqueried has at most locked tables, and had statements described.
	unqueried snapshotUse = iota
	queried
	// repeatable has been queried at REPEATABLE READ, and so is moved only for a row that is locked and has changed.
	repeatable
)

func (s *session) isRepeatable() bool { return !s.oneMessage && s.open.use == repeatable }

// NoteQuery implements Open.
func (t *interactive) NoteQuery(level Isolation) {
	if t.use = queried; level == RepeatableRead {
		t.use = repeatable
	}
}

// HasQueried implements Open.
func (t *interactive) HasQueried() bool { return t.use != unqueried }

// Refresh implements Open.
func (t *interactive) Refresh() error {
	err := t.await(0, true, false)
	if err == nil {
		_, _, err = t.moveSnapshot(&statement{before: t.attempt.clone(), uses: len(t.locks.uses)}, nil)
	}
	return err
}
