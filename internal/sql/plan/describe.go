package plan

import (
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Style says how Describe writes.
type Style struct {
	// Pretty leaves out the brackets that precedence makes needless.
	Pretty       bool
	Zone         *time.Location
	ISOIntervals bool
}

// Describe returns a stored expression as PostgreSQL's catalog shows it: with the type of each literal,
// the casts that operands get, and every operation in brackets. Tools match that form with patterns.
// t is nil for a default, and to is the type that the value is assigned to, if it is.
func (s *Schema) Describe(t *catalog.Table, text string, to types.Type, style Style) string {
	return orAsStored(text, func() string { return s.describe(t, text, to, style) })
}

// orAsStored shows a text that cannot be compiled as it is, so that it does not make the catalogs fail for all.
func orAsStored(text string, describe func() string) string {
	fail.IfTransient(fail.Try(func() { text = describe() }))
	return Untagged(text)
}

func (s *Schema) describe(t *catalog.Table, text string, to types.Type, style Style) (shown string) {
	u := NewUnit(s)
	var table *exec.Table
	row := 0
	if t != nil {
		table = exec.NewTable(t)
		row = u.NewSlots(table.Width())
	}
	u.stored(table, row, "a definition", func(in *scope) {
		d := describer{u, in, style}
		if n := s.parse(text); d.typeOf(n) == types.Unknown && to.OID != 0 {
			shown = d.as(n, LiteralType(to)).text
		} else {
			shown = d.node(n).text
		}
	})
	return shown
}

// LiteralType returns the type as which a bare literal is read when it is assigned to t.
func LiteralType(t types.Type) types.Type {
	if t.Is(types.Interval) {
		return t // whose modifier says what a bare number means
	}
	return t.Base()
}

// DescribeWhen is Describe for the condition of a trigger.
func (s *Schema) DescribeWhen(def *catalog.Table, text string, style Style) string {
	return orAsStored(text, func() string { return s.describeWhen(def, text, style) })
}

func (s *Schema) describeWhen(def *catalog.Table, text string, style Style) (shown string) {
	u, t := NewUnit(s), exec.NewTable(def)
	u.stored(nil, 0, "a definition", func(in *scope) {
		in.names = tableNames(t, "old", u.NewSlots(t.Width())).and(tableNames(t, "new", u.NewSlots(t.Width())))
		shown = describer{u, in, style}.node(s.parse(text)).text
	})
	return shown
}

type describer struct {
	u     *Unit
	scope *scope
	Style
}

// rank says how tightly a phrase holds together.
type rank uint8

const (
	rankOr rank = iota
	rankAnd
	rankNot
	rankOperator
	rankSum
	rankProduct
	rankAtom
)

// phrase is the text of an expression. Unless the style is Pretty, all are atoms.
type phrase struct {
	text string
	rank rank
}

func atom(parts ...string) phrase { return phrase{strings.Join(parts, ""), rankAtom} }

func (d describer) operation(r rank, parts ...string) phrase {
	if d.Pretty {
		return phrase{strings.Join(parts, ""), r}
	}
	return atom("(", strings.Join(parts, ""), ")")
}

// within returns the text of a phrase where it must be of at least that rank.
func (p phrase) within(least rank) string {
	if p.rank < least {
		return "(" + p.text + ")"
	}
	return p.text
}

func (d describer) typeOf(n *pg.Node) types.Type { return d.u.expr(n, d.scope).typ }

// TypeName returns a type as a cast names it.
func (s *Schema) TypeName(t types.Type) string {
	if t.Mod == 0 && (t == types.BPChar || t.IsArray() && t.Elem() == types.BPChar) {
		return strings.Replace(t.String(), "character", "bpchar", 1) // which without a length would mean one character
	}
	if t.Mod == 0 && scalarOf(t) == types.Bit {
		return strings.Replace(t.String(), "bit", `"bit"`, 1) // likewise
	}
	text, _ := s.TypeText(t)
	return text
}

// TypeText is format_type. It reports false if there is no such type.
func (s *Schema) TypeText(t types.Type) (string, bool) {
	if !t.IsUsers() {
		_, known := types.ByOID(t.OID)
		return t.String(), known
	}
	o, found := s.Catalog.DefinerOf(t)
	if !found || o.In.Database != s.at.Database {
		return "", false
	}
	text := FullName(*o.In, o.Name)
	if def := s.Catalog.EnumOf(t); def == nil {
		text = s.RelationText(*o.In, o.Name)
	} else if s.SeesEnum(def) {
		text = builtin.QuoteIdentifier(def.Name)
	}
	if t.IsArray() {
		text += "[]"
	}
	return text, true
}

// SeesEnum reports whether an enum's bare name leads to it.
func (s *Schema) SeesEnum(def *catalog.Enum) bool {
	return NewUnit(s).enumNamed([]string{def.Name}) == def
}

// as describes a node whose value is used as another type.
func (d describer) as(n *pg.Node, to types.Type) phrase {
	switch from := d.typeOf(n); {
	case from == types.Unknown && n.GetAConst() != nil:
		return d.literal(literal(n.GetAConst()).value, to)
	case from == to || from.Is(to) && to.Mod == 0:
		return d.node(n)
	}
	return d.cast(d.node(n), to)
}

func (d describer) cast(p phrase, to types.Type) phrase {
	if !d.Pretty {
		p.rank = rankOr
	}
	return atom(p.within(rankAtom), "::", d.u.schema.TypeName(to))
}

func (d describer) list(nodes []*pg.Node, typeAt func(i int) types.Type) string {
	texts := make([]string, len(nodes))
	for i, n := range nodes {
		texts[i] = d.as(n, typeAt(i)).text
	}
	return strings.Join(texts, ", ")
}

func (d describer) listAs(nodes []*pg.Node, t types.Type) string {
	return d.list(nodes, func(int) types.Type { return t })
}

// literal describes a quoted literal, or NULL, that has been given a type.
func (d describer) literal(v types.Value, t types.Type) phrase {
	switch {
	case v.IsNull():
		return atom("NULL::", d.u.schema.TypeName(t))
	case t == types.Regclass && !isNumbered(v.Text()):
		name := ParseRelationName(v.Text())
		in, _ := d.u.Locate(name)
		return d.constant(d.u.schema.RelationText(in, name.Relname), t)
	case t.Kind() == types.KindText && t != types.QChar && !t.IsBits(), scalarOf(t).IsAlias(), scalarOf(t).IsComposite():
		return d.constant(v.Text(), t)
	}
	value := fail.Must(types.ParseText(LiteralType(t), v.Text(), nil))
	if d.ISOIntervals {
		value = types.InISO8601(value)
	}
	return d.constant(types.Format(t, value, d.Zone), t)
}

// constant leaves out the type where the bare text would be read as of that type.
func (d describer) constant(text string, t types.Type) phrase {
	unsigned := text != "" && '0' <= text[0] && text[0] <= '9'
	switch {
	case t == types.Bool:
		return atom(map[string]string{"t": "true", "f": "false"}[text])
	case unsigned && t == types.Int4, unsigned && t == types.Numeric && strings.Contains(text, "."):
		return atom(text)
	}
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if t == types.Unknown {
		return atom(quoted)
	}
	return atom(quoted, "::", d.u.schema.TypeName(t))
}

func (d describer) node(node *pg.Node) phrase {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		if e := literal(n.AConst); !e.value.IsNull() {
			return d.constant(types.Format(e.typ, e.value, nil), e.typ)
		}
		return atom("NULL")
	case *pg.Node_ColumnRef:
		if len(d.scope.relations) > 1 || isStar(n.ColumnRef) {
			return atom(fail.Must(parse.Deparse(node)))
		}
		if d.scope.clause == domainClause {
			return atom("VALUE")
		}
		return atom(builtin.QuoteIdentifier(lastName(n.ColumnRef.Fields)))
	case *pg.Node_TypeCast:
		return d.typeCast(n.TypeCast)
	case *pg.Node_AExpr:
		if p, ok := d.operator(node, n.AExpr); ok {
			return p
		}
	case *pg.Node_BoolExpr:
		return d.boolean(n.BoolExpr)
	case *pg.Node_NullTest:
		return d.test(n.NullTest.Arg, n.NullTest.Nulltesttype.String())
	case *pg.Node_BooleanTest:
		return d.test(n.BooleanTest.Arg, n.BooleanTest.Booltesttype.String())
	case *pg.Node_FuncCall:
		return d.call(n.FuncCall)
	case *pg.Node_CoalesceExpr:
		return atom("COALESCE(", d.listAs(n.CoalesceExpr.Args, d.typeOf(node).Base()), ")")
	case *pg.Node_MinMaxExpr:
		return atom(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"), "(", d.listAs(n.MinMaxExpr.Args, d.typeOf(node).Base()), ")")
	case *pg.Node_AArrayExpr:
		return atom("ARRAY[", d.listAs(n.AArrayExpr.Elements, d.typeOf(node).Elem()), "]")
	case *pg.Node_CaseExpr:
		return d.caseExpr(n.CaseExpr, d.typeOf(node).Base())
	case *pg.Node_SqlvalueFunction:
		return atom(strings.ToUpper(fail.Must(parse.Deparse(node))))
	}
	return d.operation(rankOr, fail.Must(parse.Deparse(node)))
}

func (d describer) typeCast(n *pg.TypeCast) phrase {
	declared := d.u.DeclaredType(n.TypeName)
	to := declared.Type
	if declared.Domain != 0 {
		return d.cast(d.as(n.Arg, to.Base()), declared.Declared())
	}
	list := n.Arg.GetAArrayExpr()
	switch inner := n.Arg.GetTypeCast(); {
	case d.u.castsThroughBits(inner):
		return d.cast(atom("(", d.as(inner.Arg, types.Text).text, ")::", bitsOf(inner).String()), to)
	case list == nil || !to.IsArray():
		return d.as(n.Arg, to)
	case len(list.Elements) == 0:
		return atom("ARRAY[]::", d.u.schema.TypeName(to))
	}
	return atom("ARRAY[", d.listAs(list.Elements, to.Elem()), "]")
}

func (d describer) test(arg *pg.Node, words string) phrase {
	return d.operation(rankOperator, d.node(arg).within(rankAtom), " ", strings.ReplaceAll(words, "_", " "))
}

func (d describer) boolean(n *pg.BoolExpr) phrase {
	var args []phrase
	for _, arg := range n.Args {
		args = append(args, d.as(arg, types.Bool))
	}
	switch n.Boolop {
	case pg.BoolExprType_NOT_EXPR:
		return d.operation(rankNot, "NOT ", args[0].within(rankNot))
	case pg.BoolExprType_AND_EXPR:
		return d.junction(rankAnd, args...)
	}
	return d.junction(rankOr, args...)
}

func (d describer) junction(r rank, args ...phrase) phrase {
	texts := make([]string, len(args))
	for i, arg := range args {
		texts[i] = arg.within(r)
	}
	return d.operation(r, strings.Join(texts, map[rank]string{rankAnd: " AND ", rankOr: " OR "}[r]))
}

func (d describer) caseExpr(n *pg.CaseExpr, result types.Type) phrase {
	text, subject := "\nCASE", types.Bool
	if n.Arg != nil {
		subject = d.u.known(d.u.expr(n.Arg, d.scope)).typ
		text += " " + d.as(n.Arg, subject).text
	}
	for _, arm := range n.Args {
		when := arm.GetCaseWhen()
		compared := d.u.resolveOperator("=", subject, d.typeOf(when.Expr), -1).Args[1]
		text += "\n    WHEN " + d.as(when.Expr, compared).text + " THEN " + d.as(when.Result, result).text
	}
	otherwise := d.literal(types.Null, result)
	if n.Defresult != nil {
		otherwise = d.as(n.Defresult, result)
	}
	return atom(text, "\n    ELSE ", otherwise.text, "\nEND")
}

// operator reports false for the rare kinds that it leaves as they were written.
func (d describer) operator(node *pg.Node, n *pg.A_Expr) (phrase, bool) {
	if n.Lexpr.GetRowExpr() != nil {
		return phrase{}, false
	}
	op, items := lastName(n.Name), n.Rexpr.GetList().GetItems()
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE, pg.A_Expr_Kind_AEXPR_SIMILAR:
		if n.Lexpr == nil {
			return d.operation(rankOperator, op, " ", d.as(n.Rexpr, d.typeOf(node)).within(rankAtom)), true
		}
		return d.binary(op, n.Lexpr, n.Rexpr), true
	case pg.A_Expr_Kind_AEXPR_BETWEEN:
		return d.junction(rankAnd, d.binary(">=", n.Lexpr, items[0]), d.binary("<=", n.Lexpr, items[1])), true
	case pg.A_Expr_Kind_AEXPR_NOT_BETWEEN:
		return d.junction(rankOr, d.binary("<", n.Lexpr, items[0]), d.binary(">", n.Lexpr, items[1])), true
	case pg.A_Expr_Kind_AEXPR_IN:
		return d.inList(op, n.Lexpr, items)
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		elem := types.Unknown
		if t := d.typeOf(n.Rexpr); t.IsArray() {
			elem = t.Elem()
		}
		word := strings.TrimPrefix(n.Kind.String(), "AEXPR_OP_")
		return d.quantified(op, word, n.Lexpr, elem, func(t types.Type) phrase { return d.as(n.Rexpr, t) }), true
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		left, right := d.operands("=", n.Lexpr, n.Rexpr)
		return atom("NULLIF(", left.text, ", ", right.text, ")"), true
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		left, right := d.operands("=", n.Lexpr, n.Rexpr)
		p := d.operation(rankOperator, left.within(rankAtom), " IS DISTINCT FROM ", right.within(rankAtom))
		if n.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT {
			p = d.operation(rankNot, "NOT ", p.text)
		}
		return p, true
	}
	return phrase{}, false
}

func (d describer) operands(op string, left, right *pg.Node) (phrase, phrase) {
	fn := d.u.resolveOperator(op, d.typeOf(left), d.typeOf(right), -1)
	return d.as(left, fn.Args[0]), d.as(right, fn.Args[1])
}

// binary goes by precedence only within arithmetic.
func (d describer) binary(op string, leftNode, rightNode *pg.Node) phrase {
	left, right := d.operands(op, leftNode, rightNode)
	r, arithmetic := map[string]rank{"+": rankSum, "-": rankSum, "*": rankProduct, "/": rankProduct, "%": rankProduct}[op]
	if !arithmetic {
		return d.operation(rankOperator, left.within(rankAtom), " ", op, " ", right.within(rankAtom))
	}
	return d.operation(r, left.within(r), " ", op, " ", right.within(r+1))
}

func (d describer) quantified(op, word string, left *pg.Node, elem types.Type, array func(types.Type) phrase) phrase {
	fn := d.u.resolveOperator(op, d.typeOf(left), elem, -1)
	list := array(fail.Must(types.ArrayOf(fn.Args[1])))
	p := d.operation(rankOperator, d.as(left, fn.Args[0]).within(rankAtom), " ", op, " ", word, " (", list.text, ")")
	if d.Pretty {
		p.rank = rankOr // PostgreSQL keeps its brackets inside AND
	}
	return p
}

func (d describer) inList(op string, left *pg.Node, items []*pg.Node) (phrase, bool) {
	if len(items) == 1 {
		return d.binary(op, left, items[0]), true
	}
	values := d.u.exprs(append([]*pg.Node{left}, items...), d.scope)
	common, err := builtin.CommonType("IN", typesOf(values))
	if err != nil || common.IsArray() || len(refsOf(values[1:])) > 0 {
		return phrase{}, false
	}
	common = common.Base()
	return d.quantified(op, map[string]string{"=": "ANY", "<>": "ALL"}[op], left, common, func(to types.Type) phrase {
		array := atom("ARRAY[", d.listAs(items, common), "]")
		if to.Elem() != common {
			return d.cast(array, to)
		}
		return array
	}), true
}

func (d describer) routineCall(n *pg.FuncCall, c *call) phrase {
	def := c.routine.Def
	name, last := d.u.schema.FunctionText(def), len(def.Args)-1
	typeAt := func(i int) types.Type { return c.args[i].typ.Base() }
	if !def.Variadic || len(n.Args) <= last {
		return atom(name, "(", d.list(n.Args, typeAt), ")")
	}
	fixed := ""
	for i := range last {
		fixed += d.as(n.Args[i], typeAt(i)).text + ", "
	}
	if n.FuncVariadic {
		return atom(name, "(", fixed, "VARIADIC ", d.as(n.Args[last], typeAt(last)).text, ")")
	}
	return atom(name, "(", fixed, "VARIADIC ARRAY[", d.listAs(n.Args[last:], typeAt(last).Elem()), "])")
}

func (d describer) call(n *pg.FuncCall) phrase {
	if slices.ContainsFunc(n.Args, func(arg *pg.Node) bool { return arg.GetNamedArgExpr() != nil }) {
		return atom(fail.Must(parse.Deparse(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: n}})))
	}
	if def := d.u.enumCalled(n); def != nil {
		return d.as(n.Args[0], def.Type())
	}
	c := d.u.resolve(n, d.scope)
	arg := func(i int) string { return d.as(n.Args[i], c.args[i].typ.Base()).text }
	name := builtin.QuoteIdentifier(c.name)
	switch trimmed := map[string]string{"btrim": "BOTH", "ltrim": "LEADING", "rtrim": "TRAILING"}[c.name]; {
	case c.routine != nil && c.routine.native == nil:
		return d.routineCall(n, c)
	case n.FuncVariadic:
		last, fixed := len(n.Args)-1, ""
		for i := range last {
			fixed += arg(i) + ", "
		}
		return atom(name, "(", fixed, "VARIADIC ", d.as(n.Args[last], fail.Must(types.ArrayOf(c.args[last].typ.Base()))).text, ")")
	case n.Funcformat != pg.CoercionForm_COERCE_SQL_SYNTAX:
	case c.name == "timezone" && len(n.Args) == 2:
		return atom("(", arg(1), " AT TIME ZONE ", arg(0), ")")
	case c.name == "extract":
		return atom("EXTRACT(", n.Args[0].GetAConst().GetSval().GetSval(), " FROM ", arg(1), ")")
	case trimmed != "" && len(n.Args) == 1:
		return atom("TRIM(", trimmed, " FROM ", arg(0), ")")
	case trimmed != "":
		return atom("TRIM(", trimmed, " ", arg(1), " FROM ", arg(0), ")")
	case c.name == "overlaps":
		return atom("((", arg(0), ", ", arg(1), ") OVERLAPS (", arg(2), ", ", arg(3), "))")
	case c.name == "position":
		return atom("POSITION((", arg(1), ") IN (", arg(0), "))")
	}
	return atom(name, "(", d.list(n.Args, func(i int) types.Type { return c.args[i].typ.Base() }), ")")
}
