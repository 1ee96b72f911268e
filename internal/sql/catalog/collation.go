package catalog

// Collation is the name of one of Collations, or "" for the database's own.
//
// All order text by its bytes. They differ only in what a letter is: the named ones know only those of ASCII.
type Collation string

// Collations has the OID of each that has a name.
var Collations = map[Collation]uint32{"C": 950, "POSIX": 951, "ucs_basic": 962}

// CharacterType returns the database's LC_CTYPE.
func (d *Database) CharacterType() string {
	if d.ASCII {
		return "C"
	}
	return "C.UTF-8"
}
