package fused

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// This file adds to a Graph what exec.Point, exec.Patch and exec.Writer do. Each method is given the values of a frame's slots.

// keyNode is a key, with values in place of registers.
type keyNode struct {
	table   keys.Table
	columns []Value
	orders  []types.Order
}

type rowNode struct {
	// A site stands for a key. All instructions that make theirs from the same values have the same.
	site uint8
	access
	fields     []fieldNode
	inKey      []keyFieldNode
	old, entry keyNode
}

type fieldNode struct {
	kind       types.Kind
	value, old Value
	set        bool
}

type keyFieldNode struct {
	typ types.Type
	to  Value
}

// Row is one that has been read.
type Row struct{ read *node }

func (g *Graph) site(k keyNode) uint8 {
	at := slices.IndexFunc(g.sites, func(s keyNode) bool {
		return k.table != 0 && s.table == k.table && slices.Equal(s.columns, k.columns) && slices.Equal(s.orders, k.orders)
	})
	if at < 0 {
		at, g.sites = len(g.sites), append(g.sites, k)
	}
	return uint8(at)
}

func pick(slots []Value, first int, ordinals []int) (values []Value) {
	for _, ordinal := range ordinals {
		values = append(values, slots[first+ordinal])
	}
	return values
}

func isOrdinary(t *exec.Table) bool {
	return t.ID >= keys.FirstUserTable && !t.Keyless() && t.Partitioning == nil && len(t.Codec.Fields()) <= maxFields
}

// CanRead reports whether Read takes a Point.
func CanRead(p *exec.Point) bool {
	isPadded := func(f types.StoredField) bool { return f.Ordinal >= 0 && p.Decoded[f.Ordinal] && f.Kind.MayBePadded() }
	return p.Routed == nil && p.Decoded != nil && isOrdinary(p.Table) && !slices.ContainsFunc(p.Table.Codec.Fields(), isPadded)
}

// Read puts a row in its slots. It returns the paths that are taken if there is none.
func (p *Path) Read(point *exec.Point, slots []Value) (_ Row, absent []*Path) {
	t, key := point.Table, pick(slots, 0, point.Key)
	n := node{op: opRead}
	if n.site = p.site(keyNode{point.First, key, point.Orders[:len(key)]}); point.Index != nil {
		entry := node{op: opReadEntry, detail: p.site(keyNode{})}
		entry.site, entry.owner, n.site = n.site, t.ID, entry.detail
		absent = append(absent, p.branch(entry))
	}
	if point.Mode.Locks() {
		n.mode = point.Mode
	}
	// A row that is read again, as by the UPDATE after a SELECT, keeps its values.
	earlier := slices.IndexFunc(p.decoded, func(read *node) bool { return read.site == n.site })
	var fields []fieldNode
	if n.again = earlier >= 0; n.again {
		fields = p.decoded[earlier].fields
	} else {
		fields = p.newFields(t)
		n.fields = fields
	}
	row := slots[point.Row:]
	for i, f := range t.Codec.Fields() {
		if f.Ordinal >= 0 && point.Decoded[f.Ordinal] {
			row[f.Ordinal] = fields[i].value
		}
	}
	for i, column := range point.Known {
		if column >= 0 {
			row[column] = key[i]
		}
	}
	for i := 0; point.Known == nil && i < len(t.Key); i++ {
		f := keyFieldNode{t.Columns[t.Key[i]].Type, p.computed()}
		if n.inKey = append(n.inKey, f); point.Decoded[t.Key[i]] && f.typ.KeyKeepsValue() {
			row[t.Key[i]] = f.to
		}
	}
	absent = append(absent, p.branch(n))
	if earlier < 0 {
		earlier, p.decoded = len(p.decoded), append(p.decoded, p.nodes[len(p.nodes)-1])
	}
	return Row{p.decoded[earlier]}, absent
}

func (g *Graph) newFields(t *exec.Table) (fields []fieldNode) {
	for _, f := range t.Codec.Fields() {
		made := fieldNode{kind: f.Kind, value: g.computed()}
		if made.old = made.value; !f.Kind.IsVarint() {
			made.old = g.computed()
		}
		fields = append(fields, made)
	}
	return fields
}

// CanWrite reports whether Update and Insert take a Writer. Nobody but plain indexes must need to know of its writes.
func CanWrite(w *exec.Writer) bool {
	t := w.Table
	if !isOrdinary(t) || w.Publishing != nil || t.Published() || t.Progress != 0 || len(w.Builds) > 0 {
		return false
	}
	for _, c := range t.Columns {
		if c.Type.Kind().MayBePadded() {
			return false
		}
	}
	return !slices.ContainsFunc(w.Indexes, func(x *exec.IndexWriter) bool { return x.PlainColumns() == nil })
}

// Update writes over a row that has been read.
func (p *Path) Update(patch *exec.Patch, row Row, slots []Value) {
	n := node{op: opUpdate}
	n.site, n.delta = row.read.site, patch.Delta
	for i, f := range patch.Table.Codec.Fields() {
		made := fieldNode{kind: f.Kind}
		if old := row.read.fields[i].old; f.Ordinal >= 0 && patch.Set[f.Ordinal] {
			made.value, made.old, made.set = slots[patch.New+f.Ordinal], old, true
		} else if f.Ordinal >= 0 {
			made.value = old
		}
		n.fields = append(n.fields, made)
	}
	p.addWrite(n)
	p.moveEntries(patch.Writer, n.site, slots, true)
}

// Insert writes a new row, and gives up if its key has one.
func (p *Path) Insert(w *exec.Writer, slots []Value) {
	n, t := node{op: opInsert}, w.Table
	n.site = p.site(keyNode{t.ID, pick(slots, w.New, t.Key), make([]types.Order, len(t.Key))})
	for _, f := range t.Codec.Fields() {
		made := fieldNode{kind: f.Kind}
		if f.Ordinal >= 0 {
			made.value = slots[w.New+f.Ordinal]
		}
		n.fields = append(n.fields, made)
	}
	p.addWrite(n)
	p.moveEntries(w, n.site, slots, false)
}

// addWrite forgets all that has been read, since two sites may have one key.
func (p *Path) addWrite(n node) {
	p.add(n)
	p.decoded = nil
}

func (p *Path) moveEntries(w *exec.Writer, site uint8, slots []Value, hasOld bool) {
	for _, x := range w.Indexes {
		n, columns := node{op: opMoveEntry}, x.PlainColumns()
		n.site, n.unique, n.nullsEqual = site, x.Index.Unique, x.Index.NullsEqual
		if n.entry = (keyNode{x.Index.ID, pick(slots, x.New.Row, columns), x.Orders}); hasOld {
			n.old = keyNode{x.Index.ID, pick(slots, x.Old.Row, columns), x.Orders}
		}
		p.add(n)
	}
}
