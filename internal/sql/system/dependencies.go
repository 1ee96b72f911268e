package system

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// address names an object by its catalog and its OID, or a column by its number too.
type address struct {
	class, oid uint32
	column     int
}

// The values of pg_depend.deptype.
const (
	normal, automatic, internal, ofExtension, onOriginal, onPartition = "n", "a", "i", "e", "P", "S"
)

const pgDefaultACL = 826

// dependencies writes pg_depend, by which a dump finds its order, and a tool a column's sequence.
type dependencies struct {
	*inventory
	emit func(row)
}

func (d dependencies) add(from, to address, kind string) {
	d.emit(row{
		"classid": from.class, "objid": from.oid, "objsubid": from.column, "refclassid": to.class, "refobjid": to.oid, "refobjsubid": to.column, "deptype": kind,
	})
}

// onColumns adds a dependency on each of some columns, or on the relation if there are none.
func (d dependencies) onColumns(from address, relation uint32, ordinals []int, kind string) {
	for _, number := range choose(len(ordinals) == 0, []int{0}, numbers(ordinals)) {
		d.add(from, address{pgClass, relation, number}, kind)
	}
}

// asCopy adds the dependency of a partition's index, constraint or trigger on that of its table, and on the partition, if it is a copy.
func (d dependencies) asCopy(self address, partition *catalog.Table) {
	if original := d.inherits[self.oid]; original != 0 {
		d.add(self, address{self.class, original, 0}, onOriginal)
		d.add(self, address{pgClass, partition.OID, 0}, onPartition)
	}
}

func (d dependencies) onSchema(from address, in catalog.Namespace) {
	d.add(from, address{pgNamespace, d.schemaOID(in), 0}, normal)
}

func (d dependencies) onType(from address, t types.Type) {
	if t.OID >= types.FirstUserOID {
		d.add(from, address{pgType, t.OID, 0}, normal)
	}
}

func (d dependencies) onUses(from address, uses []catalog.Dependency) {
	for _, use := range uses {
		switch {
		case d.constraint[use.OID] != nil: // a primary key by which a query groups
			d.add(from, address{pgConstraint, use.OID, 0}, normal)
		case d.catalog.EnumByOID(use.OID) != nil:
			d.onType(from, d.catalog.EnumByOID(use.OID).Type())
		case d.relation[use.OID] != nil:
			d.onColumns(from, use.OID, use.Columns, normal)
		case d.function[use.OID] != nil:
			d.add(from, address{pgProc, use.OID, 0}, normal)
		}
	}
}

func (d dependencies) onText(from address, kind plan.Stored, text string) {
	if text != "" {
		d.onUses(from, slices.DeleteFunc(d.neutral.Uses(kind, text, nil), func(use catalog.Dependency) bool { return use.OID == kind.Table }))
	}
}

func dependencyRows(db *inventory, emit func(row)) {
	d := dependencies{db, emit}
	for _, r := range db.relations {
		d.ofRelation(r)
	}
	for _, def := range db.defaults() {
		self := address{pgAttrdef, def.oid, 0}
		d.onColumns(self, def.of.oid, []int{def.ordinal}, choose(def.of.columns[def.ordinal].Generated == "", automatic, internal))
		d.onText(self, plan.Stored{Table: def.of.oid, Type: def.of.columns[def.ordinal].Type}, def.expr)
	}
	for _, k := range db.constraints {
		if d.ofConstraint(k); k.kind != checkKind && db.constraint[db.inherits[k.oid]] != nil {
			d.asCopy(address{pgConstraint, k.oid, 0}, k.table)
		}
	}
	for _, e := range db.enums {
		d.ofType(e)
	}
	for _, f := range db.functions {
		d.ofFunction(f)
	}
	for _, m := range db.publicationMembers() {
		d.ofPublicationMember(m)
	}
	for _, grants := range local(db, db.catalog.Defaults) {
		if grants.Schema != "" {
			d.add(address{pgDefaultACL, grants.OID, 0}, address{pgNamespace, d.schemaOID(grants.Namespace), 0}, automatic)
		}
	}
	d.ofClasses()
	d.add(address{pgLanguage, plpgsqlOID, 0}, address{pgExtension, plpgsqlExtensionOID, 0}, ofExtension)
	for _, e := range db.extensions()[1:] {
		d.onSchema(address{pgExtension, e.OID, 0}, e.Namespace)
	}
}

func (d dependencies) ofRelation(r *relation) {
	self := address{pgClass, r.oid, 0}
	if r.index != nil {
		d.ofIndex(self, r)
		d.asCopy(self, r.table)
		return
	}
	d.onSchema(self, r.Namespace)
	for i, column := range r.columns {
		d.onType(address{pgClass, r.oid, i + 1}, column.Declared())
	}
	switch r.kind {
	case compositeKind:
		d.add(self, address{pgType, types.RowOf(r.oid).OID, 0}, internal)
		return
	case sequenceKind:
		if by := r.sequence.OwnedBy; by.Table != 0 {
			d.onColumns(self, by.Table, []int{by.Ordinal}, choose(r.sequence.Identity, internal, automatic))
		}
		return
	case viewKind, materializedKind:
		d.add(address{pgRewrite, r.oid, 0}, self, internal)
		d.onUses(address{pgRewrite, r.oid, 0}, r.view.Uses)
	case tableKind:
		if b := r.table.Bound; b != nil {
			d.add(self, address{pgClass, b.Of, 0}, automatic)
		}
		d.ofPolicies(r.table)
		for _, g := range r.table.Triggers {
			d.add(address{pgTrigger, g.OID, 0}, self, automatic)
			d.asCopy(address{pgTrigger, g.OID, 0}, r.table)
			if g.Constraint {
				d.add(address{pgConstraint, g.OID, 0}, address{pgTrigger, g.OID, 0}, internal)
			}
			d.add(address{pgTrigger, g.OID, 0}, address{pgProc, g.Function, 0}, normal)
			d.onText(address{pgTrigger, g.OID, 0}, plan.Stored{Table: r.oid, OldAndNew: true}, g.When)
		}
	}
	rows := address{pgType, types.RowOf(r.oid).OID, 0}
	d.add(rows, self, internal)
	d.add(address{pgType, rows.oid + 1, 0}, rows, internal)
}

func (d dependencies) ofIndex(self address, r *relation) {
	if r.index.Constraint {
		d.add(self, address{pgConstraint, r.oid, 0}, internal)
		return
	}
	columns := unlessBroken(nil, func() []int { return plan.NewUnit(d.neutral).IndexColumns(exec.NewTable(r.table), r.index) })
	d.onColumns(self, r.table.OID, slices.Concat(columns, r.index.Include), automatic)
	d.onText(self, plan.Stored{Table: r.table.OID}, r.index.Where)
	for i, column := range r.index.Columns {
		d.onText(self, plan.Stored{Table: r.table.OID}, column.Expr)
		if class := r.operatorClass(i); class.Extension != "" {
			d.add(self, address{pgOpclass, class.OID, 0}, normal)
		}
	}
}

func (d dependencies) ofConstraint(k *constraint) {
	self := address{pgConstraint, k.oid, 0}
	d.onColumns(self, k.table.OID, k.columns, automatic)
	d.onText(self, plan.Stored{Table: k.table.OID}, k.check)
	if key := k.foreign; key != nil {
		d.onColumns(self, key.Parent, key.ParentColumns, normal)
		d.onColumns(self, key.ParentIndex, nil, normal)
	}
}

func (d dependencies) ofFunction(f *catalog.Function) {
	self := address{pgProc, f.OID, 0}
	d.onSchema(self, f.Namespace)
	d.onType(self, d.resultType(f))
	for _, p := range parameters(f) {
		d.onType(self, p.Declared())
		d.onText(self, plan.Stored{Type: p.Type}, p.Default)
	}
	if f.Bound {
		d.onText(self, plan.Stored{Query: true, Body: f}, f.Body)
	}
	if f.Language == "plpgsql" {
		d.add(self, address{pgLanguage, plpgsqlOID, 0}, normal)
	}
	if f.Extension != 0 {
		d.add(self, address{pgExtension, f.Extension, 0}, ofExtension)
	}
}

func (d dependencies) ofPublicationMember(m publicationMember) {
	d.add(m.address, address{pgPublication, m.Publication, 0}, automatic)
	d.add(m.address, m.object, automatic)
}

// describeObject is pg_describe_object.
func describeObject(r reader, args arguments) any {
	oid, column := args.oid(1), int(args[2].Int())
	switch rel, k := r.relation[oid], r.constraint[oid]; args.oid(0) {
	case pgClass:
		if rel == nil || column < 0 || column > len(rel.columns) {
			return nil
		}
		text := map[string]string{tableKind: "table ", indexKind: "index ", sequenceKind: "sequence ", viewKind: "view ", materializedKind: "materialized view "}[rel.kind] + relationName(r, oid)
		if column > 0 {
			text = "column " + rel.columns[column-1].Name + " of " + text
		}
		return text
	case pgConstraint:
		if k == nil {
			return nil
		}
		return "constraint " + k.name + " on table " + relationName(r, k.table.OID)
	case pgRewrite:
		return prefixed("rule _RETURN on "+choose(rel != nil && rel.kind == materializedKind, "materialized view ", "view "), relationName(r, oid))
	case pgProc:
		return prefixed("function ", functionSignature(r, oid))
	case pgType:
		return prefixed("type ", r.typeName(types.Type{OID: oid}))
	case pgNamespace:
		return prefixed("schema ", r.plainSchemaName(oid))
	case pgLanguage:
		return prefixed("language ", map[uint32]string{internalOID: "internal", sqlOID: "sql", plpgsqlOID: "plpgsql"}[oid])
	case pgAttrdef:
		for _, d := range r.defaults() {
			if d.oid == oid {
				return "default value for column " + d.of.columns[d.ordinal].Name + " of table " + relationName(r, d.of.oid)
			}
		}
	case pgTrigger:
		if t, g := r.trigger(oid); g != nil {
			return "trigger " + g.Name + " on table " + relationName(r, t.OID)
		}
	case pgDefaultACL:
		if d := catalog.Find(r.catalog.Defaults, func(d *catalog.DefaultGrants) bool { return d.OID == oid }); d != nil {
			return "default privileges on new " + choose(d.Kind == "table", "relation", d.Kind) + "s belonging to role " + d.Owner + choose(d.Schema == "", "", " in schema "+d.Schema)
		}
	case pgPublication:
		return prefixed("publication ", r.publicationName(oid))
	case pgPublicationRel, pgPublicationNamespace:
		return prefixed("publication of ", publicationMemberName(r, address{args.oid(0), oid, 0}))
	case pgExtension:
		if e := catalog.Find(r.extensions(), func(e *catalog.Extension) bool { return e.OID == oid }); e != nil {
			return "extension " + e.Name
		}
	default:
		fail.Unsupported("describing an object of the catalog with OID %d", args.oid(0))
	}
	return nil
}

func (db *inventory) plainSchemaName(oid uint32) string {
	if s := db.schemaByOID(oid); s != nil {
		return s.Name
	}
	return ""
}

// prefixed returns NULL if there is no name.
func prefixed(kind, name string) any { return choose[any](name == "", nil, kind+name) }

type comment struct {
	address
	text string
}

type commentList []comment

func (list *commentList) add(class, oid uint32, column int, text string) {
	if text != "" {
		*list = append(*list, comment{address{class, oid, column}, text})
	}
}

func (db *inventory) comments() (all commentList) {
	for _, s := range db.schemas() {
		all.add(pgNamespace, s.OID, 0, s.Comment)
	}
	all.add(pgLanguage, plpgsqlOID, 0, catalog.KnownExtensions["plpgsql"].Comment)
	for _, r := range db.relations {
		all.add(pgClass, r.oid, 0, r.comment)
		for i, column := range r.columns {
			all.add(pgClass, r.oid, i+1, column.Comment)
		}
	}
	for _, r := range db.ofKind(tableKind) {
		for _, g := range r.table.Triggers {
			all.add(pgTrigger, g.OID, 0, r.table.Comments[g.OID])
		}
		for _, p := range r.table.Policies {
			all.add(pgPolicy, p.OID, 0, p.Comment)
		}
	}
	for _, k := range db.constraints {
		all.add(pgConstraint, k.oid, 0, choose(k.kind == triggerKind, "", k.comment))
	}
	for _, f := range db.functions {
		all.add(pgProc, f.OID, 0, f.Comment)
	}
	for _, e := range db.enums {
		all.add(pgType, e.Type().OID, 0, e.Comment)
	}
	for _, e := range db.extensions() {
		all.add(pgExtension, e.OID, 0, e.Comment)
	}
	for _, p := range local(db, db.catalog.Publications) {
		all.add(pgPublication, p.OID, 0, p.Comment)
	}
	return all
}

func (db *inventory) sharedComments() (all commentList) {
	for _, d := range db.catalog.Databases {
		all.add(pgDatabase, d.OID, 0, d.Comment)
	}
	for _, role := range db.catalog.Roles {
		all.add(pgAuthid, role.OID, 0, role.Comment)
	}
	return all
}

func commentRows(db *inventory, emit func(row))       { db.comments().emit(emit) }
func sharedCommentRows(db *inventory, emit func(row)) { db.sharedComments().emit(emit) }

func (list commentList) emit(emit func(row)) {
	for _, c := range list {
		emit(row{"objoid": c.oid, "classoid": c.class, "objsubid": c.column, "description": c.text})
	}
}
