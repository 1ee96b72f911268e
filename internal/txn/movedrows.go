package txn

import (
	"maps"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// Between a look and a write, a row may get another key: by an update of that, by a move to another partition, or by a rewrite
// of its table. Nothing that is stored leads from the old key to the new. So unless the transaction has made the move itself,
// all that it saw of such a row counts as changed.

// Moved implements ByStatement.
func (t *readCommitted) Moved(from keys.Key, o *Overwrite, to keys.Key, in Layout) error {
	var seen keys.FieldSet
	for _, id := range t.kinLookedAt(o) {
		table := t.looks.earlier.tables[id]
		seen = seen.Union(fieldsLike(table.all.fields, table.layout, o.Layout))
	}
	unseen, err := t.changedUnseen(from, o, seen)
	if unseen = fieldsLike(unseen, o.Layout, in); unseen != "" {
		t.looks.note(to, in, look{kind: outdated, fields: unseen, at: t.at}, true)
	}
	return err
}

// fieldsLike returns the fields of the same columns in another Layout.
func fieldsLike(fields keys.FieldSet, from, to Layout) keys.FieldSet {
	if from == to || fields == "" {
		return fields
	}
	return to.FieldsNamed(from.NamesOf(fields))
}

// kinLookedAt returns the tables, in any of their versions, in which earlier statements may have seen an update's row.
func (t *readCommitted) kinLookedAt(o *Overwrite) (ids []keys.Table) {
	_, root := o.Layout.Lineage()
	for id, table := range t.looks.earlier.tables {
		if _, its := table.layout.Lineage(); its == root {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// seenElsewhere returns those of a row's columns that may have been seen under another key, and changed since.
func (t *readCommitted) seenElsewhere(row *recent.Row, o *Overwrite, among keys.FieldSet) (found keys.FieldSet, err error) {
	own, _ := o.Layout.Lineage()
	mayHaveMoved := false
	for _, id := range t.kinLookedAt(o) {
		table := t.looks.earlier.tables[id]
		fields := fieldsLike(table.all.fields, table.layout, o.Layout).Within(among)
		if fields == "" {
			continue
		}
		changed := row.Version > table.all.at
		if its, _ := table.layout.Lineage(); its != own || id == row.Key.Table() {
			mayHaveMoved = mayHaveMoved || changed
			continue
		}
		// A migration must not fail at each try for the rows that it has copied itself. The old ones are still in its snapshot.
		if t.HasWritten(keys.SchemaTable) {
			if changed, err = t.columnsWrittenSince(id, fieldsLike(fields, o.Layout, table.layout).Mask(), table.all.at); err != nil {
				return "", err
			}
		}
		if changed {
			found = found.Union(fields)
		}
	}
	if !mayHaveMoved {
		return found, nil
	}
	if err := t.findArrivals(o); err != nil || t.arrivals.rows != nil && !t.arrivals.rows[string(row.Key)] {
		return found, err
	}
	return found.Union(o.Layout.FieldsNamed(t.arrivals.columns).Within(among)), nil
}

func (t *readCommitted) columnsWrittenSince(table keys.Table, columns keys.ColumnMask, since clock.Timestamp) (written bool, err error) {
	err = t.eachWriteOf(table, since, func(writes []keys.Write) error {
		written = written || slices.ContainsFunc(writes, func(w keys.Write) bool { return w.Op == keys.Update && w.Changed.Meets(columns) })
		return nil
	})
	if isTooOld(err) {
		return true, nil
	}
	return written, err
}

func isTooOld(err error) bool { return err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld }

// arrivals says where the rows may be that have left their keys since the transaction saw them, in one snapshot and family of tables.
type arrivals struct {
	at   clock.Timestamp
	root uint32
	// columns are those that it saw of them.
	columns []string
	// rows has the keys that were inserted by a commit which deleted another. It is nil if they may be anywhere.
	rows map[string]bool
}

// maxArrivals bounds those keys, and the commits that are searched for them.
const maxArrivals = 100_000

func (t *readCommitted) findArrivals(o *Overwrite) error {
	_, root := o.Layout.Lineage()
	if t.arrivals.at == t.at && t.arrivals.root == root {
		return nil
	}
	found, since := arrivals{at: t.at, root: root}, t.at
	for _, id := range t.kinLookedAt(o) {
		gone, err := t.looksAtRowsThatHaveGone(id)
		if err != nil {
			return err
		}
		if gone.fields != "" {
			found.columns, since = append(found.columns, t.looks.earlier.tables[id].layout.NamesOf(gone.fields)...), min(since, gone.at)
		}
	}
	var err error
	if found.rows, err = t.insertedBesideDeletions(o.Kin, since); err != nil && !isTooOld(err) {
		return err
	}
	t.arrivals = found
	return nil
}

func (t *readCommitted) looksAtRowsThatHaveGone(id keys.Table) (gone blur, err error) {
	seen := &t.looks.earlier
	if t.g.written.LastChange(id, keys.NoColumns) <= seen.tables[id].all.at {
		return gone, nil
	}
	var rows []recent.Row
	for _, row := range slices.Sorted(maps.Keys(seen.rows)) {
		if key := keys.Key(row); key.Table() == id && !t.WrittenSince(key, Outset) {
			rows = append(rows, recent.Row{Key: key})
		}
	}
	gone = seen.tables[id].unlisted
	for batch := range slices.Chunk(rows, recheckBatch) {
		if err := t.fill(batch); err != nil {
			return gone, err
		}
		for _, r := range batch {
			for i := 0; r.Value == nil && i < len(seen.rows[string(r.Key)]); i++ {
				l := seen.rows[string(r.Key)][i]
				gone.add(blur{l.fields, l.at})
			}
		}
		clear(batch)
	}
	return gone, nil
}

// insertedBesideDeletions returns arrivals.rows for some tables.
func (t *readCommitted) insertedBesideDeletions(tables []keys.Table, since clock.Timestamp) (map[string]bool, error) {
	deleters, rows := map[clock.Timestamp]bool{}, map[string]bool{}
	for _, op := range []keys.Op{keys.Delete, keys.Insert} {
		for _, table := range tables {
			err := t.eachCommitOf(table, since, func(at clock.Timestamp, writes []keys.Write) error {
				for _, w := range writes {
					if w.Op == op && op == keys.Delete {
						deleters[at] = true
					} else if w.Op == op && deleters[at] {
						rows[string(w.Key)] = true
					}
				}
				if len(deleters)+len(rows) > maxArrivals {
					return errTooMuch
				}
				return nil
			})
			if err == errTooMuch {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}
