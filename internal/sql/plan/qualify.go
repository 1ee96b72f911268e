package plan

import (
	"cmp"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// The catalog keeps expressions as text, and they must mean the same to every statement, whatever its
// search_path and whatever is created later: an index whose function could be displaced would be
// corrupt, and would run a stranger's code. So the names of users' objects are stored with their schemas,
// and calls of their functions with a tag as well: see bind.go.

// naming says how a Unit takes the names that it meets.
type naming uint8

const (
	// byPath is for what a client or a function's body says.
	byPath naming = iota
	// qualifying is byPath, and writes the schema that it finds into the tree.
	qualifying
	// asStored is for text from the catalog, whose author's right to use its schemas has been checked.
	asStored
	// requalifying is asStored, and writes into the tree as qualifying does.
	requalifying
)

func (n naming) stored() bool { return n == asStored || n == requalifying }
func (n naming) writes() bool { return n == qualifying || n == requalifying }

// Qualify returns a copy of a tree in which each name that compile looks up has its schema, and
// each literal of a time has the zone that env gives it.
func (s *Schema) Qualify(env builtin.Env, n *pg.Node, interrupt Interrupt, compile func(u *Unit, n *pg.Node)) *pg.Node {
	u, n := NewUnit(s), proto.CloneOf(n)
	u.naming, u.author = qualifying, env
	u.Interruptibly(interrupt, func() { compile(u, n) })
	return n
}

// AsStored runs compile on what Qualify has returned, or on its text.
func (u *Unit) AsStored(compile func()) {
	defer func(before naming) { u.naming = before }(u.naming)
	u.naming = asStored
	compile()
}

// Path is Schema.Path for the text that is being compiled.
func (u *Unit) Path(qualifier string) []catalog.Namespace {
	if !u.naming.stored() {
		return u.schema.Path(qualifier)
	}
	return []catalog.Namespace{u.schema.Namespace(cmp.Or(qualifier, catalog.CatalogSchema))}
}

// QualifyName gives a dotted name the schema in which it has been found, if the unit is Qualify's.
func (u *Unit) QualifyName(name *[]*pg.Node, schema string) {
	if u.naming.writes() {
		*name = []*pg.Node{pg.MakeStrNode(schema), pg.MakeStrNode(lastName(*name))}
	}
}

// forgetDatabase takes the database out of a built-in object's dotted name, since it may be renamed or copied.
func (u *Unit) forgetDatabase(name *[]*pg.Node) {
	if len(*name) == 3 {
		u.QualifyName(name, qualifier(parse.Names(*name)))
	}
}

// settle reads a literal whose meaning depends on the session, as a time's does on its zone, if it is
// stored or about to be. It returns nil otherwise.
func (u *Unit) settle(e *expr, to types.Type, conversion builtin.Conversion) *expr {
	switch {
	case u.naming.stored():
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
