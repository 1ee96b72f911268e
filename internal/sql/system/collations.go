package system

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
)

// collations returns those that go by bytes, one for each language, and any other that a column or an index has.
func (db *inventory) collations() []catalog.Collation {
	names := slices.AppendSeq([]catalog.Collation{"en-US-x-icu", "en_US", "en_US.utf8"}, maps.Keys(catalog.ByteCollations))
	for _, code := range collation.Languages() {
		names = append(names, catalog.Collation(code+collation.ICUSuffix))
	}
	for _, r := range db.relations {
		for _, column := range r.columns {
			names = append(names, cmp.Or(column.Collation, "C"))
		}
	}
	for _, e := range local(db, db.catalog.Enums) {
		for _, part := range e.Parts() {
			names = append(names, cmp.Or(part.Collation, "C"))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func collationRows(db *inventory, emit func(row)) {
	common := func(oid uint32, name catalog.Collation) row {
		return row{"oid": oid, "collname": string(name), "collnamespace": catalogSchemaOID, "collowner": founderOID, "collisdeterministic": true, "collencoding": -1}
	}
	emit(common(defaultCollationOID, catalog.DefaultCollation).with(row{"collprovider": "d"}))
	for _, c := range db.collations() {
		locale, isICU := strings.CutSuffix(choose(c == "ucs_basic", "C", string(c)), collation.ICUSuffix)
		emit(common(c.OID(), c).with(choose(isICU, row{"collprovider": "i", "colliculocale": locale}, row{"collprovider": "c", "collcollate": locale, "collctype": locale})))
	}
}
