package backup

import (
	"context"
	"errors"
	"net/http"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// A request is checked as it begins, and again by a snapshot that is as new as all that it is given.

var errNoSuperuser = errors.New("permission denied: only a superuser may do this")

// Admit reports whether the user is a superuser, and otherwise answers the request.
func (s Server) Admit(ctx context.Context, w http.ResponseWriter) bool {
	_, err := s.readmit(ctx, "")
	answer(w, err)
	return err == nil
}

// readmit checks the user by this site's newest snapshot, unless that has the version of the schema which the last call returned.
func (s Server) readmit(ctx context.Context, checked string) (version string, err error) {
	if s.User == nil {
		return "", nil
	}
	err = s.Database.Peek(ctx, func(tx txn.Tx) error {
		current, err := tx.Get(keys.SchemaVersion, txn.Plain)
		if version = string(current); err == nil && (checked == "" || version != checked) {
			_, err = s.admit(tx, txn.Plain)
		}
		return err
	})
	return version, err
}

// admit returns a transaction's catalog, if the user is a superuser in that.
func (s Server) admit(tx txn.Tx, mode txn.ReadMode) (*catalog.Catalog, error) {
	c, err := readCatalog(tx, mode)
	if err != nil || s.User == nil {
		return c, err
	}
	if role := c.Role(*s.User); role == nil || !role.Superuser {
		return nil, errNoSuperuser
	}
	return c, nil
}
