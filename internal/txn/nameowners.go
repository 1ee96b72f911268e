package txn

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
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

// AskedName is OwnedName for Outcomes in format 10, which fails rather than say no of a text that one of the colleagues has committed.
func AskedName(text string, roles, colleagues []uint32) string {
	if len(colleagues) == 0 {
		return OwnedName(text, roles...)
	}
	return OwnedName(text, roles...) + colleaguesMark + string(listOf(colleagues))
}

// SharedName returns a name that a login gives or asks after as a role which is in some name spaces. It is of format 11. sharers are
// all the roles of those spaces, by which it meets the names that any of them gave before it was there.
func SharedName(text string, login, acting uint32, spaces []string, sharers []uint32) string {
	list := slices.Concat([]uint32{login, acting}, sharers)
	for _, space := range spaces {
		hash := fnv.New32a()
		hash.Write([]byte(space))
		list = append(list, hash.Sum32()|spaceBit)
	}
	return OwnedName(text, list...)
}

// spaceBit tells a name space from a role among a name's owners. No catalog has used so many OIDs.
const spaceBit = 1 << 31

// anybody stands for the colleagues of a caller that may mean any role's request. It is no list of OIDs, since it ends within a varint.
const anybody owners = "\x80"

// NameInNoSpace is OwnedName for Outcomes, which fails unless the text already has a fate for one of the roles. It is of format 11.
func NameInNoSpace(text string, roles []uint32) string {
	return OwnedName(text, roles...) + colleaguesMark + string(anybody)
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

// owners is a list of OIDs, as varints. That of a SharedName ends in its spaces.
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
	ours, theirs := o.roles(), other.roles()
	if !inSpace(ours) || !inSpace(theirs) {
		return slices.ContainsFunc(ours, func(role uint32) bool { return slices.Contains(theirs, role) })
	}
	// Two spaces are not joined by a role that is in both, such as an office, unless it is that role which acts.
	const login, acting = 0, 1
	return ours[login] == theirs[login] || slices.Contains(theirs, ours[acting]) || slices.Contains(ours, theirs[acting]) ||
		slices.ContainsFunc(ours, func(id uint32) bool { return id&spaceBit != 0 && slices.Contains(theirs, id) })
}

func inSpace(list []uint32) bool { return len(list) > 2 && list[len(list)-1]&spaceBit != 0 }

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

// Answer is Committed for a question. The asker takes a no for leave to repeat a request, so it gets an error instead if it may
// well mean one that a no would not bind.
func (all Fates) Answer(name string, logins Logins) (clock.Timestamp, error) {
	if err := all.Doubt(name, logins); err != nil {
		return 0, err
	}
	at := all.Committed(name)
	switch _, colleagues := ownersOf(name); {
	case at != 0 || colleagues == "":
	case colleagues == anybody && !all.Taken(name):
		return 0, &pgerr.Error{
			Code:    "42501",
			Message: fmt.Sprintf("permission denied to settle the outcome of %q, since this role is in no name space", NameText(name)),
			Detail:  "No transaction of this login has ended under that name. The request may yet commit, or be another role's.",
			Hint: "Have a superuser run ALTER ROLE … SET tidewater.name_space = '…', with one value for the roles that send a request " +
				"and for those that ask after it. Then ask again.",
		}
	case colleagues != anybody && all.Committed(ownersMark+string(colleagues)) != 0:
		return 0, &pgerr.Error{
			Code:    "42501",
			Message: fmt.Sprintf("permission denied for the outcome of %q, which another role has given as a name", NameText(name)),
			Hint:    "Ask as the role that gave the name, or GRANT that role to this one.",
		}
	}
	return at, nil
}

// Logins knows the roles, as of the newest snapshot of its site.
type Logins interface {
	IsDropped(oid uint32) bool
	// PresentName returns the transaction's name with the owners that it would be given now.
	PresentName(given string) string
}

// Doubt fails if nobody can tell any more whether a SharedName has committed. A name that was given in no space comes into one
// with its login, and one that has been dropped may have been in any, or have had its successor put there.
func (all Fates) Doubt(name string, logins Logins) error {
	if of, _ := ownersOf(name); len(all) == 0 || logins == nil || !inSpace(of.roles()) || all.Committed(name) != 0 {
		return nil
	}
	for _, f := range all {
		if givers := f.of.roles(); f.committed != 0 && len(givers) > 0 && !inSpace(givers) && logins.IsDropped(givers[0]) {
			return &pgerr.Error{
				Code:    "42501",
				Message: fmt.Sprintf("permission denied for the name %q, under which a login that has since been dropped has committed", NameText(name)),
				Detail:  "That login was in no name space, so its request may or may not be this one.",
				Hint:    "Have a superuser ask tidewater.outcome when it committed, and look at what it wrote. Do not send the request under another name before that.",
			}
		}
	}
	return nil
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
