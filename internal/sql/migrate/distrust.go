package migrate

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// Index entries, generated values and the verdicts of checks outlast the release that computed them, and a fix changes what
// some expressions give. So what an earlier release computed is trusted only if all parts of its expression are known to mean
// what they did. No user's function is: its body may depend on any rule of the language.
//
// A list of what has changed lost. It was never complete, and what it missed gave wrong answers. What these lists miss
// is only computed again.

var (
	unchangedOperators = strings.Fields(`= <> < <= > >= + - * / % ^ & | # << >> <<= >>= || ~~ !~~ ~~* !~~* ^@ -> ->> #> #>> ? ?| ?& @> <@ &&`)
	// Each of these gives a number.
	arithmetic = strings.Fields(`+ - * / %`)
	measures   = strings.Fields(`length char_length character_length octet_length position strpos`)

	unchangedFunctions = append(strings.Fields(`abs ceil ceiling div floor mod power round scale sign sqrt trunc
		ascii btrim chr decode encode initcap left like_escape lower lpad ltrim md5 overlay repeat replace reverse right rpad rtrim
		sha224 sha256 sha384 sha512 split_part starts_with substr to_hex translate upper
		date date_bin date_part date_trunc extract isfinite make_date make_interval make_time make_timestamp
		array_length cardinality string_to_array jsonb_array_length jsonb_extract_path jsonb_extract_path_text jsonb_typeof
		family host masklen network`), measures...)

	// Whether a pattern matches is as it was, if it heeds case and has no named class but \d.
	unchangedTest = regexp.MustCompile(`^(?:(?:\(|\(\?:)*(?:[^\\(\[?]|\\[[:punct:]dD]|` + plainBrackets + `)\??)*$`)
	// So is what it matches, if that cannot be empty and leaves no choice of groups or alternatives.
	unchangedMatch = regexp.MustCompile(`^\^?(?:(?:[^\\()\[*+?{|^$]|\\[[:punct:]dD]|` + plainBrackets + `)\+?)+\$?$`)

	// MET was once the zone of that name, which has summer time.
	changedZone = regexp.MustCompile(`(?i)(^|[^a-z])met($|[^a-z])`)
)

const plainBrackets = `\[\^?(?:[^\\\[\]^]|\\[[:punct:]dD])+\]`

// distrust marks, in place, the indexes, generated columns and checks of an earlier release that this one may compute
// otherwise.
func distrust(schema *plan.Schema) {
	if schema.Catalog.Judged {
		return
	}
	for _, t := range schema.Catalog.Tables {
		in := schema.In(exec.Scope{Database: t.Database}, catalog.Founder)
		for ; t != nil; t = t.Successor {
			setAside(t, computed{in, t}.mayDiffer)
		}
	}
	schema.Catalog.Judged = true
}

// setAside marks the indexes, generated columns and checks of a table whose expressions may give something else now.
func setAside(t *catalog.Table, mayDiffer func(text string) bool) {
	for i := range t.Columns {
		column := &t.Columns[i]
		column.Stale = column.Stale || mayDiffer(column.Generated)
	}
	for i := range t.Checks {
		check := &t.Checks[i]
		check.NotValid = check.NotValid || mayDiffer(check.Expr)
	}
	for _, index := range t.Indexes {
		index.Stale = index.Stale || mayDiffer(index.Where)
		for _, column := range index.Columns {
			index.Stale = index.Stale || mayDiffer(column.Expr)
		}
	}
}

// computed judges the expressions over one table's rows.
type computed struct {
	schema *plan.Schema
	table  *catalog.Table
}

func (c computed) mayDiffer(text string) bool {
	if text == "" {
		return false
	}
	trusted := false
	fail.IfTransient(fail.Try(func() {
		trusted = c.unchanged(fail.Must(parse.Expr(text))) && c.schema.IsImmutable(c.table, text)
	}))
	return !trusted
}

// unchanged reports whether all of some expressions give what they did. One that is nil is absent.
func (c computed) unchanged(list ...*pg.Node) bool {
	return !slices.ContainsFunc(list, func(n *pg.Node) bool { return n != nil && !c.unchangedNode(n) })
}

func (c computed) unchangedNode(node *pg.Node) bool {
	switch n := node.Node.(type) {
	case *pg.Node_AConst: // The first releases stored a time as it was written.
		text := n.AConst.GetSval().GetSval()
		mayBeTime := strings.ContainsAny(text, "0123456789")
		return !mayBeTime || !changedZone.MatchString(text)
	case *pg.Node_ColumnRef:
		t, isColumn := c.columnType(node)
		return isColumn && unchangedType(t)
	case *pg.Node_TypeCast:
		t, notBuiltIn := types.Lookup(lastOf(n.TypeCast.TypeName.Names), nil, false)
		return (notBuiltIn != nil || unchangedType(t)) && c.unchanged(n.TypeCast.Arg)
	case *pg.Node_AExpr:
		return c.unchangedOperation(n.AExpr)
	case *pg.Node_FuncCall:
		return c.unchangedCall(n.FuncCall)
	case *pg.Node_BoolExpr:
		return c.unchanged(n.BoolExpr.Args...)
	case *pg.Node_NullTest:
		return c.unchanged(n.NullTest.Arg)
	case *pg.Node_BooleanTest:
		return c.unchanged(n.BooleanTest.Arg)
	case *pg.Node_CaseExpr:
		return c.unchanged(n.CaseExpr.Arg, n.CaseExpr.Defresult) && c.unchanged(n.CaseExpr.Args...)
	case *pg.Node_CaseWhen:
		return c.unchanged(n.CaseWhen.Expr, n.CaseWhen.Result)
	case *pg.Node_CoalesceExpr:
		return c.unchanged(n.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		return c.unchanged(n.MinMaxExpr.Args...)
	case *pg.Node_CollateClause:
		return c.unchanged(n.CollateClause.Arg)
	case *pg.Node_List:
		return c.unchanged(n.List.Items...)
	case *pg.Node_AArrayExpr:
		return c.unchanged(n.AArrayExpr.Elements...)
	case *pg.Node_AIndirection:
		return c.unchanged(n.AIndirection.Arg) && c.unchanged(n.AIndirection.Indirection...)
	case *pg.Node_AIndices:
		return c.unchanged(n.AIndices.Lidx, n.AIndices.Uidx)
	}
	return false
}

// unchangedType leaves out the vectors, whose subscripts have changed, and regclass and its kin, which are bound in another way.
func unchangedType(t types.Type) bool {
	if t.IsArray() && !t.IsVector() {
		t = t.Elem()
	}
	return !t.IsVector() && !t.IsAlias()
}

func (c computed) unchangedOperation(n *pg.A_Expr) bool {
	if !c.unchanged(n.Lexpr, n.Rexpr) {
		return false
	}
	switch op := lastOf(n.Name); {
	case n.Kind == pg.A_Expr_Kind_AEXPR_IN: // A column among the members once had a say in the type of the others.
		return !slices.ContainsFunc(n.Rexpr.GetList().GetItems(), func(member *pg.Node) bool { return uncast(member).GetAConst() == nil })
	case strings.Contains(op, "BETWEEN"), op == "~" && n.Lexpr == nil:
		return true
	case op == "~", op == "!~":
		return n.Kind == pg.A_Expr_Kind_AEXPR_OP && isText(n.Rexpr, unchangedTest.MatchString)
	default:
		return slices.Contains(unchangedOperators, op)
	}
}

func (c computed) unchangedCall(n *pg.FuncCall) bool {
	name, args := lastOf(n.Funcname), n.Args
	// Such a one may have stood in for the built-in function at some time.
	namesake := func(f *catalog.Function) bool { return f.Database == c.table.Database && f.Name == name }
	if slices.ContainsFunc(c.schema.Catalog.Functions, namesake) || !c.unchanged(args...) {
		return false
	}
	switch {
	case name == "timezone" && len(args) == 2:
		return isText(args[0], unchangedZone)
	case name == "date_trunc" && len(args) == 3:
		return isText(args[2], unchangedZone)
	case name == "substring" && len(args) == 2:
		return c.isNumber(args[1]) || isText(args[1], unchangedMatch.MatchString)
	case name == "substring" && len(args) == 3:
		return true
	case name == "regexp_replace" && len(args) == 3:
		return isText(args[1], unchangedMatch.MatchString)
	case name == "regexp_replace" && len(args) == 4:
		return isText(args[1], unchangedMatch.MatchString) && isText(args[3], func(flags string) bool { return flags == "g" })
	}
	return slices.Contains(unchangedFunctions, name)
}

func unchangedZone(name string) bool { return !changedZone.MatchString(name) }

// isNumber reports whether an expression is plainly one, and so no pattern.
func (c computed) isNumber(node *pg.Node) bool {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		return n.AConst.GetIval() != nil
	case *pg.Node_AExpr:
		return slices.Contains(arithmetic, lastOf(n.AExpr.Name))
	case *pg.Node_FuncCall:
		return slices.Contains(measures, lastOf(n.FuncCall.Funcname))
	case *pg.Node_MinMaxExpr:
		return slices.ContainsFunc(n.MinMaxExpr.Args, c.isNumber)
	}
	t, isColumn := c.columnType(node)
	return isColumn && t.Category() == 'N'
}

func (c computed) columnType(n *pg.Node) (t types.Type, isColumn bool) {
	if fields := n.GetColumnRef().GetFields(); len(fields) > 0 {
		if i := c.table.Column(lastOf(fields)); i >= 0 {
			return c.table.Columns[i].Type, true
		}
	}
	return t, false
}

// isText reports whether an expression is a literal of a text that passes a test.
func isText(n *pg.Node, test func(string) bool) bool {
	if cast := n.GetTypeCast(); cast != nil && lastOf(cast.TypeName.Names) == "text" {
		n = cast.Arg
	}
	literal := n.GetAConst().GetSval()
	return literal != nil && test(literal.Sval)
}

func uncast(n *pg.Node) *pg.Node {
	for n.GetTypeCast() != nil {
		n = n.GetTypeCast().Arg
	}
	return n
}

func lastOf(dotted []*pg.Node) string { return dotted[len(dotted)-1].GetString_().GetSval() }
