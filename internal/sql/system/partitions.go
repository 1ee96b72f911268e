package system

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

func (db *inventory) collectInheritance(t *catalog.Table) {
	parent := db.catalog.Partitioned(t)
	if parent == nil {
		return
	}
	db.inherits[t.OID] = parent.OID
	t.EachInheritance(func(oid uint32, original *uint32) { db.inherits[oid] = *original })
	for _, check := range parent.Checks {
		db.inherits[t.ConstraintOID(check.Name)] = check.OID
	}
}

// isPartitioned reports whether a relation is a partitioned table, or an index of one.
func (r *relation) isPartitioned() bool { return r.table != nil && r.table.Partitioning != nil }

func (db *inventory) partitionsOf(of *relation) []*relation {
	return slices.DeleteFunc(slices.Clone(db.relations), func(r *relation) bool { return db.inherits[r.oid] != of.oid })
}

// partitionClass returns what partitioning changes in a row of pg_class.
func (db *inventory) partitionClass(r *relation) row {
	switch {
	case r.isPartitioned() && r.kind == tableKind:
		return row{"relkind": "p", "relfilenode": 0, "relam": 0, "relhassubclass": len(db.partitionsOf(r)) > 0}
	case r.isPartitioned():
		return row{"relkind": "I", "relfilenode": 0, "relhassubclass": len(db.partitionsOf(r)) > 0}
	case db.inherits[r.oid] != 0:
		return row{"relispartition": true, "relpartbound": treeOf(nodeTree{BoundOf: choose(r.kind == tableKind, r.oid, 0)})}
	}
	return nil
}

func inheritanceRows(db *inventory, emit func(row)) {
	for _, r := range db.relations {
		if parent := db.inherits[r.oid]; parent != 0 {
			emit(row{"inhrelid": r.oid, "inhparent": parent, "inhseqno": 1})
		}
	}
}

func partitionedRows(db *inventory, emit func(row)) {
	for _, r := range db.ofKind(tableKind) {
		if !r.isPartitioned() {
			continue
		}
		by := r.table.Partitioning
		described := row{
			"partrelid": r.oid, "partstrat": string(by.Strategy), "partnatts": len(by.Columns), "partattrs": numbers(by.Columns),
			"partclass": each(by.Columns, func(i int) uint32 { return ordinaryClass(r.columns[i].Type).OID }),
			"partcollation": each(by.Columns, func(i int) uint32 {
				return cmp.Or(r.columns[i].Collation.OID(), collationOf(r.columns[i].Type))
			}),
		}
		for _, p := range db.catalog.PartitionsOf(r.table) {
			if p.Bound.IsDefault() {
				described["partdefid"] = p.OID
			}
		}
		emit(described)
	}
}

// ancestors returns a partition and then its table, or just a partitioned table, or nothing for any other relation.
func (db *inventory) ancestors(oid uint32) []uint32 {
	switch r := db.relation[oid]; {
	case r == nil:
	case db.inherits[oid] != 0:
		return []uint32{oid, db.inherits[oid]}
	case r.isPartitioned():
		return []uint32{oid}
	}
	return nil
}

func partitionFunctions() []plan.Native {
	class := []types.Type{types.Regclass}
	return []plan.Native{
		lookup("pg_get_partkeydef", types.Text, ofRelation(func(_ reader, rel *relation, _ arguments) any {
			if rel.kind != tableKind || !rel.isPartitioned() {
				return nil
			}
			by := rel.table.Partitioning
			return choose(by.Strategy == catalog.ByList, "LIST (", "RANGE (") + columnList(rel.table, by.Columns) + ")"
		}), types.OID),
		lookup("pg_get_partition_constraintdef", types.Text, ofRelation(func(r reader, rel *relation, _ arguments) any {
			if rel.kind != tableKind || r.inherits[rel.oid] == 0 {
				return nil
			}
			return orNull(r.boundsOf(rel.table).constraint(rel.table.Bound))
		}), types.OID),
		lookup("pg_partition_root", types.Regclass, func(r reader, args arguments) any {
			if line := r.ancestors(args.oid(0)); line != nil {
				return line[len(line)-1]
			}
			return nil
		}, class...),
		rowsOf("pg_partition_ancestors", func(r reader, args arguments) {
			for _, oid := range r.ancestors(args.oid(0)) {
				r.frame.Return(valueOf(oid))
			}
		}, class, param("relid", types.Regclass)),
		rowsOf("pg_partition_tree", partitionTree, class,
			param("relid", types.Regclass), param("parentrelid", types.Regclass), param("isleaf", types.Bool), param("level", types.Int4)),
	}
}

func partitionTree(r reader, args arguments) {
	if r.ancestors(args.oid(0)) == nil {
		return
	}
	top := r.relation[args.oid(0)]
	for _, rel := range append([]*relation{top}, r.partitionsOf(top)...) {
		parent := r.inherits[rel.oid]
		r.frame.Return(valueOf(rel.oid), valueOf(choose[any](parent == 0, nil, parent)), valueOf(parent != 0), valueOf(choose(rel == top, 0, 1)))
	}
}

// bounds writes those of one table's partitions as PostgreSQL does.
type bounds struct {
	reader
	parent *catalog.Table
}

func (r reader) boundsOf(partition *catalog.Table) bounds {
	return bounds{r, r.catalog.Partitioned(partition)}
}

func (b bounds) column(i int) catalog.Column {
	key := b.parent.Partitioning.Columns
	return b.parent.Columns[key[i%len(key)]] // A list has many values for its one column.
}

func (b bounds) name(i int) string { return builtin.QuoteIdentifier(b.column(i).Name) }

// literal also reports whether that would be read as the column's type without a cast.
func (b bounds) literal(i int, d catalog.Datum) (text string, typed bool) {
	if d.Infinite != 0 {
		return choose(d.Infinite < 0, "MINVALUE", "MAXVALUE"), true
	}
	t, v := b.column(i).Type, d.Decode()
	if v.IsNull() {
		return "NULL", true
	}
	text = string(types.AppendText(nil, t, v, b.frame.Env.Zone()))
	switch unsigned := text != "" && '0' <= text[0] && text[0] <= '9'; {
	case t == types.Bool:
		return choose(v.Bool(), "true", "false"), true
	case unsigned && (t == types.Int4 || t.Is(types.Numeric) && strings.Contains(text, ".")):
		return text, t.Mod == 0
	}
	return quoteLiteral(text), false
}

func (b bounds) constant(i int, d catalog.Datum) string {
	text, typed := b.literal(i, d)
	return text + choose(typed, "", "::"+b.typeName(b.column(i).Type))
}

func (r reader) boundText(partition *relation) string {
	if partition == nil || partition.table.Bound == nil { // The value has outlived it.
		return ""
	}
	b, bound := r.boundsOf(partition.table), partition.table.Bound
	list := func(values []catalog.Datum) string {
		texts := make([]string, len(values))
		for i, d := range values {
			texts[i], _ = b.literal(i, d)
		}
		return "(" + strings.Join(texts, ", ") + ")"
	}
	switch {
	case bound.IsDefault():
		return "DEFAULT"
	case len(bound.In) > 0:
		return "FOR VALUES IN " + list(bound.In)
	}
	return "FOR VALUES FROM " + list(bound.From) + " TO " + list(bound.To)
}

// joined returns the conjunction or the disjunction of some conditions, of which it leaves out the empty ones.
func joined(operator string, terms ...string) string {
	terms = slices.DeleteFunc(slices.Clone(terms), func(term string) bool { return term == "" })
	text := strings.Join(terms, " "+operator+" ")
	return choose(len(terms) > 1, "("+text+")", text)
}

// constraint returns the condition that a partition's rows meet, or "" if it may have any.
func (b bounds) constraint(bound *catalog.Bound) string {
	siblings := b.catalog.PartitionsOf(b.parent)
	switch {
	case len(bound.In) > 0:
		return b.among(bound.In)
	case len(bound.From) > 0:
		return b.withoutNulls(b.within(bound)...)
	case len(siblings) == 1:
		return ""
	case b.parent.Partitioning.Strategy == catalog.ByRange:
		ranges := each(catalog.RangesOf(siblings...), func(r catalog.KeyRange) string { return joined("AND", b.within(r.Partition.Bound)...) })
		return "(NOT " + b.withoutNulls(joined("OR", ranges...)) + ")"
	}
	var listed []catalog.Datum
	for _, p := range siblings {
		listed = append(listed, p.Bound.In...)
	}
	slices.SortFunc(listed, func(x, y catalog.Datum) int { return types.Compare(x.Decode(), y.Decode()) })
	return "(NOT " + b.among(listed) + ")"
}

func (b bounds) withoutNulls(terms ...string) string {
	var present []string
	for i := range b.parent.Partitioning.Columns {
		present = append(present, "("+b.name(i)+" IS NOT NULL)")
	}
	return joined("AND", append(present, terms...)...)
}

func (b bounds) compared(i int, operator, value string) string {
	subject := choose(b.column(i).Type.Is(types.Varchar), "("+b.name(i)+")::text", b.name(i))
	return "(" + subject + " " + operator + " " + value + ")"
}

func (b bounds) among(listed []catalog.Datum) string {
	var values []string
	for _, d := range listed {
		if !d.Decode().IsNull() {
			values = append(values, b.constant(0, d))
		}
	}
	var equal string
	if len(values) > 0 {
		equal = b.compared(0, "=", choose(len(values) == 1, values[0], "ANY (ARRAY["+strings.Join(values, ", ")+"])"))
	}
	if len(values) < len(listed) {
		return joined("OR", "("+b.name(0)+" IS NULL)", equal)
	}
	return joined("AND", "("+b.name(0)+" IS NOT NULL)", equal)
}

// within returns the terms of a range: an equality for each leading column in which its ends agree, and a condition for each end.
func (b bounds) within(bound *catalog.Bound) (terms []string) {
	from, to, first := bound.From, bound.To, 0
	for ; from[first].Infinite == 0 && to[first].Infinite == 0 && types.Compare(from[first].Decode(), to[first].Decode()) == 0; first++ {
		terms = append(terms, b.compared(first, "=", b.constant(first, from[first])))
	}
	return append(terms, b.beyond(from, first, ">", -1), b.beyond(to, first, "<", 1))
}

// beyond compares the columns from first on with one end of a range. open is the infinity that leaves that end open.
func (b bounds) beyond(limit []catalog.Datum, first int, operator string, open int) string {
	var alternatives, equal []string
	for i := first; i < len(limit) && limit[i].Infinite == 0; i++ {
		inclusive := open < 0 && i+1 == len(limit) || i+1 < len(limit) && limit[i+1].Infinite == open
		value := b.constant(i, limit[i])
		alternatives = append(alternatives, joined("AND", append(slices.Clip(equal), b.compared(i, operator+choose(inclusive, "=", ""), value))...))
		equal = append(equal, b.compared(i, "=", value))
	}
	return joined("OR", alternatives...)
}
