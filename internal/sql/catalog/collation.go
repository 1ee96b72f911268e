package catalog

import (
	"strings"

	"tidewater/internal/sql/collation"
)

// Collate is the collation of a column, an index or an expression. The zero Collate is the default.
// A collation's rules never change, so whatever uses it has a copy of them.
type Collate struct {
	// OID is that of a user's Collation. One of pg_catalog has a name instead.
	OID     uint32 `json:",omitempty"`
	Builtin string `json:",omitempty"`
	collation.Rules
}

// ICUSuffix follows the locale in the name of a built-in collation.
const ICUSuffix = "-x-icu"

// BuiltinCollate returns the collation of pg_catalog that has a name, if there is one.
func BuiltinCollate(name string) (Collate, bool) {
	switch name {
	case "default":
		return Collate{}, true
	case "C", "POSIX", "ucs_basic", "C.utf8", "C.UTF-8":
		return Collate{Builtin: name}, true
	}
	// The C library's locales are named like en_US.
	locale, isICU := strings.CutSuffix(name, ICUSuffix)
	if !isICU && strings.Index(name, "_") != 2 {
		return Collate{}, false
	}
	tag, err := collation.Parse(locale)
	return Collate{Builtin: name, Rules: collation.Rules{Locale: tag}}, err == nil && tag != ""
}

// Collation is what CREATE COLLATION makes.
type Collation struct {
	Namespace
	OID   uint32
	Name  string
	Owner string
	// ICU and Written are the provider and the locale as they were given. They are only shown.
	ICU     bool `json:",omitempty"`
	Written string
	collation.Rules
	Comment string `json:",omitempty"`
}

// Object returns the collation as one, on which nothing can be granted.
func (k *Collation) Object() Object {
	return Object{"collation", k.Name, k.OID, &k.Namespace, &k.Owner, new(Grants)}
}

// Collate returns what a user of the collation keeps.
func (k *Collation) Collate() Collate { return Collate{OID: k.OID, Rules: k.Rules} }

// Collation returns the user's collation of that name, or nil.
func (c *Catalog) Collation(in Namespace, name string) *Collation {
	return Find(c.Collations, func(k *Collation) bool { return k.Name == name && k.Namespace == in })
}

// CollationByOID returns a user's collation, or nil.
func (c *Catalog) CollationByOID(oid uint32) *Collation {
	return Find(c.Collations, func(k *Collation) bool { return k.OID == oid })
}
