package system

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// The OIDs of fixed objects, which are PostgreSQL's where it fixes them.
const (
	founderOID, databaseOwnerOID           = 10, 6171
	catalogSchemaOID, informationSchemaOID = 11, 13000
	heapOID                                = 2
	internalOID, sqlOID, plpgsqlOID        = 12, 14, 13561
	plpgsqlExtensionOID, tablespaceOID     = 13560, 1663
	defaultCollationOID, cCollationOID     = 100, 950
	utf8Encoding                           = 6
)

// The OIDs of the catalogs that others refer to.
const (
	pgAttrdef, pgAuthid, pgClass, pgConstraint, pgDatabase  = 2604, 1260, 1259, 2606, 1262
	pgExtension, pgLanguage, pgNamespace, pgProc, pgRewrite = 3079, 2612, 2615, 1255, 2618
	pgTrigger, pgType                                       = 2620, 1247
)

// inventory is one database as PostgreSQL would see it. It never changes.
//
// An OID need be unique only within its catalog. So a view's rule and a key's
// constraint have the OID of the relation that they belong to.
type inventory struct {
	catalog  *catalog.Catalog
	database *catalog.Database
	// neutral has no search path.
	neutral *plan.Schema

	// relations has the users', which all has too, and the system's.
	relations, all []*relation
	constraints    []*constraint
	functions      []*catalog.Function
	enums          []*catalog.Enum

	relation   map[uint32]*relation
	constraint map[uint32]*constraint
	function   map[uint32]*catalog.Function
	// referenced has the tables to which foreign keys lead.
	referenced map[uint32]bool
	// inherits has the original of each partition, and of each part of one that is a copy.
	inherits map[uint32]uint32
}

// The values of pg_class.relkind.
const (
	tableKind, indexKind, sequenceKind, viewKind, materializedKind, compositeKind = "r", "i", "S", "v", "m", "c"
)

type relation struct {
	catalog.Namespace
	oid                        uint32
	name, kind, owner, comment string
	grants                     catalog.Grants
	columns                    []catalog.Column

	// table is set for a user's table, and for its indexes. A primary key is an index too.
	table    *catalog.Table
	index    *catalog.Index
	primary  bool
	sequence *catalog.Sequence
	view     *catalog.View
}

// The values of pg_constraint.contype.
const (
	checkKind, primaryKind, uniqueKind, foreignKind, triggerKind = "c", "p", "u", "f", "t"
)

type constraint struct {
	oid                 uint32
	name, kind, comment string
	table               *catalog.Table
	// columns are counted from 0.
	columns  []int
	deferral catalog.Deferral
	notValid bool

	check   string
	index   *relation
	foreign *catalog.ForeignKey
}

func inventoryOf(s *plan.Schema) *inventory {
	return plan.Memo(s, "inventory", func() *inventory {
		db := &inventory{
			catalog: s.Catalog, database: s.Database, neutral: s.In(exec.Scope{Database: s.Database.OID}, catalog.Founder),
			relation: map[uint32]*relation{}, constraint: map[uint32]*constraint{}, function: map[uint32]*catalog.Function{},
			referenced: map[uint32]bool{}, inherits: map[uint32]uint32{},
		}
		db.collect()
		db.all = slices.Clone(db.relations)
		for _, shared := range systemRelations() {
			r := *shared
			r.Database = s.Database.OID
			db.all = append(db.all, &r)
		}
		for _, r := range db.all {
			db.relation[r.oid] = r
		}
		for _, k := range db.constraints {
			db.constraint[k.oid] = k
		}
		for _, f := range db.functions {
			db.function[f.OID] = f
		}
		return db
	})
}

// local returns those of some objects that are in the database.
func local[T interface{ Object() catalog.Object }](db *inventory, list []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(o T) bool { return o.Object().In.Database != db.database.OID })
}

func (db *inventory) add(o catalog.Object, r *relation) {
	r.Namespace, r.oid, r.name, r.owner, r.grants = *o.In, o.OID, o.Name, *o.Owner, *o.Grants
	db.relations = append(db.relations, r)
}

var sequenceColumns = []catalog.Column{
	{Name: "last_value", Type: types.Int8, NotNull: true}, {Name: "log_cnt", Type: types.Int8, NotNull: true}, {Name: "is_called", Type: types.Bool, NotNull: true},
}

func (db *inventory) collect() {
	for _, t := range local(db, db.catalog.Tables) {
		db.add(t.Object(), &relation{kind: choose(t.Materialized == nil, tableKind, materializedKind), columns: t.Columns, comment: t.Comment, table: t, view: t.Materialized})
		db.collectIndexes(t)
		db.collectConstraints(t)
		db.collectInheritance(t)
	}
	for _, s := range local(db, db.catalog.Sequences) {
		db.add(s.Object(), &relation{kind: sequenceKind, columns: sequenceColumns, comment: s.Comment, sequence: s})
	}
	for _, v := range local(db, db.catalog.Views) {
		db.add(v.Object(), &relation{kind: viewKind, columns: v.Columns, comment: v.Comment, view: v})
	}
	db.functions, db.enums = local(db, db.catalog.Functions), local(db, db.catalog.Enums)
	for _, e := range db.enums {
		if e.Fields != nil {
			db.add(e.Object(), &relation{kind: compositeKind, columns: e.Fields})
			db.relations[len(db.relations)-1].grants = nil // Those are the type's.
		}
	}
}

func (db *inventory) collectIndexes(t *catalog.Table) {
	if len(t.Key) > 0 {
		columns := each(t.Key, func(ordinal int) catalog.IndexColumn { return catalog.IndexColumn{Ordinal: ordinal} })
		db.addIndex(t, &catalog.Index{OID: t.KeyOID, Name: t.KeyName, Columns: columns, Unique: true, Constraint: true})
	}
	for _, index := range t.Indexes {
		if index.Exists() {
			db.addIndex(t, index)
		}
	}
}

func (db *inventory) addIndex(t *catalog.Table, index *catalog.Index) {
	r := &relation{
		Namespace: t.Namespace, oid: index.OID, name: index.Name, kind: indexKind, owner: t.Owner, comment: t.Comments[index.OID],
		table: t, index: index, primary: index.OID == t.KeyOID,
	}
	for _, column := range index.Columns {
		var shown catalog.Column
		if column.Expr == "" {
			own := t.Columns[column.Ordinal]
			shown = catalog.Column{Name: own.Name, Type: own.Type, Collation: own.Collation}
		} else {
			shown.Name = expressionName(column.Expr)
			shown.Type = unlessBroken(types.Unknown, func() (typ types.Type) {
				typ, shown.Collation = plan.NewUnit(db.neutral).IndexColumn(exec.NewTable(t), column)
				return typ
			})
		}
		if column.Collation != "" && collationOf(shown.Type) != 0 {
			shown.Collation = choose(column.Collation == catalog.DefaultCollation, "", column.Collation)
		}
		r.columns = append(r.columns, shown)
	}
	for _, ordinal := range index.Include {
		r.columns = append(r.columns, catalog.Column{Name: t.Columns[ordinal].Name, Type: t.Columns[ordinal].Type})
	}
	db.relations = append(db.relations, r)
	if index.Constraint {
		k := &constraint{oid: r.oid, name: r.name, kind: choose(r.primary, primaryKind, uniqueKind), index: r, deferral: index.Deferral}
		k.columns = each(index.Columns, func(c catalog.IndexColumn) int { return c.Ordinal })
		db.addConstraint(t, k)
		r.comment = ""
	}
}

// unlessBroken returns what compiling a stored text tells. One role's text that cannot be compiled must not make the catalogs fail for all.
func unlessBroken[T any](otherwise T, compile func() T) T {
	fail.IfTransient(fail.Try(func() { otherwise = compile() }))
	return otherwise
}

func (db *inventory) addConstraint(t *catalog.Table, k *constraint) {
	k.table, k.comment = t, t.Comments[k.oid]
	db.constraints = append(db.constraints, k)
}

// firstCheckOID begins the numbers of the checks that were made before they had OIDs. They hold for one version of the catalog.
const firstCheckOID = 1 << 30

func (db *inventory) collectConstraints(t *catalog.Table) {
	for _, check := range t.Checks {
		db.addConstraint(t, &constraint{
			oid: choose(check.OID == 0, firstCheckOID+uint32(len(db.constraints)), check.OID), name: check.Name, kind: checkKind, check: check.Expr,
			columns: unlessBroken(nil, func() []int { return plan.NewUnit(db.neutral).CheckColumns(exec.NewTable(t), check.Expr) }), notValid: check.NotValid,
		})
	}
	for _, key := range t.ForeignKeys {
		db.referenced[key.Parent] = true
		db.addConstraint(t, &constraint{
			oid: key.OID, name: key.Name, kind: foreignKind, columns: key.Columns, deferral: key.Deferral, notValid: key.NotValid, foreign: key,
		})
	}
	for _, g := range t.Triggers {
		if g.Constraint {
			db.addConstraint(t, &constraint{oid: g.OID, name: g.Name, kind: triggerKind, deferral: g.Deferral})
		}
	}
}

// ofKind returns the users' relations of some kinds.
func (db *inventory) ofKind(kinds ...string) []*relation {
	return slices.DeleteFunc(slices.Clone(db.relations), func(r *relation) bool { return !slices.Contains(kinds, r.kind) })
}

// schemas returns all that pg_namespace lists. The schema tidewater is left out, or a dump would try to create it.
func (db *inventory) schemas() []*catalog.Schema {
	usable := catalog.ToPublic(catalog.Usage)
	return append([]*catalog.Schema{
		{OID: catalogSchemaOID, Name: catalog.CatalogSchema, Owner: catalog.Founder, Grants: usable, Comment: "system catalog schema"},
		{OID: informationSchemaOID, Name: catalog.InformationSchema, Owner: catalog.Founder, Grants: usable},
	}, db.database.Schemas...)
}

func (db *inventory) schemaOID(in catalog.Namespace) uint32 {
	return catalog.Find(db.schemas(), func(s *catalog.Schema) bool { return s.Name == in.Schema }).OID
}

func (db *inventory) roles() []*catalog.Role {
	return append([]*catalog.Role{
		{OID: founderOID, Name: catalog.Founder, Login: true, Superuser: true, CreateDB: true, Replication: true, BypassRLS: true}, {OID: databaseOwnerOID, Name: catalog.DatabaseOwner},
	}, db.catalog.Roles...)
}

// roleOID takes an owner who is no role for the founder: a node without a password lets anybody in as a superuser.
func (db *inventory) roleOID(name string) uint32 {
	if role := catalog.Find(db.roles(), func(r *catalog.Role) bool { return r.Name == name }); role != nil {
		return role.OID
	}
	return founderOID
}

// numbers returns ordinals as the catalogs count them, from 1, or nil if there are none.
func numbers(ordinals []int) []int {
	return choose(len(ordinals) == 0, nil, each(ordinals, func(i int) int { return i + 1 }))
}
