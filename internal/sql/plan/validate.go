package plan

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// The work of a schema change on all of a table's rows is an exec.Survey, so that it succeeds beside the table's writers.

// ValidateChecks fails unless every row of a table meets the NOT NULL and CHECK constraints of def. enforced says that
// other transactions are held to those already, so that what they write needs no watching.
func (s *Schema) ValidateChecks(run *exec.Run, def *catalog.Table, enforced bool) {
	layout, w := s.Validator(def, run.Interrupt)
	test := &exec.RowTest{Layout: layout, Table: w.Table, Row: w.New, Columns: slices.Clone(w.NotNull), Test: w.Validate}
	u := unitWithRow(s.seenBy(def.Owner), w.Table)
	for _, check := range def.Checks {
		test.Columns = append(test.Columns, u.CheckColumns(w.Table, check.Expr)...)
	}
	for i := range def.Columns {
		if def.Columns[i].Domain != 0 {
			test.Columns = append(test.Columns, i)
		}
	}
	survey := exec.Survey{Table: def.ID}
	if !enforced || u.CallsFunctions() { // This transaction may have replaced a function.
		survey.Watches = []exec.Watch{test.Watch()}
	}
	defer s.ActAs(run, def.Owner)()
	run.Survey(survey, func() { test.All(run) })
}

// unitWithRow returns a unit whose first slots are a table's row, so that an expression's own slots are not taken for columns.
func unitWithRow(s *Schema, t *exec.Table) *Unit {
	u := NewUnit(s)
	u.NewSlots(t.Width())
	return u
}

// settled returns copies of a table and one of its indexes. A survey keeps them until the commit, and their statement goes on editing its own.
func settled(def *catalog.Table, index *catalog.Index) (*catalog.Table, *catalog.Index) {
	clone := catalog.Clone(def)
	return clone, clone.Indexes[slices.Index(def.Indexes, index)]
}

// ValidateForeignKey fails unless every row of a table has its parent. enforced is as for ValidateChecks.
func (s *Schema) ValidateForeignKey(run *exec.Run, child *catalog.Table, def *catalog.ForeignKey, enforced bool) {
	u := NewUnit(s)
	k := u.foreignKey(child, def)
	row := u.NewSlots(k.child.Width())
	valuesOf := k.childKey(u, row)
	children := &exec.RowTest{Layout: &u.Layout, Table: k.child, Row: row, Columns: slices.Clone(k.Columns)}
	children.Keys = func(f *exec.Frame, list []keys.Key) []keys.Key {
		if values := valuesOf(f); values != nil {
			list = exec.AppendIfAny(list, k.lookup.AppendKey(nil, nil, values))
		}
		return list
	}
	children.Test = func(f *exec.Frame) {
		if values := valuesOf(f); values == nil && k.isMixed(f.Slots[row:]) {
			k.refuseMixed()
		} else if values != nil && !k.lookup.Exists(f, values) {
			k.refuse(f, values, false)
		}
	}
	survey := exec.Survey{Table: child.ID, Reads: append(child.IDs(), k.lookup.ID)}
	survey.Watches = []exec.Watch{children.Watch()}
	for _, parent := range holders(k.parent) {
		if parent != k.parent {
			survey.Reads = append(survey.Reads, parent.IDs()...)
		}
		former := k.formerParents(u, parent)
		parents := former.Watch()
		parents.Removed, parents.Added = former.Rows, nil
		survey.Watches = append(survey.Watches, parents)
	}
	if enforced {
		survey.Watches = nil
	}
	run.Survey(survey, func() { children.All(run) })
}

// formerParents tests rows that the parent's table, or one of its partitions, used to have: their values must still be there, or have no children.
func (k *foreignKey) formerParents(u *Unit, parent *exec.Table) *exec.RowTest {
	row, scratch := u.NewSlots(parent.Width()), u.NewSlots(len(k.Columns))
	return &exec.RowTest{Layout: &u.Layout, Table: parent, Row: row, Columns: slices.Clone(k.ParentColumns), Test: func(f *exec.Frame) {
		values := f.Slots[scratch:][:len(k.Columns)]
		for i, ordinal := range k.ParentColumns {
			if values[i] = f.Slots[row+ordinal]; values[i].IsNull() {
				return
			}
		}
		if !k.holds(f, values) {
			k.refuse(f, values, false)
		}
	}}
}

// ValidateUnique fails if the rows of a table break a deferrable UNIQUE constraint, whose index has been filled.
func (s *Schema) ValidateUnique(run *exec.Run, def *catalog.Table, index *catalog.Index) {
	def, index = settled(def, index)
	u, t := NewUnit(s), exec.NewTable(def)
	row := u.NewSlots(t.Width())
	x, _ := u.indexWriter(t, index, row, row)
	test := &exec.RowTest{Layout: &u.Layout, Table: t, Row: row, Columns: unitWithRow(s, t).IndexColumns(t, index), Test: func(f *exec.Frame) {
		if values := x.New.Values(f); x.MustDiffer(values) && x.Duplicated(f, values) {
			x.Refuse(f, values)
		}
	}}
	run.Survey(exec.Survey{Table: def.ID, Reads: index.IDs(), Watches: []exec.Watch{test.Watch()}}, func() { test.All(run) })
}

// RunWhole does all the filling in the present transaction.
func (b *Backfill) RunWhole(run *exec.Run) {
	if b.Index != nil && !b.Index.Index.HasEntries() {
		return
	}
	work := func() { b.RunAll(run) }
	if b.Successor != nil && b.Effects().UsesTables {
		work() // A new row may depend on more than its old one.
		return
	}
	framed := func(step func(*exec.Frame, []recent.Row)) func(*exec.Run, []recent.Row) {
		return func(run *exec.Run, rows []recent.Row) {
			step(run.Push(&b.unit.Layout), rows)
			run.Pop()
		}
	}
	survey, w := exec.Survey{Table: b.From.ID, Rewrites: b.Successor != nil}, exec.Watch{Table: b.From.ID, Removed: framed(b.Remove), Added: framed(b.Add)}
	if b.Successor == nil {
		survey.Fills, w.Use = b.Index.Index.IDs(), b.From.UseOfColumns(unitWithRow(b.unit.schema, b.From).IndexColumns(b.From, b.Index.Index))
	} else if survey.Fills = b.Successor.Table.IDs(); !b.keyFollows {
		b.Made = map[string]keys.Key{}
	}
	survey.Watches = []exec.Watch{w}
	defer b.unit.schema.ActAs(run, b.From.Owner)()
	run.Survey(survey, work)
}
