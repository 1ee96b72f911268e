package system

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func catalogs() map[string]catalogRows {
	return map[string]catalogRows{
		"pg_class": classRows, "pg_attribute": attributeRows, "pg_attrdef": defaultRows, "pg_index": indexRows,
		"pg_constraint": constraintRows, "pg_trigger": triggerRows, "pg_sequence": sequenceRows, "pg_rewrite": rewriteRows,
		"pg_policy": policyRows, "pg_inherits": inheritanceRows, "pg_partitioned_table": partitionedRows,
		"pg_type": typeRows, "pg_enum": enumRows, "pg_opclass": classOfOperatorsRows, "pg_proc": functionRows,
		"pg_namespace": namespaceRows, "pg_database": databaseRows, "pg_auth_members": memberRows, "pg_db_role_setting": settingRows,
		"pg_extension": extensionRows, "pg_default_acl": defaultGrantRows, "pg_init_privs": initialGrantRows,
		"pg_depend": dependencyRows, "pg_description": commentRows, "pg_shdescription": sharedCommentRows,
		"pg_publication": publicationRows, "pg_publication_rel": publishedRelationRows, "pg_publication_namespace": publishedSchemaRows,
		"pg_am": accessMethodRows,
		"pg_language": fixedRows(
			row{"oid": internalOID, "lanname": "internal", "lanowner": founderOID},
			row{"oid": sqlOID, "lanname": "sql", "lanowner": founderOID, "lanpltrusted": true},
			row{"oid": plpgsqlOID, "lanname": "plpgsql", "lanowner": founderOID, "lanpltrusted": true, "lanispl": true, "lanplcallfoid": plpgsqlOID}),
		"pg_tablespace": fixedRows(row{"oid": tablespaceOID, "spcname": "pg_default", "spcowner": founderOID}),
		"pg_collation":  collationRows,
	}
}

func fixedRows(rows ...row) catalogRows {
	return func(_ *inventory, emit func(row)) {
		for _, r := range rows {
			emit(r)
		}
	}
}

// nodeTree is an entry of the list that a value of pg_node_tree holds. Only pg_get_expr reads it, and no client can make one.
type nodeTree struct {
	Expr string
	// Type is what a default is assigned to.
	Type types.Type `json:",omitzero"`
	// Policy says that it is one's condition.
	Policy bool `json:",omitempty"`
	// BoundOf is the OID of a partition, whose bound takes the place of an expression.
	BoundOf uint32 `json:",omitempty"`
}

// treeOf leaves out empty expressions, and returns NULL if all are.
func treeOf(list ...nodeTree) any {
	if list = slices.DeleteFunc(list, func(n nodeTree) bool { return n.Expr == "" && n.BoundOf == 0 }); len(list) == 0 {
		return nil
	}
	return string(fail.Must(json.Marshal(list)))
}

func classRows(db *inventory, emit func(row)) {
	indexed := map[uint32]bool{}
	for _, r := range db.ofKind(indexKind) {
		indexed[r.table.OID] = true
	}
	for _, r := range db.all {
		class := row{
			"oid": r.oid, "relname": r.name, "relnamespace": db.schemaOID(r.Namespace), "relowner": db.roleOID(r.owner), "relkind": r.kind,
			"relpersistence": r.persistence(), "relnatts": len(r.columns), "relispopulated": true, "relreplident": "n",
			"relacl": accessList(r.privileges(), r.owner, r.grants), "relfilenode": choose(r.kind == viewKind, 0, r.oid),
			"reltuples": -1.0, // which says that it is not known
		}
		switch t := r.table; {
		case r.index != nil:
			class["relam"] = indexMethods[r.index.AccessMethod()]
		case t != nil:
			class.with(row{"relam": heapOID, "reltype": types.RowOf(r.oid).OID, "relhasindex": indexed[r.oid], "relchecks": len(t.Checks), "relhastriggers": db.hasTriggers(t)})
			class.with(row{"relreplident": string(t.Replication.Identity.Letter()), "relispopulated": !t.Unpopulated, "relhasrules": r.view != nil})
			class.with(row{"relrowsecurity": t.RowSecurity, "relforcerowsecurity": t.ForceRowSecurity})
		case r.kind == compositeKind:
			class.with(row{"reltype": types.RowOf(r.oid).OID, "relfilenode": 0})
		case r.view != nil:
			class.with(row{"reltype": types.RowOf(r.oid).OID, "relhasrules": true, "reloptions": viewOptions(r.view)})
		}
		emit(class.with(db.partitionClass(r)))
	}
}

func (r *relation) persistence() string {
	switch {
	case r.Temporary():
		return "t"
	case r.table != nil && r.table.Unlogged:
		return "u"
	}
	return "p"
}

func viewOptions(v *catalog.View) (options []string) {
	if v.SecurityBarrier {
		options = append(options, "security_barrier=true")
	}
	if v.SecurityInvoker {
		options = append(options, "security_invoker=true")
	}
	return options
}

func attributeRows(db *inventory, emit func(row)) {
	for _, r := range db.all {
		for i, column := range r.columns {
			t, inherited := column.Type, r.kind == tableKind && db.inherits[r.oid] != 0
			emit(row{
				"attrelid": r.oid, "attname": column.Name, "atttypid": column.Declared().OID, "attstattarget": -1, "attlen": int(t.Len()), "attnum": i + 1,
				"attndims": choose(t.IsArray(), 1, 0), "attcacheoff": -1, "atttypmod": int(column.Declared().Typmod()), "attbyval": byValue(t), "attalign": alignment(t),
				"attstorage": storage(t), "attcompression": "", "attnotnull": column.NotNull, "atthasdef": column.Default+column.Generated != "",
				"attidentity": string(column.Identity), "attgenerated": choose(column.Generated == "", "", "s"), "attislocal": !inherited, "attinhcount": choose(inherited, 1, 0),
				"attcollation": cmp.Or(column.Collation.OID(), collationOf(t)),
			})
		}
	}
}

// columnDefault is a row of pg_attrdef, which also holds what generates a column.
type columnDefault struct {
	oid     uint32
	of      *relation
	ordinal int
	expr    string
}

func (db *inventory) defaults() (all []columnDefault) {
	for _, r := range db.relations {
		for i, column := range r.columns {
			if expr := column.Default + column.Generated; expr != "" {
				all = append(all, columnDefault{types.FirstUserOID + uint32(len(all)), r, i, expr})
			}
		}
	}
	return all
}

func defaultRows(db *inventory, emit func(row)) {
	for _, d := range db.defaults() {
		emit(row{"oid": d.oid, "adrelid": d.of.oid, "adnum": d.ordinal + 1, "adbin": treeOf(nodeTree{Expr: d.expr, Type: d.of.columns[d.ordinal].Type})})
	}
}

func indexRows(db *inventory, emit func(row)) {
	for _, r := range db.ofKind(indexKind) {
		x := r.index
		var key, options []int
		var classes, collations []uint32
		for i, column := range x.Columns {
			key = append(key, choose(column.Expr == "", column.Ordinal+1, 0))
			options = append(options, choose(column.Order.Descending, 1, 0)+choose(column.Order.NullsFirst, 2, 0))
			classes, collations = append(classes, r.operatorClass(i).OID), append(collations, cmp.Or(r.columns[i].Collation.OID(), collationOf(r.columns[i].Type)))
		}
		emit(row{
			"indexrelid": r.oid, "indrelid": r.table.OID, "indnatts": len(r.columns), "indnkeyatts": len(x.Columns), "indisunique": x.Unique || x.Constraint,
			"indnullsnotdistinct": x.NullsEqual, "indisreplident": r.table.Replication.IdentityIndex == r.oid,
			"indisprimary": r.primary, "indimmediate": x.Deferral == catalog.NotDeferrable, "indisvalid": db.catalog.IsValid(r.table, r.oid), "indisready": true, "indislive": true,
			// A stale index is part of the schema, and pg_dump would leave out one that is not valid.
			"indcheckxmin": x.Stale,
			"indkey":       append(key, numbers(x.Include)...), "indcollation": collations, "indclass": classes, "indoption": options,
			"indexprs": treeOf(each(x.Columns, func(c catalog.IndexColumn) nodeTree { return nodeTree{Expr: c.Expr} })...),
			"indpred":  treeOf(nodeTree{Expr: x.Where}),
		})
	}
}

func constraintRows(db *inventory, emit func(row)) {
	domainCheckRows(db, emit)
	for _, k := range db.constraints {
		r := row{
			"oid": k.oid, "conname": k.name, "connamespace": db.schemaOID(k.table.Namespace), "contype": k.kind, "conrelid": k.table.OID,
			"condeferrable": k.deferral != catalog.NotDeferrable, "condeferred": k.deferral == catalog.InitiallyDeferred, "convalidated": !k.notValid,
			"confupdtype": " ", "confdeltype": " ", "confmatchtype": " ", "conislocal": true, "connoinherit": k.kind != checkKind,
			"conkey": numbers(k.columns), "conbin": treeOf(nodeTree{Expr: k.check}),
		}
		if original := db.inherits[k.oid]; db.constraint[original] != nil {
			r.with(row{"conislocal": false, "coninhcount": 1, "connoinherit": false, "conparentid": choose(k.kind == checkKind, 0, original)})
		} else if k.table.Partitioning != nil && k.kind == foreignKind {
			r["connoinherit"] = false
		}
		if k.index != nil {
			r["conindid"] = k.index.oid
		}
		if key := k.foreign; key != nil {
			r.with(row{
				"conindid": key.ParentIndex, "confrelid": key.Parent, "confkey": numbers(key.ParentColumns), "confdelsetcols": numbers(key.DeleteSets),
				"confupdtype": string(key.OnUpdate), "confdeltype": string(key.OnDelete), "confmatchtype": choose(key.MatchFull, "f", "s"),
			})
		}
		emit(r)
	}
}

func triggerRows(db *inventory, emit func(row)) {
	const forEachRow, before = 1, 2
	for _, r := range db.ofKind(tableKind) {
		for _, g := range r.table.Triggers {
			emit(row{
				"oid": g.OID, "tgrelid": r.oid, "tgparentid": db.inherits[g.OID], "tgname": g.Name, "tgfoid": g.Function, "tgenabled": choose(g.Disabled, "D", cmp.Or(g.Replicas, "O")),
				"tgtype": int(g.Events) + choose(g.ForEachRow, forEachRow, 0) + choose(g.Before, before, 0), "tgconstraint": choose(g.Constraint, g.OID, 0),
				"tgdeferrable": g.Deferral != catalog.NotDeferrable, "tginitdeferred": g.Deferral == catalog.InitiallyDeferred,
				"tgnargs": len(g.Args), "tgattr": append([]int{}, numbers(g.Columns)...), "tgqual": treeOf(nodeTree{Expr: g.When}),
				"tgargs": types.NewBytes(strings.Join(each(g.Args, func(arg string) string { return arg + "\x00" }), "")),
			})
		}
	}
}

func sequenceRows(db *inventory, emit func(row)) {
	for _, r := range db.ofKind(sequenceKind) {
		s := r.sequence
		emit(row{
			"seqrelid": r.oid, "seqtypid": s.Type.OID, "seqstart": s.Start, "seqincrement": s.Increment, "seqmax": s.Max, "seqmin": s.Min,
			"seqcache": s.Cache, "seqcycle": s.Cycle,
		})
	}
}

func rewriteRows(db *inventory, emit func(row)) {
	for _, r := range db.ofKind(viewKind, materializedKind) {
		emit(row{"oid": r.oid, "rulename": "_RETURN", "ev_class": r.oid, "ev_type": "1", "ev_enabled": "O", "is_instead": true})
	}
}

func namespaceRows(db *inventory, emit func(row)) {
	for _, s := range db.schemas() {
		emit(row{"oid": s.OID, "nspname": s.Name, "nspowner": db.roleOID(s.Owner), "nspacl": accessList(onSchema, s.Owner, s.Grants)})
	}
}

// initialGrantRows tells a dump that the grants on the system's schemas are nobody's doing.
func initialGrantRows(db *inventory, emit func(row)) {
	for _, s := range db.schemas() {
		if catalog.IsSystemSchema(s.Name) {
			emit(row{"objoid": s.OID, "classoid": pgNamespace, "privtype": "i", "initprivs": accessList(onSchema, s.Owner, s.Grants)})
		}
	}
}

func databaseRows(db *inventory, emit func(row)) {
	for _, d := range db.catalog.Databases {
		emit(row{
			"oid": d.OID, "datname": d.Name, "datdba": db.roleOID(d.Owner), "encoding": utf8Encoding, "datallowconn": true,
			"datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": cmp.Or(d.Collate, "C"), "datctype": d.CharacterType(), "datacl": accessList(onDatabase, d.Owner, d.Grants),
		}.with(choose(d.ICULocale == "", row{"datlocprovider": "c"}, row{"datlocprovider": "i", "daticulocale": d.ICULocale})))
	}
}

func memberRows(db *inventory, emit func(row)) {
	for _, r := range db.catalog.Roles {
		for _, group := range r.MemberOf {
			emit(row{"roleid": db.roleOID(group), "member": r.OID, "grantor": founderOID})
		}
	}
}

// settingsOf returns those that were set for exactly this database and role, or nil.
func (db *inventory) settingsOf(database uint32, role string) (list []string) {
	for _, s := range db.catalog.Settings {
		if s.Database == database && s.Role == role {
			list = append(list, s.Name+"="+s.Value)
		}
	}
	return list
}

func settingRows(db *inventory, emit func(row)) {
	seen := map[catalog.Setting]bool{}
	for _, s := range db.catalog.Settings {
		if s.Name, s.Value = "", ""; !seen[s] {
			seen[s] = true
			emit(row{"setdatabase": s.Database, "setrole": choose(s.Role == "", 0, db.roleOID(s.Role)), "setconfig": db.settingsOf(s.Database, s.Role)})
		}
	}
}

func defaultGrantRows(db *inventory, emit func(row)) {
	codes := map[string]string{"table": "r", "sequence": "S", "function": "f", "type": "T", "schema": "n"}
	kinds := map[string]grantable{"table": onTable, "sequence": onSequence, "function": onFunction, "type": onType, "schema": onSchema}
	for _, d := range local(db, db.catalog.Defaults) {
		r := row{"oid": d.OID, "defaclrole": db.roleOID(d.Owner), "defaclobjtype": codes[d.Kind], "defaclacl": fullList(kinds[d.Kind], d.Owner, d.Grants)}
		if d.Schema != "" {
			r.with(row{"defaclnamespace": db.schemaOID(d.Namespace), "defaclacl": fullList(grantable{}, d.Owner, d.Grants)})
		}
		emit(r)
	}
}

func (db *inventory) extensions() []*catalog.Extension {
	plpgsql := &catalog.Extension{OID: plpgsqlExtensionOID, Name: "plpgsql", Owner: catalog.Founder, Comment: catalog.KnownExtensions["plpgsql"].Comment}
	plpgsql.Schema = catalog.CatalogSchema
	return append([]*catalog.Extension{plpgsql}, local(db, db.catalog.Extensions)...)
}

func extensionRows(db *inventory, emit func(row)) {
	for _, e := range db.extensions() {
		emit(row{
			"oid": e.OID, "extname": e.Name, "extowner": db.roleOID(e.Owner), "extnamespace": db.schemaOID(e.Namespace),
			"extversion": catalog.KnownExtensions[e.Name].Version,
		})
	}
}
