package system

import (
	"cmp"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

// domainRow has the columns of pg_type in which a domain differs from an enum.
func (db *inventory) domainRow(e *catalog.Enum) row {
	base := e.Base
	r := row{
		"typtype": "d", "typbasetype": base.Declared().OID, "typtypmod": int(base.Declared().Typmod()), "typnotnull": base.NotNull,
		"typndims": choose(base.Type.IsArray(), 1, 0), "typdefaultbin": treeOf(nodeTree{Expr: base.Default, Type: base.Type}),
		"typcollation": cmp.Or(base.Collation.OID(), collationOf(base.Type)),
	}
	like := typeRow(base.Type.Base())
	for _, column := range strings.Fields("typlen typbyval typcategory typalign typstorage typinput typoutput typreceive typsend") {
		r[column] = like[column]
	}
	if base.Default != "" {
		r["typdefault"] = db.neutral.Describe(nil, base.Default, base.Type, plan.Style{})
	}
	return r
}

func (db *inventory) eachDomainCheck(visit func(*catalog.Enum, catalog.Check)) {
	for _, e := range db.enums {
		for _, check := range e.Checks {
			visit(e, check)
		}
	}
}

func domainCheckRows(db *inventory, emit func(row)) {
	db.eachDomainCheck(func(e *catalog.Enum, check catalog.Check) {
		emit(row{
			"oid": check.OID, "conname": check.Name, "connamespace": db.schemaOID(e.Namespace), "contype": checkKind, "contypid": e.OID,
			"convalidated": !check.NotValid, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " ", "conislocal": true,
			"conbin": treeOf(nodeTree{Expr: check.Expr}),
		})
	})
}

// domainCheckText returns nil if no domain has a constraint with the OID.
func (r reader) domainCheckText(oid uint32, pretty bool) (text any) {
	r.eachDomainCheck(func(e *catalog.Enum, check catalog.Check) {
		if check.OID == oid {
			text = "CHECK (" + r.schema.DescribeDomainCheck(e, check.Expr, r.style(pretty)) + ")" + choose(check.NotValid, " NOT VALID", "")
		}
	})
	return text
}

func domainViewRows(r reader, emit func(row)) {
	for _, e := range r.enums {
		if e.Base == nil {
			continue
		}
		described := r.named("domain", e.Namespace, e.Name).with(r.standardType(e.Base.Type, "")).with(standardSizes(e.Base.Type))
		if described["dtd_identifier"] = "1"; e.Base.Default != "" {
			described["domain_default"] = r.expression(nil, e.Base.Default, e.Base.Type, false)
		}
		emit(described)
	}
}

func domainConstraintRows(r reader, emit func(row)) {
	r.eachDomainCheck(func(e *catalog.Enum, check catalog.Check) {
		emit(r.named("constraint", e.Namespace, check.Name).with(r.named("domain", e.Namespace, e.Name)).with(row{"is_deferrable": "NO", "initially_deferred": "NO"}))
	})
}

func (d dependencies) ofType(e *catalog.Enum) {
	self := address{pgType, e.Type().OID, 0}
	d.onSchema(self, e.Namespace)
	d.add(address{pgType, self.oid + 1, 0}, self, internal)
	if e.Base == nil {
		return
	}
	d.onType(self, e.Base.Declared())
	d.onText(self, plan.Stored{Type: e.Base.Type}, e.Base.Default)
	for _, check := range e.Checks {
		d.add(address{pgConstraint, check.OID, 0}, self, automatic)
		d.onText(address{pgConstraint, check.OID, 0}, plan.Stored{Value: e.Base.Type}, check.Expr)
	}
}
