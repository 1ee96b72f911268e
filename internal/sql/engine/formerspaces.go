package engine

import (
	"cmp"
	"context"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// This file keeps the name spaces that roles have left, so that a copy of a request meets the name that was given in one of those.
// From format 12 they are in the catalog, and until then in its note.

// usesRoleNote is false in format 10, where a space has no effect, and so cannot be left.
func (e *Engine) usesRoleNote(c *catalog.Catalog) bool {
	return c.Format < wire.Format12 && e.Format() >= wire.Format11
}

// keepFormerNameSpaces is a part of each schema change.
func (e *Engine) keepFormerNameSpaces(run *exec.Run, before, edited *catalog.Catalog) {
	switch {
	case edited.Format >= wire.Format12:
		edited.NoteFormerNameSpaces(before)
	case e.usesRoleNote(edited) && !edited.PlacesRolesLike(before):
		_, err := catalog.UpdateRoleNote(run.Tx, before, edited)
		run.Check(err)
	}
}

// WithFormerNameSpaces returns a transaction's catalog as names are judged by it. The caller relies on catalog.Global.
func (e *Engine) WithFormerNameSpaces(tx txn.Tx, c *catalog.Catalog) (*catalog.Catalog, error) {
	if !e.usesRoleNote(c) {
		return c, nil
	}
	note, err := tx.Get(catalog.RoleNoteKey, txn.Unchecked)
	if err != nil {
		return nil, err
	}
	return c.WithRoleNote(note)
}

// WatchRoles brings the note up to date with what nodes of 0.3.0 have done, which keep none. It costs one local read if no role
// has changed. A node may call it only once at a time.
func (e *Engine) WatchRoles(ctx context.Context, db txn.Database) error {
	s, err := e.peek(ctx, db)
	if err != nil || !e.usesRoleNote(s.Catalog) || s.Catalog.PlacesRolesLike(cmp.Or(e.watched, e.empty.Catalog)) {
		return err
	}
	session := db.NewSession()
	defer session.Close()
	_, err = session.Run(ctx, txn.Options{Role: catalog.Founder}, nil, func(tx txn.Tx) (_ []byte, commit bool, err error) {
		if s, err = e.SchemaOf(tx); err != nil || !e.usesRoleNote(s.Catalog) {
			return nil, false, err
		}
		tx.Rely([]keys.Definition{catalog.Global})
		commit, err = catalog.UpdateRoleNote(tx, s.Catalog)
		return nil, commit, err
	})
	if err == nil {
		e.watched = s.Catalog
	}
	return err
}

// takeInRoleNote moves the note into a catalog that is being raised to format 12.
func takeInRoleNote(run *exec.Run, c *catalog.Catalog) {
	if note := run.Get(catalog.RoleNoteKey, txn.Guard); note != nil {
		*c = *fail.Must(c.WithRoleNote(note))
		run.Check(run.Tx.Write(keys.Delete, catalog.RoleNoteKey, nil))
	}
}
