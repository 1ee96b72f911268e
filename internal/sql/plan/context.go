package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// textKind says what kind of text is being compiled, which decides how its names are bound and whose privileges count.
type textKind struct {
	naming  naming
	definer *definer
	// author is the session whose text is being qualified.
	author builtin.Env
	// inStoredExpr is set within a default, a check, an index or the like, but not within a view or a body.
	inStoredExpr bool
	// sameForAll is set within those whose value must not depend on who computes it: an index, a generated column or a row filter.
	sameForAll bool
	// oldEntryOf is set within the index entry of a row that is about to go. PostgreSQL never computes that, so the
	// user needs no EXECUTE if the table's owner, who chose the calls, has it.
	oldEntryOf *exec.Table
	// cascading is set for a foreign key's action, whose reactions join those of the statement that caused it.
	cascading bool
	// childsOwner is the role that such an action runs as.
	childsOwner string
}

// slotFacts are what a unit knows of its slots and values, beside their types.
type slotFacts struct {
	// used has the slots that some expression reads. Other columns are not decoded.
	used map[int]bool
	// records has the fields of the slots that hold a function's several results.
	records map[int][]Column
	// textSoFar has the parameters that only a row constructor has used. They take the types of its fields if it is cast.
	textSoFar []int
	// collations has the nodes that were last compiled to something with one.
	collations map[*pg.Node]collated
	// aliasesInRows has those of regclass and its kin that it has put into rows.
	aliasesInRows []types.Type
}

// usedOf returns those of the slots that some expression reads.
func (facts *slotFacts) usedOf(all slots) slots {
	return slices.DeleteFunc(slices.Clone(all), func(slot int) bool { return !facts.used[slot] })
}
