package system

import (
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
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
	catalog  *catalog.Catalog
	database uint32
	yield    func([]types.Value) bool
	// tables is nil for an id that is no table's, such as an index's.
	tables map[keys.Table]*feedTable

	// after is the last commit that was passed, and wanted how many more may be shown.
	after  clock.Timestamp
	wanted int
}

func changes(s *plan.Schema, f *exec.Frame) {
	d := &feed{
		Frame: f, catalog: s.Catalog, database: s.Database.OID, tables: map[keys.Table]*feedTable{},
		after: clock.Timestamp(f.Slots[0].Int()), wanted: int(min(f.Slots[1].Int(), math.MaxInt32)),
	}
	if d.wanted < 0 {
		fail.With("22023", "max_commits must not be negative")
	}
	for _, def := range s.Catalog.Tables {
		d.tables[def.ID] = newFeedTable(def)
	}
	f.Stream = d.run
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
	for _, commit := range commits {
		if slices.ContainsFunc(commit.Writes, d.tooNew) || slices.ContainsFunc(stagedTables(commit), d.unknown) || !d.show(commit) {
			return false
		}
		d.after = commit.Timestamp
	}
	return true
}

func (d *feed) table(id keys.Table) *feedTable {
	t, ok := d.tables[id]
	if !ok {
		if def := d.Get(catalog.RetiredKey(id), txn.Plain); def != nil {
			t = newFeedTable(fail.Must(catalog.Decode[catalog.Table](def)))
		}
		d.tables[id] = t
	}
	return t
}

// named returns a table under the names that it had when a commit was made. Commits come in order.
func (d *feed) named(t *feedTable, at clock.Timestamp) *feedTable {
	if t.Renamings == 0 {
		return t
	}
	if t.former == nil || at >= t.formerUntil {
		n := sort.Search(t.Renamings, func(n int) bool { return d.renamedAt(t, n) > at })
		t.former, t.formerUntil = t, math.MaxInt64
		if n < t.Renamings {
			def := fail.Must(catalog.Decode[catalog.Table](d.Get(catalog.FormerKey(t.ID, n), txn.Plain)))
			t.former, t.formerUntil = newFeedTable(def), d.renamedAt(t, n)
		}
	}
	return t.former
}

// renamedAt returns 0 for a renaming from before the cluster was restored.
func (d *feed) renamedAt(t *feedTable, n int) clock.Timestamp {
	key := catalog.FormerKey(t.ID, n)
	at, err := d.Tx.Version(key)
	if d.Check(err); at == 0 && d.Get(key, txn.Plain) != nil {
		return math.MaxInt64 // It is the reader's own, and has yet to commit.
	}
	return at
}

// tooNew reports whether a write needs a later schema than this transaction's snapshot has.
func (d *feed) tooNew(w keys.Write) bool {
	if d.unknown(tableOf(w)) {
		return true
	}
	t := d.table(tableOf(w))
	return t != nil && w.Value != nil && t.Codec.Lacks(w.Value) < 0
}

func (d *feed) unknown(table keys.Table) bool { return table.Family() >= d.catalog.NextID }

func stagedTables(commit txn.Commit) []keys.Table {
	if commit.Staged == nil {
		return nil
	}
	return commit.Staged.Tables
}

var errEnough = errors.New("the reader wants no more rows")

func tableOf(w keys.Write) keys.Table {
	if emptied, ok := w.Key.EmptiedTable(); ok {
		return emptied
	}
	return w.Key.Table()
}

// show yields the rows that a commit wrote, and reports whether the reader wants more.
func (d *feed) show(commit txn.Commit) bool {
	written, emptied := map[keys.Table]bool{}, map[keys.Table]bool{}
	for _, table := range stagedTables(commit) {
		written[table] = true
	}
	for _, w := range commit.Writes {
		written[w.Key.Table()] = true
		// The rows of a large commit follow its emptyings, so those that an emptying has removed are left out.
		if table, ok := w.Key.EmptiedTable(); ok && commit.Staged != nil {
			emptied[table] = true
		}
	}
	name := types.Null
	if commit.Name != "" {
		name = types.NewText(commit.Name)
	}
	if written[keys.EmptiedTable] {
		commit.Writes = d.aroundEmptyings(commit.Writes)
	}
	var row []types.Value
	err := commit.Parts(func(writes []keys.Write) error {
		for _, w := range writes {
			d.Tick()
			t := d.table(tableOf(w))
			if t == nil || t.Database != d.database || t.Temporary() || written[t.Predecessor] || written[t.Progress] || emptied[w.Key.Table()] {
				continue
			}
			t = d.named(t, commit.Timestamp)
			key, newRow := t.objects(w)
			d.Spend(newRow.Size())
			row = append(row[:0], timestamp(commit.Timestamp), types.NewInt(int64(commit.Start)), name, types.NewText(t.shownName), types.NewText(w.Op.String()), key, newRow)
			if !d.yield(row) {
				return errEnough
			}
		}
		return nil
	})
	if err == errEnough {
		return false
	}
	d.Check(err)
	// A commit that only filled an index shows no rows and does not count, or a reader could never pass it.
	if row != nil {
		d.wanted--
	}
	return true
}

// aroundEmptyings returns a commit's writes with each emptying after the rows that it removes, and before those that it does not.
//
// A commit has its keys in the order in which they were first touched, if only by what was then rolled back. But a table gets
// a higher id each time that it is emptied. So its writes are sorted by that, among the places that they have.
func (d *feed) aroundEmptyings(writes []keys.Write) []keys.Write {
	places := map[uint32][]int{}
	for i, w := range writes {
		d.Tick()
		if t := d.table(tableOf(w)); t != nil {
			places[t.OID] = append(places[t.OID], i)
		}
	}
	rank := func(i int) uint64 {
		if emptied, ok := writes[i].Key.EmptiedTable(); ok {
			return 2*uint64(emptied) + 1
		}
		return 2 * uint64(writes[i].Key.Table())
	}
	sorted := slices.Clone(writes)
	for _, own := range places {
		for to, from := range slices.SortedStableFunc(slices.Values(own), func(a, b int) int { return cmp.Compare(rank(a), rank(b)) }) {
			sorted[own[to]] = writes[from]
		}
	}
	return sorted
}

// feedTable turns one table's writes into JSON.
type feedTable struct {
	*exec.Table
	// shownName has the schema unless that is public, whatever the reader's search path.
	shownName string
	// former is the table as it was named for the latest commit that was shown, and for all before formerUntil.
	former      *feedTable
	formerUntil clock.Timestamp
	// key and keyValues are made for the first write. rows has a builder for each number of columns that
	// the table's rows were written with.
	key       *types.ObjectBuilder
	keyValues []types.Value
	rows      map[int]*types.ObjectBuilder
}

func newFeedTable(def *catalog.Table) *feedTable {
	t := &feedTable{Table: exec.NewTable(def), shownName: def.Name}
	if def.Schema != catalog.PublicSchema {
		t.shownName = def.Schema + "." + def.Name
	}
	return t
}

func (t *feedTable) builder(ordinals []int) *types.ObjectBuilder {
	names := make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		names[i] = t.Columns[ordinal].Name
	}
	return types.NewObjectBuilder(names)
}

// objects returns a write's key and new row, as they are at every site and whatever happens to the
// table later: in UTC, and without columns that have been added since.
func (t *feedTable) objects(w keys.Write) (key, row types.Value) {
	if w.Key.Table() == keys.EmptiedTable {
		return types.ObjectOf(nil, nil, nil, nil), types.Null // Every row's key contains the empty one.
	}
	if t.key == nil {
		t.key, t.keyValues, t.rows = t.builder(t.Key), make([]types.Value, len(t.Columns)), map[int]*types.ObjectBuilder{}
	}
	key = t.keyObject(w.Key)
	if w.Op == keys.Delete {
		return key, types.Null
	}
	width := len(t.Columns) - t.Codec.Lacks(w.Value)
	b := t.rows[width]
	if b == nil {
		b = t.builder(exec.Span(0, width))
		t.rows[width] = b
	}
	set := func(ordinal int, v types.Value) { b.Set(ordinal, t.Columns[ordinal].Type, v) }
	for _, ordinal := range t.Key {
		set(ordinal, t.keyValues[ordinal])
	}
	// Where a key loses something of a column, such as a numeric's scale, the value has it again.
	fail.If(t.Codec.EachField(w.Value, set))
	return key, b.Finish()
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
