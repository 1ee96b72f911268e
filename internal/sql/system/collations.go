package system

import (
	"hash/crc32"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/types"
)

// collationOID returns the number of the collation that a value of a type has, or 0 if it can have none.
func collationOID(t types.Type, c catalog.Collate) uint32 {
	const hashed = 3 << 29 // Any locale names a collation, so those cannot be counted off.
	switch {
	case c.OID != 0:
		return c.OID
	case c.Builtin == "C":
		return cCollationOID
	case c.Builtin == "POSIX":
		return cCollationOID + 1
	case c.Builtin != "":
		return hashed | crc32.ChecksumIEEE([]byte(c.Builtin))>>3
	}
	return collationOf(t)
}

// builtinCollations returns one for each language, and any other that the database uses.
func (db *inventory) builtinCollations() []string {
	names := []string{"default", "C", "POSIX", "C.utf8", "ucs_basic"}
	for _, tag := range collation.Languages() {
		names = append(names, tag+catalog.ICUSuffix)
	}
	for _, r := range db.relations {
		for _, column := range r.columns {
			if name := column.Collate.Builtin; name != "" && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func collationRows(db *inventory, emit func(row)) {
	locale := func(isICU bool, name string) row {
		return choose(isICU, row{"collprovider": "i", "colliculocale": name}, row{"collprovider": "c", "collcollate": name, "collctype": name})
	}
	for _, name := range db.builtinCollations() {
		c, _ := catalog.BuiltinCollate(name)
		written, isICU := strings.CutSuffix(name, catalog.ICUSuffix)
		emit(row{
			"oid": collationOID(types.Text, c), "collname": name, "collnamespace": catalogSchemaOID, "collowner": founderOID,
			"collisdeterministic": true, "collencoding": -1,
		}.with(choose(name == "default", row{"collprovider": "d"}, locale(isICU, written))))
	}
	for _, def := range local(db, db.catalog.Collations) {
		emit(row{
			"oid": def.OID, "collname": def.Name, "collnamespace": db.schemaOID(def.Namespace), "collowner": db.roleOID(def.Owner),
			"collisdeterministic": !def.Nondeterministic, "collencoding": choose(def.ICU, -1, utf8Encoding),
		}.with(locale(def.ICU, def.Written)))
	}
}

func standardCollationRows(r reader, emit func(row)) {
	for _, name := range r.builtinCollations() {
		emit(r.standardCollation(catalog.Collate{Builtin: name}).with(row{"pad_attribute": "NO PAD"}))
	}
	for _, def := range local(r.inventory, r.catalog.Collations) {
		emit(r.standardCollation(def.Collate()).with(row{"pad_attribute": "NO PAD"}))
	}
}

// standardCollation names a collation as information_schema does, which leaves the default out.
func (r reader) standardCollation(c catalog.Collate) row {
	if def := r.catalog.CollationByOID(c.OID); def != nil {
		return r.named("collation", def.Namespace, def.Name)
	}
	return choose(c.Builtin == "", row{}, r.named("collation", r.schema.Namespace(catalog.CatalogSchema), c.Builtin))
}

func (d dependencies) onCollation(from address, c catalog.Collate) {
	if c.OID != 0 {
		d.add(from, address{pgCollation, c.OID, 0}, normal)
	}
}
