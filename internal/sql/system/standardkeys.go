package system

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
)

// This file has the views of information_schema that describe constraints.

func (r reader) visibleConstraints(kinds ...string) []*constraint {
	return slices.DeleteFunc(slices.Clone(r.constraints), func(k *constraint) bool {
		return !slices.Contains(kinds, k.kind) || r.isOthers(k.table.Namespace) || !r.concerns(&target{k.table.Owner, k.table.Grants})
	})
}

func (r reader) ofConstraint(k *constraint, of *catalog.Table) row {
	return r.named("constraint", k.table.Namespace, k.name).with(r.named("table", of.Namespace, of.Name))
}

// notNulls returns a check for each column that is NOT NULL, as the standard has it.
func (r reader) notNulls() (all []*constraint) {
	for _, rel := range r.visible(r.relations, tableKind) {
		for i, column := range rel.columns {
			if column.NotNull {
				name := fmt.Sprintf("%d_%d_%d_not_null", r.schemaOID(rel.Namespace), rel.oid, i+1)
				all = append(all, &constraint{name: name, kind: checkKind, table: rel.table, columns: []int{i}})
			}
		}
	}
	return all
}

func tableConstraintRows(r reader, emit func(row)) {
	words := map[string]string{checkKind: "CHECK", primaryKind: "PRIMARY KEY", uniqueKind: "UNIQUE", foreignKind: "FOREIGN KEY"}
	for _, k := range append(r.visibleConstraints(checkKind, primaryKind, uniqueKind, foreignKind), r.notNulls()...) {
		emit(r.ofConstraint(k, k.table).with(row{
			"constraint_type": words[k.kind], "is_deferrable": yesOrNo(k.deferral != catalog.NotDeferrable), "enforced": "YES",
			"initially_deferred": yesOrNo(k.deferral == catalog.InitiallyDeferred), "nulls_distinct": choose[any](k.kind == uniqueKind, "YES", nil),
		}))
	}
}

func checkRows(r reader, emit func(row)) {
	for _, k := range r.visibleConstraints(checkKind) {
		emit(r.ofConstraint(k, k.table).with(row{"check_clause": strings.TrimPrefix(r.constraintDefinition(k, false), "CHECK ")}))
	}
	for _, k := range r.notNulls() {
		emit(r.ofConstraint(k, k.table).with(row{"check_clause": k.table.Columns[k.columns[0]].Name + " IS NOT NULL"}))
	}
}

func keyColumnRows(r reader, emit func(row)) {
	for _, k := range r.visibleConstraints(primaryKind, uniqueKind, foreignKind) {
		for i, ordinal := range k.columns {
			described := r.ofConstraint(k, k.table).with(row{"column_name": k.table.Columns[ordinal].Name, "ordinal_position": i + 1})
			if key := k.foreign; key != nil {
				referenced := func(c catalog.IndexColumn) bool { return c.Ordinal == key.ParentColumns[i] }
				described["position_in_unique_constraint"] = 1 + slices.IndexFunc(r.relation[key.ParentIndex].index.Columns, referenced)
			}
			emit(described)
		}
	}
}

func referentialRows(r reader, emit func(row)) {
	for _, k := range r.visibleConstraints(foreignKind) {
		key := k.foreign
		described := r.ofConstraint(k, k.table).with(row{
			"match_option": choose(key.MatchFull, "FULL", "NONE"), "update_rule": actionWords[key.OnUpdate], "delete_rule": actionWords[key.OnDelete],
		})
		if unique := r.constraint[key.ParentIndex]; unique != nil {
			described.with(r.named("unique_constraint", unique.table.Namespace, unique.name))
		}
		emit(described)
	}
}

// used returns what the standard says that a constraint uses, which for a foreign key is its parent.
func (db *inventory) used(k *constraint) (*catalog.Table, []int) {
	if k.foreign != nil {
		return db.relation[k.foreign.Parent].table, k.foreign.ParentColumns
	}
	return k.table, k.columns
}

func constraintTableRows(r reader, emit func(row)) {
	for _, k := range r.visibleConstraints(primaryKind, uniqueKind, foreignKind) {
		t, _ := r.used(k)
		emit(r.ofConstraint(k, t))
	}
}

func constraintColumnRows(r reader, emit func(row)) {
	for _, k := range r.visibleConstraints(checkKind, primaryKind, uniqueKind, foreignKind) {
		t, ordinals := r.used(k)
		for _, ordinal := range ordinals {
			emit(r.ofConstraint(k, t).with(row{"column_name": t.Columns[ordinal].Name}))
		}
	}
}
