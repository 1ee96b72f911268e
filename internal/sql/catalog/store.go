package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// key is the row that holds the catalog: its version, a zero byte, the mark, and the compressed text of its Image. Before
// format 9 the zero was followed by the JSON of the Catalog, which begins with a brace.
var key = keys.Append(nil, keys.CatalogTable, nil)

const mark = "z"

// Stored is a catalog that has been read and not yet decoded.
type Stored struct {
	// Version is the value that keys.SchemaVersion was given together with it.
	Version string
	encoded []byte
}

// Rows is what Read needs of a transaction.
type Rows interface {
	Get(keys.Key, txn.ReadMode) ([]byte, error)
}

// Read returns the catalog of a database that has a schema version. The read is not checked: the
// caller relies on the version, or on definitions.
//
// Beside an adjudicator the catalog may be newer than the version that the attempt has read. That
// is as good, since whatever the attempt relies on is checked from its older snapshot.
func Read(tx Rows) (Stored, error) {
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
func (s Stored) Decode() (*Catalog, error) {
	m, err := s.Image(new(Image))
	if err != nil {
		return nil, err
	}
	return m.Catalog, nil
}

// Image returns the catalog's image, which shares the objects that another has too.
func (s Stored) Image(like *Image) (*Image, error) {
	compressed, marked := bytes.CutPrefix(s.encoded, []byte(mark))
	if !marked {
		c, err := Decode[Catalog](s.encoded)
		if err != nil {
			return nil, err
		}
		return like.Next(c), nil
	}
	text, err := s2.Decode(nil, compressed)
	if err == nil {
		like, err = like.parse(text)
	}
	if err != nil {
		return nil, fmt.Errorf("the stored catalog is corrupt: %w", err)
	}
	return like, nil
}

// buffers are for the text and its compressed form, which are as large as the catalog.
var buffers = sync.Pool{New: func() any { return new([2][]byte) }}

func (m *Image) row(version string) []byte {
	b := buffers.Get().(*[2][]byte)
	defer buffers.Put(b)
	b[0] = m.appendText(b[0][:0])
	b[1] = slices.Grow(b[1][:0], s2.MaxEncodedLen(len(b[0])))
	return append([]byte(version+"\x00"+mark), s2.Encode(b[1], b[0])...)
}

// Write is Image.Write, for a catalog that does not follow from another.
func Write(tx txn.Tx, op keys.Op, version string, c *Catalog, changed []keys.Definition) error {
	return NewImage(c).Write(tx, op, version, changed)
}

// Write stores a new version of the catalog, and so aborts whoever relies on a changed definition.
// The caller has read keys.SchemaVersion with txn.Guard, and op is keys.Insert if it was absent.
func (m *Image) Write(tx txn.Tx, op keys.Op, version string, changed []keys.Definition) error {
	writes := []keys.Write{
		{Op: op, Key: keys.SchemaVersion, Value: []byte(version)},
		{Op: op, Key: key, Value: m.row(version)},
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
