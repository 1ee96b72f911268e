package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A schema and a name identify a relation or a type, but not a function: an overload that is created
// later may fit a call better, or as well. So a stored call of a user's function has a tag with the
// function's OID, in the place of a database's name: "#16390".public.f(n::bigint). It can mean no other.
// A call without a schema means only what is built in.
//
// Clients are shown texts without their tags. The casts of the arguments are for them, so that a dump
// finds the same function.

const tagPrefix = "#"

func tag(oid uint32) string { return tagPrefix + strconv.FormatUint(uint64(oid), 10) }

func taggedName(def *catalog.Function, schema, name string) []*pg.Node {
	return nameNodes(tag(def.OID), schema, name)
}

// taggedOID returns 0 if a name is no tag.
func taggedOID(name string) uint32 {
	digits, tagged := strings.CutPrefix(name, tagPrefix)
	oid, err := strconv.ParseUint(digits, 10, 32)
	if !tagged || err != nil {
		return 0
	}
	return uint32(oid)
}

// calledIn returns the schema that a call names, or "", and the OID in its tag, or 0.
func (u *Unit) calledIn(n *pg.FuncCall) (schema string, oid uint32) {
	// A schema that is missing or denied raises an error, which a function's body keeps for as long as what it relies on stays.
	if named := qualifier(parse.Names(n.Funcname)); named != "" && !catalog.IsSystemSchema(named) {
		u.relyOnName(catalog.FunctionName(lastName(n.Funcname)), u.schema.Namespace(named))
	}
	if !u.naming.stored() || len(n.Funcname) != 3 {
		return u.schema.requireSchema(n.Funcname), 0
	}
	return u.schema.requireSchema(n.Funcname[1:]), taggedOID(parse.Names(n.Funcname)[0])
}

// Untagged returns a stored text as clients see it.
func Untagged(text string) string {
	return replaceTags(text, continuesCallOrAlias, func(uint32) string { return "" })
}

// WithoutCallTags returns a stored text whose calls are free to choose again.
func WithoutCallTags(text string) string {
	return replaceTags(text, continuesCall, func(uint32) string { return "" })
}

// Retagged returns a stored text for a copy of its database, whose objects have other OIDs.
func Retagged(text string, renumbered map[uint32]uint32) string {
	text = replaceTags(text, continuesCall, func(oid uint32) string { return `"` + tag(renumbered[oid]) + `".` })
	// An alias may name what all databases share.
	return replaceTags(text, continuesAlias, func(oid uint32) string { return `"` + tag(cmp.Or(renumbered[oid], oid)) + `".` })
}

// replaceTags replaces each tag of a kind, with the dot that follows it.
func replaceTags(text string, continues func(parse.Lexer) bool, replacement func(oid uint32) string) string {
	if !strings.Contains(text, `"`+tagPrefix) {
		return text
	}
	var out strings.Builder
	copied := 0
	for lexer := (parse.Lexer{Text: text}); ; {
		token := lexer.Next()
		if token.Kind == parse.End {
			return out.String() + text[copied:]
		}
		if oid := taggedOID(strings.Trim(token.Text, `"`)); token.Kind == parse.QuotedName && oid != 0 && continues(lexer) {
			out.WriteString(text[copied:token.Pos] + replacement(oid))
			copied = lexer.Next().Pos + 1
		}
	}
}

// continuesCall reports whether what comes next is .schema.name and a bracket.
func continuesCall(lexer parse.Lexer) bool {
	var next [5]parse.Token
	for i := range next {
		next[i] = lexer.Next()
	}
	return next[0].Is(".") && next[2].Is(".") && next[4].Is("(")
}

// continuesAlias reports whether what comes next is the name of regclass or one of its kin.
func continuesAlias(lexer parse.Lexer) bool {
	return lexer.Next().Is(".") && lexer.Next().Is(catalog.CatalogSchema) && lexer.Next().Is(".") && strings.HasPrefix(lexer.Next().Text, "reg")
}

func continuesCallOrAlias(lexer parse.Lexer) bool {
	return continuesCall(lexer) || continuesAlias(lexer)
}

// followCall binds a call to the routine that it has been found to mean. positions has the parameter of each of its arguments.
func (u *Unit) followCall(n *pg.FuncCall, r *Routine, positions []int, c *call) {
	if r.native != nil {
		u.refuseNewNative(r.native)
		if schema, _, _ := strings.Cut(r.Def.Name, "."); schema != catalog.CatalogSchema {
			u.QualifyName(&n.Funcname, schema)
		}
		return
	}
	if u.naming == qualifying {
		u.QualifyName(&n.Funcname, r.Def.Schema)
	}
	u.follow(r.Def.Object(), func(schema, name string) { n.Funcname = taggedName(r.Def, schema, name) })
	if oid := u.rowTypeOf(r); oid != 0 {
		u.uses(oid, exec.Span(0, len(r.Def.Results))...)
	}
	d := u.defining()
	for i := 0; d != nil && i < len(c.args); i++ {
		place, to := &n.Args[i], c.wantedAt(r.Def, positions[i])
		if named := n.Args[i].GetNamedArgExpr(); named != nil {
			place = &named.Arg
		}
		if arg := *place; !c.args[i].typ.Is(to) {
			d.edit(func() { *place = d.cast(arg, to) })
		}
	}
}

func (d *definer) cast(arg *pg.Node, to types.Type) *pg.Node {
	name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(scalarOf(to).Name())}, Typemod: -1}
	if o, found := d.next.DefinerOf(to); found {
		name.Names = nameNodes(o.In.Schema, o.Name)
	}
	if to.IsVector() {
		name.Names = []*pg.Node{pg.MakeStrNode(to.Name())}
	} else if to.IsArray() {
		name.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
	}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: arg, TypeName: name}}}
}

// parameters are the Variables of a body that is being defined.
type parameters struct{ def *catalog.Function }

func (p parameters) Lookup(name []string) (Variable, bool) {
	if len(name) == 2 && name[0] == p.def.Name {
		name = name[1:]
	}
	for i, arg := range p.def.Args {
		if slices.Equal(name, []string{arg.Name}) || slices.Equal(name, []string{"$" + strconv.Itoa(i+1)}) {
			return Variable{Slot: i, Type: arg.Type, Domain: arg.Domain}, true
		}
	}
	return Variable{}, false
}

func (parameters) Fields([]string) ([]string, []Variable) { return nil, nil }
func (parameters) Marker([]string) (Variable, bool)       { return Variable{}, false }
func (parameters) Conflict() string                       { return UseColumn }

// followParameter writes function.parameter as a number, since the function may be renamed.
func (u *Unit) followParameter(n *pg.Node, e *expr) *expr {
	if d := u.defining(); d != nil && e.kind == variable && len(n.GetColumnRef().Fields) > 1 {
		d.edit(func() { n.Node = pg.MakeParamRefNode(int32(e.slot+1), 0).Node })
	}
	return e
}
