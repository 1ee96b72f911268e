package system

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

const pgOpclass = 2616

// indexMethods has their OIDs.
var indexMethods = map[string]uint32{"btree": 403, "hash": 405, "gist": 783, "gin": 2742, "brin": 3580}

func accessMethodRows(_ *inventory, emit func(row)) {
	emit(row{"oid": heapOID, "amname": "heap", "amtype": "t"})
	for _, name := range slices.Sorted(maps.Keys(indexMethods)) {
		emit(row{"oid": indexMethods[name], "amname": name, "amtype": "i"})
	}
}

// operatorClass returns the zero class for an expression that cannot be compiled.
func (r *relation) operatorClass(column int) *catalog.OperatorClass {
	return cmp.Or(r.index.ClassOf(column, r.columns[column].Type), &catalog.OperatorClass{Default: true})
}

// extensionOf returns the one that has brought a class, or nil.
func (db *inventory) extensionOf(class *catalog.OperatorClass) *catalog.Extension {
	return db.catalog.Extension(db.database.OID, class.Extension)
}

func classOfOperatorsRows(db *inventory, emit func(row)) {
	for _, class := range catalog.OperatorClasses() {
		r := row{
			"oid": class.OID, "opcmethod": indexMethods[cmp.Or(class.Method, "btree")], "opcname": class.Name, "opcnamespace": catalogSchemaOID,
			"opcowner": founderOID, "opcintype": class.Input, "opcdefault": class.Default,
		}
		if e := db.extensionOf(class); e != nil {
			emit(r.with(row{"opcnamespace": db.schemaOID(e.Namespace)}))
		} else if class.Extension == "" {
			emit(r)
		}
	}
}

// classText has the schema unless the search path finds the class.
func (r reader) classText(class *catalog.OperatorClass) string {
	if e := r.extensionOf(class); e != nil && !slices.Contains(r.schema.Path(""), e.Namespace) {
		return plan.FullName(e.Namespace, class.Name)
	}
	return class.Name
}

func (d dependencies) ofClasses() {
	for _, class := range catalog.OperatorClasses() {
		if e := d.extensionOf(class); e != nil {
			d.add(address{pgOpclass, class.OID, 0}, address{pgExtension, e.OID, 0}, ofExtension)
		}
	}
}

// ordinaryClass returns the default of a B-tree for a type that has an order.
func ordinaryClass(t types.Type) *catalog.OperatorClass {
	return (&catalog.Index{Columns: []catalog.IndexColumn{{}}}).ClassOf(0, t)
}
