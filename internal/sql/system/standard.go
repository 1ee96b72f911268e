package system

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/catalog"
)

// standardViews are those of information_schema. Each shows only the objects on which the reader has some privilege.
func standardViews() map[string]viewRows {
	return map[string]viewRows{
		"schemata": schemataRows, "tables": tableRows, "views": standardViewRows, "sequences": standardSequenceRows,
		"domains": domainViewRows, "domain_constraints": domainConstraintRows,
		"columns": columnRows, "column_udt_usage": columnRows, "element_types": elementRows,
		"view_table_usage": viewUsageRows(false), "view_column_usage": viewUsageRows(true),
		"table_constraints": tableConstraintRows, "check_constraints": checkRows, "key_column_usage": keyColumnRows,
		"referential_constraints": referentialRows, "constraint_table_usage": constraintTableRows, "constraint_column_usage": constraintColumnRows,
		"routines": routineRows, "parameters": standardParameterRows, "triggers": standardTriggerRows, "triggered_update_columns": triggerColumnRows,
		"table_privileges": tableGrantRows(true), "role_table_grants": tableGrantRows(false), "column_privileges": columnGrantRows,
		"routine_privileges": routineGrantRows, "enabled_roles": enabledRoleRows, "applicable_roles": applicableRoleRows,
		"character_sets": func(r reader, emit func(row)) {
			emit(row{"character_set_name": "UTF8", "character_repertoire": "UCS", "form_of_use": "UTF8", "default_collate_catalog": r.database.Name})
		},
		"collations": func(r reader, emit func(row)) {
			for _, name := range append(r.collations(), catalog.DefaultCollation) {
				emit(r.named("collation", r.schema.Namespace(catalog.CatalogSchema), string(name)).with(row{"pad_attribute": "NO PAD"}))
			}
		},
	}
}

func yesOrNo(yes bool) string { return choose(yes, "YES", "NO") }

// named returns the three columns by which the standard names a thing.
func (r reader) named(prefix string, in catalog.Namespace, name string) row {
	return row{prefix + "_catalog": r.database.Name, prefix + "_schema": in.Schema, prefix + "_name": name}
}

// concerns reports whether the reader has any privilege on something.
func (r reader) concerns(t *target) bool {
	for privilege := catalog.Insert; privilege <= catalog.Create; privilege <<= 1 {
		if r.catalog.Allows(r.frame.Role, privilege, t.owner, t.grants) {
			return true
		}
	}
	return false
}

func (r reader) visible(among []*relation, kinds ...string) []*relation {
	return slices.DeleteFunc(slices.Clone(among), func(rel *relation) bool {
		return !slices.Contains(kinds, rel.kind) || r.isOthers(rel.Namespace) || !r.concerns(rel.target())
	})
}

func schemataRows(r reader, emit func(row)) {
	for _, s := range r.schemas() {
		if r.concerns(&target{r.database.OwnerOf(s), s.Grants}) {
			emit(row{"catalog_name": r.database.Name, "schema_name": s.Name, "schema_owner": s.Owner})
		}
	}
}

func (r *relation) updatable() bool { return r.kind == tableKind && r.table != nil }

func tableRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.all, tableKind, viewKind) {
		kind := choose(rel.Temporary(), "LOCAL TEMPORARY", choose(rel.kind == viewKind, "VIEW", "BASE TABLE"))
		emit(r.named("table", rel.Namespace, rel.name).with(row{"table_type": kind, "is_insertable_into": yesOrNo(rel.updatable()), "is_typed": "NO"}))
	}
}

func standardViewRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, viewKind) {
		emit(r.named("table", rel.Namespace, rel.name).with(row{
			"view_definition": choose[any](r.catalog.Owns(r.frame.Role, rel.owner), viewDefinition(rel), nil), "check_option": "NONE",
			"is_updatable": yesOrNo(rel.updatable()), "is_insertable_into": yesOrNo(rel.updatable()),
			"is_trigger_updatable": "NO", "is_trigger_deletable": "NO", "is_trigger_insertable_into": "NO",
		}))
	}
}

func viewUsageRows(byColumn bool) viewRows {
	return func(r reader, emit func(row)) {
		for _, view := range r.visible(r.relations, viewKind) {
			for _, use := range view.view.Uses {
				used := r.relation[use.OID]
				if used == nil || used.kind == sequenceKind || used.kind == indexKind {
					continue
				}
				described := r.named("view", view.Namespace, view.name).with(r.named("table", used.Namespace, used.name))
				if !byColumn {
					emit(described)
					continue
				}
				for _, ordinal := range use.Columns {
					emit(described.with(row{"column_name": used.columns[ordinal].Name}))
				}
			}
		}
	}
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

func standardSequenceRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, sequenceKind) {
		if s := rel.sequence; !s.Identity {
			emit(r.named("sequence", rel.Namespace, rel.name).with(standardSizes(s.Type)).with(row{
				"data_type": s.Type.String(), "start_value": decimal(s.Start), "minimum_value": decimal(s.Min), "maximum_value": decimal(s.Max),
				"increment": decimal(s.Increment), "cycle_option": yesOrNo(s.Cycle),
			}))
		}
	}
}

// columnRows leaves out the system's own columns, which would be most of the work of every query.
func columnRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, tableKind, viewKind) {
		for i, column := range rel.columns {
			described := r.named("table", rel.Namespace, rel.name).with(r.standardType(column.Type, "")).with(standardSizes(column.Type)).with(row{
				"column_name": column.Name, "ordinal_position": i + 1, "dtd_identifier": strconv.Itoa(i + 1), "is_nullable": yesOrNo(!column.NotNull),
				"is_self_referencing": "NO", "is_identity": "NO", "identity_cycle": "NO", "is_generated": "NEVER", "is_updatable": yesOrNo(rel.updatable()),
			})
			if e := r.catalog.EnumByOID(column.Domain); e != nil {
				described.with(r.named("domain", e.Namespace, e.Name)).with(row{"is_nullable": yesOrNo(!column.NotNull && !e.Base.NotNull)})
			}
			if column.Collation != "" {
				described.with(r.named("collation", r.schema.Namespace(catalog.CatalogSchema), string(column.Collation)))
			}
			switch {
			case column.Default != "":
				described["column_default"] = r.expression(nil, column.Default, column.Type, false)
			case column.Generated != "":
				described.with(row{"is_generated": "ALWAYS", "generation_expression": r.expression(rel.table, column.Generated, column.Type, false)})
			case column.Identity != "":
				s := r.catalog.IdentitySequence(rel.table, i)
				described.with(row{
					"is_identity": "YES", "identity_generation": choose(column.Identity == catalog.IdentityAlways, "ALWAYS", "BY DEFAULT"),
					"identity_start": decimal(s.Start), "identity_increment": decimal(s.Increment), "identity_maximum": decimal(s.Max),
					"identity_minimum": decimal(s.Min), "identity_cycle": yesOrNo(s.Cycle),
				})
			}
			emit(described)
		}
	}
}

func elementRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, tableKind, viewKind) {
		for i, column := range rel.columns {
			if column.Type.IsArray() {
				emit(r.named("object", rel.Namespace, rel.name).with(r.standardType(column.Type.Elem(), "")).with(row{
					"object_type": "TABLE", "collection_type_identifier": strconv.Itoa(i + 1), "dtd_identifier": fmt.Sprint("a", i+1),
				}))
			}
		}
	}
}

func (r reader) visibleFunctions() []*catalog.Function {
	return slices.DeleteFunc(slices.Clone(r.functions), func(f *catalog.Function) bool { return !r.concerns(&target{f.Owner, f.Grants}) })
}

func (r reader) ofRoutine(f *catalog.Function) row {
	return r.named("routine", f.Namespace, f.Name).with(r.named("specific", f.Namespace, fmt.Sprint(f.Name, "_", f.OID)))
}

func routineRows(r reader, emit func(row)) {
	for _, f := range r.visibleFunctions() {
		described := r.ofRoutine(f).with(row{
			"routine_type": choose(f.Procedure, "PROCEDURE", "FUNCTION"), "routine_body": choose(f.Language == "sql", "SQL", "EXTERNAL"),
			"routine_definition": choose[any](r.catalog.Owns(r.frame.Role, f.Owner), choose(f.Bound, "", f.Body), nil), "external_language": strings.ToUpper(f.Language),
			"parameter_style": "GENERAL", "is_deterministic": yesOrNo(f.Volatility == "immutable"), "sql_data_access": "MODIFIES",
			"schema_level_routine": "YES", "max_dynamic_result_sets": 0, "security_type": choose(f.SecurityDefiner, "DEFINER", "INVOKER"),
			"as_locator": "NO", "is_udt_dependent": "NO",
		})
		if !f.Procedure {
			described.with(r.standardType(r.resultType(f), "type_")).with(row{"dtd_identifier": "0", "is_null_call": yesOrNo(f.Strict)})
		}
		emit(described)
	}
}

func standardParameterRows(r reader, emit func(row)) {
	for _, f := range r.visibleFunctions() {
		for i, p := range parameters(f) {
			described := r.ofRoutine(f).with(r.standardType(p.Type, "")).with(row{
				"ordinal_position": i + 1, "parameter_mode": modeWords[p.mode], "is_result": "NO", "as_locator": "NO",
				"parameter_name": orNull(p.Name), "dtd_identifier": strconv.Itoa(i + 1),
			})
			if p.Default != "" {
				described["parameter_default"] = r.expression(nil, p.Default, p.Type, false)
			}
			emit(described)
		}
	}
}

func (r reader) ofTrigger(rel *relation, g *catalog.Trigger) row {
	return r.named("trigger", rel.Namespace, g.Name).with(r.named("event_object", rel.Namespace, "")).with(row{"event_object_table": rel.name})
}

func standardTriggerRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, tableKind) {
		earlier := map[[3]string]int{}
		for _, g := range slices.SortedFunc(slices.Values(rel.table.Triggers), func(a, b *catalog.Trigger) int { return strings.Compare(a.Name, b.Name) }) {
			timing, orientation := choose(g.Before, "BEFORE", "AFTER"), choose(g.ForEachRow, "ROW", "STATEMENT")
			described := r.ofTrigger(rel, g).with(row{"action_statement": r.triggerAction(g), "action_orientation": orientation, "action_timing": timing})
			if g.When != "" {
				described["action_condition"] = r.schema.DescribeWhen(rel.table, g.When, r.style(false))
			}
			for _, event := range slices.DeleteFunc(eventWords(g), func(word string) bool { return word == "TRUNCATE" }) {
				when := [3]string{event, timing, orientation}
				earlier[when]++
				emit(described.with(row{"event_manipulation": event, "action_order": earlier[when]}))
			}
		}
	}
}

func triggerColumnRows(r reader, emit func(row)) {
	for _, rel := range r.visible(r.relations, tableKind) {
		for _, g := range rel.table.Triggers {
			for _, ordinal := range g.Columns {
				emit(r.ofTrigger(rel, g).with(row{"event_object_column": rel.columns[ordinal].Name}))
			}
		}
	}
}

// eachGrant visits the grants that the reader has made or been given, and the owner's own.
func (r reader) eachGrant(t *target, kind grantable, public bool, visit func(row)) {
	grants := catalog.Grants{}
	maps.Copy(grants, t.grants)
	grants[t.owner] = catalog.Grant(kind.all)
	for _, grantee := range slices.Sorted(maps.Keys(grants)) {
		concerned := r.catalog.Owns(r.frame.Role, t.owner) || r.catalog.Owns(r.frame.Role, grantee) || public && grantee == catalog.Public
		for _, name := range (grants[grantee].Privileges() & kind.all).Names() {
			if concerned {
				visit(row{
					"grantor": t.owner, "grantee": choose(grantee == catalog.Public, "PUBLIC", grantee), "privilege_type": name,
					"is_grantable": yesOrNo(grantee == t.owner), "with_hierarchy": yesOrNo(name == "SELECT"),
				})
			}
		}
	}
}

func tableGrantRows(public bool) viewRows {
	return func(r reader, emit func(row)) {
		for _, rel := range r.ofKind(tableKind, viewKind) {
			r.eachGrant(rel.target(), onTable, public, func(grant row) { emit(grant.with(r.named("table", rel.Namespace, rel.name))) })
		}
	}
}

func columnGrantRows(r reader, emit func(row)) {
	for _, rel := range r.ofKind(tableKind, viewKind) {
		r.eachGrant(rel.target(), onColumn, true, func(grant row) {
			for _, column := range rel.columns {
				emit(grant.with(r.named("table", rel.Namespace, rel.name)).with(row{"column_name": column.Name}))
			}
		})
	}
}

func routineGrantRows(r reader, emit func(row)) {
	for _, f := range r.functions {
		r.eachGrant(&target{f.Owner, f.Grants}, onFunction, true, func(grant row) { emit(grant.with(r.ofRoutine(f))) })
	}
}

func enabledRoleRows(r reader, emit func(row)) {
	for _, role := range r.roles() {
		if r.catalog.Owns(r.frame.Role, role.Name) {
			emit(row{"role_name": role.Name})
		}
	}
}

func applicableRoleRows(r reader, emit func(row)) {
	for _, role := range r.roles() {
		for _, group := range choose(r.catalog.Owns(r.frame.Role, role.Name), role.MemberOf, nil) {
			emit(row{"grantee": role.Name, "role_name": group, "is_grantable": "NO"})
		}
	}
}
