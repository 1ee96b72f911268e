package catalog

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A partition is an ordinary table with a Bound. Its partitioned table has no rows under its own ids. The partition has
// the same columns in the same order, and its own copy of each check, key, index, foreign key and row trigger, which
// Inherits from the original. So its writers need little but its own definition. See journal/partitions.md.

// Partitioning says how a partitioned table divides its rows.
type Partitioning struct {
	Strategy Strategy
	// Columns are the ordinals of the partition key.
	Columns []int
}

// Strategy has the values of pg_partitioned_table.partstrat.
type Strategy string

// The strategies.
const (
	ByRange Strategy = "r"
	ByList  Strategy = "l"
)

// Bound says which rows a partition has: a range, a list, or with neither all that no other partition takes.
type Bound struct {
	// Of is the OID of the partitioned table.
	Of       uint32
	From, To []Datum `json:",omitempty"`
	In       []Datum `json:",omitempty"`
	// Reacts has, by their OIDs, the foreign keys for which ReactsTo differs from the partitioned table's. It is of format 10.
	Reacts map[uint32]bool `json:",omitempty"`
}

// ReactsTo reports whether a table's writers see to the children of a foreign key. That leads to parent: the table, or the one of which it is a partition.
func (t *Table) ReactsTo(key *ForeignKey, parent *Table) bool {
	if t.OID != parent.OID {
		if reacts, own := t.Bound.Reacts[key.OID]; own {
			return reacts
		}
	}
	return !parent.TriggersOff || key.OnInParent
}

// SetReactions says for which of the foreign keys that lead to its table a partition's writers see to the children.
func (c *Catalog) SetReactions(partition *Table, reacts func(*ForeignKey) bool) {
	if c.Format < wire.Format10 {
		return
	}
	root, own := c.Partitioned(partition), map[uint32]bool{}
	for _, key := range c.References(root) {
		if wanted := reacts(key); wanted != root.ReactsTo(key, root) {
			own[key.OID] = wanted
		}
	}
	partition.Bound.Reacts = own
}

// Datum is a value in a Bound, by types.AppendValue, or else MINVALUE or MAXVALUE.
type Datum struct {
	Value []byte `json:",omitempty"`
	// Infinite is -1 for MINVALUE and 1 for MAXVALUE.
	Infinite int `json:",omitempty"`
}

// Decode returns the value of a Datum that is not Infinite.
func (d Datum) Decode() types.Value {
	v, _, err := types.DecodeValue(d.Value)
	return fail.Must(v, err)
}

// IsDefault reports whether the bound is that of a default partition.
func (b *Bound) IsDefault() bool { return len(b.From)+len(b.In) == 0 }

// KeyRange is the partition keys whose encodings, by types.AppendKey, lie in [Start, End).
type KeyRange struct {
	Start, End []byte
	Partition  *Table
}

// BeyondKeys is above the encoding of a NULL, and of every partition key that begins with another value.
var BeyondKeys = []byte{types.KeyNullLast, 0}

// RangesOf returns those of some partitions, by their starts. A list has one for each value.
func RangesOf(partitions ...*Table) (all []KeyRange) {
	for _, t := range partitions {
		if len(t.Bound.From) > 0 {
			all = append(all, KeyRange{encodeLimit(t.Bound.From), encodeLimit(t.Bound.To), t})
		}
		for _, d := range t.Bound.In {
			r := KeyRange{types.AppendKey(nil, d.Decode()), BeyondKeys, t}
			if end := keys.PrefixEnd(r.Start); end != nil {
				r.End = end
			}
			all = append(all, r)
		}
	}
	slices.SortStableFunc(all, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	return all
}

// encodeLimit relies on a prefix being below all that begin with it, and on NULL being above every value.
func encodeLimit(limit []Datum) (key []byte) {
	for _, d := range limit {
		switch {
		case d.Infinite < 0:
			return key
		case d.Infinite > 0:
			return append(key, types.KeyNullLast)
		}
		key = types.AppendKey(key, d.Decode())
	}
	return key
}

// Overlap returns two partitions that would both take some row, or nil.
func Overlap(partitions []*Table) []*Table {
	ranges := RangesOf(partitions...)
	for i := 1; i < len(ranges); i++ {
		if bytes.Compare(ranges[i].Start, ranges[i-1].End) < 0 {
			return []*Table{ranges[i-1].Partition, ranges[i].Partition}
		}
	}
	if defaults := slices.DeleteFunc(slices.Clone(partitions), func(t *Table) bool { return !t.Bound.IsDefault() }); len(defaults) > 1 {
		return defaults[:2]
	}
	return nil
}

// PartitionsOf returns a table's partitions, which are none unless it is partitioned.
func (c *Catalog) PartitionsOf(t *Table) (partitions []*Table) {
	for i := 0; t.Partitioning != nil && i < len(c.Tables); i++ {
		if p := c.Tables[i]; p.Bound != nil && p.Bound.Of == t.OID {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// Partitioned returns the table of which t is a partition, or nil.
func (c *Catalog) Partitioned(t *Table) *Table {
	if t.Bound == nil {
		return nil
	}
	return c.TableByOID(t.Bound.Of)
}

// HasColumnsOf reports whether two tables have columns of the same names and types, in the same order.
func (t *Table) HasColumnsOf(other *Table) bool {
	return slices.EqualFunc(t.Columns, other.Columns, func(a, b Column) bool { return a.Name == b.Name && a.Type == b.Type })
}

// HasEntriesOf reports whether two indexes, of tables with the same columns, give a row the same entry.
func (x *Index) HasEntriesOf(other *Index) bool {
	return slices.Equal(x.Columns, other.Columns) && x.Where == other.Where && x.Unique == other.Unique && x.NullsEqual == other.NullsEqual &&
		x.Sparse == other.Sparse && x.Method == other.Method
}

// Heir returns the OID of a partition's copy of a primary key, an index, a foreign key or a trigger, or 0 if it has none.
func (t *Table) Heir(original uint32) (heir uint32) {
	t.EachInheritance(func(oid uint32, inherits *uint32) {
		if *inherits == original {
			heir = oid
		}
	})
	return heir
}

// EachInheritance visits those of a partition's parts that are copies.
func (t *Table) EachInheritance(visit func(oid uint32, inherits *uint32)) {
	ifCopy := func(oid uint32, inherits *uint32) {
		if *inherits != 0 {
			visit(oid, inherits)
		}
	}
	ifCopy(t.KeyOID, &t.KeyInherits)
	for _, index := range t.Indexes {
		ifCopy(index.OID, &index.Inherits)
	}
	for _, key := range t.ForeignKeys {
		ifCopy(key.OID, &key.Inherits)
	}
	for _, g := range t.Triggers {
		ifCopy(g.OID, &g.Inherits)
	}
}

// IsValid reports whether each of a table's partitions has its copy of the primary key or the index with an OID.
// One that is made ON ONLY the table is not valid until they have all been attached.
func (c *Catalog) IsValid(t *Table, index uint32) bool {
	return !slices.ContainsFunc(c.PartitionsOf(t), func(p *Table) bool { return p.Heir(index) == 0 })
}

// checkPartitions is the part of Flaws for a table that is partitioned, or a partition.
func (k *checker) checkPartitions(t *Table) {
	if t.Partitioning != nil {
		k.checkOrdinals(t.Object(), t, t.Partitioning.Columns...)
		if both := Overlap(k.PartitionsOf(t)); both != nil {
			k.report(t.Object(), "has the partitions %s and %s, which overlap", both[0].Name, both[1].Name)
		}
	}
	var originals []uint32
	if t.Bound != nil {
		parent := k.tables[t.Bound.Of]
		if parent == nil || parent.Partitioning == nil || !t.HasColumnsOf(parent) {
			k.report(t.Object(), "is a partition of no table with its columns")
			return
		}
		originals = parent.PartOIDs()
	}
	t.EachInheritance(func(_ uint32, inherits *uint32) {
		if !slices.Contains(originals, *inherits) {
			k.report(t.Object(), "inherits from something that does not exist")
		}
	})
}
