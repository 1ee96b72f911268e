package catalog

import (
	"bytes"
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// key is the row that holds the catalog: its version, a zero byte, and its encoding.
var key = keys.Append(nil, keys.CatalogTable, nil)

// Stored is a catalog that has been read and not yet decoded.
type Stored struct {
	// Version is the value that keys.SchemaVersion was given together with it.
	Version string
	encoded []byte
}

// Read returns the catalog of a database that has a schema version. The read is not checked: the
// caller relies on the version, or on definitions.
//
// Beside an adjudicator the catalog may be newer than the version that the attempt has read. That
// is as good, since whatever the attempt relies on is checked from its older snapshot.
func Read(tx txn.Tx) (Stored, error) {
	row, err := tx.Get(key, txn.Unchecked)
	version, encoded, ok := bytes.Cut(row, []byte{0})
	if err == nil && !ok {
		err = ErrMissing
	}
	return Stored{string(version), encoded}, err
}

// Guard has the catalog's row checked like any other. A schema change can then be run again beside an
// adjudicator, on the catalog that the change before it left.
func Guard(tx txn.Tx) error {
	_, err := tx.Get(key, txn.Guard)
	return err
}

// ErrMissing is the only error of Read that is not the Tx's own.
var ErrMissing = errors.New("the database has a schema version but no catalog")

// Clone returns a copy that outlives the attempt.
func (s Stored) Clone() Stored { return Stored{s.Version, bytes.Clone(s.encoded)} }

// Decode returns the catalog.
func (s Stored) Decode() (*Catalog, error) { return Decode[Catalog](s.encoded) }

// Write stores a new version of the catalog, and so aborts whoever relies on a changed definition.
// The caller has read keys.SchemaVersion with txn.Guard, and op is keys.Insert if it was absent.
func Write(tx txn.Tx, op keys.Op, version string, c *Catalog, changed []keys.Definition) error {
	writes := []keys.Write{
		{Op: op, Key: keys.SchemaVersion, Value: []byte(version)},
		{Op: op, Key: key, Value: append([]byte(version+"\x00"), Encode(c)...)},
	}
	for _, d := range changed {
		writes = append(writes, keys.Write{Op: keys.Delete, Key: d.Key()})
	}
	for _, w := range writes {
		if err := tx.Write(w.Op, w.Key, w.Value); err != nil {
			return err
		}
	}
	return nil
}
