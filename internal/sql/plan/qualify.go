package plan

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// The catalog keeps expressions as text, and they must mean the same to every statement, whatever its
// search_path and whatever is created later: an index whose function could be displaced would be
// corrupt, and would run a stranger's code. So the names of users' objects are stored with their schemas.

// naming says how a Unit takes the names that it meets.
type naming uint8

const (
	// byPath is for what a client or a function's body says.
	byPath naming = iota
	// qualifying is byPath, and writes the schema that it finds into the tree.
	qualifying
	// asStored is for text from the catalog, whose author's right to use its schemas has been checked.
	asStored
)

// Qualify returns a copy of a tree in which each name that compile looks up has its schema, and
// each literal of a time has the zone that env gives it.
func (s *Schema) Qualify(env builtin.Env, n *pg.Node, compile func(u *Unit, n *pg.Node)) *pg.Node {
	u, n := NewUnit(s), proto.CloneOf(n)
	u.naming, u.author = qualifying, env
	compile(u, n)
	return n
}

// QualifyExpr is Qualify for an expression over a row of t, or for a default if t is nil. to is the type that
// its value is assigned to, if it is.
func (s *Schema) QualifyExpr(env builtin.Env, t *catalog.Table, n *pg.Node, to types.Type) *pg.Node {
	return s.Qualify(env, n, func(u *Unit, n *pg.Node) {
		in := &scope{clause: defaultClause, noSubqueries: true}
		if t != nil {
			in.clause, in.names = "a table's definition", namesOf(t.Name, nil, columnsOf(exec.NewTable(t)), u.NewSlots(len(t.Columns)))
		}
		if e := u.expr(n, in); e.typ == types.Unknown && to.OID != 0 {
			u.coerce(e, to, builtin.Assignment, "the column")
		}
	})
}

// AsStored runs compile on what Qualify has returned, or on its text.
func (u *Unit) AsStored(compile func()) {
	defer func(before naming) { u.naming = before }(u.naming)
	u.naming = asStored
	compile()
}

// Path is Schema.Path for the text that is being compiled.
func (u *Unit) Path(qualifier string) []catalog.Namespace {
	switch {
	case u.naming == byPath, u.naming == qualifying:
		return u.schema.Path(qualifier)
	case qualifier != "":
		return []catalog.Namespace{u.schema.Namespace(qualifier)}
	}
	// What was stored before there were schemas has the names of public bare.
	return []catalog.Namespace{u.schema.Namespace(catalog.CatalogSchema), u.schema.Namespace(catalog.PublicSchema)}
}

// QualifyName gives a dotted name the schema in which it has been found, if the unit is Qualify's.
func (u *Unit) QualifyName(name *[]*pg.Node, schema string) {
	if u.naming == qualifying {
		*name = []*pg.Node{pg.MakeStrNode(schema), pg.MakeStrNode(lastName(*name))}
	}
}

// qualifyRegclass qualifies a literal that names a relation, as in nextval('ids').
func (u *Unit) qualifyRegclass(n *pg.Node) {
	for n.GetTypeCast() != nil {
		n = n.GetTypeCast().Arg
	}
	literal := n.GetAConst().GetSval()
	if u.naming != qualifying || literal == nil {
		return
	}
	name := ParseRelationName(literal.Sval)
	if in, found := u.Locate(name); found {
		literal.Sval = FullName(in, name.Relname)
		if o, ok := u.schema.Catalog.Relation(in, name.Relname); ok {
			u.follow(o, func(schema, name string) { literal.Sval = FullName(catalog.Namespace{Schema: schema}, name) })
		}
	}
}

// settle reads a literal whose meaning depends on the session, as a time's does on its zone, if it is
// stored or about to be. It returns nil otherwise.
func (u *Unit) settle(e *expr, to types.Type, conversion builtin.Conversion) *expr {
	switch {
	case u.naming == asStored:
		return constantExpr(fail.Must(conversion.Convert(inUTC{}, e.value)), to)
	case u.naming == qualifying && e.written != nil:
		v := fail.Must(conversion.Convert(u.author, e.value))
		e.written.Sval = types.Format(to, v, nil)
		return constantExpr(v, to)
	}
	return nil
}

// inUTC is enough of an Env to read a literal.
type inUTC struct{ builtin.Env }

func (inUTC) Zone() *time.Location { return nil }

// ParseRelationName reads a relation's name that is given as a value.
func ParseRelationName(text string) *pg.RangeVar {
	parts, ok := parse.SplitNames(text, '.')
	if !ok || len(parts) == 0 {
		fail.With("42602", "invalid name syntax")
	}
	return RelationName(parts)
}
