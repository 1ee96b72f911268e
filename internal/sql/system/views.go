package system

import (
	"maps"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// pgViews are the views of pg_catalog.
func pgViews() map[string]viewRows {
	views := map[string]viewRows{
		"pg_tables": perRelation(tableKind, func(r reader, rel *relation) row {
			t := rel.table
			return row{
				"tablename": rel.name, "tableowner": rel.owner, "hasrules": false, "rowsecurity": t.RowSecurity,
				"hasindexes": len(t.Key) > 0 || slices.ContainsFunc(t.Indexes, (*catalog.Index).Exists), "hastriggers": r.hasTriggers(t),
			}
		}),
		"pg_indexes": perRelation(indexKind, func(r reader, rel *relation) row {
			return row{"tablename": rel.table.Name, "indexname": rel.name, "indexdef": r.indexDefinition(rel, false)}
		}),
		"pg_views": perRelation(viewKind, func(_ reader, rel *relation) row {
			return row{"viewname": rel.name, "viewowner": rel.owner, "definition": viewDefinition(rel)}
		}),
		"pg_matviews": perRelation(materializedKind, func(_ reader, rel *relation) row {
			return row{
				"matviewname": rel.name, "matviewowner": rel.owner, "hasindexes": slices.ContainsFunc(rel.table.Indexes, (*catalog.Index).Exists),
				"ispopulated": !rel.table.Unpopulated, "definition": viewDefinition(rel),
			}
		}),
		"pg_sequences": perRelation(sequenceKind, sequenceRow),
		"pg_roles":     roleRows, "pg_user": userRows, "pg_group": groupRows,
		"pg_publication_tables": publishedTableRows, "pg_replication_slots": slotRows,
		"pg_policies": policyViewRows, "pg_stat_replication": streamRows, "pg_replication_origin": originRows, "pg_replication_origin_status": originStatusRows,
		"pg_cursors": cursorRows, "pg_locks": lockRows, "pg_stat_statements": statementRows, "pg_stat_statements_info": statementInfoRows,
		"pg_stat_activity": activityRows, "pg_settings": parameterRows, "pg_available_extensions": availableRows,
		"pg_stat_progress_copy": copyProgressRows, "pg_stat_progress_create_index": indexProgressRows, "pg_stat_progress_alter_table": alterProgressRows,
	}
	// Nothing is counted, so the counters are NULL. Tools also use these views to go from a name to an OID.
	for _, prefix := range []string{"pg_stat_all", "pg_stat_user", "pg_statio_all", "pg_statio_user"} {
		views[prefix+"_tables"] = func(r reader, emit func(row)) {
			for _, rel := range r.ofKind(tableKind, materializedKind) {
				emit(row{"relid": rel.oid, "schemaname": rel.Schema, "relname": rel.name})
			}
		}
		views[prefix+"_indexes"] = perRelation(indexKind, func(_ reader, rel *relation) row {
			return row{"relid": rel.table.OID, "relname": rel.table.Name, "indexrelid": rel.oid, "indexrelname": rel.name}
		})
	}
	return views
}

// hasTriggers counts foreign keys, which PostgreSQL keeps by triggers: psql looks for them only where it sees some.
func (db *inventory) hasTriggers(t *catalog.Table) bool {
	return len(t.Triggers)+len(t.ForeignKeys) > 0 || db.referenced[t.OID]
}

func perRelation(kind string, describe func(r reader, rel *relation) row) viewRows {
	return func(r reader, emit func(row)) {
		for _, rel := range r.ofKind(kind) {
			emit(describe(r, rel).with(row{"schemaname": rel.Schema}))
		}
	}
}

func sequenceRow(r reader, rel *relation) row {
	s := rel.sequence
	described := row{
		"sequencename": rel.name, "sequenceowner": rel.owner, "data_type": s.Type.OID, "start_value": s.Start, "min_value": s.Min, "max_value": s.Max,
		"increment_by": s.Increment, "cycle": s.Cycle, "cache_size": s.Cache,
	}
	if r.frame.HoldsAny(s.Object(), catalog.Select, catalog.Usage) {
		described["last_value"] = lastValue(exec.NewSequence(s), r.frame)
	}
	return described
}

const hiddenPassword = "********"

func roleRows(r reader, emit func(row)) {
	for _, role := range r.roles() {
		founder := role.OID == founderOID
		emit(row{
			"oid": role.OID, "rolname": role.Name, "rolsuper": role.Superuser, "rolinherit": true, "rolcreaterole": founder, "rolcreatedb": role.CreateDB,
			"rolcanlogin": role.Login, "rolreplication": role.Replication, "rolconnlimit": -1, "rolpassword": hiddenPassword, "rolbypassrls": role.BypassRLS,
			"rolconfig": r.settingsOf(0, role.Name),
		})
	}
}

func userRows(r reader, emit func(row)) {
	for _, role := range r.roles() {
		if role.Login {
			emit(row{
				"usename": role.Name, "usesysid": role.OID, "usecreatedb": role.CreateDB, "usesuper": role.Superuser, "userepl": role.Replication,
				"usebypassrls": role.BypassRLS, "passwd": hiddenPassword, "useconfig": r.settingsOf(0, role.Name),
			})
		}
	}
}

func groupRows(r reader, emit func(row)) {
	for _, group := range r.roles() {
		members := slices.DeleteFunc(r.roles(), func(role *catalog.Role) bool { return !slices.Contains(role.MemberOf, group.Name) })
		if !group.Login {
			emit(row{"groname": group.Name, "grosysid": group.OID, "grolist": each(members, func(role *catalog.Role) uint32 { return role.OID })})
		}
	}
}

func parameterRows(r reader, emit func(row)) {
	for _, s := range r.frame.Env.Settings() {
		emit(row{
			"name": s.Name, "setting": s.Value, "unit": orNull(s.Unit), "context": s.Context, "pending_restart": false,
			"vartype": s.Type,
			"source":  choose(s.Value == s.Initial, "default", "session"), "boot_val": s.Initial, "reset_val": s.Reset,
		})
	}
}

func availableRows(r reader, emit func(row)) {
	for _, name := range slices.Sorted(maps.Keys(catalog.KnownExtensions)) {
		known := catalog.KnownExtensions[name]
		installed := slices.ContainsFunc(r.extensions(), func(e *catalog.Extension) bool { return e.Name == name })
		emit(row{"name": name, "default_version": known.Version, "installed_version": choose[any](installed, known.Version, nil), "comment": known.Comment})
	}
}
