package migrate

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

// Format 11 has built-in functions, such as to_date, that users may have written for themselves. A body that calls one
// by its bare name may now mean the built-in one, as it would in PostgreSQL.

// distrustDisplacedCalls sets aside what such bodies have computed.
func distrustDisplacedCalls(s *plan.Schema) {
	for _, d := range s.Catalog.Databases {
		distrustUsers(s.Catalog, d.OID, mayCallDisplaced(s.Catalog))
	}
}

func computesByDisplacedCalls(c *catalog.Catalog) bool { return computesBy(c, mayCallDisplaced(c)) }

func mayCallDisplaced(c *catalog.Catalog) func(name, text string) bool {
	var displaced []string
	for _, f := range c.Functions {
		if builtin.IsOfFormat11(f.Name) {
			displaced = append(displaced, f.Name)
		}
	}
	return func(_, text string) bool {
		return displaced != nil && (hidesWords(text) || mentionsAny(qualifiedName.ReplaceAllString(text, " "), displaced))
	}
}
