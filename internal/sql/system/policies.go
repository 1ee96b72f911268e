package system

import (
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

const pgPolicy = 3256

var policyCommands = map[string]string{"all": "*", "select": "r", "insert": "a", "update": "w", "delete": "d"}

func policyRows(db *inventory, emit func(row)) {
	for _, r := range db.ofKind(tableKind) {
		for _, p := range r.table.Policies {
			emit(row{
				"oid": p.OID, "polname": p.Name, "polrelid": r.oid, "polcmd": policyCommands[p.Command], "polpermissive": !p.Restrictive,
				"polroles": each(p.Roles, func(name string) uint32 { return choose(name == catalog.Public, 0, db.roleOID(name)) }),
				"polqual":  treeOf(nodeTree{Expr: p.Using, Policy: true}), "polwithcheck": treeOf(nodeTree{Expr: p.Check, Policy: true}),
			})
		}
	}
}

func policyViewRows(r reader, emit func(row)) {
	for _, rel := range r.ofKind(tableKind) {
		text := func(condition string) any {
			if condition == "" {
				return nil
			}
			return r.schema.DescribePolicy(rel.table, condition, r.style(false))
		}
		for _, p := range rel.table.Policies {
			emit(row{
				"schemaname": rel.Schema, "tablename": rel.name, "policyname": p.Name, "permissive": choose(p.Restrictive, "RESTRICTIVE", "PERMISSIVE"),
				"roles": slices.Sorted(slices.Values(p.Roles)), "cmd": strings.ToUpper(p.Command), "qual": text(p.Using), "with_check": text(p.Check),
			})
		}
	}
}

func (r reader) isRestricted(rel *relation) bool {
	return rel.kind == tableKind && rel.table != nil && r.catalog.Restricts(rel.table, r.frame.Role)
}

func (d dependencies) ofPolicies(t *catalog.Table) {
	for _, p := range t.Policies {
		self := address{pgPolicy, p.OID, 0}
		d.add(self, address{pgClass, t.OID, 0}, automatic)
		d.onText(self, plan.Stored{Table: t.OID, Policy: true}, p.Using)
		d.onText(self, plan.Stored{Table: t.OID, Policy: true}, p.Check)
	}
}
