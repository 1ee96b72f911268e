package ddl

import (
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
)

// Earlier releases gave other answers for some regular expressions, so their indexes of those cannot be trusted. A
// pattern may stand in a function's body or be passed to one, so all the texts that an index reaches are searched together.

var (
	// Whether a pattern matches has changed only for these classes and escapes.
	matchesPattern = regexp.MustCompile(`(?i)~|regexp_like|similar`)
	changedClass   = regexp.MustCompile(`\\[wWsSx]|\[:`)
	// What it matches has changed also if it can be empty, or has alternatives or repeated groups.
	locatesPattern = regexp.MustCompile(`(?is)regexp_(replace|match|split)|substring"?\s*\((\([^()]*\)|[^,])*?(,|from)\s*e?'`)
	changedChoice  = regexp.MustCompile(`[*?{|]|\)\+`)
)

// markStaleIndexes marks those indexes of an earlier release whose entries may not be what this one computes.
func markStaleIndexes(c *catalog.Catalog) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			text := index.Where
			for _, column := range index.Columns {
				text += " " + column.Expr
			}
			index.Stale = strings.TrimSpace(text) != "" && hasChangedPattern(withBodies(c, t.Database, text))
		}
	}
}

func hasChangedPattern(text string) bool {
	if locatesPattern.MatchString(text) {
		return changedClass.MatchString(text) || changedChoice.MatchString(text)
	}
	return matchesPattern.MatchString(text) && changedClass.MatchString(text)
}

// withBodies adds to a text those of all the functions that it may call.
func withBodies(c *catalog.Catalog, database uint32, text string) string {
	left := slices.Clone(c.Functions)
	for count := len(left) + 1; len(left) < count; {
		count = len(left)
		left = slices.DeleteFunc(left, func(f *catalog.Function) bool {
			// A body has names in any case.
			if f.Database != database || !mayMention(strings.ToLower(text), strings.ToLower(f.Name)) {
				return false
			}
			text += " " + f.Body
			for _, arg := range f.Args {
				text += " " + arg.Default
			}
			return true
		})
	}
	return text
}
