package ddl

import (
	"cmp"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// methodOf returns the Method of the index that a statement creates.
func (c *Change) methodOf(n *pg.IndexStmt) string {
	method := n.AccessMethod
	refuse := func(what string) { fail.With(pgerr.NotSupported, "access method %q does not support %s", method, what) }
	switch {
	case method == "btree" || method == "hash":
		return ""
	case indexParameters[method] == nil:
		fail.Unsupported("an index USING %s", method)
	case n.Unique:
		refuse("unique indexes")
	case len(n.IndexIncludingParams) > 0 && method != "gist":
		refuse("included columns")
	}
	for _, param := range n.IndexParams {
		if elem := param.GetIndexElem(); elem.Ordering != pg.SortByDir_SORTBY_DEFAULT || elem.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			refuse("ASC, DESC or NULLS options")
		}
	}
	c.requireFormat11("an index USING " + method)
	return method
}

func (c *Change) warnIfIdle(index *catalog.Index) {
	if !index.HasEntries() {
		notice := pgerr.New("00000", "index %q is only kept in the catalog: no query will use it", index.Name)
		notice.Hint = "A B-tree serves equalities and ranges, and a GIN serves @> on a jsonb or an array."
		c.run.Env.Notice("NOTICE", notice)
	}
}

// classOptions returns those that only size the pages of a class's indexes.
func classOptions(name string) option.Set {
	switch {
	case name == "gist_trgm_ops":
		return option.Set{"siglen": option.Integer("", 1, 2024)}
	case strings.HasSuffix(name, "_minmax_multi_ops"):
		return option.Set{"values_per_range": option.Integer("", 8, 256)}
	case strings.HasSuffix(name, "_bloom_ops"):
		return option.Set{"n_distinct_per_range": option.Real(-1, math.MaxInt32), "false_positive_rate": option.Real(0.0001, 0.25)}
	}
	return nil
}

// operatorClassOf returns the class that an index names for a value, or "". It must be one that compares as the value's type does.
func (c *Change) operatorClassOf(method string, elem *pg.IndexElem, t types.Type) string {
	parts := parse.Names(elem.Opclass)
	if len(parts) == 0 {
		return ""
	}
	name := parts[len(parts)-1]
	class := catalog.OperatorClassNamed(method, name)
	switch {
	case class == nil || !c.finds(class, parts):
		fail.With(undefinedObject, "operator class %q does not exist for access method %q", strings.Join(parts, "."), cmp.Or(method, "btree"))
	case class.Accepts(t):
	case class.Input == types.BPChar.OID && catalog.IndexedAs(t) == types.Text:
		fail.Unsupported("an index that compares text as char")
	default:
		fail.With("42804", "operator class %q does not accept data type %s", name, t)
	}
	classOptions(name).Read(elem.Opclassopts, invalidValue)
	if method != "" && class.Default { // It then follows the column's type.
		return ""
	}
	return name
}

// finds reports whether a dotted name leads to the schema of a class.
func (c *Change) finds(class *catalog.OperatorClass, parts []string) bool {
	if class.Extension == "" {
		return len(parts) == 1 || parts[len(parts)-2] == catalog.CatalogSchema
	}
	e := c.extension(class.Extension)
	return e != nil && slices.Contains(c.before.Path(c.before.Qualifier(parts)), e.Namespace)
}

// missingClass returns an operator class of an index whose extension is not installed, or nil.
func (c *Change) missingClass(schema *plan.Schema, t *catalog.Table, index *catalog.Index) *catalog.OperatorClass {
	if index.Method == "" {
		return nil
	}
	return catalog.Find(plan.NewUnit(schema).IndexClasses(exec.NewTable(t), index), func(class *catalog.OperatorClass) bool {
		return class.Extension != "" && c.Catalog.Extension(t.Database, class.Extension) == nil
	})
}

// ofLostClass returns an index whose operator class has gone with its extension, or nil.
func (c *Change) ofLostClass() *dependent {
	if len(c.Catalog.Extensions) == len(c.before.Catalog.Extensions) {
		return nil
	}
	schema := c.after()
	for t := range paced(c, c.Catalog.Tables) {
		for _, index := range t.Indexes {
			if t.Database == schema.Database.OID && c.missingClass(schema, t, index) != nil {
				return &dependent{"index " + index.Name, func() { c.dropIndex(t, index) }}
			}
		}
	}
	return nil
}
