package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// A transaction at READ COMMITTED remembers what it may have seen of each column, for lostupdate.go.
//
// A query goes through more rows than it returns, and only its plan can tell which are which. So the two doubts are settled
// apart, each against the write: any row that a query has gone through may have been seen, and only one that it is known to
// have returned has been seen again.

const (
	// maxLookBytes bounds what a transaction remembers row by row, where each look costs lookBytes beside its key and value.
	maxLookBytes, lookBytes = 8 << 20, 128
	// maxPassings bounds the looks at one row that are kept apart for their queries' sake.
	maxPassings = 4
)

type lookKind uint8

const (
	// passing is for a row that a query has gone through.
	passing lookKind = iota
	// returned is for one that it has returned or locked.
	returned
	// outdated is for columns that had been changed unseen when the transaction gave their row this key.
	outdated
)

// look is a read of some columns of a row.
type look struct {
	kind   lookKind
	fields keys.FieldSet
	at     clock.Timestamp
	// query is that of NextStatement.
	query uint64
	// value is the row as it was. It is nil if the transaction had written that. Others can then change it only once that write
	// is undone, and any change counts.
	value []byte
}

// replaces reports whether the client can no longer go by an earlier look, for the columns that both have. Whatever a query has
// made of the rows that it passed, the same query makes it anew.
func (l look) replaces(earlier look) bool {
	return l.kind != passing || earlier.kind == passing && earlier.query == l.query && l.query != 0
}

// after returns a row's looks with one more. It changes the list.
func (l look) after(list []look) []look {
	for i, earlier := range list {
		if l.replaces(earlier) {
			list[i].fields = earlier.fields.Without(l.fields)
		}
	}
	return withFewPassings(append(slices.DeleteFunc(list, func(e look) bool { return e.fields == "" }), l))
}

// withFewPassings joins the two oldest, if there are too many.
func withFewPassings(list []look) []look {
	places := make([]int, 0, maxPassings+1)
	for i := range list {
		if list[i].kind == passing {
			places = append(places, i)
		}
	}
	if len(places) <= maxPassings {
		return list
	}
	first, second := &list[places[0]], list[places[1]]
	first.fields, first.at, first.query = first.fields.Union(second.fields), min(first.at, second.at), 0
	if !bytes.Equal(first.value, second.value) {
		first.value = nil
	}
	return slices.Delete(list, places[1], places[1]+1)
}

func sizeOfLooks(key string, list []look) (size int) {
	for _, l := range list {
		size += lookBytes + len(key) + len(l.value)
	}
	return size
}

// blur stands for many looks. It has the columns of them all, and the time of the first.
type blur struct {
	fields keys.FieldSet
	at     clock.Timestamp
}

func (b *blur) add(other blur) {
	switch {
	case b.fields == "":
		*b = other
	case other.fields != "":
		b.fields, b.at = b.fields.Union(other.fields), min(b.at, other.at)
	}
}

// tableLooks has all the looks at a table, and apart from that those for which there was no room, or whose rows only the stores saw.
type tableLooks struct {
	layout        Layout
	all, unlisted blur
}

// lookSet is what some statements have read of users' rows.
type lookSet struct {
	// rows has the looks at each, the oldest first.
	rows   map[string][]look
	tables map[keys.Table]*tableLooks
	bytes  int
}

func (s *lookSet) table(id keys.Table, layout Layout) *tableLooks {
	if s.tables == nil {
		s.rows, s.tables = map[string][]look{}, map[keys.Table]*tableLooks{}
	}
	if s.tables[id] == nil {
		s.tables[id] = new(tableLooks)
	}
	s.tables[id].layout = layout
	return s.tables[id]
}

func (s *lookSet) add(row string, l look) {
	s.bytes -= sizeOfLooks(row, s.rows[row])
	s.rows[row] = l.after(s.rows[row])
	s.bytes += sizeOfLooks(row, s.rows[row])
}

// looks has those from before the present statement, and those of that statement's last pass.
type looks struct{ earlier, latest lookSet }

// note adds a look. One at a row that is locked, or was looked at before, may excuse a later write, and so is never left out.
func (ls *looks) note(key keys.Key, layout Layout, l look, locked bool) {
	table := ls.latest.table(key.Table(), layout)
	table.all.add(blur{l.fields, l.at})
	if ls.earlier.bytes+ls.latest.bytes > maxLookBytes && !locked && ls.earlier.rows[string(key)] == nil {
		table.unlisted.add(blur{l.fields, l.at})
		return
	}
	l.value = bytes.Clone(l.value) // It would keep its whole page.
	ls.latest.add(string(key), l)
}

// show follows a passing look in a snapshot. A cursor may return the row only some statements later.
func (ls *looks) show(key keys.Key, use *Use, at clock.Timestamp) {
	fields := use.Fields
	for _, list := range [][]look{ls.latest.rows[string(key)], ls.earlier.rows[string(key)]} {
		for _, l := range slices.Backward(slices.Clone(list)) {
			if l.fields = l.fields.Within(fields); l.kind == passing && l.at == at && l.fields != "" {
				l.kind, fields = returned, fields.Without(l.fields)
				ls.note(key, use.Layout, l, true)
			}
		}
	}
}

// of returns the looks at a row. If rereads is set, the present statement counts as having returned all that it has gone through.
func (ls *looks) of(key keys.Key, rereads bool) []look {
	list := slices.Clone(ls.earlier.rows[string(key)])
	for _, l := range ls.latest.rows[string(key)] {
		if rereads && l.kind == passing {
			l.kind = returned
		}
		list = l.after(list)
	}
	return list
}

func (ls *looks) forgetLatest() { ls.latest = lookSet{} }

func (ls *looks) keepLatest() {
	for id, latest := range ls.latest.tables {
		table := ls.earlier.table(id, latest.layout)
		table.all.add(latest.all)
		table.unlisted.add(latest.unlisted)
	}
	for row, latest := range ls.latest.rows {
		for _, l := range latest {
			ls.earlier.add(row, l)
		}
	}
	ls.forgetLatest()
}

// isLook reports whether a read is to be remembered. One without a Use is the database's own, and shows the statement nothing.
func (t *readCommitted) isLook(table keys.Table, use *Use) bool {
	return !t.opts.ReadOnly && use != nil && !use.OfTarget && use.Fields != "" && table >= keys.FirstUserTable
}

// notedSummarizer notes a look at all of a table, once the rest of a scan is left to the stores.
type notedSummarizer struct {
	Summarizer
	note func()
}

// Program implements Summarizer.
func (n notedSummarizer) Program() []byte {
	program := n.Summarizer.Program()
	if program != nil {
		n.note()
	}
	return program
}

// noteSummaries comes before a scan.
func (t *readCommitted) noteSummaries(id keys.Table, opts *ScanOptions) {
	if use, at := opts.Use, t.at; opts.Summarizer != nil && t.isLook(id, use) {
		opts.Summarizer = notedSummarizer{opts.Summarizer, func() {
			table := t.looks.latest.table(id, use.Layout)
			table.all.add(blur{use.Fields, at})
			table.unlisted.add(blur{use.Fields, at})
		}}
	}
}

// noteLook follows a read for a query.
func (t *readCommitted) noteLook(query uint64, key keys.Key, value []byte, mode ReadMode, use *Use) {
	if value == nil || !t.isLook(key.Table(), use) {
		return
	}
	l, own := look{passing, use.Fields, t.at, query, value}, t.WrittenSince(key, Outset)
	if own && len(t.kept) == 0 { // A cursor may be shown the row as it was before that write.
		l.value = nil
	}
	if mode.Locks() {
		l.kind = returned
	}
	t.looks.note(key, use.Layout, l, own || mode.Locks() || t.locks.has(key, keyShare))
}

// Show implements Shower.
func (t *readCommitted) Show(key keys.Key, use *Use) { t.looks.show(key, use, t.at) }

// Withheld implements ByStatement.
func (t *readCommitted) Withheld() {
	for _, list := range t.looks.latest.rows {
		for i := range list {
			if list[i].kind != outdated {
				list[i].kind, list[i].query = passing, 0
			}
		}
	}
}

// Get implements Tx.
func (t *readCommitted) Get(key keys.Key, mode ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, Present)
}

// GetColumns implements Tx.
func (t *readCommitted) GetColumns(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error) {
	value, err := t.interactive.GetColumns(key, mode, use, asOf)
	if t.noteVersion(key); mode == Guard {
		t.noteConstraint(key, use)
	} else {
		t.noteLook(t.query, key, value, mode, use)
	}
	return value, err
}

// Skim implements Tx.
func (t *readCommitted) Skim(by *Skims, key keys.Key, use *Use, asOf Command) ([]byte, error) {
	value, err := t.interactive.Skim(by, key, use, asOf)
	t.noteVersion(key)
	t.noteLook(t.query, key, value, Plain, use)
	return value, err
}

// Scan implements Tx.
func (t *readCommitted) Scan(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if t.newestRead = t.at; opts.Mode == Guard || opts.Leads {
		return t.interactive.Scan(span, opts, visit)
	}
	t.noteSummaries(span.Table, &opts)
	query := t.query
	return t.interactive.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		t.noteLook(query, key, value, opts.Mode, opts.Use)
		return visit(key, value)
	})
}
