package plan

import (
	_ "embed"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Earlier releases stored texts without tags. This file works out what such a text meant when it was
// written, which need not be what it has come to mean.

// History is what is known of when a text was written.
type History struct {
	// Bare says that there was only one schema, so that a name without one may be of a user's function.
	Bare bool
	// Existed reports whether a function was there already, as far as can be told.
	Existed func(*catalog.Function) bool
	// View is set if the text is its query.
	View *catalog.View
}

// Recall returns a text of an earlier release as it is stored now, and what it names.
func (s *Schema) Recall(kind Stored, text string, h History) (string, []catalog.Dependency) {
	d := &definer{next: s.Catalog, history: &h}
	return s.redefine(kind, text, d), d.uses
}

// recallCall tags a call of a user's function, in a text that Recall was given.
func (u *Unit) recallCall(n *pg.FuncCall, s *scope) {
	d := u.defining()
	if d == nil || d.history == nil {
		return
	}
	schema, oid := u.calledIn(n)
	name, bare := lastName(n.Funcname), schema == ""
	if bare && d.history.Bare {
		schema = catalog.PublicSchema
	}
	all := u.schema.routinesIn(u.schema.Namespace(schema), name)
	if oid != 0 || catalog.IsSystemSchema(schema) || len(all) == 0 {
		return
	}
	trial := *s
	c, argNames := u.callOf(n, &trial)
	r, positions := d.history.choose(all, c, argNames)
	switch {
	case bare && (r == nil || prefersBuiltin(c, r, positions)), d.history.displaced(c, r):
		n.Funcname = []*pg.Node{pg.MakeStrNode(catalog.CatalogSchema), pg.MakeStrNode(name)}
	case r != nil:
		n.Funcname = taggedName(r.Def, schema, name)
	}
}

// recallAlias gives a literal of regclass or regtype the schema that an earlier release has left out. It was looked up by
// each session's search path, so its meaning is plain only if just one schema has the name.
func (u *Unit) recallAlias(literal *pg.String, t types.Type) {
	names, _ := parse.SplitNames(strings.TrimSuffix(literal.Sval, "[]"), '.')
	if u.defining().history == nil || len(names) != 1 {
		return
	}
	has := u.schema.hasRelation
	if _, notBuiltIn := types.Lookup(names[0], nil, false); t == types.Regtype && notBuiltIn != nil && !grammarNamesType(literal.Sval) {
		has = func(in catalog.Namespace, name string) bool { return u.schema.Catalog.Enum(in, name) != nil }
	} else if t != types.Regclass || has(u.schema.Namespace(catalog.CatalogSchema), names[0]) {
		return
	}
	var found []string
	for _, schema := range u.schema.Database.Schemas {
		if in := u.schema.Namespace(schema.Name); !in.Temporary() && has(in, names[0]) {
			found = append(found, schema.Name)
		}
	}
	if len(found) == 1 {
		literal.Sval = quotedList(found[0]) + "." + literal.Sval
	}
}

// grammarNamesType reports whether one word is a keyword, such as integer, that means a built-in type under any search path.
func grammarNamesType(word string) bool {
	cast, err := parse.Expr("NULL::" + word)
	fail.IfTransient(err)
	return len(cast.GetTypeCast().GetTypeName().GetNames()) > 1
}

// choose prefers the functions that are known to have existed. The call was not ambiguous then, so
// if it is now, the newest are left out until it is not.
func (h *History) choose(all []*Routine, c *call, argNames []string) (*Routine, []int) {
	existed := slices.DeleteFunc(slices.Clone(all), func(r *Routine) bool { return !h.Existed(r.Def) })
	for _, list := range [][]*Routine{existed, all} {
		for ; len(list) > 0; list = list[:len(list)-1] {
			if r, positions, err := (candidates{routines: list}).choose(c, argNames); err == nil {
				return r, positions
			}
		}
	}
	return nil, nil
}

// displaced reports whether a rename has written a later function into a view, in the place of a built-in one.
func (h *History) displaced(c *call, r *Routine) bool {
	if h.View == nil || r == nil || h.Existed(r.Def) {
		return false
	}
	_, err := builtin.Function(c.name, typesOf(c.args))
	return err == nil
}

// laterBuiltins names the built-in functions that releases with one schema did not have.
//
//go:embed later.txt
var laterBuiltins string

// prefersBuiltin is the rule of the releases with one schema: a user's function had to fit exactly to displace one of theirs.
func prefersBuiltin(c *call, r *Routine, positions []int) bool {
	exact := slices.EqualFunc(typesOf(c.args), positions, func(t types.Type, at int) bool { return t.Is(r.Def.Args[at].Type) })
	if exact || !builtin.Exists(c.name) || slices.Contains(strings.Fields(laterBuiltins), c.name) {
		return false
	}
	_, err := builtin.Function(c.name, typesOf(c.args))
	return err == nil
}

// cameLater reports whether a column cannot be one that the view which is being recalled has named.
func (u *Unit) cameLater(column *expr) bool {
	d := u.defining()
	if d == nil || d.history == nil || d.history.View == nil || column.origin.Table == 0 {
		return false
	}
	use := d.history.View.Use(column.origin.Table)
	return use != nil && !slices.Contains(use.Columns, column.origin.Ordinal)
}
