package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

const invalidTableDefinition = "42P16"

func (c *Change) createView(n *pg.ViewStmt) string {
	c.requireUsageIn(n.Query)
	v := c.before.DefineView(c.run.Env, n.Query)
	v.Namespace, v.Name, v.Owner = c.namespaceFor(n.View), n.View.Relname, c.run.User
	v.CheckOption = map[pg.ViewCheckOption]catalog.CheckOption{
		pg.ViewCheckOption_LOCAL_CHECK_OPTION: catalog.LocalCheck, pg.ViewCheckOption_CASCADED_CHECK_OPTION: catalog.CascadedCheck,
	}[n.WithCheckOption]
	applyViewOptions(v, n.Options, true)
	if v.CheckOption != "" && c.before.WritableColumns(v) == nil {
		fail.Unsupported("WITH CHECK OPTION on a view that is not automatically updatable")
	}
	if len(n.Aliases) > len(v.Columns) {
		fail.With(parse.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	for i, name := range parse.Names(n.Aliases) {
		v.Columns[i].Name = name
	}
	distinct := &catalog.Table{Name: v.Name}
	for _, column := range v.Columns {
		appendColumn(distinct, column)
	}
	if !v.Temporary() && c.usesTemporary(v) {
		fail.Unsupported("a view of a temporary table, without TEMPORARY,")
	}

	o, exists := c.Catalog.Relation(v.Namespace, v.Name)
	if !n.Replace || !exists {
		c.claim(v.Namespace, v.Name, false)
		v.OID = c.Catalog.NewOID()
		c.Catalog.Views = append(c.Catalog.Views, v)
		c.Catalog.GrantDefaults(v.Object())
		return "CREATE VIEW"
	}
	old := c.Catalog.View(v.Namespace, v.Name)
	if old == nil {
		fail.With(wrongKind, "%q is not a view", v.Name)
	}
	c.requireOwner(o.Kind, o.Name, old.Owner)
	same := func(a, b catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type && a.Collate == b.Collate }
	if len(v.Columns) < len(old.Columns) || !slices.EqualFunc(old.Columns, v.Columns[:len(old.Columns)], same) {
		fail.With(invalidTableDefinition, "cannot drop, rename or change the data type of a view's columns")
	}
	old.CheckOption = v.CheckOption
	old.Query, old.Columns, old.Uses, old.SecurityInvoker, old.SecurityBarrier = v.Query, v.Columns, v.Uses, v.SecurityInvoker, v.SecurityBarrier
	return "CREATE VIEW"
}

// applyViewOptions sets some options, or resets them.
func applyViewOptions(v *catalog.View, options []*pg.Node, set bool) {
	for _, n := range options {
		option := n.GetDefElem()
		flag := func() bool {
			value, err := types.ParseText(types.Bool, optionText(option), nil)
			if err != nil {
				fail.With(invalidValue, "invalid value for boolean option %q: %s", option.Defname, optionText(option))
			}
			return set && value.Bool()
		}
		switch word := catalog.CheckOption(strings.ToLower(optionText(option))); option.Defname {
		case "security_invoker":
			v.SecurityInvoker = flag()
		case "security_barrier":
			v.SecurityBarrier = flag()
		case "check_option":
			if !set {
				word = ""
			} else if word != catalog.LocalCheck && word != catalog.CascadedCheck {
				fail.With(invalidValue, "invalid value for enum option \"check_option\": %s", word)
			}
			v.CheckOption = word
		default:
			fail.With(invalidValue, "unrecognized parameter %q", option.Defname)
		}
	}
}

func (c *Change) dropView(v *catalog.View) {
	c.Catalog.Views, c.gone = without(c.Catalog.Views, v), append(c.gone, v.Name)
}

func (c *Change) usesTemporary(v *catalog.View) bool {
	for o := range c.Catalog.Objects() {
		if o.In != nil && o.In.Temporary() && v.Use(o.OID) != nil {
			return true
		}
	}
	return false
}
