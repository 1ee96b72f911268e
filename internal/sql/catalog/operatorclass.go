package catalog

import (
	"slices"
	"sync"

	"tidewater/internal/sql/types"
)

// The OIDs of the pseudo-types that some operator classes take.
const AnyArrayOID, AnyEnumOID = 2277, 3500

const firstOperatorClassOID = 10000

// OperatorClass says how an index compares the values of its Input type. All of a type's classes compare alike here.
type OperatorClass struct {
	OID, Input uint32
	Name       string
	Default    bool
}

// OperatorClassNamed returns nil if there is none.
func OperatorClassNamed(name string) *OperatorClass {
	all := OperatorClasses()
	if i := slices.IndexFunc(all, func(class OperatorClass) bool { return class.Name == name }); i >= 0 {
		return &all[i]
	}
	return nil
}

// OperatorClasses returns them all.
var OperatorClasses = sync.OnceValue(func() (all []OperatorClass) {
	add := func(name string, input uint32, isDefault bool) {
		all = append(all, OperatorClass{firstOperatorClassOID + uint32(len(all)), input, name + "_ops", isDefault})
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
