package exec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// view shows a statement its tables as they were when it began.
//
// SQL promises that to every statement, but a Tx shows its writes at once. Most statements finish
// reading before they write, and need nothing. The others, such as a SELECT that calls a function that
// writes, run with a view in the place of their Tx, which keeps what each first write replaced. Only
// the statement's Accesses and its functions that are not volatile look at that: constraints and other functions see the present.
type view struct {
	txn.Tx
	tables []keys.Table
	// catalog is the one that the statement began with.
	catalog *catalog.Catalog
	// was is ordered by table and columns. Its Value is nil for a key that did not exist.
	was *btreemap.BTreeMap[string, keys.Write]
	// written has the keys of was as they were added, and savepoints how many there were at each.
	written    []string
	savepoints map[txn.Savepoint]int
	// frozen says that it is a Frozen's, and is told of every write by its owner.
	frozen bool
	// rewrites is set on a frozen one whose query may lock rows.
	rewrites *rewrites
}

// Viewing returns a step that runs another with a view of these tables and indexes, or of all if nil.
func Viewing(tables []keys.Table, step Step) Step {
	return func(f *Frame) bool {
		if f.view != nil && (f.view.frozen || f.view.tables == nil) { // It is a caller's, whose older view counts.
			return step(f)
		}
		outer, v := f.view, &view{Tx: f.Tx, tables: tables, catalog: f.Catalog}
		f.view, f.Tx = v, v
		defer func() { f.view, f.Tx = outer, v.Tx }()
		return step(f)
	}
}

// HasView reports whether the frame's statement runs with a view.
func (f *Frame) HasView() bool { return f.view != nil }

// ShareView lets a function that is not volatile see what its caller's statement does.
func (f *Frame) ShareView(caller *Frame) { f.view = caller.view }

// requireInView refuses to read an older table by an index or a copy that has been built since the frame's view began, to which
// that would seem empty. Only a function that is bound late, and is not volatile, can come to try.
func (a *Access) requireInView(f *Frame) {
	f.Spend(len(f.view.catalog.Tables))
	if old := f.view.catalog.TableByOID(a.Table.OID); old != nil && !slices.Contains(old.IDs(), a.ID()) {
		fail.With("55006", "a function that is not volatile cannot read table %q, which has been indexed, emptied or rewritten since its caller's statement began", old.Name)
	}
}

// unbucketed drops a key's first byte, so that a table's rows sort together.
func unbucketed(key keys.Key) string { return string(key[1:]) }

// Write implements txn.Tx.
func (v *view) Write(op keys.Op, key keys.Key, value []byte) (err error) {
	if _, kept := v.kept(key); !kept && (v.tables == nil || slices.Contains(v.tables, key.Table())) {
		old := keys.Write{Key: bytes.Clone(key)}
		if op != keys.Insert {
			if old.Value, err = v.Get(key, txn.Plain); err != nil {
				return err
			}
		}
		if v.was == nil {
			v.was = btreemap.New[string, keys.Write](8, strings.Compare)
		}
		name := unbucketed(key)
		v.was.ReplaceOrInsert(name, old)
		v.written = append(v.written, name)
	}
	return v.Tx.Write(op, key, value)
}

// Savepoint implements txn.Tx.
func (v *view) Savepoint() txn.Savepoint {
	point := v.Tx.Savepoint()
	if v.savepoints == nil {
		v.savepoints = map[txn.Savepoint]int{}
	}
	v.savepoints[point] = len(v.written)
	return point
}

// RollbackTo implements txn.Tx.
func (v *view) RollbackTo(point txn.Savepoint) {
	count := v.savepoints[point]
	for _, name := range v.written[count:] {
		v.was.Delete(name)
	}
	v.written = v.written[:count]
	v.Tx.RollbackTo(point)
}

// wrote reports whether the statement, or something that it has called, has written a key, and that still stands.
func (v *view) wrote(key keys.Key) bool {
	_, kept := v.kept(key)
	return kept && !v.frozen
}

func (v *view) kept(key keys.Key) (value []byte, ok bool) {
	if v == nil || v.was == nil {
		return nil, false
	}
	_, old, ok := v.was.Get(unbucketed(key))
	return old.Value, ok
}

// read is GetParts through the frame's view, if it has one.
func (f *Frame) read(key keys.Key, mode txn.ReadMode, use *txn.Use) []byte {
	return f.viewed(key, f.GetParts(key, mode, use))
}

// viewed returns what the frame's view shows of a row that has a value now.
func (f *Frame) viewed(key keys.Key, value []byte) []byte {
	if old, ok := f.view.kept(key); ok {
		return old
	}
	return value
}

// readSpan is Scan through the frame's view, if it has one.
func (f *Frame) readSpan(span keys.Span, opts txn.ScanOptions, visit func(key keys.Key, value []byte) bool) bool {
	if f.view == nil || f.view.was == nil {
		return f.Scan(span, opts, visit)
	}
	olds, direction := f.view.within(span), 1
	if opts.Reverse {
		slices.Reverse(olds)
		direction = -1
	}
	visitOld := func() bool {
		old := olds[0]
		olds = olds[1:]
		return old.Value == nil || visit(old.Key, old.Value)
	}
	more := f.Scan(span, opts, func(key keys.Key, value []byte) bool {
		for len(olds) > 0 && direction*bytes.Compare(olds[0].Key.Columns(), key.Columns()) < 0 {
			if !visitOld() {
				return false
			}
		}
		if len(olds) > 0 && bytes.Equal(olds[0].Key, key) {
			return visitOld()
		}
		return visit(key, value)
	})
	for more && len(olds) > 0 {
		more = visitOld()
	}
	return more
}

func (v *view) within(span keys.Span) (olds []keys.Write) {
	table := binary.BigEndian.AppendUint32(nil, uint32(span.Table))
	end := string(table) + string(span.End)
	if len(span.End) == 0 {
		end = string(keys.PrefixEnd(table))
	}
	for _, old := range v.was.Ascend(btreemap.GE(string(table)+string(span.Start)), btreemap.LT(end)) {
		olds = append(olds, old)
	}
	return olds
}
