package ddl

import (
	"iter"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
)

// A statement's lists may have a million items, which may repeat, and the catalog is searched from end to end for each.
// So every loop over such a list, or one that searches the catalog in each turn, counts its work. Otherwise it would
// take no slot, and could not be cancelled.
const (
	// searchWorkPerEntry is for passing one entry of the catalog.
	searchWorkPerEntry = 8
	// compileWorkPerByte is for a stored text or definition.
	compileWorkPerByte = 16
	hashPasswordWork   = 1 << 20
	// A statement's own expressions are compiled and written back in steps that count nothing. So a long one pays enough
	// beforehand to need a slot.
	textWorkPerByte, maxTextWork = 128, 2 << 20
)

// entriesOf counts what a search of a catalog may have to pass.
func entriesOf(c *catalog.Catalog) int {
	n := len(c.Roles)
	for range c.Objects() {
		n++
	}
	for _, t := range c.Tables {
		n += len(t.Columns) + len(t.Indexes) + len(t.Checks) + len(t.ForeignKeys) + len(t.Triggers)
	}
	return n
}

// payForSearch comes before a search of the catalog. Whatever the change has added to that has taken an OID.
func (c *Change) payForSearch() {
	added := int(c.Catalog.NextOID - c.before.Catalog.NextOID)
	c.run.Spend(builtin.TickWork + searchWorkPerEntry*(c.entries+added))
}

func (c *Change) payForCompiling(bytes int) { c.run.Spend(builtin.TickWork + compileWorkPerByte*bytes) }

func (c *Change) payForText(text string) { c.run.Spend(min(textWorkPerByte*len(text), maxTextWork)) }

func (c *Change) payForTable(t *catalog.Table) { c.payForCompiling(len(catalog.Encode(t))) }

// paced ranges over a list, and pays for a search before each item.
func paced[T any](c *Change, list []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, item := range list {
			if c.payForSearch(); !yield(item) {
				return
			}
		}
	}
}
