package system

// IsCatalog reports whether a table's name, with the schema if one was written, means one of pg_catalog's or information_schema's.
func IsCatalog(schema, name string) bool {
	for _, r := range systemRelations() {
		if r.name == name && (r.Schema == schema || schema == "" && r.Schema == "pg_catalog") {
			return true
		}
	}
	return false
}
