package exec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Writer changes the rows of a table, and keeps its constraints and indexes. The row as it was is in
// the slots from Old on, and the row as it will be in those from New on.
type Writer struct {
	Table    *Table
	Old, New int
	// NotNull, Checks, Indexes and Builds leave out what the statement cannot affect.
	NotNull []int
	Checks  []Check
	Indexes []*IndexWriter
	Builds  []Build
	// KeyChanges says that an update may change the primary key.
	KeyChanges bool
	// InventsKey says that an insertion's key is made up by a default, so that no rival has the same.
	InventsKey bool
	// Overwrite is set for an update or a deletion that a client has written, and describes that of the present row.
	Overwrite func(*Frame) *txn.Overwrite
	// Delta is set if the writes of an update commute.
	Delta []byte
	// The statement runs Before ahead of validating a row, and skips the row if one of them says so. It runs
	// After once the row is written.
	Before, After []Step
	// Parents append the keys of the new row's parents.
	Parents []func(*Frame, []keys.Key) []keys.Key
	// Publishing is nil unless the table's subscribers need something of the writes.
	Publishing *Publishing
	// Parts has the writers of a partitioned table's partitions, which do all its writing.
	Parts []*Writer
}

// All runs steps until one returns false, and reports whether none did.
func All(f *Frame, steps []Step) bool {
	for _, step := range steps {
		if !step(f) {
			return false
		}
	}
	return true
}

// CheckViolation is the SQLSTATE for a row that fails a Check.
const CheckViolation pgerr.Code = "23514"

// Check is a CHECK constraint on the new row, or a partition's bound if it has no name.
type Check struct {
	Name string
	Expr Expr
}

// Validate checks the new row by itself.
func (w *Writer) Validate(f *Frame) {
	for _, i := range w.NotNull {
		if f.Slots[w.New+i].IsNull() {
			name := w.Table.Columns[i].Name
			err := w.rejected(f, "23502", "null value in column %q of relation %q violates not-null constraint", name, w.Table.Name)
			err.Column = name
			fail.Raise(err)
		}
	}
	for i := range w.Checks {
		if v := w.Checks[i].Expr(f); !v.Bool() && !v.IsNull() {
			name := w.Checks[i].Name
			if name == "" {
				fail.Raise(w.rejected(f, CheckViolation, "new row for relation %q violates partition constraint", w.Table.Name))
			}
			err := w.rejected(f, CheckViolation, "new row for relation %q violates check constraint %q", w.Table.Name, name)
			err.Constraint = name
			fail.Raise(err)
		}
	}
}

func (w *Writer) rejected(f *Frame, code pgerr.Code, format string, args ...any) *pgerr.Error {
	shown := make([]string, len(w.Table.Columns))
	for i, c := range w.Table.Columns {
		shown[i] = f.Show(c.Type, f.Slots[w.New+i])
	}
	err := pgerr.New(code, format, args...)
	err.Schema, err.Table = w.Table.Schema, w.Table.Name
	if f.MayRead(w.Table) {
		err.Detail = "Failing row contains (" + strings.Join(shown, ", ") + ")."
	}
	return err
}

// MayRead reports whether an error may show values of a table's rows. They need not have come from the statement.
func (r *Run) MayRead(t *Table) bool {
	if t.RowSecurity && (r.Catalog.Restricts(t.Table, r.Role) || r.Catalog.Restricts(t.Table, r.Borrower)) {
		return false
	}
	if b := r.Borrower; b != nil && (!r.Catalog.Allows(b, catalog.Select, t.Owner, t.Grants) || r.RevokedFrom(b.Name, catalog.Select, t.Object())) {
		return false
	}
	return r.Catalog.Allows(r.Role, catalog.Select, t.Owner, t.Grants) && !r.Revoked(catalog.Select, t.Object())
}

// encode is the AppendPadded of a table's codec, which a cancellation can end.
func (f *Frame) encode(dst []byte, t *Table, row []types.Value) (value []byte, spaces int) {
	size := 0
	for _, v := range row[:len(t.Columns)] {
		size += v.Size()
	}
	defer f.Interruptible(size).End()
	return t.Codec.AppendPadded(dst, row)
}

// AppendText is that of package types, which a cancellation can end.
func (f *Frame) AppendText(dst []byte, t types.Type, v types.Value) []byte {
	defer f.Interruptible(v.Size()).End()
	return types.AppendText(dst, t, v, f.Env.Zone())
}

// Show returns a value as an error's detail does.
func (f *Frame) Show(t types.Type, v types.Value) string {
	const longest = 64
	if v.IsNull() {
		return "null"
	}
	text := string(f.AppendText(nil, t, v))
	if len(text) > longest {
		return strings.ToValidUTF8(text[:longest], "") + "..."
	}
	return text
}

// showColumns shows some columns of the row that starts at a slot.
func (f *Frame) showColumns(t *Table, row int, ordinals []int) (names, values []string) {
	for _, i := range ordinals {
		names, values = append(names, t.Columns[i].Name), append(values, f.Show(t.Columns[i].Type, f.Slots[row+i]))
	}
	return names, values
}

func (f *Frame) duplicate(t *Table, constraint string, names, values []string) {
	err := pgerr.New(pgerr.UniqueViolation, "duplicate key value violates unique constraint %q", constraint)
	if f.MayRead(t) {
		err.Detail = fmt.Sprintf("Key (%s)=(%s) already exists.", strings.Join(names, ", "), strings.Join(values, ", "))
	}
	err.Schema, err.Table, err.Constraint = t.Schema, t.Name, constraint
	fail.Raise(err)
}

// probe returns how to read a key to see whether it is free. If it is, it is then written, and so
// checked at both levels. If not, the statement fails by its snapshot. But in a build, which is told
// by its progress table, that spoils the build instead, so it must still be true at the commit.
func probe(progress keys.Table) txn.ReadMode {
	if progress != 0 {
		return txn.Guard
	}
	return txn.Plain
}

// Insert writes the new row, which has been validated.
func (w *Writer) Insert(f *Frame) {
	if w.Table.Keyless() {
		if w.Table.Partitioning != nil {
			fail.With(pgerr.Internal, "a row of table %q has not been routed to a partition", w.Table.Name)
		}
		f.Slots[w.New+len(w.Table.Columns)] = f.newHiddenKey(w.Table.ID)
	}
	w.publish(f, nil)
	w.insertRow(f)
	w.maintain(f, false, true)
}

func (w *Writer) insertRow(f *Frame) {
	t, row := w.Table, f.Slots[w.New:]
	f.key = t.appendKey(f.key[:0], row)
	checkKeySize(f.key, t.KeyName)
	for _, i := range t.Key {
		checkKeyValue(row[i], t.KeyName)
	}
	if !t.Keyless() && f.GetColumns(f.key, probe(t.Progress), txn.Existence) != nil {
		f.awaitRivals(t, f.key)
		names, values := f.showColumns(t, w.New, t.Key)
		f.duplicate(t, t.KeyName, names, values)
	}
	if f.locksWritesTo(t) && !t.Keyless() && !w.InventsKey {
		f.Check(f.ByStatement.ClaimFree(f.key))
	}
	f.encodeNew(t, row)
	w.logWrite(f, keys.Insert, f.key, f.value)
	w.logRebirth(f, f.key)
	w.logSincePublished(f, f.key, keys.Insert)
	w.writeRow(f, keys.Insert, f.key, f.value)
}

// Update replaces the old row with the new, which has been validated.
func (w *Writer) Update(f *Frame) {
	t := w.Table
	f.key = t.appendKey(f.key[:0], f.Slots[w.New:])
	if w.KeyChanges {
		if f.oldKey = t.appendKey(f.oldKey[:0], f.Slots[w.Old:]); !bytes.Equal(f.key, f.oldKey) {
			w.claimToUpdate(f, f.oldKey)
			w.logKeyChange(f, f.oldKey)
			w.remove(f, keys.Delete|moves)
			w.Insert(f)
			w.Moved(f, t)
			return
		}
	}
	f.encodeNew(t, f.Slots[w.New:])
	w.replace(f, f.key, t.Codec.Changed(f.Slots[w.Old:], f.Slots[w.New:]))
}

// replace writes f.value over a row.
func (w *Writer) replace(f *Frame, key keys.Key, changed keys.ColumnMask) {
	w.claimToUpdate(f, key)
	w.publish(f, key)
	w.logWrite(f, keys.Update, key, f.value)
	w.writeRow(f, keys.Update, key, f.value)
	f.Tx.Updated(changed)
	if w.Delta != nil {
		f.Tx.Commutative(key, w.Delta)
	}
	w.maintainUpdated(f, key)
}

// Delete removes the old row.
func (w *Writer) Delete(f *Frame) {
	w.remove(f, keys.Delete)
	if w.Overwrite != nil && f.ByStatement != nil {
		w.overwrite(f, w.Table.appendKey(nil, f.Slots[w.Old:]))
	}
}

func (w *Writer) remove(f *Frame, op keys.Op) {
	f.oldKey = w.Table.appendKey(f.oldKey[:0], f.Slots[w.Old:])
	f.claim(w.Table, f.oldKey, txn.ForUpdate)
	w.publish(f, f.oldKey)
	w.logWrite(f, keys.Delete, f.oldKey, nil)
	w.writeRow(f, op, f.oldKey, nil)
	w.maintain(f, true, false)
}

// maintain carries a write of one key over to all that is derived from the table. It reports whether that changed a unique index,
// or may have changed one that is being built.
func (w *Writer) maintain(f *Frame, hasOld, hasNew bool) (unique bool) {
	for _, index := range w.Indexes {
		if index.apply(f, hasOld, hasNew) && index.Index.Unique {
			unique = true
		}
	}
	for i := range w.Builds {
		b := &w.Builds[i]
		b.apply(f, w, hasOld, hasNew)
		unique = unique || b.Index != nil && b.Index.Index.Unique
	}
	return unique
}

// Rewritten reports whether the old row has been written since the statement began.
func (w *Writer) Rewritten(f *Frame) bool {
	if !f.anyWrites() {
		return false
	}
	f.oldKey = w.Table.appendKey(f.oldKey[:0], f.Slots[w.Old:])
	return f.rewritten(f.oldKey)
}

func (w *Writer) load(f *Frame, key keys.Key) bool {
	value := f.Get(key, txn.Plain)
	if value != nil {
		w.Table.decode(f, w.Old, nil, key, value)
	}
	return value != nil
}

// Conflict reports whether a row stands in the way of the new one in a unique index, or in the
// primary key if index is nil. If so, and load is set, that is now the old row.
func (w *Writer) Conflict(f *Frame, index *IndexWriter, load bool) bool {
	var key keys.Key
	if index == nil {
		f.key = w.Table.appendKey(f.key[:0], f.Slots[w.New:])
		key = f.key
	} else if entry := index.uniqueKey(f); entry != nil {
		if key = f.Get(entry, txn.Plain); key != nil {
			key = w.Table.own(key)
		}
	}
	switch {
	case key == nil:
	case load && w.load(f, key):
		f.claim(w.Table, key, txn.ForNoKeyUpdate)
		return true
	case !load && f.GetColumns(key, txn.Plain, txn.Existence) != nil:
		f.awaitRivals(w.Table, key)
		return true
	}
	return false
}

// Keys appends the keys that writing the new row is going to read.
func (w *Writer) Keys(f *Frame, list []keys.Key) []keys.Key {
	if p := w.Table.Partitions(); p != nil {
		if place := p.Of(f.Run, f.Slots[w.New:]); place != NoPartition && w.Parts[place].Reads() {
			return w.Parts[place].Keys(f, list)
		}
		return list
	}
	if !w.Table.Keyless() && w.KeyChanges {
		list = append(list, w.Table.appendKey(nil, f.Slots[w.New:]))
	}
	for _, index := range w.Indexes {
		if entry := index.uniqueKey(f); entry != nil {
			list = append(list, entry)
		}
	}
	for _, parent := range w.Parents {
		list = parent(f, list)
	}
	return list
}

// Reads reports whether Keys can return any.
func (w *Writer) Reads() bool {
	if w.Table.Partitioning != nil {
		return slices.ContainsFunc(w.Parts, (*Writer).Reads)
	}
	if len(w.Before) > 0 { // The row is not yet what will be written.
		return false
	}
	return !w.Table.Keyless() && w.KeyChanges || len(w.Parents) > 0 || slices.ContainsFunc(w.Indexes, func(x *IndexWriter) bool { return x.Index.Unique })
}

// Touched remembers the rows that one statement has written.
type Touched struct{ state int }

// NewTouched returns an empty set.
func NewTouched(layout *Layout) Touched { return Touched{layout.NewState()} }

// Add adds the row that starts at a slot.
func (t Touched) Add(f *Frame, table *Table, row int) { t.count(f, table, row, 1) }

// Has reports whether the row that starts at a slot has been added.
func (t Touched) Has(f *Frame, table *Table, row int) bool { return t.count(f, table, row, 0) > 0 }

func (t Touched) count(f *Frame, table *Table, row, more int) int {
	if f.State[t.state] == nil {
		f.State[t.state] = &counts{}
	}
	f.key = table.appendKey(f.key[:0], f.Slots[row:])
	return f.State[t.state].(*counts).add(f, f.key, more)
}

// encodeNew leaves in f.value a row that is about to be written.
func (f *Frame) encodeNew(t *Table, row []types.Value) {
	f.setValue(f.encode(f.value[:0], t, row))
}

func (f *Frame) setValue(value []byte, spaces int) {
	if f.value = value; spaces > 0 {
		f.Check(f.Tx.Padded(spaces))
	}
}
