package migrate

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// Files converts a node's data folder, as far as a format.
func Files(fs vfs.FS, dir string, to wire.Format) error {
	for _, s := range steps {
		if s.files == nil || s.to > to {
			continue
		}
		if err := s.files(fs, dir); err != nil {
			return fmt.Errorf("upgrading %s to format %d (%s): %w", dir, s.to, s.name, err)
		}
	}
	return nil
}

// DecodeCatalog reads the catalog of a backup, of whatever release. Its definitions are converted once it has been restored.
func DecodeCatalog(data []byte) (*catalog.Catalog, error) {
	c, err := catalog.Decode[catalog.Catalog](data)
	if err != nil {
		return nil, err
	}
	if newest := max(c.Format, c.RowFormat); newest > wire.Spoken.Newest {
		return nil, wire.Spoken.CheckFile("the catalog", newest)
	}
	fields(c, wire.Spoken.Oldest)
	return c, nil
}

func fields(c *catalog.Catalog, to wire.Format) {
	for _, s := range steps {
		if s.fields != nil && c.Format < s.to && s.to <= to {
			s.fields(c)
		}
	}
}

// Definitions converts a catalog in place, as far as a format. It must not be in use yet. base supplies the system's own objects.
func Definitions(c *catalog.Catalog, base *plan.Schema, to wire.Format) {
	fields(c, to)
	for _, s := range steps {
		if s.definitions != nil && c.Format < s.to && s.to <= to {
			s.definitions(base.With(c))
		}
	}
	if c.Format < to {
		distrust(c)
		if to >= wire.Format12 {
			c.FormerFormat = max(c.Format, wire.Spoken.Oldest)
		}
		c.Format = to
	}
}

// Rows converts the rows of a catalog as far as a format, and notes that in it. The caller stores it in the same transaction.
func Rows(tx txn.Tx, c *catalog.Catalog, to wire.Format) error {
	for _, s := range steps {
		if s.rows == nil || s.to <= c.RowFormat || s.to > to {
			continue
		}
		if err := s.rows(tx, c); err != nil {
			return err
		}
	}
	c.RowFormat = max(c.RowFormat, to)
	return nil
}

// RowsDiffer reports whether rows of one format must be converted before they can be read as another.
func RowsDiffer(a, b wire.Format) bool {
	return slices.ContainsFunc(steps, func(s step) bool { return s.rows != nil && min(a, b) < s.to && s.to <= max(a, b) })
}

// Changes reports whether a catalog or its rows have a step to take on their way to a format.
func Changes(c *catalog.Catalog, to wire.Format) bool {
	return slices.ContainsFunc(steps, func(s step) bool {
		due := (s.fields != nil || s.definitions != nil) && c.Format < s.to || s.rows != nil && c.RowFormat < s.to
		return s.to <= to && due && (s.concerns == nil || s.concerns(c))
	})
}
