package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
)

// History says what the names in a stored text meant when an earlier release wrote it, which need not be what they have come to mean.
type History interface {
	// Callee returns the user's function that a call was written for, or says that it was a built-in one. With neither, the call stays as it is.
	Callee(Overloads) (r *Routine, builtIn bool)
	// BareSchema returns the schema of a user's function that is called without one, or "".
	BareSchema() string
	// AliasSchema returns the schema that a literal of regclass or regtype has left out, or "".
	AliasSchema(literal string, t types.Type) string
	// CameLater reports whether a table's column cannot be one that the text has named.
	CameLater(table uint32, ordinal int) bool
}

// Overloads is a call, with the users' functions of its name.
type Overloads struct {
	Name string
	// Bare says that the call names no schema.
	Bare bool
	Args []types.Type
	// Routines are in the order of their creation.
	Routines []*Routine
	// Choose returns the one of some routines that fits the call best, and where its arguments go. It returns nil if none does, or several.
	Choose func([]*Routine) (r *Routine, positions []int)
}

// Rebind returns a text of an earlier release as it is stored now, and what it names.
func (s *Schema) Rebind(kind Stored, text string, h History) (string, []catalog.Dependency) {
	d := &definer{next: s.Catalog, history: h}
	return s.redefine(kind, text, d), d.uses
}

// Unalias returns a text from before format 11 such that it selects the same fields of aliased rows in that format.
func (s *Schema) Unalias(kind Stored, text string) string {
	d := &definer{next: s.Catalog, unaliases: true}
	if edited := s.redefine(kind, text, d); d.unaliased {
		return edited
	}
	return text
}

// HasRelation reports whether a schema has a relation of that name, which may be a system view.
func (s *Schema) HasRelation(in catalog.Namespace, name string) bool { return s.hasRelation(in, name) }

// history returns nil unless the unit is that of a text which Rebind was given.
func (u *Unit) history() History {
	if d := u.defining(); d != nil {
		return d.history
	}
	return nil
}

// rebindCall tags a call with the function that it was written for.
func (u *Unit) rebindCall(n *pg.FuncCall, s *scope) {
	h := u.history()
	if h == nil {
		return
	}
	schema, oid := u.calledIn(n)
	name, bare := lastName(n.Funcname), schema == ""
	if bare {
		schema = h.BareSchema()
	}
	all := u.schema.routinesIn(u.schema.Namespace(schema), name)
	if oid != 0 || catalog.IsSystemSchema(schema) || len(all) == 0 {
		return
	}
	trial := *s
	c, argNames := u.callOf(n, &trial)
	choose := func(routines []*Routine) (*Routine, []int) {
		if r, positions, err := (candidates{routines: routines}).choose(c, argNames); err == nil {
			return r, positions
		}
		return nil, nil
	}
	switch r, builtIn := h.Callee(Overloads{c.name, bare, typesOf(c.args), all, choose}); {
	case builtIn:
		n.Funcname = []*pg.Node{pg.MakeStrNode(catalog.CatalogSchema), pg.MakeStrNode(name)}
	case r != nil:
		n.Funcname = taggedName(r.Def, schema, name)
	}
}

// rebindAlias gives a literal of regclass or regtype its schema.
func (u *Unit) rebindAlias(literal *pg.String, t types.Type) {
	if h := u.history(); h != nil {
		if schema := h.AliasSchema(literal.Sval, t); schema != "" {
			literal.Sval = quotedList(schema) + "." + literal.Sval
		}
	}
}

func (u *Unit) cameLater(column *expr) bool {
	h := u.history()
	return h != nil && column.origin.Table != 0 && h.CameLater(column.origin.Table, column.origin.Ordinal)
}
