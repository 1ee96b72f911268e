package catalog

import (
	"fmt"
	"strings"
)

// StagingPrefix begins the name that a table has while a restore is filling it.
const StagingPrefix = "restoring_"

// StagingComment is the comment of such a table. It has the table's first id, and so tells whether the table has been emptied or rewritten since.
func (t *Table) StagingComment() string {
	return fmt.Sprintf("part of a table that `tidewater restore` is bringing back (%d)", t.ID)
}

// Staging reports whether a restore is filling the table, or was when it was interrupted.
func (t *Table) Staging() bool {
	return strings.HasPrefix(t.Name, StagingPrefix) && t.Comment == t.StagingComment()
}
