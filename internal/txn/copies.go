package txn

import (
	"slices"

	"tidewater/internal/base/keys"
)

// CREATE TABLE AS keeps what a query has found in one fresh snapshot. A query that only reads needs no check for that, and on a
// busy table could pass none. So its reads are not checked either, unless the copy may have been the ground for some other write:
// that is if the transaction changes what it has copied, or uses a new table and writes an older one.

// Tables tells what a transaction has done to the schema.
type Tables struct {
	// FirstNew is the least id that a table which it has made can have.
	FirstNew keys.Table
	// Replaced has the ids of the older tables that it has dropped, renamed, emptied or rewritten.
	Replaced map[keys.Table]bool
}

func (t Tables) isNew(id keys.Table) bool { return id.Family() >= t.FirstNew }

func (t Tables) isOlder(id keys.Table) bool { return id >= keys.FirstUserTable && !t.isNew(id) }

func (v *surveyor) Copying(query func()) {
	a := &v.s.attempt
	spans, rows := len(a.spans), len(a.rows)
	query()
	for i := spans; i < len(a.spans); i++ {
		a.spans[i].copied = !a.spans[i].guarded
	}
	for i := rows; i < len(a.rows); i++ {
		if r := &a.rows[i]; r.read && !r.guarded && r.op == 0 {
			r.copiedAtUse = r.uses
		}
	}
}

// onlyCopied reports whether nothing but a copy's query has used the row.
func (r *row) onlyCopied() bool { return r.copiedAtUse > 0 && r.copiedAtUse == r.uses && !r.guarded }

func (v *surveyor) ExemptCopies(tables Tables) error {
	s := v.s
	sources, count := s.copySources(tables)
	switch {
	case len(sources) == 0 || s.reliesOnCopies(sources, tables):
		return nil
	case s.oneMessage && count <= maxBrought && s.place.tries == 0:
		return nil // If it conflicts it is run again, which is quicker than a fresh snapshot.
	case s.oneMessage && !s.fresh:
		return errNeedFresh
	}
	s.needsGateway = true
	s.spans = slices.DeleteFunc(s.spans, func(read spanRead) bool { return read.copied && sources[read.span.Table.Family()] })
	for i := range s.rows {
		if r := &s.rows[i]; r.onlyCopied() && sources[r.Key.Table().Family()] {
			r.read = false
		}
	}
	return nil
}

// copySources returns the families of the older tables that have been copied from, and about how many rows have.
func (a *attempt) copySources(tables Tables) (sources map[keys.Table]bool, count int) {
	sources = map[keys.Table]bool{}
	for i := range a.spans {
		if read := &a.spans[i]; read.copied && tables.isOlder(read.span.Table) {
			sources[read.span.Table.Family()], count = true, count+read.covered
		}
	}
	for i := range a.rows {
		if r := &a.rows[i]; r.copiedAtUse > 0 && tables.isOlder(r.Key.Table()) {
			sources[r.Key.Table().Family()], count = true, count+1
		}
	}
	return sources, count
}

// reliesOnCopies reports whether a change of something older may rest on what was copied.
func (a *attempt) reliesOnCopies(sources map[keys.Table]bool, tables Tables) bool {
	usesNew := slices.ContainsFunc(a.spans, func(read spanRead) bool { return !read.guarded && tables.isNew(read.span.Table) })
	changesOlder := len(tables.Replaced) > 0
	for id := range tables.Replaced {
		if sources[id.Family()] {
			return true
		}
	}
	for i := range a.rows {
		switch r := &a.rows[i]; {
		case tables.isNew(r.Key.Table()):
			// An insertion is one use of its key, and to see that the key is free is another.
			usesNew = usesNew || r.uses > 2 || r.uses > 1 && !r.read
		case r.op == 0 || !tables.isOlder(r.Key.Table()):
		case sources[r.Key.Table().Family()] && r.Key.Table().Place() == 0:
			return true
		default:
			// The entries of a new index change no row.
			changesOlder = changesOlder || r.Key.Table().Place() == 0
		}
	}
	return usesNew && changesOlder
}
