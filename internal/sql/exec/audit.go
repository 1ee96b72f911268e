package exec

import (
	"hash/maphash"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Audit compares what has been computed from a table's rows with what the expressions give now. It writes nothing.
type Audit struct {
	Table *Table
	// Columns are the ordinals of those that the claims read.
	Columns []int
	Claims  []*Claim
	// Progress is called after each few rows.
	Progress func()
	// Checked says that its reads are checked like a query's, and need no watch.
	Checked bool
}

// Claim is that all rows pass a Test, or that an Index has just their entries. Either takes the row from the first slots of a frame.
type Claim struct {
	Layout *Layout
	Test   func(f *Frame) (computed types.Value, passes bool)
	Index  *IndexWriter
	// Outcome is the sum of the hashes of what the rows give, errors too. So two claims can be compared, and no entry is looked up.
	Outcome uint64
	// Denied says that the expression has met what another session might not: see DependsOnSession.
	Denied bool
	// refuted says that some row has failed the test, or has raised an error.
	refuted bool
	// stored is that sum of the entries that the index has. One that no row accounts for shows too.
	stored uint64
}

// Holds is the verdict, as of the snapshot that the audit has reached.
func (c *Claim) Holds() bool { return !c.refuted && (c.Index == nil || c.Outcome == c.stored) }

// Fail notes the error of a row, or with no row that of compiling.
func (c *Claim) Fail(sign int64, row keys.Key, err error) {
	fail.IfTransient(err)
	code := pgerr.From(err).Code
	c.refuted, c.Denied = true, c.Denied || DependsOnSession(code)
	c.Outcome += uint64(sign) * (maphash.String(entrySeed, string(code)) ^ maphash.Bytes(entrySeed, row))
}

// DependsOnSession reports whether an error is of a name that was not found, a privilege, or a write that was not allowed.
func DependsOnSession(code pgerr.Code) bool {
	return slices.Contains([]pgerr.Code{"42883", "42P01", "42704", "3F000", "42501", "25006"}, code)
}

// entrySeed is secret, so that nobody can choose rows whose hashes cancel out.
var entrySeed = maphash.MakeSeed()

// term returns what an entry or a value adds to a sum, or takes off.
func term(sign int64, entry []byte, row keys.Key) uint64 {
	var h maphash.Hash
	h.SetSeed(entrySeed)
	maphash.WriteComparable(&h, len(entry))
	h.Write(entry)
	h.Write(row.Columns())
	return uint64(sign) * h.Sum64()
}

// Run goes through the snapshot. It returns the watches that keep the claims true of later ones, which the caller may give to
// Surveyor.CatchUp. Nothing else checks its reads.
func (a *Audit) Run(r *Run) []txn.Watch {
	watches := []txn.Watch{a.survey(r, a.Table.ID, a.Table.UseOfColumns(a.Columns), func(sign int64, rows []recent.Row) { a.takeRows(r, sign, rows) })}
	for _, c := range a.Claims {
		if c.Index == nil || c.refuted {
			continue
		}
		watches = append(watches, a.survey(r, c.Index.Index.ID, nil, func(sign int64, entries []recent.Row) {
			for _, entry := range entries {
				c.stored += term(sign, entry.Key, entry.Value)
			}
		}))
	}
	return watches
}

// survey gives take all of a table's rows with the sign 1. Its watch gives those that go with -1, and those that come with 1.
func (a *Audit) survey(r *Run, table keys.Table, use *txn.Use, take func(sign int64, rows []recent.Row)) txn.Watch {
	scan := func() {
		r.inAnyOrder(table, txn.ScanOptions{Mode: txn.Guard, Use: use}, func(rows []recent.Row) {
			take(1, rows)
			a.Progress()
		})
	}
	if v := r.Tx.Surveyor(); v != nil && !a.Checked {
		v.Begin()
		r.surveying(v, &Survey{Table: table}, nil, scan)
	} else {
		scan()
	}
	follower := func(sign int64) func([]recent.Row) error {
		return func(rows []recent.Row) error {
			defer a.Progress()
			return fail.Try(func() { take(sign, rows) })
		}
	}
	return txn.Watch{Table: table, Use: use, Removed: follower(-1), Added: follower(1)}
}

func (a *Audit) takeRows(r *Run, sign int64, rows []recent.Row) {
	for _, c := range a.Claims {
		f := r.Push(c.Layout)
		r.CaughtDenial = false
		for _, row := range rows {
			if err := r.Tolerate(func() { a.takeRow(f, c, sign, row) }); err != nil {
				c.Fail(sign, row.Key, err)
			}
		}
		c.Denied = c.Denied || r.CaughtDenial
		r.Pop()
	}
}

func (a *Audit) takeRow(f *Frame, c *Claim, sign int64, row recent.Row) {
	a.Table.decode(f, 0, nil, row.Key, row.Value)
	if c.Index == nil {
		computed, passes := c.Test(f)
		c.refuted = c.refuted || !passes
		c.Outcome += term(sign, types.AppendValue(nil, computed), row.Key)
	} else if c.Index.prepare(f, false, true); len(f.entry) > 0 {
		c.Outcome += term(sign, f.entry, row.Key)
	}
}
