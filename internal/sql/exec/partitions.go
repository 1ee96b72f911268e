package exec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// NoPartition is the place of a row that no partition takes.
const NoPartition = -1

// Partitions are those of one table in one version of the catalog. Each is known by its place in Tables.
type Partitions struct {
	*catalog.Partitioning
	// Tables are in the order of their bounds, and Default is the last of them or NoPartition.
	Tables  []*Table
	Default int
	// Shared has the primary key and the indexes that they all have, whether or not those are inherited.
	Shared *catalog.Table

	// ranges are in order, and owners has the place of each one's partition.
	ranges []catalog.KeyRange
	owners []int
	// places has the ids of the partitions and of their indexes.
	places map[keys.Table]int
	// definitions has that of each partition, and then that of them all.
	definitions []keys.Definition
	// alike has, for each index of Shared, that of each partition.
	alike map[*catalog.Index][]*catalog.Index
}

// WithPartitions returns a partitioned table that stands for the rows of its partitions, which are listed when first needed.
func (t *Table) WithPartitions(c *catalog.Catalog, list func() []*Table) *Table {
	return &Table{Table: t.Table, Codec: t.Codec, partitions: sync.OnceValue(func() *Partitions { return newPartitions(c, t.Table, list()) })}
}

// Partitions returns nil unless the table is partitioned.
func (t *Table) Partitions() *Partitions {
	if t.partitions == nil {
		return nil
	}
	return t.partitions()
}

// MayShareRows reports whether two tables are one, or belong to one partitioned table.
func (t *Table) MayShareRows(other *Table) bool { return t.rootOID() == other.rootOID() }

func (t *Table) rootOID() uint32 {
	if t.Bound != nil {
		return t.Bound.Of
	}
	return t.OID
}

func newPartitions(c *catalog.Catalog, parent *catalog.Table, tables []*Table) *Partitions {
	p := &Partitions{Partitioning: parent.Partitioning, Default: NoPartition, places: map[keys.Table]int{}}
	defs, ready := make([]*catalog.Table, len(tables)), map[*catalog.Table]*Table{}
	for i, t := range tables {
		defs[i], ready[t.Table] = t.Table, t
	}
	place := func(def *catalog.Table) int {
		if _, known := p.places[def.ID]; !known {
			for _, id := range def.IDs() {
				p.places[id] = len(p.Tables)
			}
			p.Tables = append(p.Tables, ready[def])
		}
		return p.places[def.ID]
	}
	p.ranges = catalog.RangesOf(defs...)
	for _, r := range p.ranges {
		p.owners = append(p.owners, place(r.Partition))
	}
	if def := catalog.Find(defs, func(def *catalog.Table) bool { return def.Bound.IsDefault() }); def != nil {
		p.Default = place(def)
	}
	for _, t := range p.Tables {
		p.definitions = append(p.definitions, c.Checked(catalog.RelationName(t.Name), t.Namespace))
	}
	p.definitions = append(p.definitions, catalog.PartitionsDefinition(parent.OID))
	p.findShared()
	return p
}

func (p *Partitions) findShared() {
	p.Shared, p.alike = new(catalog.Table), map[*catalog.Index][]*catalog.Index{}
	if len(p.Tables) == 0 {
		return
	}
	first := p.Tables[0]
	if !slices.ContainsFunc(p.Tables, func(t *Table) bool { return !slices.Equal(t.Key, first.Key) }) {
		p.Shared.Key = first.Key
	}
	for _, index := range first.Indexes {
		var alike []*catalog.Index
		for _, t := range p.Tables {
			alike = append(alike, catalog.Find(t.Indexes, func(x *catalog.Index) bool { return x.Exists() && !x.Stale && x.HasEntriesOf(index) }))
		}
		if !slices.Contains(alike, nil) && alike[0] == index {
			p.Shared.Indexes, p.alike[index] = append(p.Shared.Indexes, index), alike
		}
	}
}

// IndexIn returns a partition's own index for one of Shared, or nil for the primary key.
func (p *Partitions) IndexIn(place int, shared *catalog.Index) *catalog.Index {
	if shared == nil {
		return nil
	}
	return p.alike[shared][place]
}

// Of returns the place of the row that starts at row[0].
func (p *Partitions) Of(r *Run, row []types.Value) int { return p.find(r, row, p.Columns) }

// find returns the place for a partition key, whose columns are at some positions among values. The Run is nil for a mere prefetch.
//
// A key stays in a partition with a bound until that partition changes, so other partitions may come and go meanwhile [R9].
func (p *Partitions) find(r *Run, values []types.Value, positions []int) int {
	place := p.search(values, positions)
	switch {
	case r == nil:
	case place == p.Default || r.routes >= r.Shortcuts.MaxRoutes:
		r.Tx.Rely(p.definitions[len(p.Tables):])
	default:
		r.routes++
		r.Tx.Rely(p.definitions[place:][:1])
	}
	return place
}

func (p *Partitions) search(values []types.Value, positions []int) int {
	var room [48]byte
	key := room[:0]
	for _, i := range positions {
		if values[i].IsNull() && p.Strategy == catalog.ByRange {
			return p.Default
		}
		key = types.AppendKey(key, values[i])
	}
	if i := p.firstEndingAfter(key); i < len(p.ranges) && bytes.Compare(p.ranges[i].Start, key) <= 0 {
		return p.owners[i]
	}
	return p.Default
}

func (p *Partitions) firstEndingAfter(key []byte) int {
	low, high := 0, len(p.ranges)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(p.ranges[middle].End, key) > 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// appendWithin appends the places of the ranges that meet a span of partition keys, and reports whether those leave none of it out.
func (p *Partitions) appendWithin(places []int, start, end []byte) (_ []int, covered bool) {
	covered = true
	for i := p.firstEndingAfter(start); i < len(p.ranges) && bytes.Compare(p.ranges[i].Start, end) < 0; i++ {
		covered = covered && bytes.Compare(p.ranges[i].Start, start) <= 0
		places, start = append(places, p.owners[i]), p.ranges[i].End
	}
	return places, covered && bytes.Compare(start, end) >= 0
}

// Router finds the partition in which to look for a key, or for the leading columns of one.
type Router struct {
	partitions *Partitions
	// indexes is nil for the primary key.
	indexes []*catalog.Index
	// Positions says where each column of the partition key is among the values.
	Positions []int
}

// Router is for an index of Shared, or the primary key if that is nil, of which the columns with these ordinals are known.
// It returns nil if they do not include the whole partition key.
func (p *Partitions) Router(shared *catalog.Index, ordinals []int) *Router {
	r := &Router{partitions: p, indexes: p.alike[shared]}
	for _, ordinal := range p.Columns {
		r.Positions = append(r.Positions, slices.Index(ordinals, ordinal))
	}
	if slices.Contains(r.Positions, -1) {
		return nil
	}
	return r
}

// appendKey is the function appendKey, in the partition that the values name. It returns nil if there is none.
// A nil Router is that of a table that is not partitioned, and leaves its id as it is.
func (r *Router) appendKey(run *Run, dst []byte, id keys.Table, orders []types.Order, values []types.Value) keys.Key {
	if r != nil {
		switch place := r.partitions.find(run, values, r.Positions); {
		case place == NoPartition:
			return nil
		case r.indexes != nil:
			id = r.indexes[place].ID
		default:
			id = r.partitions.Tables[place].ID
		}
	}
	return appendKey(dst, id, orders, values)
}

// Routing returns a step for a partitioned table, given one for each of its Parts. It goes by the row that starts at a slot.
func (w *Writer) Routing(row int, steps []Step) Step {
	p := w.Table.Partitions()
	return func(f *Frame) bool {
		place := p.Of(f.Run, f.Slots[row:])
		if place == NoPartition {
			w.refuseHomeless(f, row)
		}
		f.AdmitWriter(p.Tables[place].Table)
		return steps[place](f)
	}
}

func (w *Writer) refuseHomeless(f *Frame, row int) {
	t := w.Table
	err := pgerr.New(CheckViolation, "no partition of relation %q found for row", t.Name)
	if err.Schema, err.Table = t.Schema, t.Name; f.MayRead(t) {
		names, values := f.showColumns(t, row, t.Partitioning.Columns)
		err.Detail = fmt.Sprintf("Partition key of the failing row contains (%s) = (%s).", strings.Join(names, ", "), strings.Join(values, ", "))
	}
	fail.Raise(err)
}
