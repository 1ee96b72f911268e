package catalog

import (
	"cmp"
	"hash/crc32"

	"tidewater/internal/sql/collation"
)

// Collation is the name of one, or "" for the database's own. Under each, only texts with the same bytes are equal.
type Collation string

// DefaultCollation is how the database's own is written.
const DefaultCollation Collation = "default"

// ByteCollations has the OID of each that orders text by its bytes, and knows only the letters of ASCII. Any other is a language's.
var ByteCollations = map[Collation]uint32{"C": 950, "POSIX": 951, "ucs_basic": 962}

// OfLanguage reports whether c names a collation that does not go by bytes.
func (c Collation) OfLanguage() bool { return c != "" && ByteCollations[c] == 0 }

// OID returns 0 for the database's own. Any locale names a collation, so those cannot be counted off.
func (c Collation) OID() uint32 {
	if c.OfLanguage() {
		return 1<<30 | crc32.ChecksumIEEE([]byte(c))>>2
	}
	return ByteCollations[c]
}

// Locale is how a database orders text, and what it takes for a letter.
type Locale struct {
	// ASCII says that its default collation knows no other letters.
	ASCII bool `json:",omitempty"`
	// Collate is its LC_COLLATE, unless that goes by bytes. ICULocale prevails over it.
	Collate   string `json:",omitempty"`
	ICULocale string `json:",omitempty"`
}

// Language returns the name of the default collation, if that is a language's.
func (l Locale) Language() Collation {
	if l.ICULocale != "" {
		return Collation(l.ICULocale + collation.ICUSuffix)
	}
	return Collation(l.Collate)
}

// CharacterType returns the LC_CTYPE.
func (l Locale) CharacterType() string {
	if l.ASCII {
		return "C"
	}
	return cmp.Or(l.Collate, "C.UTF-8")
}
