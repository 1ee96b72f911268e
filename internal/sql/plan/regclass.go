package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// The functions of pg_catalog that convert between a regclass and its name. These casts need the
// catalog, so package builtin cannot have them.
const (
	RegclassIn  = "regclassin"
	RegclassOut = "regclassout"
)

// regclassCast returns nil unless it is given one of those casts.
func (u *Unit) regclassCast(e *expr, to types.Type, context builtin.Context) *expr {
	name := RegclassIn
	switch {
	case e.typ == types.Regclass && to.Kind() == types.KindText && context != builtin.Implicit:
		name = RegclassOut
	case to != types.Regclass || e.typ.Kind() != types.KindText:
		return nil
	}
	found := u.schema.routinesIn(u.schema.Namespace(catalog.CatalogSchema), name)
	if len(found) == 0 {
		return nil
	}
	return u.coerce(u.callValue(&call{name: name, routine: found[0], args: []*expr{e}}), to, context, "the name")
}

// NameRelations turns a result's columns of type regclass into text, since a client is shown their names.
func (s *Statement) NameRelations() {
	if !slices.ContainsFunc(s.Columns, func(c Column) bool { return c.Type == types.Regclass }) {
		return
	}
	s.Columns = slices.Clone(s.Columns)
	values := make([]exec.Expr, len(s.Columns))
	for i, c := range s.Columns {
		if c.Type == types.Regclass {
			s.Columns[i].Type = types.Text
		}
		values[i] = s.unit.Convert(s.First+i, c.Type, s.Columns[i].Type, builtin.Explicit)
	}
	s.First = s.unit.NewSlots(len(values))
	s.rel.source = exec.Project(s.rel.source, s.First, values)
}
