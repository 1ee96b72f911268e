// Package nameowner says whose a transaction's name is, and what the fate of a text means to whoever gives it again or asks after it.
//
//  1. A name is a text and a space: that of the role which acts, or else of its login. A fate records both, and who gave it.
//  2. A fate of one's own space is one's own. One of another space is nothing to one, unless the two are tied: by a space that
//     either could have meant, or by a role.
//  3. A fate in no space belongs to the space that its roles have since entered. Until then it is their own.
//  4. Any other fate that may be that of one's own request is in doubt. It refuses a copy, and a commit in doubt is never called true or false.
//  5. A question under a role may also mean another login's request in any space of its own login. Its false binds those too.
//
// A role that is in several spaces is in doubt with each. See journal/owners-of-names.md.
package nameowner

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Giver is a login and the role that it acts as, by their OIDs. The login of a superuser that the catalog lacks is 0.
type Giver struct{ Login, Acting uint32 }

// owner is what a fate records.
type owner struct {
	Giver
	// spaces are in order.
	spaces []string
	// others are the groups of a giver that has no space. With a space, they are those of its groups that are logins in none,
	// and its own login if it is a false for all of that. In an owner that is listed they are all its roles.
	others []uint32
	// loginSpaces is as roles.loginSpaces had it, and era is the catalog's NameEra.
	loginSpaces []string
	era         int
	// narrowing is the catalog's last, if the giver has no space and may be taken for a group's member.
	narrowing int
	// listed says that it is a list of OIDs, as before format 12. One with no space does not tell who acted.
	listed bool
}

// recordMark begins an owner of format 12. No role has the OID 1, with which a list would begin so.
const recordMark = 1

func (o *owner) Fields(c *wire.Codec) {
	wire.Int(c, &o.Login)
	wire.Int(c, &o.Acting)
	wire.Each(c, &o.spaces, wire.String)
	wire.Each(c, &o.others, wire.Int)
	wire.Each(c, &o.loginSpaces, wire.String)
	wire.Int(c, &o.era)
	if len(o.spaces) == 0 {
		wire.Int(c, &o.narrowing)
	}
}

func (o *owner) roles() []uint32 { return append([]uint32{o.Login, o.Acting}, o.others...) }

// Owners returns those with which a giver's name is recorded.
func Owners(c *catalog.Catalog, format wire.Format, g Giver) txn.Owners {
	switch {
	case format < wire.Format10:
		return txn.Everybody
	case g == Giver{}: // It is in no role, whatever the catalog says.
		return founder
	}
	r := roles{c, format}
	return r.record(g, r.spacesOf(g))
}

var founder = list(0)

// Unknown stands for the owners of a role that a gateway has yet to hear of. They hold by no catalog.
const Unknown = txn.Owners(rune(recordMark))

func (r roles) record(g Giver, spaces []string) txn.Owners {
	switch {
	case r.format >= wire.Format12 && len(spaces) == 0:
		return r.encode(g, nil, r.groups(g.Acting))
	case r.format >= wire.Format12:
		return r.encode(g, spaces, r.loginsInNoSpace(g.Acting))
	case len(spaces) > 0:
		return r.listOfSpaces(g, spaces)
	}
	return list(r.writers(g)...)
}

// recordForLogin is record for a false that also binds the other spaces of the asker's login. A pool's may be thousands, so from
// format 12 it names only the login. Before, it lists them, as 0.3.0 does and needs.
func (r roles) recordForLogin(g Giver, spaces []string) txn.Owners {
	if r.format >= wire.Format12 {
		return r.encode(g, spaces, slices.Concat([]uint32{g.Login}, r.loginsInNoSpace(g.Acting), r.loginsInNoSpace(g.Login)))
	}
	return r.listOfSpaces(g, ordered(slices.Concat(spaces, r.passedOver(g))))
}

func (r roles) encode(g Giver, spaces []string, others []uint32) txn.Owners {
	o := owner{Giver: g, spaces: spaces, others: others, loginSpaces: r.loginSpaces(g), era: r.c.NameEra}
	if len(spaces) == 0 && (len(others) > 0 || g.Acting != g.Login) { // The others' calls need not go back to their gateways when it changes.
		o.narrowing = r.c.LastNarrowing()
	}
	return txn.Owners(wire.Append([]byte{recordMark}, &o))
}

// Hold reports whether a catalog would record a name as its gateway has.
func Hold(c *catalog.Catalog, of txn.Owners) bool {
	if len(of) == 0 || of[0] != recordMark {
		return true // An earlier release checks nothing, so whoever meets such a fate goes by the present roles as well.
	}
	r := roles{c, wire.Format12}
	o, err := r.decode(of)
	return err == nil && of == Owners(c, wire.Format12, o.Giver)
}

func (r roles) decode(of txn.Owners) (o owner, err error) {
	if of[0] == recordMark {
		c := wire.Decoder([]byte(of[1:]))
		o.Fields(&c)
		return o, c.End()
	}
	o.listed = true
	for rest := []byte(of); len(rest) > 0; {
		id, n := binary.Uvarint(rest)
		if n <= 0 {
			return o, fmt.Errorf("the owners of a name are corrupt: %x", of)
		}
		if rest = rest[n:]; id&spaceBit != 0 {
			o.spaces = append(o.spaces, r.spaceByHash(uint32(id)))
		} else {
			o.others = append(o.others, uint32(id))
		}
	}
	slices.Sort(o.spaces)
	if len(o.others) > 0 {
		o.Giver = Giver{o.others[0], o.others[0]}
	}
	if len(o.spaces) > 0 && len(o.others) > 1 {
		o.Acting = o.others[1]
		o.loginSpaces = r.loginSpaces(o.Giver)
	}
	return o, nil
}

func list(oids ...uint32) txn.Owners {
	var encoded []byte
	for _, oid := range oids {
		encoded = binary.AppendUvarint(encoded, uint64(oid))
	}
	return txn.Owners(encoded)
}

// listOfSpaces returns the owners of format 11: the giver, every role of the spaces, the logins among its groups, and a hash of each space.
func (r roles) listOfSpaces(g Giver, spaces []string) txn.Owners {
	oids := []uint32{g.Login, g.Acting}
	for _, role := range r.c.InNameSpaces(spaces) {
		oids = append(oids, role.OID)
	}
	for _, login := range r.logins(g) {
		if !slices.Contains(oids, login) {
			oids = append(oids, login)
		}
	}
	for _, space := range spaces {
		oids = append(oids, hashOf(space))
	}
	return list(oids...)
}

// withFounder adds the founder to the list of a space's false. That binds it, which an adjudicator of 0.3.0 sees only so.
// It goes behind the giver, whose place is fixed.
func withFounder(of txn.Owners) txn.Owners {
	_, login := binary.Uvarint([]byte(of))
	_, acting := binary.Uvarint([]byte(of[login:]))
	return of[:login+acting] + founder + of[login+acting:]
}

// spaceBit tells a space from a role in a list. No catalog has used so many OIDs.
const spaceBit = 1 << 31

func hashOf(space string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(space))
	return hash.Sum32() | spaceBit
}

// spaceByHash makes up a name, which no real one can be, for a space that the catalog no longer knows.
func (r roles) spaceByHash(hash uint32) string {
	for space := range r.c.KnownNameSpaces {
		if hashOf(space) == hash {
			return space
		}
	}
	return fmt.Sprint("\x00", hash)
}
