package txn

import (
	"encoding/binary"
	"slices"
	"strings"
)

// Any role can grant a group something, and must not thereby make the group an owner of its members' names. So such a grant
// counts only for a transaction that uses an object of its grantor, which is known only when it commits.

// Share makes a group an owner of a name, if the transaction uses something that belongs to Grantor.
type Share struct {
	Group   uint32
	Grantor string
}

// sharesMark parts a name's owners from its shares. Like colleaguesMark, it is too long for a varint.
const sharesMark = "\xff\xff\xff\xff\xfe"

// SharedName is OwnedName with more owners, which keep their part only if the transaction bears it out. Until its commit,
// and for Forbid, they all count.
func SharedName(text string, sure []uint32, shares []Share) string {
	if len(shares) == 0 {
		return OwnedName(text, sure...)
	}
	all, terms := slices.Clone(sure), []byte(sharesMark)
	for _, s := range shares {
		if !slices.Contains(all, s.Group) {
			all = append(all, s.Group)
		}
		terms = append(binary.AppendUvarint(terms, uint64(s.Group)), s.Grantor+"\x00"...)
	}
	return OwnedName(text, all...) + string(terms)
}

// narrowed returns a name without its shares, and without the groups that have none from the grantors.
func narrowed(name string, grantors []string) string {
	_, terms, shared := strings.Cut(name[len(NameText(name)):], sharesMark)
	if !shared {
		return name
	}
	var doubted, kept []uint32
	for terms != "" {
		group, n := binary.Uvarint([]byte(terms[:min(len(terms), binary.MaxVarintLen32)]))
		var grantor string
		grantor, terms, _ = strings.Cut(terms[max(n, 0):], "\x00")
		if doubted = append(doubted, uint32(group)); slices.Contains(grantors, grantor) {
			kept = append(kept, uint32(group))
		}
	}
	of, _ := ownersOf(name)
	return OwnedName(NameText(name), slices.DeleteFunc(of.roles(), func(role uint32) bool {
		return slices.Contains(doubted, role) && !slices.Contains(kept, role)
	})...)
}

// UsedOwners lists the roles whose objects an attempt has used.
type UsedOwners []string

// UsesObjectOf implements Tx.
func (u *UsedOwners) UsesObjectOf(owner string) {
	if !slices.Contains(*u, owner) {
		*u = append(*u, owner)
	}
}

// NameToCommit returns a name with the owners that it has if the attempt commits. One that has used nothing keeps them all,
// since nothing tells to which application it belongs, and its copy must not commit too.
func (u UsedOwners) NameToCommit(name string) string {
	if len(u) == 0 {
		return storedName(name)
	}
	return narrowed(name, u)
}
