package txn

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

// A name belongs to some roles, and means nothing to the others: they can neither learn its fate nor take it away.
// All that have used one text share its row, so a name that is new still costs one read and one insertion, and one
// from before format 10 holds for everybody. See journal/owners-of-names.md.

// ownersMark parts a name's text from its owners. No text of SQL has it.
const ownersMark = "\x00"

// OwnedName returns a name as it stands for some roles, given by their OIDs. It is of format 10. Wherever this package
// takes a name, a plain text stands for all roles.
func OwnedName(text string, roles ...uint32) string {
	return text + ownersMark + string(listOf(roles))
}

// colleaguesMark parts a question's owners from their colleagues. No list of OIDs has it, since it would be too long a varint.
const colleaguesMark = "\xff\xff\xff\xff\xff"

// AskedName is OwnedName for Outcomes, which fails rather than say no of a text that one of the colleagues has committed.
func AskedName(text string, roles, colleagues []uint32) string {
	if len(colleagues) == 0 {
		return OwnedName(text, roles...)
	}
	return OwnedName(text, roles...) + colleaguesMark + string(listOf(colleagues))
}

// NameText returns a name without its owners.
func NameText(name string) string {
	text, _, _ := strings.Cut(name, ownersMark)
	return text
}

func ownersOf(name string) (of, colleagues owners) {
	_, all, _ := strings.Cut(name, ownersMark)
	ours, theirs, _ := strings.Cut(all, colleaguesMark)
	return owners(ours), owners(theirs)
}

// owners is a list of OIDs, as varints.
type owners string

const everybody owners = ""

func listOf(roles []uint32) owners {
	var list []byte
	for _, role := range roles {
		list = binary.AppendUvarint(list, uint64(role))
	}
	return owners(list)
}

func (o owners) roles() (list []uint32) {
	for rest := []byte(o); ; {
		role, n := binary.Uvarint(rest)
		if n <= 0 {
			return list
		}
		list, rest = append(list, uint32(role)), rest[n:]
	}
}

func (o owners) meet(other owners) bool {
	if o == everybody || other == everybody {
		return true
	}
	theirs := other.roles()
	return slices.ContainsFunc(o.roles(), func(role uint32) bool { return slices.Contains(theirs, role) })
}

// fate is what has become of a name for some roles. It never changes.
type fate struct {
	of owners
	// committed is 0 if the name is forbidden.
	committed clock.Timestamp
}

// Fates is the row of a name's text, the oldest first.
type Fates []fate

// The first byte of a row tells its newest fate, whose timestamp is the row's version. If that is the only one, and
// everybody's, there is no more. Otherwise its owners follow, and then the earlier fates.
const (
	nameRefused   = 0
	nameCommitted = 1
)

func codeFates(c *wire.Codec, newest *owners, earlier *Fates) {
	wire.String(c, newest)
	wire.Each(c, (*[]fate)(earlier), func(c *wire.Codec, f *fate) {
		wire.String(c, &f.of)
		wire.Int(c, &f.committed)
	})
}

// someVersion is for a reader that asks only whether a name has committed, and not when.
const someVersion clock.Timestamp = 1

// DecodeFates reads a row of keys.NameTable, which may be absent.
func DecodeFates(row []byte, version clock.Timestamp) (all Fates, err error) {
	if len(row) == 0 {
		return nil, nil
	}
	var newest fate
	if row[0] == nameCommitted {
		newest.committed = version
	}
	if len(row) > 1 {
		c := wire.Decoder(row[1:])
		codeFates(&c, &newest.of, &all)
		err = c.End()
	}
	return append(all, newest), err
}

// appendRow appends the row that has one more fate.
func (all Fates) appendRow(dst []byte, newest byte, of owners) []byte {
	if len(all) == 0 && of == everybody {
		return append(dst, newest)
	}
	c := wire.Encoder(append(dst, newest))
	codeFates(&c, &of, &all)
	return c.Buffer()
}

// With adds the fate of a name, which is forbidden if committed is 0.
func (all Fates) With(name string, committed clock.Timestamp) Fates {
	of, _ := ownersOf(name)
	return append(all, fate{of, committed})
}

// Committed returns when a name first committed for any of its owners, or 0.
func (all Fates) Committed(name string) clock.Timestamp {
	of, _ := ownersOf(name)
	for _, f := range all {
		if f.committed != 0 && f.of.meet(of) {
			return f.committed
		}
	}
	return 0
}

// Answer is Committed for a question. If only a colleague has committed the text, the asker may well mean that transaction,
// and would take a no for leave to repeat it.
func (all Fates) Answer(name string) (clock.Timestamp, error) {
	at := all.Committed(name)
	if _, colleagues := ownersOf(name); at == 0 && colleagues != "" && all.Committed(ownersMark+string(colleagues)) != 0 {
		return 0, &pgerr.Error{
			Code:    "42501",
			Message: fmt.Sprintf("permission denied for the outcome of %q, which another role has given as a name", NameText(name)),
			Hint:    "Ask as the role that gave the name, or GRANT that role to this one.",
		}
	}
	return at, nil
}

// Taken reports whether a name has a fate for any of its owners, and so cannot commit.
func (all Fates) Taken(name string) bool {
	of, _ := ownersOf(name)
	return slices.ContainsFunc(all, func(f fate) bool { return f.of.meet(of) })
}

// Settled reports whether it has one for each of them.
func (all Fates) Settled(name string) bool {
	have := map[uint32]bool{}
	for _, f := range all {
		if f.of == everybody {
			return true
		}
		for _, role := range f.of.roles() {
			have[role] = true
		}
	}
	of, _ := ownersOf(name)
	return of != everybody && !slices.ContainsFunc(of.roles(), func(role uint32) bool { return !have[role] })
}

// SaysAllOf reports whether one row of a name forbids it for all roles, and another only forbids it too.
func SaysAllOf(row, other []byte) bool {
	const ofAll = ""
	ours, err := DecodeFates(row, someVersion)
	theirs, otherErr := DecodeFates(other, someVersion)
	return err == nil && otherErr == nil && ours.Settled(ofAll) && ours.Committed(ofAll) == 0 && theirs.Committed(ofAll) == 0
}
