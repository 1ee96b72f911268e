package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// Populate fills an empty materialized view, with its owner's privileges, and returns the number of rows.
func (s *Schema) Populate(run *exec.Run, def *catalog.Table) int64 {
	query := s.parseStored(Stored{Query: true}, def.Materialized.Query).GetSubLink().Subselect
	insert := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{Relation: RelationName([]string{def.Schema, def.Name}), SelectStmt: query}}}
	u := NewUnit(s)
	u.populating = true
	var fill exec.Step
	u.AsStored(func() { fill = u.Compile(&parse.Statement{Node: insert}).Bind(proceed) })
	defer s.ActAs(run, def.Owner)()
	f := run.Push(&u.Layout)
	defer run.Pop()
	fill(f)
	return f.Count
}

// useMaterialized refuses what a statement may not do to a materialized view.
func (u *Unit) useMaterialized(t *exec.Table, privilege string) {
	switch {
	case privilege != "SELECT" && !u.populating:
		fail.With("42809", "cannot change materialized view %q", t.Name)
	case t.Unpopulated: // which must not keep a view of it from being defined
		u.usersGuard.refusal = pgerr.New("55000", "materialized view %q has not been populated; use REFRESH MATERIALIZED VIEW", t.Name)
	}
}
