package system

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// pseudoTypes are those that only signatures and operator classes name.
var pseudoTypes = map[uint32]string{catalog.AnyArrayOID: "anyarray", triggerOID: "trigger", catalog.AnyEnumOID: "anyenum"}

const triggerOID = 2279

func byValue(t types.Type) bool { return t.Len() > 0 && t.Len() <= 8 }

func alignment(t types.Type) string {
	switch length := t.Len(); {
	case t.IsArray() && alignment(t.Elem()) == "d", length == 8, t.Is(types.Interval), t.IsRow():
		return "d"
	case length == 2:
		return "s"
	case length == 1 || length > 8:
		return "c"
	}
	return "i"
}

func storage(t types.Type) string {
	switch {
	case t.Len() != -1 || t.IsVector():
		return "p"
	case t.Is(types.Numeric) || t.Category() == 'I':
		return "m"
	}
	return "x"
}

func collationOf(t types.Type) uint32 {
	if t.IsArray() {
		t = t.Elem()
	}
	switch {
	case t == types.Name:
		return cCollationOID
	case t.Category() == 'S':
		return defaultCollationOID
	}
	return 0
}

// ioFunction names one of the functions that read and write a type. Drivers tell kinds of types apart by them.
func ioFunction(t types.Type, direction string) string {
	underscored := []types.Type{
		types.Numeric, types.UUID, types.Date, types.Time, types.Timestamp, types.Timestamptz, types.Interval, types.JSON, types.JSONB,
		types.Inet, types.Cidr, types.LSN, types.Bit, types.Varbit, types.Snapshot, types.TxidSnapshot, types.Record, types.Void, types.NodeTree,
	}
	switch {
	case t.IsArray() && !t.IsVector():
		return "array_" + direction
	case t.IsEnum():
		return "enum_" + direction
	case t.IsComposite() || slices.Contains(underscored, t):
		return t.Name() + "_" + direction
	}
	return t.Name() + direction
}

// firstIOFunctionOID is added to a position in ioFunctions.
const firstIOFunctionOID = 7000

var ioFunctions = sync.OnceValue(func() (names []string) {
	for _, t := range append(slices.Collect(types.All()), types.Type{OID: types.FirstUserOID}) {
		for _, direction := range []string{"in", "out", "recv", "send"} {
			names = append(names, ioFunction(t, direction))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
})

// ioFunctionOID returns 0 for any other name.
func ioFunctionOID(name string) uint32 {
	i, found := slices.BinarySearch(ioFunctions(), name)
	return choose(found, firstIOFunctionOID+uint32(i), 0)
}

func typeRow(t types.Type) row {
	array, _ := types.ArrayOf(t) // its OID is 0 if there is none
	preferred := []types.Type{types.Bool, types.Float8, types.OID, types.Text, types.Timestamptz, types.Interval, types.Inet, types.Varbit}
	r := row{
		"oid": t.OID, "typname": t.Name(), "typnamespace": catalogSchemaOID, "typowner": founderOID, "typlen": int(t.Len()), "typbyval": byValue(t),
		"typtype": choose(t.Category() == 'P' || t == types.Unknown, "p", "b"), "typcategory": string(t.Category()), "typispreferred": slices.Contains(preferred, t),
		"typisdefined": true, "typdelim": ",", "typelem": t.Elem().OID, "typarray": array.OID, "typalign": alignment(t), "typstorage": storage(t),
		"typtypmod": -1, "typcollation": collationOf(t),
	}
	for column, direction := range map[string]string{"typinput": "in", "typoutput": "out", "typreceive": "recv", "typsend": "send"} {
		r[column] = ioFunctionOID(ioFunction(t, direction))
	}
	return r
}

func typeRows(db *inventory, emit func(row)) {
	for t := range types.All() {
		if pseudoTypes[t.OID] == "" {
			emit(typeRow(t))
		}
	}
	for _, oid := range slices.Sorted(maps.Keys(pseudoTypes)) {
		emit(typeRow(types.Void).with(row{"oid": oid, "typname": pseudoTypes[oid]}))
	}
	emitWithArray := func(t types.Type, in catalog.Namespace, name, owner string, more row) {
		where := row{"typnamespace": db.schemaOID(in), "typowner": db.roleOID(owner)}
		emit(typeRow(t).with(where).with(row{"typname": name}).with(more))
		emit(typeRow(fail.Must(types.ArrayOf(t))).with(where).with(row{"typname": "_" + name}))
	}
	for _, e := range db.enums {
		more := row{"typtype": "e", "typacl": accessList(onType, e.Owner, e.Grants)}
		if e.Fields != nil {
			more.with(row{"typtype": "c", "typrelid": e.OID})
		} else if e.Base != nil {
			more.with(db.domainRow(e))
		}
		emitWithArray(e.Type(), e.Namespace, e.Name, e.Owner, more)
	}
	for _, r := range db.ofKind(tableKind, viewKind, materializedKind) {
		emitWithArray(types.RowOf(r.oid), r.Namespace, r.name, r.owner, row{"typtype": "c", "typrelid": r.oid})
	}
}

func enumRows(db *inventory, emit func(row)) {
	for _, e := range db.enums {
		for i, label := range e.Labels {
			emit(row{"oid": label.OID, "enumtypid": e.OID, "enumsortorder": float64(i + 1), "enumlabel": label.Name})
		}
	}
}

// typeText is format_type. It reports false if there is no such type.
func (r reader) typeText(t types.Type) (string, bool) {
	if name, ok := pseudoTypes[t.OID]; ok {
		return name, true
	}
	return r.schema.TypeText(t)
}

func (r reader) typeName(t types.Type) string {
	name, _ := r.typeText(t)
	return name
}

// standardType describes a type as information_schema does.
func (db *inventory) standardType(t types.Type, udtPrefix string) row {
	schema, name, shown := catalog.CatalogSchema, t.Name(), t.Base().String()
	if t.IsArray() {
		shown = "ARRAY"
	}
	if pseudoTypes[t.OID] != "" {
		name, shown = pseudoTypes[t.OID], pseudoTypes[t.OID]
	} else if o, found := db.catalog.DefinerOf(t); found {
		schema, name, shown = o.In.Schema, choose(t.IsArray(), "_", "")+o.Name, choose(t.IsArray(), shown, "USER-DEFINED")
	}
	return row{
		"data_type":               shown,
		udtPrefix + "udt_catalog": db.database.Name, udtPrefix + "udt_schema": schema, udtPrefix + "udt_name": name,
	}
}

// standardSizes has those that the type has. The precision of a binary number is in bits.
func standardSizes(t types.Type) row {
	const longestCharacter, longestValue, finestTime = 4, 1 << 30, 6
	switch {
	case t.IsInteger():
		return row{"numeric_precision": 8 * int(t.Len()), "numeric_precision_radix": 2, "numeric_scale": 0}
	case t.Kind() == types.KindFloat:
		return row{"numeric_precision": choose(t == types.Float4, 24, 53), "numeric_precision_radix": 2}
	case t == types.Numeric:
		return row{"numeric_precision_radix": 10}
	case t.Is(types.Numeric):
		precision, scale := t.PrecisionAndScale()
		return row{"numeric_precision": int(precision), "numeric_precision_radix": 10, "numeric_scale": int(scale)}
	case t == types.Text || t == types.Varchar || t == types.BPChar:
		return row{"character_octet_length": longestValue}
	case t.Is(types.Varchar) || t.Is(types.BPChar):
		return row{"character_maximum_length": t.MaxChars(), "character_octet_length": longestCharacter * t.MaxChars()}
	case t.IsBits() && t.Mod != 0:
		return row{"character_maximum_length": int(t.Typmod())}
	case t == types.Date:
		return row{"datetime_precision": 0}
	case t.Kind() == types.KindTimestamp:
		return row{"datetime_precision": choose(t.Mod == 0, finestTime, int(t.Typmod()))}
	case t.Is(types.Interval):
		fields := strings.TrimPrefix(strings.TrimPrefix(t.String(), "interval"), " ")
		return row{
			"datetime_precision": min(int(uint16(t.Typmod())), finestTime),
			"interval_type":      orNull(choose(strings.HasPrefix(fields, "("), "", strings.ToUpper(fields))),
		}
	}
	return row{}
}
