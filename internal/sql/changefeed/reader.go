// Package changefeed turns the writes of commits into the changes of tables' rows, for tidewater.changes and
// for logical replication. Errors are raised through package fail.
package changefeed

import (
	"math"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Audience is whom a Reader serves.
type Audience uint8

const (
	// Observers see each row's write in the order of its commit, and a rewrite as an emptying and insertions.
	Observers Audience = iota
	// Subscribers apply the changes to tables like the original ones. They see no rewrite, which they make
	// by themselves, and are given the writes in an order that unique indexes allow.
	Subscribers
)

// Reader knows one database's tables as they were at each commit, up to the snapshot of one catalog.
type Reader struct {
	// Run may be replaced by another whose snapshot has the same catalog.
	Run *exec.Run
	// MaySplit is for Subscribers. It reports whether an update of a table can go as a deletion and an insertion.
	MaySplit func(*exec.Table) bool
	// Wants, if set, picks the tables whose changes are visited.
	Wants func(*exec.Table) bool
	// GetsEmptying, if set, reports whether the emptying of a table is passed on. Otherwise the changes before it still count.
	GetsEmptying func(*exec.Table) bool
	// Redefined, if set, is for Observers. It visits the Redefinitions of a commit before its changes, until it returns false.
	Redefined func(Redefinition) bool
	// Message, if set, is for Subscribers. It is given those of pg_logical_emit_message, in their places among the changes.
	Message func(keys.Message)
	// Progress, if set, is called for each few megabytes of a large commit, whether or not they have any such change.
	Progress func()

	catalog  *catalog.Catalog
	database uint32
	audience Audience
	// tables is nil for an id that is no table's, such as an index's.
	tables map[keys.Table]*table
	// pinned has the definitions that hold at some point within a commit, where those are not what it leaves.
	pinned map[keys.Table]int
}

// table is the last definition under one id.
type table struct {
	*exec.Table
	// former is the definition for the latest commit that was read, and for all before formerUntil.
	former      definition
	formerUntil clock.Timestamp
}

// definition is a table as a commit has left it.
type definition struct {
	*exec.Table
	// indexes also has those that the commit itself has dropped or rebuilt.
	indexes []*catalog.Index
	// redefined says that the commit has left a former definition, as when it rebuilds an index.
	redefined bool
	// publishedLate says that the commit has written rows while the table was in no publication.
	publishedLate bool
	// byOp says that deletions must come first, and insertions last, so that a unique value is free before it is taken.
	byOp bool
	// viaRoot says that this holds across all partitions of its table, as which it may go out.
	viaRoot bool
}

// NewReader returns a reader. c is the catalog of the run's snapshot.
func NewReader(run *exec.Run, c *catalog.Catalog, database uint32, audience Audience) *Reader {
	return &Reader{Run: run, catalog: c, database: database, audience: audience, tables: map[keys.Table]*table{0: nil, keys.OldRowTable: nil}, pinned: map[keys.Table]int{}}
}

func (r *Reader) table(id keys.Table) *table {
	t, known := r.tables[id]
	if known {
		return t
	}
	def := catalog.Find(r.catalog.Tables, func(t *catalog.Table) bool { return t.ID == id })
	if def == nil {
		if retired := r.Run.Get(catalog.RetiredKey(id), txn.Plain); retired != nil {
			def = fail.Must(catalog.Decode[catalog.Table](retired))
		}
	}
	if def != nil {
		t = &table{Table: exec.NewTable(def)}
	}
	r.tables[id] = t
	return t
}

// asOf returns a table as it was defined when a commit was made. Commits come in order.
func (r *Reader) asOf(t *table, at clock.Timestamp) *definition {
	d := &t.former
	if d.Table != nil && at < t.formerUntil {
		return d
	}
	n, isPinned := r.pinned[t.ID]
	if !isPinned {
		n = r.renamingsBy(t, at)
	}
	d.Table, t.formerUntil = t.Table, math.MaxInt64
	if n < t.Renamings {
		d.Table, t.formerUntil = exec.NewTable(r.before(t, n)), r.renamedAt(t, n)
	}
	for d.indexes, d.redefined, d.publishedLate = d.Indexes, false, false; n > 0 && r.audience == Subscribers && r.renamedAt(t, n-1) == at; n-- {
		d.indexes, d.redefined, t.formerUntil = slices.Concat(d.indexes, r.before(t, n-1).Indexes), true, at+1
		if r.Run.Get(catalog.WrittenUnderKey(t.ID, n-1), txn.Plain) != nil {
			d.publishedLate = d.publishedLate || !r.before(t, n-1).Published()
		}
	}
	if r.audience == Subscribers {
		d.viaRoot = slices.ContainsFunc(d.Replication.Outlets, func(o catalog.Outlet) bool { return o.Root != nil })
		d.byOp = d.viaRoot || slices.ContainsFunc(d.indexes, func(x *catalog.Index) bool { return x.Unique })
	}
	return d
}

// pin has asOf return a table's definition number n, until unpin.
func (r *Reader) pin(id keys.Table, n int) {
	if was, isPinned := r.pinned[id]; !isPinned || was != n {
		r.pinned[id], r.table(id).former = n, definition{}
	}
}

func (r *Reader) unpin() {
	for id := range r.pinned {
		r.table(id).former = definition{}
	}
	clear(r.pinned)
}

// before returns a table's definition from before its renaming number n, which may be yet to come.
func (r *Reader) before(t *table, n int) *catalog.Table {
	if n == t.Renamings {
		return t.Table.Table
	}
	return fail.Must(catalog.Decode[catalog.Table](r.Run.Get(catalog.FormerKey(t.ID, n), txn.Plain)))
}

// renamedAt returns 0 for a renaming from before the cluster was restored.
func (r *Reader) renamedAt(t *table, n int) clock.Timestamp {
	return WrittenAt(r.Run, catalog.FormerKey(t.ID, n))
}

// WrittenAt returns the timestamp of the commit that wrote a row, or 0 if there is no such row.
func WrittenAt(run *exec.Run, key keys.Key) clock.Timestamp {
	at, err := run.Tx.Version(key)
	if run.Check(err); at == 0 && run.Get(key, txn.Plain) != nil {
		return math.MaxInt64 // It is the reader's own, and has yet to commit.
	}
	return at
}

// TooNew reports whether a commit needs a later schema than the reader has.
func (r *Reader) TooNew(commit *txn.Commit) bool {
	unknown := func(id keys.Table) bool { return id.Family() >= r.catalog.NextID }
	return slices.ContainsFunc(stagedTables(commit), unknown) || slices.ContainsFunc(commit.Writes, func(w keys.Write) bool {
		if unknown(tableOf(w)) {
			return true
		}
		t := r.table(tableOf(w))
		if note, _ := w.Key.Redefinition(); t != nil && note.Kind == keys.Altered && !note.OfNewTable {
			return WrittenAt(r.Run, catalog.FormerKey(t.ID, t.Renamings)) == commit.Timestamp
		}
		return t != nil && w.Value != nil && t.Codec.Lacks(w.Value) < 0
	})
}

func stagedTables(commit *txn.Commit) []keys.Table {
	if commit.Staged == nil {
		return nil
	}
	return commit.Staged.Tables
}

func tableOf(w keys.Write) keys.Table {
	if emptied, ok := w.Key.EmptiedTable(); ok {
		return emptied
	}
	if note, ok := w.Key.Redefinition(); ok {
		return note.Table
	}
	return w.Key.Table()
}
