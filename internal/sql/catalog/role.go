package catalog

import (
	"slices"
	"strings"
)

const (
	// Founder is the superuser that every cluster has. It is no Role: its password is a node's setting.
	Founder = "tidewater"
	// Public stands for every role, as a grantee.
	Public = "public"
)

// Role is a user or a group.
type Role struct {
	OID  uint32
	Name string
	// Verifier is the password, as package password encodes it, or "" if there is none.
	Verifier  string `json:",omitempty"`
	Login     bool   `json:",omitempty"`
	Superuser bool   `json:",omitempty"`
	CreateDB  bool   `json:",omitempty"`
	// Replication lets it use slots, and so read every published change.
	Replication bool `json:",omitempty"`
	// MemberOf lists the roles whose privileges this one has too. There are no cycles.
	MemberOf []string `json:",omitempty"`
	Comment  string   `json:",omitempty"`
}

// Privileges is a set of things that a role may do with an object.
type Privileges uint16

// The privileges.
const (
	Insert Privileges = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	Triggers
	Execute
	Usage
	Create
	Temporary
	Connect
)

// privilegeNames and privilegeLetters are in the order of the bits.
var privilegeNames = []string{"insert", "select", "update", "delete", "truncate", "references", "trigger", "execute", "usage", "create", "temporary", "connect"}

const privilegeLetters = "arwdDxtXUCTc"

// PrivilegeNamed returns the privilege that SQL calls so, or 0.
func PrivilegeNamed(name string) Privileges {
	if i := slices.Index(privilegeNames, strings.ToLower(name)); i >= 0 {
		return 1 << i
	}
	return 0
}

// Letters returns the set as PostgreSQL's access lists show it.
func (p Privileges) Letters() (letters string) {
	for i, letter := range privilegeLetters {
		if p&(1<<i) != 0 {
			letters += string(letter)
		}
	}
	return letters
}

// Names returns the set as SQL's words.
func (p Privileges) Names() (names []string) {
	for i, name := range privilegeNames {
		if p&(1<<i) != 0 {
			names = append(names, strings.ToUpper(name))
		}
	}
	return names
}

// StatusFunction is the key in Catalog.System of the grants on tidewater.status, which stands for the nodes' HTTP pages too.
const StatusFunction = "function tidewater.status"

// Role returns the role of that name, or nil.
func (c *Catalog) Role(name string) *Role {
	for _, r := range c.Roles {
		if r.Name == name {
			return r
		}
	}
	return nil
}

// RoleByOID returns the role with that OID, or nil.
func (c *Catalog) RoleByOID(oid uint32) *Role {
	for _, r := range c.Roles {
		if r.OID == oid {
			return r
		}
	}
	return nil
}

// Memberships returns the names of a role and of all those that it is in, directly or not.
func (c *Catalog) Memberships(r *Role) []string {
	names := []string{r.Name}
	for i := 0; i < len(names); i++ {
		for _, group := range c.Role(names[i]).groups() {
			if !slices.Contains(names, group) {
				names = append(names, group)
			}
		}
	}
	return names
}

func (r *Role) groups() []string {
	if r == nil {
		return nil
	}
	return r.MemberOf
}

// Owns reports whether a role may act as the owner of an object. A nil role is a superuser.
func (c *Catalog) Owns(r *Role, owner string) bool {
	return r == nil || r.Superuser || slices.Contains(c.Memberships(r), owner)
}

// Allows reports whether a role has privileges on an object. A nil role is a superuser.
func (c *Catalog) Allows(r *Role, wanted Privileges, owner string, grants Grants) bool {
	if c.Owns(r, owner) {
		return true
	}
	held := grants[Public]
	for _, name := range c.Memberships(r) {
		held |= grants[name]
	}
	return held.Privileges()&wanted == wanted
}

// AllowsStatus reports whether a role may see the nodes' status.
func (c *Catalog) AllowsStatus(r *Role) bool {
	return c.Allows(r, Execute, Founder, c.System[StatusFunction])
}
