package migrate

import (
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// From format 11 the whole row of a table or a view has that one's names, where it had those of an alias such as "t x (c, d)".

// keepSelectedFields has stored texts go on selecting the fields that they did. One that does not compile is left as it is.
func keepSelectedFields(s *plan.Schema) {
	for _, d := range s.Catalog.Databases {
		in := s.In(exec.Scope{Database: d.OID}, catalog.Founder)
		for _, text := range ddl.Texts(s.Catalog, d.OID) {
			if strings.Contains(*text.Text, ").") {
				fail.IfTransient(fail.Try(func() { *text.Text = in.Unalias(text.Stored, *text.Text) }))
			}
		}
	}
}

// editsOnlyObjects is the concern of a step that changes nothing global. Those who use an edited object are aborted anyway.
func editsOnlyObjects(*catalog.Catalog) bool { return false }
