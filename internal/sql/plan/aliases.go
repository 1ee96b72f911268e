package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A literal of regclass or its kin names an object. It is looked up when it is reached, by the search
// path of the moment, so a stored one has the object's schema, and follows it.

// An index must never change its meaning, so there such a literal is looked up once, and the type of its cast has a tag
// with the OID: 'public.log'::"#16390".pg_catalog.regclass. The name goes on following its object, for those who read it.

// BindAliases returns the text of an index with those tags.
func (s *Schema) BindAliases(run *exec.Run, t *catalog.Table, text string) string {
	if !strings.Contains(text, "reg") {
		return text
	}
	d := &definer{next: s.Catalog, interrupt: run.Interrupt, run: run}
	tree := s.collect(inUTC{}, requalifying, s.parse(text), d, compilerOver(t, types.Type{}))
	if bound := d.text(tree); HasBoundAlias(bound) {
		return bound
	}
	return text
}

// HasBoundAlias reports whether a stored text has such a tag.
func HasBoundAlias(text string) bool { return Untagged(text) != WithoutCallTags(text) }

// aliasTag returns the OID in the tag of a type's name, or 0.
func (u *Unit) aliasTag(name *pg.TypeName) uint32 {
	if !u.naming.stored() || len(name.Names) != 3 {
		return 0
	}
	return taggedOID(name.Names[0].GetString_().GetSval())
}

// boundAlias compiles the cast of a literal whose OID is settled, or is to be. It returns nil for any other cast.
func (u *Unit) boundAlias(c *pg.TypeCast, to types.Type) *expr {
	written := c.Arg.GetAConst().GetSval()
	if written == nil || !to.IsAlias() || to == types.Regrole || isNumbered(written.Sval) { // PostgreSQL allows no role.
		return nil
	}
	oid := u.aliasTag(c.TypeName)
	switch d := u.defining(); {
	case oid != 0:
		u.followAlias(written, to)
	case d != nil && d.run != nil:
		find := u.coerce(literal(c.Arg.GetAConst()), to, builtin.Explicit, "").eval
		oid = uint32(find(d.run.Push(&u.Layout)).Int())
		if d.run.Pop(); !d.follows(oid) {
			return nil
		}
		d.edit(func() { c.TypeName.Names = nameNodes(tag(oid), catalog.CatalogSchema, to.Name()) })
	case u.namesIndex && to == types.Regclass:
		name := ParseRelationName(written.Sval)
		in, _ := u.Locate(name)
		o, _ := u.schema.Catalog.Relation(in, name.Relname)
		oid = o.OID
	case u.namesIndex && (to == types.Regproc || to == types.Regprocedure) && !u.schema.mayGoBack():
		if def, _ := u.functionWritten(written); def != nil {
			oid = def.OID
		}
	}
	if oid == 0 {
		return nil
	}
	return constantExpr(types.NewInt(int64(oid)), to)
}

// follows reports whether the name of an object that the text has just named will stay true, as a dump needs.
func (d *definer) follows(oid uint32) bool {
	if o, found := d.present.DefinerOf(types.Type{OID: oid}); found {
		oid = o.OID
	}
	for o := range d.present.Objects() {
		if o.OID == oid && slices.ContainsFunc(d.uses, func(use catalog.Dependency) bool { return use.OID == oid }) {
			return true
		}
	}
	return oid < types.FirstUserOID
}

// followAlias is given each literal that is read as one of those types.
func (u *Unit) followAlias(literal *pg.String, t types.Type) {
	d := u.defining()
	if d == nil || literal == nil || isNumbered(literal.Sval) {
		return
	}
	u.rebindAlias(literal, t)
	switch t {
	case types.Regclass:
		u.followRegclass(literal, u.naming == qualifying)
	case types.Regtype:
		if e, isArray := u.enumWritten(literal.Sval); e != nil {
			u.follow(e.Object(), func(schema, name string) {
				if literal.Sval = FullName(catalog.Namespace{Schema: schema}, name); isArray {
					literal.Sval += "[]"
				}
			})
		}
	case types.Regproc, types.Regprocedure:
		u.followRegproc(literal)
	case types.Regnamespace:
		u.followRegnamespace(literal)
	}
}

// isNumbered reports whether a literal gives an OID in the place of a name.
func isNumbered(literal string) bool {
	_, err := types.ParseText(types.OID, literal, nil)
	return err == nil || literal == "-"
}

// qualifyRegclass qualifies an argument that names a relation, as in nextval('ids'), unless it is cast to text first.
// That is how one asks for a name to be looked up at each call.
func (u *Unit) qualifyRegclass(n *pg.Node) {
	if literal := beneathCasts(n, "regclass").GetAConst().GetSval(); u.naming.writes() && literal != nil && !isNumbered(literal.Sval) {
		u.followRegclass(literal, false)
	}
}

// beneathCasts returns an expression without its outer casts to a type.
func beneathCasts(n *pg.Node, typeName string) *pg.Node {
	for n.GetTypeCast() != nil && lastName(n.GetTypeCast().TypeName.Names) == typeName {
		n = n.GetTypeCast().Arg
	}
	return n
}

func (u *Unit) followRegclass(literal *pg.String, mustExist bool) {
	name := ParseRelationName(literal.Sval)
	in, found := u.Locate(name)
	if !found && mustExist {
		fail.With("42P01", "relation %q does not exist", literal.Sval)
	} else if !found {
		return
	}
	literal.Sval = FullName(in, name.Relname)
	if o, ok := u.schema.Catalog.Relation(in, name.Relname); ok {
		u.follow(o, func(schema, name string) { literal.Sval = FullName(catalog.Namespace{Schema: schema}, name) })
	}
}

// enumWritten returns the enum that a type's name in a literal means, or nil.
func (u *Unit) enumWritten(text string) (e *catalog.Enum, isArray bool) {
	text, isArray = strings.CutSuffix(strings.TrimSpace(text), "[]")
	names, ok := parse.SplitNames(text, '.')
	if !ok || len(names) == 0 || len(names) == 1 && GrammarNamesType(text) {
		return nil, isArray
	}
	return u.enumNamed(names), isArray
}

func (u *Unit) followRegnamespace(literal *pg.String) {
	names, _ := parse.SplitNames(literal.Sval, '.')
	if len(names) != 1 || catalog.IsSystemSchema(names[0]) {
		return
	}
	d, database := u.defining(), u.schema.Database
	schema := database.Schema(names[0])
	if schema == nil && u.naming == qualifying {
		fail.With("3F000", "schema %q does not exist", names[0])
	} else if schema == nil {
		return
	}
	if now, ok := d.next.Find(database.SchemaObject(schema)); ok {
		d.edit(func() { literal.Sval = quotedList(now.Name) })
	}
}

// functionWritten returns no function unless a literal names just one of the users'.
func (u *Unit) functionWritten(literal *pg.String) (def *catalog.Function, object *pg.ObjectWithArgs) {
	var found []*Routine
	fail.IfTransient(fail.Try(func() {
		object = fail.Must(parse.One("DROP ROUTINE " + literal.Sval)).Node.GetDropStmt().GetObjects()[0].GetObjectWithArgs()
		var args []types.Type
		for _, arg := range object.Objargs {
			args = append(args, new(u.DeclaredType(arg.GetTypeName())).Declared().Base())
		}
		found = slices.DeleteFunc(u.candidatesOf(&pg.FuncCall{Funcname: object.Objname}).routines, func(r *Routine) bool {
			return r.native != nil || !object.ArgsUnspecified && !slices.Equal(r.Def.DeclaredArgs(), args)
		})
	}))
	if len(found) == 0 || len(found) > 1 && found[1].Def.Namespace == found[0].Def.Namespace {
		return nil, object
	}
	return found[0].Def, object
}

func (u *Unit) followRegproc(literal *pg.String) {
	def, object := u.functionWritten(literal)
	if def == nil {
		return
	}
	d := u.defining()
	u.follow(def.Object(), func(schema, name string) {
		var args []string
		for _, t := range def.DeclaredArgs() {
			args = append(args, strings.TrimPrefix(fail.Must(parse.Deparse(d.cast(pg.MakeAConstIntNode(0, 0), t))), "0::"))
		}
		if literal.Sval = FullName(catalog.Namespace{Schema: schema}, name); !object.ArgsUnspecified {
			literal.Sval += "(" + strings.Join(args, ",") + ")"
		}
	})
}

// GrammarNamesType reports whether one word is a keyword, such as integer, that means a built-in type under any search path.
func GrammarNamesType(word string) bool {
	cast, err := parse.Expr("NULL::" + word)
	fail.IfTransient(err)
	return len(cast.GetTypeCast().GetTypeName().GetNames()) > 1
}
