package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A literal of regclass or its kin names an object. It is looked up when it is reached, by the search
// path of the moment, so a stored one has the object's schema, and follows it.

// followAlias is given each literal that is read as one of those types.
func (u *Unit) followAlias(literal *pg.String, t types.Type) {
	d := u.defining()
	if d == nil || literal == nil || isNumbered(literal.Sval) {
		return
	}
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
	if names, ok := parse.SplitNames(text, '.'); ok && len(names) > 0 {
		e = u.enumNamed(names)
	}
	return e, isArray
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

// followRegproc leaves a literal as it is unless that names just one of the users' functions.
func (u *Unit) followRegproc(literal *pg.String) {
	var found []*Routine
	var object *pg.ObjectWithArgs
	fail.IfTransient(fail.Try(func() {
		object = fail.Must(parse.One("DROP ROUTINE " + literal.Sval)).Node.GetDropStmt().GetObjects()[0].GetObjectWithArgs()
		var args []types.Type
		for _, arg := range object.Objargs {
			args = append(args, u.TypeOf(arg.GetTypeName()).Base())
		}
		found = slices.DeleteFunc(u.candidatesOf(&pg.FuncCall{Funcname: object.Objname}).routines, func(r *Routine) bool {
			return r.native != nil || !object.ArgsUnspecified && !slices.Equal(r.Def.ArgTypes(), args)
		})
	}))
	if len(found) == 0 || len(found) > 1 && found[1].Def.Namespace == found[0].Def.Namespace {
		return
	}
	d, def := u.defining(), found[0].Def
	u.follow(def.Object(), func(schema, name string) {
		var args []string
		for _, t := range def.ArgTypes() {
			args = append(args, strings.TrimPrefix(fail.Must(parse.Deparse(d.cast(pg.MakeAConstIntNode(0, 0), t))), "0::"))
		}
		if literal.Sval = FullName(catalog.Namespace{Schema: schema}, name); !object.ArgsUnspecified {
			literal.Sval += "(" + strings.Join(args, ",") + ")"
		}
	})
}
