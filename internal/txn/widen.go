package txn

import (
	"maps"
	"slices"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// A reservation is a guess that the next try will want what the last one did. That is wrong for whoever takes the oldest job, or
// follows a pointer: the rival that beat it has also changed which rows it wants. So there is one rule, for the tries of a transaction
// and for the passes of a statement that locks: whoever has had its turn and still loses reserves more, in the tables where it has strayed
// from its guess. The last step leaves a rival nothing to write there.
//
// Until that step, what is added is a shared span under a lease. So it stands in no line, passes long-held locks, and rests for the commits
// that it has delayed, like the reservation of any scan. Two that have widened still take turns, since each has a row to write in the other's span.

// breadth is how much is reserved.
type breadth uint8

const (
	// touchedRows are the rows that were used, and the scans as far as they went.
	touchedRows breadth = iota
	// askedRanges adds all that the scans could have found, whatever their limits and filters.
	askedRanges
	// wholeTables is for rows that are found by key, or by scans whose bounds move.
	wholeTables
	// tablesToItself waits for long-held locks too, in the tables whose rows it changes.
	tablesToItself
)

// guess is how widely to reserve, and where.
type guess struct {
	breadth breadth
	strayed map[keys.Table]bool
}

func (g *guess) widen(most breadth) { g.breadth = min(g.breadth+1, most) }

// strayIn leaves out the database's own tables, whose writers no role may stop.
func (g *guess) strayIn(table keys.Table) {
	if table < keys.FirstUserTable {
		return
	}
	if g.strayed == nil {
		g.strayed = map[keys.Table]bool{}
	}
	g.strayed[table] = true
}

// noteStrays finds the tables in which the attempt is checked for what some locks did not foresee. A new row
// counts only if nothing else explains the loss: most have another key at every try, which nobody else wants.
// If it strays into yet another table, as among partitions, the next may be any that it has scanned, even with no check.
func (s *session) noteStrays(g *guess, reserved []lock.Lock) {
	had, known := reachesOf(reserved), len(g.strayed)
	var byNewRows guess
	for i := range s.rows {
		switch r := &s.rows[i]; {
		case !r.checked(s.opts.Isolation) || had[reach{key: string(r.Key)}] || s.addsInLargeCommit(r):
		case r.usesOldRow():
			g.strayIn(r.Key.Table())
		default:
			byNewRows.strayIn(r.Key.Table())
		}
	}
	wanders := known > 0 && len(g.strayed) > known
	for i := range s.spans {
		if read := &s.spans[i]; wanders || read.checked(s.opts.Isolation) && !had[reachOf(read.lock())] {
			g.strayIn(read.span.Table)
		}
	}
	if g.strayed == nil {
		g.strayed = byNewRows.strayed
	}
}

// usesOldRow is false for an entry of an index that only follows its row.
func (r *row) usesOldRow() bool {
	return r.op != keys.Insert && (r.read || r.Key.Table().Place() == 0)
}

// chooseWider follows a loss, once the place has what was touched. It reports whether the next try is exposed: it may lose over reads that stay unreserved.
func (s *session) chooseWider() (exposed bool) {
	p := &s.place
	p.wider, p.readsUnreserved = nil, p.large && !s.mayReserveAnyRead()
	if p.verySlow || p.readsUnreserved {
		return p.readsUnreserved || s.onlyReadsSome()
	}
	var set lock.Set
	if p.large {
		s.addTouched(&set, false)
		set.Locks = slices.DeleteFunc(set.Locks, func(l lock.Lock) bool { return l.Mode == lock.Exclusive })
		p.lease = s.briefLease()
	}
	written := s.familiesWritten()
	for _, l := range s.widened(p.guess) {
		switch {
		case written[l.Table().Family()]: // It could lock those rows in any case.
			if p.guess.breadth == tablesToItself {
				l.Mode = lock.Exclusive
			}
			set.Add(l)
		case s.mayReserveAnyRead():
			set.Add(l)
			p.lease = s.briefLease()
		default:
			exposed = true
		}
	}
	p.wider = set.Locks
	return exposed
}

// onlyReadsSome reports whether the attempt is checked for a scan, or for a user's row that it neither writes nor locks.
func (s *session) onlyReadsSome() bool {
	isolation := s.opts.Isolation
	return slices.ContainsFunc(s.spans, func(read spanRead) bool { return read.checked(isolation) }) ||
		slices.ContainsFunc(s.rows, func(r row) bool {
			return r.checked(isolation) && r.op == 0 && r.lock == unlocked && r.isUsers()
		})
}

// familiesWritten returns the tables in which the attempt changes or locks rows that were there before.
func (a *attempt) familiesWritten() map[keys.Table]bool {
	written := map[keys.Table]bool{}
	for id, t := range a.tables {
		written[id.Family()] = written[id.Family()] || t.replaced > 0
	}
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && r.op != keys.Insert || r.lock != unlocked {
			written[r.Key.Table().Family()] = true
		}
	}
	return written
}

// widened returns the spans by which a guess goes beyond what the attempt has touched.
func (a *attempt) widened(g guess) (spans []lock.Lock) {
	if g.breadth == touchedRows {
		return nil
	}
	used := a.columnsByTable()
	add := func(span keys.Span) {
		spans = append(spans, lock.Lock{Span: &conflict.Predicate{Span: span, Used: used[span.Table]}})
	}
	if g.breadth >= wholeTables {
		for _, table := range slices.Sorted(maps.Keys(g.strayed)) {
			add(keys.Span{Table: table})
		}
		return spans
	}
	for i := range a.spans {
		if read := &a.spans[i]; g.strayed[read.asked.Table] {
			add(read.asked)
		}
	}
	return spans
}

// columnsByTable returns the columns that the attempt has used of any row. Whoever writes or locks a row uses all of it.
func (a *attempt) columnsByTable() map[keys.Table]keys.ColumnMask {
	used := map[keys.Table]keys.ColumnMask{}
	note := func(table keys.Table, columns keys.ColumnMask) {
		if also, ok := used[table]; ok {
			columns = columns.Union(also)
		}
		used[table] = columns
	}
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 || r.lock != unlocked {
			note(r.Key.Table(), keys.Whole)
		} else if r.read {
			note(r.Key.Table(), r.checkedColumns(Serializable))
		}
	}
	for i := range a.spans {
		note(a.spans[i].span.Table, a.spans[i].use.columns())
	}
	for table := range a.tables {
		note(table, keys.Whole)
	}
	return used
}

// reach tells the locks of one transaction apart.
type reach struct {
	table                            keys.Table
	key, start, end, filter, matched string
}

func reachOf(l lock.Lock) reach {
	if l.Key != nil {
		return reach{key: string(l.Key)}
	}
	var matched []byte
	for _, r := range l.Span.Matched {
		matched = append(matched, r.Key...)
	}
	return reach{table: l.Table(), start: string(l.Span.Span.Start), end: string(l.Span.Span.End), filter: string(l.Filter), matched: string(matched)}
}

func reachesOf(locks []lock.Lock) map[reach]bool {
	reaches := make(map[reach]bool, len(locks))
	for _, l := range locks {
		reaches[reachOf(l)] = true
	}
	return reaches
}

// outset is the first row and the range of the first scan that a try has read in the user's tables, as far as it has any. Whoever strays
// has learnt from some read where to go, and begins with that read again. Transactions that share only their text do not.
type outset struct {
	row   string
	asked reach
}

func (a *attempt) outset() (o outset) {
	if i := slices.IndexFunc(a.spans, func(read spanRead) bool { return read.asked.Table >= keys.FirstUserTable }); i >= 0 {
		span := a.spans[i].asked
		o.asked = reach{table: span.Table, start: string(span.Start), end: string(span.End)}
	}
	if i := slices.IndexFunc(a.rows, func(r row) bool { return r.read && r.op != keys.Insert && r.isUsers() }); i >= 0 {
		o.row = string(a.rows[i].Key)
	}
	return o
}

// mayRepeat reports whether two tries may be of one transaction. The bounds of a scan may move, as with the time of day.
func (o outset) mayRepeat(last outset) bool {
	a, b := o.asked, last.asked
	rangesMeet := a != reach{} && a.table == b.table && (a.end == "" || b.start < a.end) && (b.end == "" || a.start < b.end)
	return o == last || rangesMeet || o.row != "" && o.row == last.row
}

// isUsers is false for a key with no columns, which is no row but a build's status.
func (r *row) isUsers() bool { return r.Key.Table() >= keys.FirstUserTable && len(r.Key.Columns()) > 0 }
