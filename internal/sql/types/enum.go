package types

import "strings"

// An enum's value is a text of its rank, a separator and its label. So it is compared, indexed, filtered
// and shown like any text, by nodes that have no catalog. Only to make one from a label needs the catalog,
// which the planner has: ParseText gives it no rank.

// FirstUserOID keeps the OIDs of users' objects clear of PostgreSQL's own. A type with an even OID from
// there on is an enum, unless it is composite, and the next OID is that of its arrays.
const FirstUserOID = 16384

// rankEnd is below every byte of a rank.
const rankEnd = "\x01"

var (
	enumDescription      = description{name: "anyenum", display: "enum", kind: KindText, category: 'E', length: 4}
	enumArrayDescription = description{name: "_anyenum", display: "enum[]", kind: KindArray, category: 'A', length: -1}
)

// IsEnum reports whether t is an enum.
func (t Type) IsEnum() bool { return t.HasEnum() && t.OID%2 == 0 }

// HasEnum reports whether t is an enum or an array of one.
func (t Type) HasEnum() bool { return t.IsUsers() && !t.hasComposite() }

// NewEnum returns a value of an enum.
func NewEnum(rank, label string) Value { return NewText(rank + rankEnd + label) }

// Label returns the label of an enum's value.
func (v Value) Label() string {
	_, label, _ := strings.Cut(v.Text(), rankEnd)
	return label
}

// Rank returns the rank of an enum's value.
func (v Value) Rank() string {
	rank, _, _ := strings.Cut(v.Text(), rankEnd)
	return rank
}

// RankBetween returns a rank above low and below high, either of which is "" if there is no such bound.
// No rank ends in the least digit, so there is always room for another.
func RankBetween(low, high string) string {
	const least, beyond = '0', 'z' + 1
	var rank []byte
	for i := 0; ; i++ {
		from, to := byte(least), byte(beyond)
		if i < len(low) {
			from = low[i]
		}
		if i < len(high) {
			to = high[i]
		}
		if to-from > 1 {
			return string(append(rank, from+1))
		}
		if rank = append(rank, from); from < to {
			high = ""
		}
	}
}
