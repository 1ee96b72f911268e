package system

import (
	"maps"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// The OIDs of fixed objects, which are PostgreSQL's where it has them.
const (
	founderOID         = 10
	catalogSchemaOID   = 11
	heapOID, btreeOID  = 2, 403
	sqlOID, plpgsqlOID = 14, 13561
)

// Views returns as much of pg_catalog and information_schema as psql and the drivers ask for.
func Views() []plan.Native {
	return append(slices.Concat(relationViews(), objectViews(), emptyViews(), standardViews()), settingsView())
}

func ownerOID(c *plan.Schema, owner string) uint32 {
	if role := c.Catalog.Role(owner); role != nil {
		return role.OID
	}
	return founderOID
}

// accessList returns grants as PostgreSQL shows them, or nil if there are none.
func accessList(owner string, grants catalog.Grants) (list []string) {
	for _, grantee := range slices.Sorted(maps.Keys(grants)) {
		list = append(list, choose(grantee == catalog.Public, "", grantee)+"="+grants[grantee].Letters()+"/"+owner)
	}
	return list
}

func relationViews() []plan.Native {
	return []plan.Native{
		view("pg_class", `oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, relam oid, reltablespace oid,
			relpages int4, reltuples float4, reltoastrelid oid, relhasindex bool, relisshared bool, relpersistence char, relkind char, relnatts int2, relchecks int2,
			relhasrules bool, relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool, relreplident char,
			relispartition bool, relacl text[], reloptions text[], relpartbound text`, classRows),
		view("pg_attribute", `attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2, attnum int2, atttypmod int4,
			attstorage char, attcompression char, attnotnull bool, atthasdef bool, attidentity char, attgenerated char, attisdropped bool,
			attcollation oid, attacl text[]`, attributeRows),
		view("pg_attrdef", "adrelid oid, adnum int2, adbin text", func(c *plan.Schema, emit func(row)) {
			for _, t := range tables(c) {
				for i, column := range t.Columns {
					if column.Default != "" {
						emit(row{"adrelid": t.OID, "adnum": i + 1, "adbin": c.Describe(nil, column.Default, column.Type, plan.Style{})})
					}
				}
			}
		}),
		view("pg_index", `indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool,
			indisprimary bool, indimmediate bool, indisclustered bool, indisvalid bool, indisreplident bool, indkey int2vector,
			indoption int2vector, indpred text`, indexRows),
		view("pg_constraint", `oid oid, conname name, connamespace oid, contype char, condeferrable bool, condeferred bool, convalidated bool,
			conrelid oid, conindid oid, conparentid oid, confrelid oid, confupdtype char, confdeltype char,
			conkey int2[], confkey int2[]`, func(c *plan.Schema, emit func(row)) {
			for _, k := range constraints(c) {
				emit(row{
					"oid": k.oid, "conname": k.name, "connamespace": c.Database.Schema(k.table.Schema).OID, "contype": k.kind, "convalidated": true,
					"conrelid": k.table.OID, "conindid": k.index, "conkey": k.key,
				})
			}
		}),
		view("pg_tables", "schemaname name, tablename name, tableowner name, hasindexes bool", func(c *plan.Schema, emit func(row)) {
			for _, t := range tables(c) {
				emit(row{"schemaname": "public", "tablename": t.Name, "tableowner": t.Owner, "hasindexes": hasIndex(t)})
			}
		}),
		view("pg_indexes", "schemaname name, tablename name, indexname name, indexdef text", func(c *plan.Schema, emit func(row)) {
			for r := range relations(c) {
				if r.index != nil {
					emit(row{"schemaname": "public", "tablename": r.table.Name, "indexname": r.name, "indexdef": r.indexDefinition("public.")})
				}
			}
		}),
	}
}

func classRows(c *plan.Schema, emit func(row)) {
	for r := range relations(c) {
		t := r.table
		class := row{
			"oid": r.oid, "relname": r.name, "relnamespace": c.Database.Schema(t.Schema).OID, "relowner": ownerOID(c, t.Owner), "relpersistence": "p",
			"relam": heapOID, "relkind": "r", "relnatts": len(t.Columns), "relreplident": "d",
			"reltuples": -1.0, // which says that it is not known
		}
		if r.index == nil {
			class["relhasindex"], class["relchecks"], class["relacl"] = hasIndex(t), len(t.Checks), accessList(t.Owner, t.Grants)
		} else {
			class["relam"], class["relkind"], class["relnatts"], class["relreplident"] = btreeOID, "i", len(r.index.Columns), "n"
		}
		emit(class)
	}
}

func attributeRows(c *plan.Schema, emit func(row)) {
	for r := range relations(c) {
		for i, column := range r.columns(c) {
			emit(row{
				"attrelid": r.oid, "attname": column.Name, "atttypid": column.Type.OID, "attstattarget": -1, "attlen": int(column.Type.Len()),
				"attnum": i + 1, "atttypmod": int(column.Type.Typmod()), "attstorage": "p", "attcompression": "", "attnotnull": column.NotNull,
				"atthasdef": column.Default != "", "attidentity": "", "attgenerated": "",
			})
		}
	}
}

func indexRows(c *plan.Schema, emit func(row)) {
	for r := range relations(c) {
		if x := r.index; x != nil {
			emit(row{
				"indexrelid": r.oid, "indrelid": r.table.OID, "indnatts": len(x.Columns), "indnkeyatts": len(x.Columns), "indisunique": x.Unique,
				"indisprimary": r.primary, "indimmediate": true, "indisvalid": true, "indkey": r.ordinals(),
				"indoption": r.options(), "indpred": orNull(x.Where),
			})
		}
	}
}

func fixedRows(rows ...row) func(*plan.Schema, func(row)) {
	return func(_ *plan.Schema, emit func(row)) {
		for _, r := range rows {
			emit(r)
		}
	}
}

func objectViews() []plan.Native {
	return []plan.Native{
		view("pg_namespace", "oid oid, nspname name, nspowner oid", func(c *plan.Schema, emit func(row)) {
			emit(row{"oid": catalogSchemaOID, "nspname": "pg_catalog", "nspowner": founderOID})
			for _, s := range c.Database.Schemas {
				emit(row{"oid": s.OID, "nspname": s.Name, "nspowner": ownerOID(c, c.Database.OwnerOf(s))})
			}
		}),
		view("pg_am", "oid oid, amname name", fixedRows(row{"oid": heapOID, "amname": "heap"}, row{"oid": btreeOID, "amname": "btree"})),
		view("pg_language", "oid oid, lanname name", fixedRows(row{"oid": sqlOID, "lanname": "sql"}, row{"oid": plpgsqlOID, "lanname": "plpgsql"})),
		view("pg_database", "oid oid, datname name, datdba oid, encoding int4, datlocprovider char, datcollate text, datctype text, daticulocale text, datacl text[]",
			func(c *plan.Schema, emit func(row)) {
				for _, d := range c.Catalog.Databases {
					emit(row{"oid": d.OID, "datname": d.Name, "datdba": ownerOID(c, d.Owner), "encoding": 6, "datlocprovider": "c", "datcollate": "C", "datctype": "C"})
				}
			}),
		view("pg_type", `oid oid, typname name, typnamespace oid, typlen int2, typtype char, typcategory char, typdelim char, typrelid oid,
			typelem oid, typarray oid, typnotnull bool, typbasetype oid, typtypmod int4, typcollation oid, typinput name`, typeRows),
		view("pg_proc", `oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char, prosecdef bool, proisstrict bool,
			proretset bool, provolatile char, proparallel char, pronargs int2, prorettype oid, prosrc text, proacl text[]`, functionRows),
		view("pg_roles", `oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
			rolreplication bool, rolconnlimit int4, rolvaliduntil timestamptz, rolbypassrls bool`, func(c *plan.Schema, emit func(row)) {
			founder := &catalog.Role{OID: founderOID, Name: catalog.Founder, Login: true, Superuser: true}
			for _, r := range append([]*catalog.Role{founder}, c.Catalog.Roles...) {
				emit(row{"oid": r.OID, "rolname": r.Name, "rolsuper": r.Superuser, "rolinherit": true, "rolcanlogin": r.Login, "rolconnlimit": -1})
			}
		}),
		view("pg_auth_members", "roleid oid, member oid", func(c *plan.Schema, emit func(row)) {
			for _, r := range c.Catalog.Roles {
				for _, group := range r.MemberOf {
					emit(row{"roleid": ownerOID(c, group), "member": r.OID})
				}
			}
		}),
	}
}

func typeRows(_ *plan.Schema, emit func(row)) {
	for t := range types.All() {
		array, _ := types.ArrayOf(t) // its OID is 0 if there is none
		emit(row{
			"oid": t.OID, "typname": t.Name(), "typnamespace": catalogSchemaOID, "typlen": int(t.Len()), "typtype": choose(t.Category() == 'P', "p", "b"),
			"typcategory": string(t.Category()), "typdelim": ",", "typelem": t.Elem().OID, "typarray": array.OID, "typtypmod": -1,
			"typinput": "pg_catalog." + choose(t.IsArray(), "array_", t.Name()) + "in",
		})
	}
}

func functionRows(c *plan.Schema, emit func(row)) {
	const recordOID = 2249
	for _, f := range functions(c) {
		emit(row{
			"oid": f.OID, "proname": f.Name, "pronamespace": c.Database.Schema(f.Schema).OID, "proowner": ownerOID(c, f.Owner),
			"prolang": choose(f.Language == "sql", sqlOID, plpgsqlOID), "prokind": choose(f.Procedure, "p", "f"), "prosecdef": f.SecurityDefiner,
			"proisstrict": f.Strict, "proretset": f.Set, "provolatile": f.Volatility[:1], "proparallel": "u", "pronargs": len(f.Args),
			"prorettype": choose(len(f.Results) > 1, recordOID, f.Results[0].Type.OID), "prosrc": f.Body, "proacl": accessList(f.Owner, f.Grants),
		})
	}
}

func emptyViews() (views []plan.Native) {
	for name, columns := range map[string]string{
		"pg_collation":             "oid oid, collname name",
		"pg_description":           "objoid oid, classoid oid, objsubid int4, description text",
		"pg_inherits":              "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool",
		"pg_partitioned_table":     "partrelid oid, partstrat char",
		"pg_policy":                "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles oid[], polqual text, polwithcheck text",
		"pg_publication":           "oid oid, pubname name, puballtables bool",
		"pg_publication_namespace": "oid oid, pnpubid oid, pnnspid oid",
		"pg_publication_rel":       "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]",
		"pg_statistic_ext":         "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int4, stxkind char[]",
	} {
		views = append(views, view(name, columns, nil))
	}
	return views
}

func hasIndex(t *catalog.Table) bool {
	return len(t.Key) > 0 || slices.ContainsFunc(t.Indexes, (*catalog.Index).Exists)
}
