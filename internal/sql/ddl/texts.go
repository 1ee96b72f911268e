package ddl

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

// Text is an expression or a query in a catalog, for a migration to rewrite.
type Text struct {
	plan.Stored
	Text *string
	// Of is the table, the view or the function that has it. View is set if it is a view's query.
	Of   catalog.Object
	View *catalog.View
	// MadeAs is the OID that was given out when it was written, or 0 if that is not known.
	MadeAs uint32
}

// Texts returns all those of a database, with those of the tables that are being filled.
func Texts(all *catalog.Catalog, database uint32) (texts []Text) {
	c := &Change{Catalog: all}
	found := c.textsIn(database)
	for _, t := range all.Tables {
		if t.Database == database && t.Successor != nil {
			found = append(found, c.textsOf(t.Successor)...)
		}
	}
	for _, s := range found {
		texts = append(texts, Text{s.Stored, s.text, s.of, s.view, s.madeAs})
	}
	return texts
}
