package catalog

import (
	"bytes"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// A catalog from before format 12 has no place for the name spaces that roles have left, and 0.3.0 would drop them from it.
// So until then they are in a row of their own, which that release never reads: the note. It also has the roles as they
// were when it was written, and so shows the moves that a node of 0.3.0 has made since.

// RoleNoteKey is the row of the note, which is a Catalog that has nothing else.
var RoleNoteKey = keys.Append(nil, keys.CatalogTable, []byte("name spaces"))

// WithRoleNote returns a catalog that shares c's objects, and has the former name spaces that format 12 would have given it.
func (c *Catalog) WithRoleNote(note []byte) (*Catalog, error) {
	if note == nil {
		return c, nil
	}
	seen, err := Decode[Catalog](note)
	if err != nil {
		return nil, err
	}
	noted := *c
	noted.FormerNameSpaces, noted.NameEra, noted.BorrowedUntil = maps.Clone(seen.FormerNameSpaces), seen.NameEra, maps.Clone(seen.BorrowedUntil)
	noted.NoteFormerNameSpaces(seen)
	return &noted, nil
}

// roleNote returns nil if there is nothing to note.
func (c *Catalog) roleNote() []byte {
	note := &Catalog{Settings: c.nameSpaceSettings(), FormerNameSpaces: c.FormerNameSpaces, NameEra: c.NameEra, BorrowedUntil: c.BorrowedUntil}
	if len(note.Settings) == 0 && len(note.FormerNameSpaces) == 0 {
		return nil
	}
	for _, r := range c.Roles {
		note.Roles = append(note.Roles, &Role{OID: r.OID, Name: r.Name, Login: r.Login, MemberOf: r.MemberOf})
	}
	return Encode(note)
}

// UpdateRoleNote takes the note through some versions of the catalog, and reports whether that has changed it.
func UpdateRoleNote(tx txn.Tx, versions ...*Catalog) (changed bool, err error) {
	stored, err := tx.Get(RoleNoteKey, txn.Guard)
	if err != nil {
		return false, err
	}
	note := stored
	for _, c := range versions {
		if c, err = c.WithRoleNote(note); err != nil {
			return false, err
		}
		note = c.roleNote()
	}
	switch {
	case bytes.Equal(note, stored):
		return false, nil
	case stored == nil:
		return true, tx.Write(keys.Insert, RoleNoteKey, note)
	case note == nil:
		return true, tx.Write(keys.Delete, RoleNoteKey, nil)
	}
	return true, tx.Write(keys.Update, RoleNoteKey, note)
}

// PlacesRolesLike reports whether two catalogs have the same roles, in the same groups and name spaces.
func (c *Catalog) PlacesRolesLike(other *Catalog) bool {
	sameGroups := func(a, b *Role) bool { return a.OID == b.OID && slices.Equal(a.MemberOf, b.MemberOf) }
	return slices.Equal(other.nameSpaceSettings(), c.nameSpaceSettings()) && slices.EqualFunc(other.Roles, c.Roles, sameGroups)
}
