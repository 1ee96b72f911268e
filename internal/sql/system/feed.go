package system

import (
	"cmp"
	"encoding/hex"
	"math"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// feed turns commits into the rows of tidewater.changes.
//
// A commit's JSON can be thousands of times its stored size, and a reader must be able to pass every
// commit. So commits are kept as they are stored, a few megabytes of them or one large one at a time,
// and each row is made only when its reader takes it. No size ends a call early, since a reader that gets
// fewer commits than it asked for takes that to be the end of the order.
type feed struct {
	*exec.Frame
	reader *changefeed.Reader
	yield  func([]types.Value) bool
	tables map[keys.Table]*feedTable

	// after is the last commit that was passed, and wanted how many more may be shown.
	after  clock.Timestamp
	wanted int

	withAlters bool
}

func changes(s *plan.Schema, f *exec.Frame) { newFeed(s, f) }

// changesWithAlters has a third argument. A reader must ask for such rows, since it may take any op but delete for a row's write.
func changesWithAlters(s *plan.Schema, f *exec.Frame) { newFeed(s, f).withAlters = f.Slots[2].Bool() }

func newFeed(s *plan.Schema, f *exec.Frame) *feed {
	d := &feed{
		Frame: f, reader: changefeed.NewReader(f.Run, s.Catalog, s.Database.OID, changefeed.Observers), tables: map[keys.Table]*feedTable{},
		after: clock.Timestamp(f.Slots[0].Int()), wanted: int(min(f.Slots[1].Int(), math.MaxInt32)),
	}
	if d.wanted < 0 {
		fail.With("22023", "max_commits must not be negative")
	}
	f.Stream = d.run
	return d
}

func (d *feed) run(yield func([]types.Value) bool) {
	d.yield = yield
	for more := true; more && d.wanted > 0; {
		commits, err := d.Tx.Changes(d.after, d.wanted)
		d.Check(err)
		size := 0
		for i := range commits {
			size += commits[i].Size()
		}
		d.Keeping(size, func() { more = len(commits) > 0 && d.showAll(commits) })
	}
}

// showAll reports whether the call may go on after these commits.
func (d *feed) showAll(commits []txn.Commit) bool {
	for i := range commits {
		if d.reader.TooNew(&commits[i]) || !d.show(&commits[i]) {
			return false
		}
		d.after = commits[i].Timestamp
	}
	return true
}

// requireAllRows refuses a reader from whom a table's policies, or those of its partitioned table, hide rows. To leave those out would break its copy.
func (d *feed) requireAllRows(then *catalog.Table) {
	// A table that has been dropped keeps its last definition.
	t := cmp.Or(d.Catalog.TableByOID(then.OID), then)
	if root := d.Catalog.Partitioned(t); d.Catalog.Restricts(t, d.Role) || root != nil && d.Catalog.Restricts(root, d.Role) {
		fail.With(plan.InsufficientPrivilege, "the changes of table %q are subject to row-level security; their reader needs BYPASSRLS", t.Name)
	}
}

// show yields the rows that a commit wrote, and reports whether the reader wants more.
func (d *feed) show(commit *txn.Commit) bool {
	name := types.Null
	if commit.Name != "" {
		name = types.NewText(commit.Name)
	}
	var row []types.Value
	emit := func(table, op string, key, newRow, oldRow types.Value) bool {
		d.Spend(newRow.Size() + oldRow.Size())
		row = append(row[:0], timestamp(commit.Timestamp), types.NewInt(int64(commit.Start)), name, types.NewText(table), types.NewText(op), key, newRow, oldRow)
		return d.yield(row)
	}
	if d.withAlters {
		d.reader.Redefined = func(r changefeed.Redefinition) bool {
			return emit(nameInFeed(r.After), "alter", allRows(), alteration(r), types.Null)
		}
	}
	more := d.reader.Each(commit, func(c changefeed.Change) bool {
		t := d.tables[c.Table.ID]
		if t == nil || t.Table != c.Table {
			d.requireAllRows(c.Table.Table)
			t = newFeedTable(c.Table)
			d.tables[t.ID] = t
		}
		key, newRow, oldRow := t.objects(c)
		return emit(t.shownName, c.Op.String(), key, newRow, oldRow)
	})
	// A commit that only filled an index shows no rows and does not count, or a reader could never pass it.
	if row != nil {
		d.wanted--
	}
	return more
}

// feedTable turns one table's writes into JSON.
type feedTable struct {
	*exec.Table
	shownName string
	// key and keyValues are made for the first write. rows has a builder for each number of columns that
	// the table's rows were written with.
	key       *types.ObjectBuilder
	keyValues []types.Value
	rows      map[int]*types.ObjectBuilder
}

func newFeedTable(def *exec.Table) *feedTable {
	return &feedTable{Table: def, shownName: nameInFeed(def.Table)}
}

// nameInFeed has the schema unless that is public, whatever the reader's search path.
func nameInFeed(t *catalog.Table) string {
	if t.Schema != catalog.PublicSchema {
		return t.Schema + "." + t.Name
	}
	return t.Name
}

// allRows returns the empty key, which that of every row contains.
func allRows() types.Value { return types.ObjectOf(nil, nil, nil, nil) }

func (t *feedTable) builder(ordinals []int) *types.ObjectBuilder {
	names := make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		names[i] = t.Columns[ordinal].Name
	}
	return types.NewObjectBuilder(names)
}

// objects returns a change's key and rows, as they are at every site and whatever happens to the
// table later: in UTC, and without columns that have been added since.
func (t *feedTable) objects(c changefeed.Change) (key, newRow, oldRow types.Value) {
	if c.Empties() {
		return allRows(), types.Null, types.Null
	}
	if t.key == nil {
		t.key, t.keyValues, t.rows = t.builder(t.Key), make([]types.Value, len(t.Columns)), map[int]*types.ObjectBuilder{}
	}
	return t.keyObject(c.Key), t.rowObject(c.Value, c.Redefined), t.rowObject(c.Old, c.Redefined)
}

// rowObject follows keyObject. If whole is set, it also has the columns that are newer than the value.
func (t *feedTable) rowObject(value []byte, whole bool) types.Value {
	if value == nil {
		return types.Null
	}
	stored := len(t.Columns) - t.Codec.Lacks(value)
	width := choose(whole, len(t.Columns), stored)
	b := t.rows[width]
	if b == nil {
		b = t.builder(exec.Span(0, width))
		t.rows[width] = b
	}
	set := func(ordinal int, v types.Value) { b.Set(ordinal, t.Columns[ordinal].Type, v) }
	for _, ordinal := range t.Key {
		set(ordinal, t.keyValues[ordinal])
	}
	for ordinal := stored; ordinal < width; ordinal++ {
		set(ordinal, missingValue(t.Columns[ordinal]))
	}
	// Where a key loses something of a column, such as a numeric's scale, the value has it again.
	fail.If(t.Codec.EachField(value, set))
	return b.Finish()
}

// keyObject also sets keyValues.
func (t *feedTable) keyObject(key keys.Key) types.Value {
	if t.Keyless() {
		rowid := types.NewText(hex.EncodeToString(key.Columns()))
		return types.ObjectOf([]string{"rowid"}, []types.Type{types.Text}, []types.Value{rowid}, nil)
	}
	fail.If(t.Codec.DecodeWholeKey(t.keyValues, key))
	for i, ordinal := range t.Key {
		t.key.Set(i, t.Columns[ordinal].Type, t.keyValues[ordinal])
	}
	return t.key.Finish()
}
