package ddl

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// Recall converts the texts of a catalog that an earlier release has written, in place. The schema must not be in use yet.
//
// Every node does so as it reads the catalog, and comes to the same result. The next schema change stores that.
// So no function can be created before the texts are bound.
func Recall(schema *plan.Schema) {
	all := schema.Catalog
	for _, d := range all.Databases {
		c := &Change{Catalog: all, before: schema.In(exec.Scope{Database: d.OID}, catalog.Founder)}
		pending := c.textsIn(d.OID)
		for _, t := range all.Tables {
			if t.Database == d.OID && t.Successor != nil {
				pending = append(pending, c.textsOf(t.Successor)...)
			}
		}
		// A text may not compile until those of the views and defaults that it uses have been converted.
		for left := len(pending) + 1; len(pending) < left; {
			left = len(pending)
			pending = slices.DeleteFunc(pending, c.recall)
		}
	}
	all.Naming = catalog.ByOID
}

// recall reports false of a text that cannot be compiled, and leaves it as it is.
func (c *Change) recall(s storedText) bool {
	history := plan.History{Existed: c.existedFor(s), View: s.view}
	convert := func(bare bool) bool {
		history.Bare = bare
		err := fail.Try(func() {
			text, uses := c.before.Recall(s.Stored, *s.text, history)
			if *s.text = text; s.view != nil {
				s.view.Uses = uses
			}
		})
		fail.IfTransient(err)
		return err == nil
	}
	// A catalog that names by schema may have kept some texts from before.
	return convert(c.Catalog.Naming == catalog.Bare) || convert(c.Catalog.Naming != catalog.Bare)
}

// existedFor returns the test of whether a text may have been written for a function. A view has recorded that.
// OIDs are given in order, so an index or a check is younger than its functions. The rest may be younger than the object
// that has them, and then the benefit of the doubt goes only to a function whose owner could have changed the text anyway.
func (c *Change) existedFor(s storedText) func(*catalog.Function) bool {
	return func(f *catalog.Function) bool {
		switch {
		case s.view != nil:
			return s.view.Use(f.OID) != nil
		case s.madeAs != 0:
			return f.OID < s.madeAs
		}
		return f.OID < s.of.OID || c.Catalog.Owns(c.before.Actor(f.Owner).Role, *s.of.Owner)
	}
}
