package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/txn"
)

// A restore is too large for one transaction, and yet SQL sees all of it or nothing:
//
//  1. begin stores a catalog that has no tables, and has used up all of the backup's table ids.
//  2. Each batch writes rows under those ids, which no statement can reach.
//  3. finish stores the backup's catalog, and then has it migrated.
//
// The schema's version says which backup is being restored, and each step checks it. So any step may
// be repeated, and a schema change in the middle stops the restore instead of mixing with it.
const (
	restoring = keys.Restoring
	restored  = "restored "
)

// refusal is an error that trying again will not mend.
type refusal string

func (r refusal) Error() string { return string(r) }

const (
	errNotEmpty = refusal("the cluster is not empty: it has or has had tables, functions or roles, or part of another backup; " +
		"nothing was changed; restore into a new cluster")
	errDisturbed = refusal("the cluster's schema was changed in the middle of the restore; start over with a new cluster")
)

func answer(w http.ResponseWriter, err error) {
	if _, final := errors.AsType[refusal](err); final {
		http.Error(w, err.Error(), http.StatusConflict)
	} else if errors.Is(err, errNoSuperuser) {
		http.Error(w, err.Error(), http.StatusForbidden)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// Restore carries out one step of a restore. The request's path has the values id and step.
func (s Server) Restore(w http.ResponseWriter, r *http.Request) {
	step, ok := readStep(w, r, s.parseStep)
	if !ok {
		return
	}
	_, err := s.transact(r.Context(), txn.Options{Bulk: true}, func(tx txn.Tx) ([]byte, error) {
		version, err := tx.Get(keys.SchemaVersion, txn.Guard)
		if err != nil {
			return nil, err
		}
		return nil, step(tx, string(version))
	})
	if err == nil && r.PathValue("step") == "finish" {
		err = s.Migrate(r.Context())
	}
	answer(w, err)
}

// readStep parses a request, and answers it if that fails.
func readStep[Step any](w http.ResponseWriter, r *http.Request, parse func(name, id string, body []byte) (Step, error)) (step Step, ok bool) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFrame))
	if err != nil {
		answer(w, err)
	} else if step, err = parse(r.PathValue("step"), r.PathValue("id"), body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return step, err == nil
}

// transact commits what work writes, unless it fails. A refusal is the transaction's answer, and so rests on a fresh snapshot.
func (s Server) transact(ctx context.Context, opts txn.Options, work func(txn.Tx) ([]byte, error)) ([]byte, error) {
	const done, refused = 0, 1
	session := s.Database.NewSession()
	defer session.Close()
	result, err := session.Run(ctx, opts, nil, func(tx txn.Tx) ([]byte, bool, error) {
		result, err := work(tx)
		if why, ok := errors.AsType[refusal](err); ok {
			return append([]byte{refused}, why...), false, nil
		}
		return append([]byte{done}, result...), true, err
	})
	if err != nil {
		return nil, err
	} else if result[0] == refused {
		return nil, refusal(result[1:])
	}
	return result[1:], nil
}

func (s Server) parseStep(name, id string, body []byte) (func(tx txn.Tx, version string) error, error) {
	if name == "rows" {
		b := new(batch)
		return func(tx txn.Tx, version string) error { return writeRows(tx, version, id, b) }, wire.Decode(body, b)
	}
	c, err := migrate.DecodeCatalog(body)
	switch name {
	case "begin":
		return func(tx txn.Tx, version string) error { return s.begin(tx, version, id, c) }, err
	case "finish":
		return func(tx txn.Tx, version string) error { return finish(tx, version, id, c) }, err
	}
	return nil, errors.New("this is no step of `tidewater restore`")
}

func (s Server) begin(tx txn.Tx, version, id string, c *catalog.Catalog) error {
	switch version {
	case "":
		// A cluster's format never falls, so the later steps need not ask.
		if needed, active := max(c.Format, c.RowFormat), s.Epoch().ActiveFormat(); needed > active {
			return refusal(fmt.Sprintf("the backup has data of format %d, and this cluster still has format %d, so its nodes may go back to a release that "+
				"would misread that; nothing was changed; run `tidewater upgrade finalize`, and then restore again", needed, active))
		}
		return writeCatalog(tx, keys.Insert, restoring+id, &catalog.Catalog{NextID: c.NextID, NextOID: c.NextOID})
	case restoring + id:
		return nil
	}
	return errNotEmpty
}

func writeRows(tx txn.Tx, version, id string, b *batch) error {
	if version != restoring+id {
		return errDisturbed
	}
	if err := checkNames(tx, b); err != nil {
		return err
	}
	return insertRows(tx, b)
}

func insertRows(tx txn.Tx, b *batch) error {
	for _, r := range b.rows {
		if err := tx.Write(keys.Insert, r.key, r.value); err != nil {
			return err
		}
	}
	return nil
}

// checkNames keeps the backup from changing a fate that this cluster has told a client is final.
func checkNames(tx txn.Tx, b *batch) error {
	var names []keys.Key
	for _, r := range b.rows {
		if r.key.Table() == keys.NameTable {
			names = append(names, r.key)
		}
	}
	if err := tx.Prefetch(names); err != nil {
		return err
	}
	for i, r := range b.rows {
		if r.key.Table() != keys.NameTable {
			continue
		}
		if fate, err := tx.Get(r.key, txn.Guard); err != nil {
			return err
		} else if txn.SaysAllOf(fate, r.value) {
			b.rows[i].value = bytes.Clone(fate)
		} else if fate != nil && !bytes.Equal(fate, r.value) {
			return refusal(fmt.Sprintf("this cluster has already given the transaction named %q another outcome than the backup has, and a client "+
				"may have acted on that; start over with a new cluster, and keep clients away from it until the restore has ended", r.key.Columns()))
		}
	}
	return nil
}

func finish(tx txn.Tx, version, id string, c *catalog.Catalog) error {
	switch {
	case version == restoring+id:
		return writeCatalog(tx, keys.Update, restored+id, c)
	case strings.HasPrefix(version, restored+id): // A migration may have added to it.
		return nil
	}
	return errDisturbed
}

// writeCatalog changes what every statement relies on, which saves comparing the catalogs.
func writeCatalog(tx txn.Tx, op keys.Op, version string, c *catalog.Catalog) error {
	return catalog.Write(tx, op, version, c, []keys.Definition{catalog.Global})
}
