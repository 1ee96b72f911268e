package exec

import (
	"hash/maphash"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/fail"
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
}

// Claim is that all rows pass a Test, or that an Index has just their entries. Either takes the row from the first slots of a frame.
type Claim struct {
	Layout *Layout
	Test   func(f *Frame) bool
	Index  *IndexWriter
	// Refuted says that some row has failed the test, or has raised an error.
	Refuted bool
	// balance is the sum of the hashes of the entries that the rows should have, less those that the index has. So no entry is
	// looked up, and one that no row accounts for shows too.
	balance uint64
}

// Holds is the verdict, as of the snapshot that the audit has reached.
func (c *Claim) Holds() bool { return !c.Refuted && c.balance == 0 }

// entrySeed is secret, so that nobody can choose rows whose hashes cancel out.
var entrySeed = maphash.MakeSeed()

// count adds an entry to the balance, or takes it off.
func (c *Claim) count(sign int64, entry, row keys.Key) {
	var h maphash.Hash
	h.SetSeed(entrySeed)
	maphash.WriteComparable(&h, len(entry))
	h.Write(entry)
	h.Write(row.Columns())
	c.balance += uint64(sign) * h.Sum64()
}

// Run goes through the snapshot. It returns the watches that keep the claims true of later ones, which the caller may give to
// Surveyor.CatchUp. Nothing else checks its reads.
func (a *Audit) Run(r *Run) []txn.Watch {
	watches := []txn.Watch{a.survey(r, a.Table.ID, a.Table.UseOfColumns(a.Columns), func(sign int64, rows []recent.Row) { a.takeRows(r, sign, rows) })}
	for _, c := range a.Claims {
		if c.Index == nil || c.Refuted {
			continue
		}
		watches = append(watches, a.survey(r, c.Index.Index.ID, nil, func(sign int64, entries []recent.Row) {
			for _, entry := range entries {
				c.count(-sign, entry.Key, entry.Value)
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
	if v := r.Tx.Surveyor(); v != nil {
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
		if c.Refuted || c.Index == nil && sign < 0 {
			continue
		}
		f := r.Push(c.Layout)
		err := r.Tolerate(func() {
			for _, row := range rows {
				a.Table.decode(f, 0, nil, row.Key, row.Value)
				if c.Index == nil {
					c.Refuted = c.Refuted || !c.Test(f)
				} else if c.Index.prepare(f, false, true); len(f.entry) > 0 {
					c.count(sign, f.entry, row.Key)
				}
			}
		})
		fail.IfTransient(err)
		c.Refuted = c.Refuted || err != nil
		r.Pop()
	}
}
