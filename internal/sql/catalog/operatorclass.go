package catalog

import (
	"strings"
	"sync"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// The OIDs of the pseudo-types that some operator classes take.
const AnyArrayOID, AnyEnumOID = 2277, 3500

const firstOperatorClassOID = 10000

// OperatorClass says how an index compares the values of its Input type. All of a type's ordered classes compare alike here.
type OperatorClass struct {
	OID, Input uint32
	Name       string
	// Method is that of an Index. Extension is the name of the one that brings the class, or "".
	Method, Extension string
	Default           bool
}

// Accepts reports whether the class is for values of a type.
func (class *OperatorClass) Accepts(t types.Type) bool {
	return class.Input == t.OID || class.Input == IndexedAs(t).OID
}

// OperatorClassNamed returns nil if there is none.
func OperatorClassNamed(method, name string) *OperatorClass {
	return Find(OperatorClasses(), func(class *OperatorClass) bool { return class.Name == name && class.Method == method })
}

// ClassOf returns the class that a column names, or else the default for its type, or nil.
func (x *Index) ClassOf(column int, t types.Type) *OperatorClass {
	if name := x.Columns[column].Class; name != "" {
		return OperatorClassNamed(x.Method, name)
	}
	return Find(OperatorClasses(), func(class *OperatorClass) bool { return class.Default && class.Method == x.Method && class.Accepts(t) })
}

// ErrNoDefaultClass is the error for a type that cannot be indexed in some way.
func ErrNoDefaultClass(t types.Type, method string) error {
	return pgerr.New("42704", "data type %s has no default operator class for access method %q", t.Base(), method)
}

// OperatorClasses returns them all, with those of extensions that may not be installed.
var OperatorClasses = sync.OnceValue(func() (all []*OperatorClass) {
	var method, extension string
	add := func(name string, input uint32, isDefault bool) {
		all = append(all, &OperatorClass{firstOperatorClassOID + uint32(len(all)), input, name + "_ops", method, extension, isDefault})
	}
	// addEach adds a class for each of some types, whose name takes the place of the star.
	addEach := func(pattern, typeNames string, isDefault bool) {
		for name := range strings.FieldsSeq(typeNames) {
			add(strings.Replace(pattern, "*", name, 1), fail.Must(types.Lookup(name, nil, false)).OID, isDefault)
		}
	}
	for t := range types.All() {
		if !t.IsArray() && t.Ordered() && t == IndexedAs(t) && t != types.Unknown {
			add(t.Name(), t.OID, true)
		}
	}
	add("array", AnyArrayOID, true)
	add("enum", AnyEnumOID, true)
	for _, name := range []string{"varchar", "text_pattern", "varchar_pattern"} {
		add(name, types.Text.OID, false)
	}
	add("bpchar_pattern", types.BPChar.OID, false)
	add("cidr", types.Inet.OID, false)

	const measured, worded = "int2 int4 int8 float4 float8 numeric oid date time timestamp timestamptz interval uuid ", "text bpchar bytea "
	method = "brin"
	addEach("*_minmax", measured+worded+"char name tid pg_lsn bit varbit", true)
	addEach("*_minmax_multi", measured+"tid pg_lsn inet", false)
	addEach("*_bloom", measured+worded+"char name tid pg_lsn inet", false)
	addEach("*_inclusion", "inet", true)
	addEach("*_minmax", "inet", false)

	method = "gin"
	add("array", AnyArrayOID, true)
	addEach("*", "jsonb", true)
	addEach("*_path", "jsonb", false)
	extension = "pg_trgm"
	add("gin_trgm", types.Text.OID, false)
	extension = "btree_gin"
	addEach("*", "varchar cidr "+measured+worded+"char name bool inet bit varbit", true)
	add("enum", AnyEnumOID, true)

	method, extension = "gist", ""
	addEach("*", "inet", false)
	extension = "pg_trgm"
	add("gist_trgm", types.Text.OID, false)
	extension = "btree_gist"
	addEach("gist_*", "cidr "+measured+worded+"bool inet bit", true)
	add("gist_vbit", types.Varbit.OID, true)
	add("gist_enum", AnyEnumOID, true)
	return all
})

// IndexedAs returns the type whose operator class serves t.
func IndexedAs(t types.Type) types.Type {
	switch t = t.Base(); {
	case t.IsArray():
		return types.Type{OID: AnyArrayOID}
	case t.IsEnum():
		return types.Type{OID: AnyEnumOID}
	case t == types.Varchar:
		return types.Text
	case t == types.Cidr:
		return types.Inet
	case t.IsAlias():
		return types.OID
	}
	return t
}
