package migrate

import (
	"regexp"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

// Format 10 knows more time zones. An unknown one was an error, so nothing was stored from it, unless a function caught that.

var (
	raising = regexp.MustCompile(`(?i)\braise\s+exception\b`)
	// A variable can have the type of a column without naming that. A word such as "update" or "validate" does not count.
	aboutTime = regexp.MustCompile(`(?i)(^|[^a-z])(time|date)|%\s*(row)?type`)
)

func catchesErrors(body string) bool {
	return mentionsAny(raising.ReplaceAllString(body, " "), []string{"exception"})
}

// distrustCaughtZones sets aside what was computed by a function that may read a time, and catches errors.
func distrustCaughtZones(s *plan.Schema) {
	c := s.Catalog
	for _, d := range c.Databases {
		var tables []string // whose rows may be variables
		for _, t := range c.Tables {
			if t.Database == d.OID && slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return aboutTime.MatchString(c.Type.String()) }) {
				tables = append(tables, t.Name)
			}
		}
		passesTime := map[string]bool{}
		for _, f := range c.Functions {
			for _, p := range slices.Concat(f.Args, f.Results) {
				passesTime[f.Name] = passesTime[f.Name] || f.Database == d.OID && aboutTime.MatchString(p.Type.String())
			}
		}
		readers := leadingTo(c, d.OID, func(name, text string) bool {
			return passesTime[name] || aboutTime.MatchString(text) || hidesWords(text) || mentionsAny(text, tables)
		})
		distrustUsers(c, d.OID, func(name, text string) bool { return catchesErrors(text) && slices.Contains(readers, name) })
	}
}

// computesByCatching reports whether that step may have anything to do.
func computesByCatching(c *catalog.Catalog) bool {
	return computesBy(c, func(_, text string) bool { return catchesErrors(text) })
}
