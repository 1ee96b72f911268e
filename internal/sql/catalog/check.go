package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// Flaw is a way in which a catalog contradicts itself.
type Flaw struct {
	Text string
	// Temporary says that a lasting object depends on a temporary one. A backup has only the first.
	Temporary bool
}

// Flaws checks the catalog's ids, names and references. No change may add a flaw. A catalog that an earlier
// release wrote may have some, and must stay usable so that they can be repaired.
func (c *Catalog) Flaws() []Flaw {
	relations := len(c.Views) + len(c.Sequences)
	for _, t := range c.Tables {
		relations += 2 + len(t.Indexes)
	}
	k := &checker{
		Catalog: c, objects: make(map[uint32]*Object, relations), tables: make(map[uint32]*Table, len(c.Tables)),
		ids: make(map[keys.Table]bool, relations), names: make(map[relationName]bool, relations),
	}
	k.checkObjects()
	for _, t := range c.Tables {
		k.checkTable(t)
		k.checkPartitions(t)
	}
	for o, v := range c.Queries() {
		k.checkView(o, v)
	}
	for _, f := range c.Functions {
		k.checkFunction(f)
	}
	for _, e := range c.Enums {
		for _, part := range e.Parts() {
			k.checkType(e.Object(), part.Declared())
		}
	}
	for _, s := range c.Sequences {
		if s.OwnedBy.Table != 0 {
			k.checkOrdinals(s.Object(), k.tables[s.OwnedBy.Table], s.OwnedBy.Ordinal)
		}
	}
	return k.flaws
}

type checker struct {
	*Catalog
	// objects has those that lie in schemas.
	objects map[uint32]*Object
	tables  map[uint32]*Table
	ids     map[keys.Table]bool
	names   map[relationName]bool
	flaws   []Flaw
}

type relationName struct {
	in   Namespace
	name string
}

func (k *checker) report(o Object, format string, args ...any) {
	k.flaws = append(k.flaws, Flaw{Text: o.String() + " " + fmt.Sprintf(format, args...)})
}

func (k *checker) checkObjects() {
	schemas := map[Namespace]bool{}
	for _, d := range k.Databases {
		schemas[Namespace{Database: d.OID}] = true // for default privileges
		for _, s := range d.Schemas {
			schemas[Namespace{d.OID, s.Name}] = true
		}
	}
	all := slices.Concat(objectsOf(k.Tables), objectsOf(k.Views), objectsOf(k.Sequences), objectsOf(k.Functions),
		objectsOf(k.Enums), objectsOf(k.Extensions), objectsOf(k.Defaults), objectsOf(k.Publications))
	for i, o := range all {
		if _, taken := k.objects[o.OID]; taken || o.OID >= k.NextOID {
			k.report(o, "has the OID %d, which is or will be another's", o.OID)
		}
		if !schemas[*o.In] {
			k.report(o, "is in the schema %s, which does not exist", o.In.Schema)
		}
		if o.HasColumns() || o.Kind == "sequence" {
			k.claimName(o, o.Name)
		}
		k.objects[o.OID] = &all[i]
	}
	for i, t := range k.Tables {
		k.tables[t.OID] = t
		// A view may depend on a key or an index, and so on its table.
		if t.KeyOID != 0 {
			k.objects[t.KeyOID] = &all[i]
		}
		for _, index := range t.Indexes {
			k.objects[index.OID] = &all[i]
		}
	}
}

func objectsOf[T interface{ Object() Object }](list []T) (all []Object) {
	for _, v := range list {
		all = append(all, v.Object())
	}
	return all
}

func (k *checker) claimName(o Object, name string) {
	claimed := len(k.names)
	if k.names[relationName{*o.In, name}] = true; len(k.names) == claimed {
		k.report(o, "has the name %s, which is another's too", name)
	}
}

func (k *checker) checkTable(t *Table) {
	o := t.Object()
	for _, id := range t.IDs() {
		if k.ids[id] || id < keys.FirstUserTable || id.Family() >= k.NextID {
			k.report(o, "keeps rows under the id %d, which is or will be another's", id)
		}
		k.ids[id] = true
	}
	if t.Successor != nil && !t.SuccessorFollows() {
		k.report(o, "has changed since the build of its primary key began")
	}
	if t.KeyName != "" {
		k.claimName(o, t.KeyName)
	}
	k.checkOrdinals(o, t, t.Key...)
	for i := range t.Columns {
		column := &t.Columns[i]
		if k.checkType(o, column.Declared()); column.Default != "" || column.Generated != "" {
			k.checkTexts(o, "column "+column.Name, column.Default, column.Generated)
		}
	}
	for _, check := range t.Checks {
		k.checkTexts(o, "constraint "+check.Name, check.Expr)
	}
	for _, p := range t.Policies {
		k.checkTexts(o, "policy "+p.Name, p.Using, p.Check)
	}
	for _, index := range t.Indexes {
		k.checkIndex(o, t, index)
	}
	for _, key := range t.ForeignKeys {
		k.checkForeignKey(t, key)
	}
	for _, g := range t.Triggers {
		k.checkOrdinals(o, t, g.Columns...)
		k.checkUse(o, "trigger "+g.Name, g.Function)
		k.checkTexts(o, "trigger "+g.Name, g.When)
	}
}

func (k *checker) checkIndex(o Object, t *Table, index *Index) {
	if index.Exists() {
		k.claimName(o, index.Name)
	}
	k.checkOrdinals(o, t, index.Include...)
	if index.Where != "" {
		k.checkTexts(o, "index "+index.Name, index.Where)
	}
	for _, column := range index.Columns {
		if column.Expr == "" {
			k.checkOrdinals(o, t, column.Ordinal)
		} else {
			k.checkTexts(o, "index "+index.Name, column.Expr)
		}
	}
}

func (k *checker) checkForeignKey(t *Table, key *ForeignKey) {
	k.checkOrdinals(t.Object(), t, slices.Concat(key.Columns, key.DeleteSets)...)
	var unique []int
	if parent := k.tables[key.Parent]; parent != nil && parent.KeyOID == key.ParentIndex {
		unique = parent.Key
	} else if parent != nil && parent.IndexByOID(key.ParentIndex) != nil {
		for _, column := range parent.IndexByOID(key.ParentIndex).Columns {
			unique = append(unique, column.Ordinal)
		}
	}
	sorted := func(ordinals []int) []int { return slices.Sorted(slices.Values(ordinals)) }
	if len(key.Columns) != len(unique) || !slices.Equal(sorted(key.ParentColumns), sorted(unique)) {
		k.report(t.Object(), "has the foreign key %s, which leads to no unique key", key.Name)
	}
}

func (k *checker) checkView(o Object, v *View) {
	for _, use := range v.Uses {
		k.checkUse(o, "its query", use.OID)
		if t := k.tables[use.OID]; t != nil {
			k.checkOrdinals(o, t, use.Columns...)
		}
	}
}

func (k *checker) checkFunction(f *Function) {
	if f.Bound {
		k.checkTexts(f.Object(), "its body", f.Body)
	}
	if rows, exists := k.objects[f.RowType]; exists && rows.In.Temporary() {
		k.reportTemporary(f.Object(), "its result")
	}
	for _, p := range slices.Concat(f.Args, f.Results) {
		k.checkType(f.Object(), cmp.Or(types.Type{OID: p.Domain}, p.Type))
		k.checkTexts(f.Object(), "a parameter", p.Default)
		if p.Table != 0 {
			k.checkUse(f.Object(), "a parameter", p.Table)
		}
	}
}

func (k *checker) checkOrdinals(o Object, t *Table, ordinals ...int) {
	if t == nil || slices.ContainsFunc(ordinals, func(i int) bool { return i < 0 || i >= len(t.Columns) }) {
		k.report(o, "refers to a column that does not exist")
	}
}

func (k *checker) checkType(o Object, t types.Type) {
	if t.IsUsers() {
		k.checkUse(o, "a type", t.Definition())
	}
}

func (k *checker) checkUse(o Object, part string, oid uint32) {
	switch used, exists := k.objects[oid]; {
	case !exists:
		k.report(o, "depends, by %s, on something that does not exist", part)
	case used.In.Temporary():
		k.reportTemporary(o, part)
	}
}

// inTempSchema matches a stored name in a connection's schema, which has the digits of a node and a process.
var inTempSchema = regexp.MustCompile(TempSchema + `_\d{20,}\.`)

func (k *checker) checkTexts(o Object, part string, texts ...string) {
	if slices.ContainsFunc(texts, inTempSchema.MatchString) {
		k.reportTemporary(o, part)
	}
}

func (k *checker) reportTemporary(o Object, part string) {
	if !o.In.Temporary() {
		k.flaws = append(k.flaws, Flaw{Text: fmt.Sprintf("%s depends, by %s, on a temporary object", o, part), Temporary: true})
	}
}

// IDs returns all those under which the table has rows, index entries, or marks of a build.
func (t *Table) IDs() []keys.Table {
	ids := []keys.Table{t.ID}
	for _, index := range t.Indexes {
		ids = append(ids, index.IDs()...)
	}
	if next := t.Successor; next != nil {
		ids = append(append(ids, next.IDs()...), next.Progress)
	}
	return ids
}

// SuccessorFollows reports whether the Successor is the table as it is now, but for its key and its ids.
// Otherwise it would undo a change when it took the table's place.
func (t *Table) SuccessorFollows() bool {
	now, next := Clone(t), Clone(t.Successor)
	now.Indexes = slices.DeleteFunc(now.Indexes, func(x *Index) bool { return !x.Exists() || x.OID == next.KeyOID })
	for _, version := range []*Table{now, next} {
		for i := range version.Columns {
			version.Columns[i].NotNull = version.Columns[i].NotNull || slices.Contains(t.Successor.Key, i)
		}
		for _, index := range version.Indexes {
			index.ID, index.ByRow, index.Stale = 0, 0, false // The successor fills it anew.
		}
		version.Key, version.KeyName, version.KeyOID, version.Renamings, version.Builder = nil, "", 0, 0, ""
		version.KeyInherits = 0
		version.ID, version.LastIndex, version.Successor, version.Predecessor, version.Progress = 0, 0, nil, 0, 0
	}
	return bytes.Equal(Encode(now), Encode(next))
}
