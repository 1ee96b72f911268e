package system

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

const pgPublication, pgPublicationRel, pgPublicationNamespace = 6104, 6106, 6237

func publicationRows(db *inventory, emit func(row)) {
	for _, p := range local(db, db.catalog.Publications) {
		emit(row{
			"oid": p.OID, "pubname": p.Name, "pubowner": db.roleOID(p.Owner), "puballtables": p.AllTables, "pubviaroot": p.ViaRoot,
			"pubinsert": p.Actions&catalog.OnInsert != 0, "pubupdate": p.Actions&catalog.OnUpdate != 0,
			"pubdelete": p.Actions&catalog.OnDelete != 0, "pubtruncate": p.Actions&catalog.OnTruncate != 0,
		})
	}
}

// publicationMember is a row of pg_publication_rel or pg_publication_namespace.
type publicationMember struct {
	address
	catalog.Membership
	// object is the table or the schema.
	object address
}

// publicationMembers numbers them as they come, since pg_dump only needs to tell them apart.
func (db *inventory) publicationMembers() (all []publicationMember) {
	add := func(class uint32, m catalog.Membership, object address) {
		all = append(all, publicationMember{address{class, types.FirstUserOID + uint32(len(all)), 0}, m, object})
	}
	for _, t := range local(db, db.catalog.Tables) {
		for _, m := range t.Replication.Memberships {
			add(pgPublicationRel, m, address{pgClass, t.OID, 0})
		}
	}
	for _, p := range local(db, db.catalog.Publications) {
		for _, s := range db.catalog.Database(p.Database).Schemas {
			if p.HasSchema(s) {
				add(pgPublicationNamespace, catalog.Membership{Publication: p.OID}, address{pgNamespace, s.OID, 0})
			}
		}
	}
	return all
}

func publishedRelationRows(db *inventory, emit func(row)) {
	for _, m := range db.publicationMembers() {
		if m.class == pgPublicationRel {
			emit(row{"oid": m.oid, "prpubid": m.Publication, "prrelid": m.object.oid, "prattrs": numbers(m.Columns), "prqual": treeOf(nodeTree{Expr: m.Filter})})
		}
	}
}

func publishedSchemaRows(db *inventory, emit func(row)) {
	for _, m := range db.publicationMembers() {
		if m.class == pgPublicationNamespace {
			emit(row{"oid": m.oid, "pnpubid": m.Publication, "pnnspid": m.object.oid})
		}
	}
}

func (db *inventory) publicationName(oid uint32) string {
	if p := catalog.Find(local(db, db.catalog.Publications), func(p *catalog.Publication) bool { return p.OID == oid }); p != nil {
		return p.Name
	}
	return ""
}

// publicationMemberName returns "" if there is no such member.
func publicationMemberName(r reader, at address) string {
	for _, m := range r.publicationMembers() {
		if m.address != at {
			continue
		}
		in := " in publication " + r.publicationName(m.Publication)
		if m.class == pgPublicationRel {
			return "table " + relationName(r, m.object.oid) + in
		}
		return "schema " + r.plainSchemaName(m.object.oid) + in
	}
	return ""
}

// eachPublished visits the tables under whose names a publication sends changes.
func (db *inventory) eachPublished(p *catalog.Publication, visit func(t *catalog.Table, part catalog.Selection)) {
	for _, t := range local(db, db.catalog.Tables) {
		for _, o := range t.Replication.Outlets {
			if o.Publication == p.Name && o.Root == nil {
				visit(t, o.Selection)
			}
		}
	}
}

func publishedTableRows(r reader, emit func(row)) {
	for _, p := range local(r.inventory, r.catalog.Publications) {
		r.eachPublished(p, func(t *catalog.Table, part catalog.Selection) {
			names := each(choose(len(part.Columns) == 0, exec.Span(0, len(t.Columns)), part.Columns), func(i int) string { return t.Columns[i].Name })
			described := row{"pubname": p.Name, "schemaname": t.Schema, "tablename": t.Name, "attnames": names}
			if part.Filter != "" {
				described["rowfilter"] = r.expression(t, part.Filter, types.Type{}, false)
			}
			emit(described)
		})
	}
}

func publicationFunctions() []plan.Native {
	isUsersTable := func(rel *relation) bool { return rel.kind == tableKind && rel.table != nil }
	return []plan.Native{
		lookup("pg_relation_is_publishable", types.Bool, ofRelation(func(_ reader, rel *relation, _ arguments) any {
			return isUsersTable(rel) && rel.persistence() == "p"
		}), types.Regclass),
		lookup("pg_get_replica_identity_index", types.Regclass, ofRelation(func(_ reader, rel *relation, _ arguments) any {
			if !isUsersTable(rel) || rel.table.IdentityIndex() == 0 {
				return nil
			}
			return rel.table.IdentityIndex()
		}), types.Regclass),
		rowsOf("pg_get_publication_tables", func(r reader, args arguments) {
			p := r.catalog.Publication(r.schema.Database.OID, args[0].Text())
			if p == nil {
				fail.With("42704", "publication %q does not exist", args[0].Text())
			}
			r.eachPublished(p, func(t *catalog.Table, part catalog.Selection) {
				r.frame.Return(valueOf(t.OID), valueOf(numbers(part.Columns)), valueOf(treeOf(nodeTree{Expr: part.Filter})))
			})
		}, []types.Type{types.Text}, param("relid", types.OID), param("attrs", types.Int2Vector), param("qual", types.NodeTree)),
	}
}
