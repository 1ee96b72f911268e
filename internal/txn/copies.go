package txn

import (
	"slices"

	"tidewater/internal/base/keys"
)

// CREATE TABLE AS keeps what a query has found in one fresh snapshot. A query that only reads needs no check for that, and on a
// busy table could pass none. So its reads are not checked either, if the transaction changes nothing that others go by: it
// might then have happened at its snapshot. To write, alter or drop anything older ends that, as does attaching anything to it.
// That may be what tells the source's writers that the copy has been made, or what shuts them out.

// Tables tells which are the own of a transaction that has only added to the schema.
type Tables struct {
	// FirstNew is the least id that a table which it has made can have.
	FirstNew keys.Table
	// Refreshed has the ids of the materialized views that it has refreshed, and of their indexes.
	Refreshed map[keys.Table]bool
}

func (t Tables) isOlder(id keys.Table) bool {
	return id >= keys.FirstUserTable && id.Family() < t.FirstNew && !t.Refreshed[id]
}

func (v *surveyor) Copying(query func()) {
	a := &v.s.attempt
	spans := len(a.spans)
	for i := range a.rows {
		a.rows[i].beforeCopy = true
	}
	query()
	for i := spans; i < len(a.spans); i++ {
		a.spans[i].copied = !a.spans[i].guarded
	}
	for i := range a.rows {
		if r := &a.rows[i]; !r.beforeCopy && !r.overflowed && r.read && !r.guarded && r.op == 0 {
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
	case len(sources) == 0 || s.changesOlder(tables):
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

// changesOlder reports whether the attempt writes a row of an older table or a replication slot, or restarts an older sequence.
func (a *attempt) changesOlder(tables Tables) bool {
	matters := func(id keys.Table) bool { return tables.isOlder(id) || id == keys.BackupTable }
	return slices.ContainsFunc(a.overflowedTables(), matters) || slices.ContainsFunc(a.rows, func(r row) bool { return r.op != 0 && matters(r.Key.Table()) }) ||
		slices.ContainsFunc(a.rows, func(r row) bool { return r.op == keys.Update && r.Key.Table() == keys.SeriesTable })
}
