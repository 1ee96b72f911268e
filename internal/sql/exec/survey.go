package exec

import (
	"cmp"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/txn"
)

// Survey is work that a schema change does on every row of a table. It is done once on the statement's snapshot, and again at
// the commit for the rows that others have changed meanwhile: see txn/survey.go.
type Survey struct {
	// Table is the one whose rows are gone through.
	Table keys.Table
	// Reads are the other tables and indexes that the work looks at. Watches must cover all of that which others can change.
	Reads []keys.Table
	// Fills are the new ones that it writes.
	Fills []keys.Table
	// Rewrites says that the first of those takes the Table's place.
	Rewrites bool
	Watches  []Watch

	id txn.SurveyID

	order *order
}

// Watch is a txn.Watch, whose functions raise their errors.
type Watch struct {
	Table          keys.Table
	Use            *txn.Use
	Removed, Added func(r *Run, rows []recent.Row)
}

// A table within these bounds is gone through in a transaction that is small enough to be run again beside an adjudicator. So
// that takes one commit, and writers cannot make it lose.
const smallRows, smallBytes = 200, 64 << 10

// IsSmall reports whether a table is within those bounds.
func (r *Run) IsSmall(table keys.Table) bool {
	rows, size := 0, 0
	return r.Scan(keys.Span{Table: table}, txn.ScanOptions{Expect: smallRows + 1}, func(key keys.Key, value []byte) bool {
		rows, size = rows+1, size+len(key)+len(value)
		return rows <= smallRows && size <= smallBytes
	})
}

// NoteSchemaChange comes before each change of the schema, and is given the catalog that it starts from.
func (r *Run) NoteSchemaChange(c *catalog.Catalog) {
	if p := r.Pending(); p.Committed == nil {
		p.Committed = c
		r.SetPending(p, 0)
	}
}

// isShared reports whether other transactions can write a table.
func (r *Run) isShared(id keys.Table) bool {
	c := r.Pending().Committed
	return c != nil && slices.ContainsFunc(c.Tables, func(t *catalog.Table) bool { return t.ID == id && !t.Temporary() })
}

// mayChange reports whether the writes of others can reach a table, be it through an earlier survey that has filled it.
func (r *Run) mayChange(id keys.Table) bool {
	for earlier := r.Pending().Surveys; earlier != nil; earlier = earlier.Tail {
		if slices.Contains(earlier.Head.Fills, id) {
			return true
		}
	}
	return r.isShared(id)
}

// Survey does work, which reads as the survey says with txn.Guard. If those reads can do without the check, it sees to that.
// The watches will run with the present role and settings.
func (r *Run) Survey(s Survey, work func()) {
	v := r.Tx.Surveyor()
	if v == nil || !r.mayChange(s.Table) {
		work()
		return
	}
	small := false
	if v.StartsOver() && r.isShared(s.Table) {
		r.surveying(v, &s, nil, func() { small = r.IsSmall(s.Table) })
	}
	if small {
		work()
		return
	}
	s.id = v.Begin()
	defer v.End(s.id, append([]keys.Table{s.Table}, s.Reads...))
	r.surveying(v, &s, nil, work)
	p := r.Pending()
	s.Watches = slices.DeleteFunc(s.Watches, func(w Watch) bool { return !r.mayChange(w.Table) })
	s.order = r.order()
	p.Surveys = &List[Survey]{Head: s, Tail: p.Surveys}
	r.SetPending(p, 0)
}

func (r *Run) surveying(v txn.Surveyor, s *Survey, taps []*tap, work func()) {
	plain := r.Tx
	defer func() { r.Tx = plain }()
	r.Tx = surveyingTx{plain, v, slices.Concat([]keys.Table{s.Table}, s.Reads, s.Fills), taps}
	work()
}

// HasSurveys reports whether FinishSurveys has anything to do.
func (p Pending) HasSurveys() bool { return p.Surveys != nil || p.Copies != nil }

// FinishSurveys comes last before the commit, and is given the transaction's catalog.
func (r *Run) FinishSurveys(present *catalog.Catalog) {
	p, v := r.Pending(), r.Tx.Surveyor()
	p.Committed = cmp.Or(p.Committed, present) // A concurrent refresh changes no schema.
	if p.Copies != nil {
		r.exemptCopies(p.Copies.Reversed(), p.Committed, present)
	}
	var watches []txn.Watch
	var taps []*tap
	// refusal is the last error that the work itself has raised. Any other is the Tx's.
	var refusal error
	follower := func(s *Survey, follow func(*Run, []recent.Row)) func([]recent.Row) error {
		if follow == nil {
			return nil
		}
		return func(rows []recent.Row) error {
			refusal = fail.Try(func() {
				r.asOrdered(s.order, func() { r.surveying(v, s, taps, func() { follow(r, rows) }) })
			})
			return cmp.Or(r.TxErr, refusal)
		}
	}
	for _, s := range p.Surveys.Reversed() {
		v.Stands(s.id)
		for _, w := range s.Watches {
			watch := txn.Watch{Table: w.Table, Use: w.Use, Fills: s.Fills, Rewrites: s.Rewrites}
			watch.Removed, watch.Added = follower(&s, w.Removed), follower(&s, w.Added)
			if !r.isShared(w.Table) {
				t := &tap{table: w.Table}
				taps, watch.Derived = append(taps, t), t.drain
			}
			watches = append(watches, watch)
		}
	}
	if len(watches) == 0 {
		return
	}
	if err := v.CatchUp(watches); err != nil && err == refusal && r.TxErr == nil {
		fail.Raise(err)
	} else {
		r.Check(err)
	}
}

// tap collects what one survey changes in a table, for a later one that watches that table.
type tap struct {
	table   keys.Table
	was, is []recent.Row
}

func (t *tap) drain() (was, is []recent.Row) {
	was, is, t.was, t.is = t.was, t.is, nil, nil
	return was, is
}

// surveyingTx reads some tables through a Surveyor.
type surveyingTx struct {
	txn.Tx
	surveyor txn.Surveyor
	tables   []keys.Table
	taps     []*tap
}

// Write implements txn.Tx. A survey only deletes and inserts rows.
func (t surveyingTx) Write(op keys.Op, key keys.Key, value []byte) error {
	for _, tap := range t.taps {
		switch {
		case tap.table != key.Table():
		case op == keys.Insert:
			tap.is = append(tap.is, recent.Row{Key: slices.Clone(key), Value: append([]byte{}, value...)})
		default:
			old, err := t.surveyor.Get(key, txn.Present)
			if err != nil {
				return err
			}
			tap.was = append(tap.was, recent.Row{Key: slices.Clone(key), Value: old})
		}
	}
	return t.Tx.Write(op, key, value)
}

func (t surveyingTx) surveys(key keys.Key) bool { return slices.Contains(t.tables, key.Table()) }

// Get implements txn.Tx.
func (t surveyingTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, txn.Present)
}

// GetColumns implements txn.Tx.
func (t surveyingTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if t.surveys(key) && !mode.Locks() {
		return t.surveyor.Get(key, asOf)
	}
	return t.Tx.GetColumns(key, mode, use, asOf)
}

// Prefetch implements txn.Tx.
func (t surveyingTx) Prefetch(list []keys.Key) error {
	if slices.ContainsFunc(list, t.surveys) {
		return t.surveyor.Prefetch(list)
	}
	return t.Tx.Prefetch(list)
}

// Scan implements txn.Tx.
func (t surveyingTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if slices.Contains(t.tables, span.Table) && !opts.Mode.Locks() {
		return t.surveyor.Scan(span, opts, visit)
	}
	return t.Tx.Scan(span, opts, visit)
}

// RowTest is a test that each row of a table must pass.
type RowTest struct {
	Layout *Layout
	Table  *Table
	// Each row is decoded into the slots from Row on. Columns are the ordinals of those that decide the test.
	Row     int
	Columns []int
	// Keys, if not nil, appends the keys that Test is going to read. Test raises an error for a row that fails.
	Keys func(f *Frame, list []keys.Key) []keys.Key
	Test func(f *Frame)
}

// UseOfColumns is UseOf for the columns with some ordinals.
func (t *Table) UseOfColumns(ordinals []int) *txn.Use {
	want := make([]bool, t.Width())
	for i := range want {
		want[i] = slices.Contains(ordinals, i)
	}
	return t.UseOf(want)
}

// Watch returns the watch that tests the rows which others write.
func (t *RowTest) Watch() Watch {
	return Watch{Table: t.Table.ID, Use: t.Table.UseOfColumns(t.Columns), Added: t.Rows}
}

// All tests all the table's rows.
func (t *RowTest) All(r *Run) {
	r.Meter.Begin(monitor.Progress{Phase: monitor.Validating, Table: t.Table.OID})
	r.inAnyOrder(t.Table.ID, txn.ScanOptions{Mode: txn.Guard, Use: t.Table.UseOfColumns(t.Columns)}, func(rows []recent.Row) {
		t.Rows(r, rows)
		r.Meter.Add(monitor.Counts{Rows: len(rows)})
	})
}

// Rows tests some rows.
func (t *RowTest) Rows(r *Run, rows []recent.Row) {
	f := r.Push(t.Layout)
	var reads []keys.Key
	for i := 0; i < len(rows) && t.Keys != nil; i++ {
		t.Table.decode(f, t.Row, nil, rows[i].Key, rows[i].Value)
		reads = t.Keys(f, reads)
	}
	f.Prefetch(reads)
	for _, row := range rows {
		t.Table.decode(f, t.Row, nil, row.Key, row.Value)
		t.Test(f)
	}
	r.Pop()
}

// Remove takes out what a build in one transaction has made of some rows.
func (b *Backfill) Remove(f *Frame, rows []recent.Row) {
	for _, row := range rows {
		made, known := b.Made[string(row.Key)]
		if !known {
			b.load(f, row)
		}
		// A successor's row is read back, since some of it may have been drawn at random.
		if w := b.Successor; w != nil {
			if !known {
				made = w.Table.appendKey(nil, f.Slots[w.New:])
			}
			if !w.load(f, made) {
				fail.With(pgerr.Internal, "a row is missing from the new copy of table %q", w.Table.Name)
			}
		}
		b.reflect(f, true, false)
	}
}
