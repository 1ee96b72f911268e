package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Snapshot is the point in its transaction as of which a statement reads. There is one rule:
//
//   - A statement takes a snapshot as it begins, and all its Accesses read as of that.
//   - A function that is not volatile runs all its statements in its caller's snapshot. A cursor or a portal keeps the one
//     with which it was opened. Their frames are pinned.
//   - Constraints read the present.
//
// The zero Snapshot is that of a frame that runs no statement, such as an index build's, and shows the present.
type Snapshot struct {
	command txn.Command
	// These are for counter.go. advances is the counter's as the statement began.
	hidesUntil txn.Command
	advances   uint64
	pinned     bool
	catalog    *catalog.Catalog
}

// Now returns a snapshot of all that the transaction has written so far.
func (r *Run) Now() Snapshot { return Snapshot{command: r.Tx.Command(), catalog: r.Catalog} }

// OnlyRowsWrittenSince reports whether something has been written since a snapshot, and the schema is as it was.
func (r *Run) OnlyRowsWrittenSince(s Snapshot) bool {
	return s.command != txn.Present && s.catalog == r.Catalog && s.command != r.Tx.Command()
}

// BeginStatement gives the frame a new snapshot, unless it is pinned. A frame's statements do not overlap: a loop's query has
// run to its end before the loop's body begins, or else has a frame of its own.
func (f *Frame) BeginStatement() {
	if !f.snapshot.pinned {
		f.snapshot.command = f.Tx.Command()
		f.snapshot.catalog = f.Catalog
		f.advances++
		f.snapshot.advances = f.advances
	}
}

// Snapshot returns that of the frame's statement, or the present if there is none.
func (f *Frame) Snapshot() Snapshot {
	if f.snapshot.command == txn.Present {
		return f.Now()
	}
	return f.snapshot
}

// Pin makes all the frame's statements read in a snapshot. The zero one changes nothing.
func (f *Frame) Pin(s Snapshot) {
	if s.command != txn.Present {
		f.snapshot, f.snapshot.pinned = s, true
	}
}

// Pinned reports whether the frame's snapshot may be older than its statement.
func (f *Frame) Pinned() bool { return f.snapshot.pinned }

// anyWrites reports whether anything has been written that the frame's snapshot does not show.
func (f *Frame) anyWrites() bool {
	return f.snapshot.command != txn.Present && f.Tx.Command() != f.snapshot.command
}

// rewritten reports whether a key has a write that the frame's snapshot does not show.
func (f *Frame) rewritten(key keys.Key) bool { return f.Tx.WrittenSince(key, f.snapshot.command) }

// requireInSnapshot refuses to read an older table by an index or a copy that has been built since the frame's snapshot, to which
// that would seem empty. Only a function that is bound late, and is not volatile, can come to try.
func (a *Access) requireInSnapshot(f *Frame) {
	for i := 0; a.Split != nil && i < len(a.Split.Parts); i++ {
		a.Split.Parts[i].requireInSnapshot(f)
	}
	then := f.snapshot.catalog
	f.Spend(len(then.Tables))
	if old := then.TableByOID(a.Table.OID); old != nil && a.Split == nil && !slices.Contains(old.IDs(), a.ID()) {
		fail.With("55006", "a function that is not volatile cannot read table %q, which has been indexed, emptied or rewritten since its caller's statement began", old.Name)
	}
}

// read is GetColumns in the frame's snapshot.
func (f *Frame) read(key keys.Key, mode txn.ReadMode, use *txn.Use) []byte {
	value, err := f.Tx.GetColumns(key, mode, use, f.snapshot.command)
	f.Check(err)
	return value
}

// readSpan is Scan in the frame's snapshot.
func (f *Frame) readSpan(span keys.Span, opts txn.ScanOptions, visit func(key keys.Key, value []byte) bool) bool {
	opts.AsOf = f.snapshot.command
	return f.Scan(span, opts, visit)
}
