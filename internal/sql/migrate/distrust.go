package migrate

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
)

// Index entries, generated values and the verdicts of checks outlast the release that computed them, and any format may change what
// an expression gives. So whenever a catalog's format rises, none of them is trusted until it has been compared with the rows:
// see engine/audit.go.
//
// Lists of what has changed, and of what has not, both lost. They were never complete, and what they missed gave wrong answers.

// distrust marks all that has been computed. A partitioned table's index has no entries, and a build is left to its spoiling.
func distrust(c *catalog.Catalog) {
	for _, t := range c.Tables {
		for i := range t.Columns {
			t.Columns[i].Stale = t.Columns[i].Generated != ""
		}
		for i := range t.Checks {
			t.Checks[i].Doubted = true
		}
		for _, index := range t.Indexes {
			index.Stale = index.IsComputed() && index.Exists() && t.Partitioning == nil
		}
	}
}

// OutdatedBuilds returns the ids of the progress of those builds that have computed something, and so must start again in a new format.
func OutdatedBuilds(c *catalog.Catalog) (progress []keys.Table) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			if !index.Exists() && index.IsComputed() {
				progress = append(progress, index.Progress)
			}
		}
		if next := t.Successor; next != nil && slices.ContainsFunc(computedTexts(next), func(text *string) bool { return *text != "" }) {
			progress = append(progress, next.Progress)
		}
	}
	return progress
}
