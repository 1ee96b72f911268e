package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// PostgreSQL's own limits.
const (
	maxColumns      = 1600
	maxIndexColumns = 32
)

// newTable adds a table without columns, or returns nil if it exists and that is allowed.
func (c *Change) newTable(name *pg.RangeVar, ifNotExists bool) *catalog.Table {
	in := c.namespaceFor(name)
	if !c.claim(in, name.Relname, ifNotExists) {
		return nil
	}
	t := &catalog.Table{ID: c.Catalog.NewID(), OID: c.Catalog.NewOID(), Namespace: in, Name: name.Relname, Owner: c.run.User}
	t.Unlogged = name.Relpersistence == "u" && c.Catalog.Format >= wire.Format10
	c.Catalog.Tables = append(c.Catalog.Tables, t)
	c.Catalog.GrantDefaults(t.Object())
	return t
}

func (c *Change) createTable(n *pg.CreateStmt) string {
	if len(n.InhRelations) > 0 && n.Partbound == nil || n.OfTypename != nil {
		fail.Unsupported("table inheritance or a typed table")
	}
	checkTableStorage(n.AccessMethod, n.Tablespacename, n.Options)
	t := c.newTable(n.Relation, n.IfNotExists)
	if t == nil {
		return "CREATE TABLE"
	}
	setOnCommit(t, n.Oncommit)
	if n.Partbound != nil {
		c.makePartition(t, n)
	}
	var constraints []*pg.Constraint
	var likes []likeness
	for element := range paced(c, n.TableElts) {
		switch {
		case element.GetColumnDef() != nil:
			constraints = append(constraints, c.addColumn(t, element.GetColumnDef())...)
		case element.GetConstraint() != nil:
			constraints = append(constraints, element.GetConstraint())
		default:
			likes = append(likes, c.addColumnsLike(t, element.GetTableLikeClause()))
		}
	}
	for element := range paced(c, n.TableElts) {
		c.addDefault(t, element.GetColumnDef())
	}
	constraints = slices.DeleteFunc(constraints, func(k *pg.Constraint) bool { return c.repeatsInherited(t, k) })
	c.addConstraints(t, constraints, likes...)
	c.partitionBy(t, n.Partspec)
	for _, k := range constraints {
		requireInheritable(t, k, false)
	}
	for i := range t.Checks { // There are no older rows.
		t.Checks[i].NotValid = false
	}
	for _, key := range t.ForeignKeys {
		key.NotValid = false
	}
	c.payForTable(t)
	c.verify(c.after(), t)
	return "CREATE TABLE"
}

func (c *Change) createTableAs(source *parse.Statement, n *pg.CreateTableAsStmt) string {
	if n.Objtype == pg.ObjectType_OBJECT_MATVIEW {
		return c.createMaterialized(n)
	} else if n.Query.GetSelectStmt() == nil {
		fail.Unsupported("CREATE TABLE AS EXECUTE")
	}
	checkTableStorage(n.Into.AccessMethod, n.Into.TableSpaceName, n.Into.Options)
	var u *plan.Unit
	// The new table must not hide one of its name that the query reads from a later schema.
	var columns []plan.Column
	query := c.before.Qualify(c.run.Env, n.Query, c.run.Interrupt, func(qualifier *plan.Unit, query *pg.Node) {
		u, columns = qualifier, qualifier.CompileNode(source, query).Columns
	})
	if len(u.Params) > 0 {
		fail.Unsupported("a parameter in CREATE TABLE AS")
	}
	if len(n.Into.ColNames) > len(columns) {
		fail.With(parse.SyntaxError, "too many column names were specified")
	}
	t := c.newTable(n.Into.Rel, n.IfNotExists)
	setOnCommit(t, n.Into.OnCommit)
	for i := 0; t != nil && i < len(columns); i++ {
		if i < len(n.Into.ColNames) {
			columns[i].Name = parse.Names(n.Into.ColNames)[i]
		}
		c.requireUsage(cmp.Or(types.Type{OID: columns[i].Domain}, columns[i].Type))
		appendColumn(t, catalog.Column{Name: columns[i].Name, Type: columns[i].StoredType(), Domain: columns[i].Domain, Collation: plan.RequireCollation(columns[i].Collation)})
		c.requireStorableRows(t)
	}
	if t == nil || n.Into.SkipData {
		return "CREATE TABLE AS"
	}
	insert := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{Relation: plan.RelationName([]string{t.Schema, t.Name}), SelectStmt: query}}}
	var count int64
	onlyReads := !u.AllEffects().Writes
	c.outside(func() {
		u := plan.NewUnit(c.tx.Schema())
		u.FillsNewTable = true
		fill := u.CompileNode(source, insert).Bind(func(*exec.Frame) bool { return true })
		f := c.run.Push(&u.Layout)
		defer plan.HostOf(f).Enter(u)()
		if onlyReads {
			c.run.Copy(t.OID, func() { fill(f) })
		} else {
			fill(f)
		}
		count = f.Count
	})
	return "SELECT " + strconv.FormatInt(count, 10)
}

func appendColumn(t *catalog.Table, column catalog.Column) {
	requireStorable(column)
	switch {
	case t.Column(column.Name) >= 0:
		fail.With("42701", "column %q of relation %q already exists", column.Name, t.Name)
	case len(t.Columns) == maxColumns:
		fail.With("54011", "tables can have at most %d columns", maxColumns)
	}
	t.Columns = append(t.Columns, column)
}

// addColumn returns those of the column's constraints that must wait until the table has all its columns.
// So must its default, which is left to addDefault.
func (c *Change) addColumn(t *catalog.Table, def *pg.ColumnDef) (constraints []*pg.Constraint) {
	checkColumnStorage(def)
	var serial bool
	if def.TypeName != nil { // Otherwise it only adds to a column that a partition has inherited.
		var typ types.Type
		if typ, serial = serialType(def.TypeName); serial {
			appendColumn(t, catalog.Column{Name: def.Colname, Type: typ, Collation: plan.NewUnit(c.before).CollationNamed(def.CollClause.GetCollname(), typ), NotNull: true})
		} else {
			appendColumn(t, c.declaredColumn(def.Colname, def.TypeName, def.CollClause))
		}
	}
	i := plan.ColumnOf(t, def.Colname)
	column, nullable, sources := &t.Columns[i], false, 0
	if serial {
		c.makeSerial(t, i)
		sources++
	}
	var attributes []pg.ConstrType
	for n := range paced(c, def.Constraints) {
		k := n.GetConstraint()
		if isAttribute(k.Contype) {
			attributes = append(attributes, k.Contype)
			applyAttributes(constraints, attributes)
			continue
		}
		switch attributes = nil; k.Contype {
		case pg.ConstrType_CONSTR_NULL:
			nullable = true
		case pg.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
		case pg.ConstrType_CONSTR_DEFAULT:
			sources++
		case pg.ConstrType_CONSTR_IDENTITY:
			c.makeIdentity(t, i, k)
			column.NotNull, sources = true, sources+1
		default:
			if k.Contype == pg.ConstrType_CONSTR_GENERATED {
				sources++
			}
			k = proto.CloneOf(k)
			k.Keys = []*pg.Node{pg.MakeStrNode(column.Name)}
			k.FkAttrs, constraints = k.Keys, append(constraints, k)
		}
	}
	if sources > 1 {
		fail.With(parse.SyntaxError, "column %q of table %q may have only one default, identity or generation expression", column.Name, t.Name)
	}
	if nullable && column.NotNull {
		fail.With(parse.SyntaxError, "conflicting NULL/NOT NULL declarations for column %q of table %q", column.Name, t.Name)
	}
	return constraints
}

// addDefault gives a column the default in its definition, if there is one. That may name the sequence of a later column.
func (c *Change) addDefault(t *catalog.Table, def *pg.ColumnDef) {
	for _, n := range def.GetConstraints() {
		if k := n.GetConstraint(); k.Contype == pg.ConstrType_CONSTR_DEFAULT {
			column := &t.Columns[t.Column(def.Colname)]
			column.Default = c.bindDefault(column.Type, k.RawExpr)
		}
	}
}

// addConstraints adds the foreign keys last, since one may lead to a key of the table itself.
func (c *Change) addConstraints(t *catalog.Table, constraints []*pg.Constraint, likes ...likeness) {
	add := func(foreign bool) {
		for k := range paced(c, constraints) {
			if (k.Contype == pg.ConstrType_CONSTR_FOREIGN) == foreign {
				c.addConstraint(t, k)
			}
		}
	}
	add(false)
	for _, like := range likes {
		c.finishLike(t, like)
	}
	add(true)
}

func hasConstraint(t *catalog.Table, name string) bool {
	_, _, found := t.Constraint(name)
	return found
}

func (c *Change) addConstraint(t *catalog.Table, k *pg.Constraint) {
	switch {
	case k.Contype == pg.ConstrType_CONSTR_PRIMARY && (k.Deferrable || k.Initdeferred):
		fail.Unsupported("a DEFERRABLE primary key")
	case k.Indexname != "":
		fail.Unsupported("USING INDEX in CREATE TABLE")
	}
	checkIndexStorage("btree", k.Indexspace, k.Options)
	switch k.Contype {
	case pg.ConstrType_CONSTR_CHECK:
		c.addCheck(t, k)
	case pg.ConstrType_CONSTR_PRIMARY:
		requireKeyless(t)
		for name := range paced(c, parse.Names(k.Including)) { // The key has the whole row anyway.
			plan.ColumnOf(t, name)
		}
		name := c.indexName(t, k.Conname, true, "pkey")
		t.Key, t.KeyName, t.KeyOID = keyColumns(t, k), name, c.Catalog.NewOID()
		for _, i := range t.Key {
			t.Columns[i].NotNull = true
		}
	case pg.ConstrType_CONSTR_UNIQUE:
		index := &catalog.Index{Name: k.Conname, Constraint: true, NullsEqual: k.NullsNotDistinct, Deferral: deferralOf(k.Deferrable, k.Initdeferred)}
		index.Unique = index.Deferral == catalog.NotDeferrable
		for _, i := range keyColumns(t, k) {
			index.Columns = append(index.Columns, catalog.IndexColumn{Ordinal: i})
		}
		for name := range paced(c, parse.Names(k.Including)) {
			index.Include = append(index.Include, plan.ColumnOf(t, name))
		}
		c.addIndex(t, index, "key", parse.Names(slices.Concat(k.Keys, k.Including)))
	case pg.ConstrType_CONSTR_FOREIGN:
		c.addForeignKey(t, k)
	case pg.ConstrType_CONSTR_GENERATED:
		t.Columns[t.Column(parse.Names(k.Keys)[0])].Generated = c.bind(t, k.RawExpr)
	default:
		fail.Unsupported("an %s constraint", strings.TrimPrefix(k.Contype.String(), "CONSTR_"))
	}
}

func keyColumns(t *catalog.Table, k *pg.Constraint) (key []int) {
	for _, name := range parse.Names(k.Keys) {
		switch i := t.Column(name); {
		case i < 0:
			fail.With("42703", "column %q named in key does not exist", name)
		case slices.Contains(key, i):
			fail.With("42701", "column %q appears twice in a key", name)
		default:
			requireOrdered(t.Columns[i].Type)
			key = append(key, i)
		}
	}
	return key
}

func (c *Change) addCheck(t *catalog.Table, k *pg.Constraint) {
	check := catalog.Check{OID: c.Catalog.NewOID(), Expr: c.bind(t, k.RawExpr), NotValid: k.SkipValidation}
	var stem []string
	if columns := plan.NewUnit(c.before).CheckColumns(exec.NewTable(t), check.Expr); len(columns) == 1 {
		stem = append(stem, t.Columns[columns[0]].Name)
	}
	check.Name = c.constraintName(t, k.Conname, "check", stem...)
	t.Checks = append(t.Checks, check)
	sortChecks(t)
}

// repeatsInherited reports whether a new partition spells out a check that it has from its table.
func (c *Change) repeatsInherited(t *catalog.Table, k *pg.Constraint) bool {
	inherited := checkNamed(t, k.Conname)
	return t.Bound != nil && inherited != nil && k.Contype == pg.ConstrType_CONSTR_CHECK && !k.IsNoInherit && inherited.Expr == c.bind(t, k.RawExpr)
}

// sortChecks puts them in the order in which they are tested.
func sortChecks(t *catalog.Table) {
	slices.SortFunc(t.Checks, func(a, b catalog.Check) int { return strings.Compare(a.Name, b.Name) })
}

// indexName claims the given name, or makes one up. That of a constraint must be free among the table's constraints too.
func (c *Change) indexName(t *catalog.Table, given string, isConstraint bool, suffix string, columns ...string) string {
	taken := func(name string) bool {
		return c.Catalog.HasRelation(t.Namespace, name) || isConstraint && hasConstraint(t, name)
	}
	name := cmp.Or(given, c.freeName(taken, suffix, t.Name, columns...))
	c.requireCreate(t.Namespace)
	if c.claim(t.Namespace, name, false); isConstraint {
		requireNoConstraint(t, name)
	}
	return name
}

// addIndex names an index after its columns, unless it has a name.
func (c *Change) addIndex(t *catalog.Table, index *catalog.Index, suffix string, columns []string) {
	if len(index.Columns) > maxIndexColumns {
		fail.With("54011", "cannot use more than %d columns in an index", maxIndexColumns)
	}
	index.Name = c.indexName(t, index.Name, index.Constraint, suffix, numberRepeats(columns)...)
	index.ID, index.OID, index.ByRow = c.Catalog.NewIndexID(t), c.Catalog.NewOID(), 0
	switch {
	case !c.before.IndexCallsFunctions(t, index):
	case index.Method == "":
		index.ByRow = c.Catalog.NewIndexID(t)
	default: // A row's entries could not be found again if the function changed.
		for i := range index.Columns {
			index.Columns[i].Inverted = false
		}
	}
	t.Indexes = append(t.Indexes, index)
}

// numberRepeats makes the names of an index's columns distinct, as PostgreSQL does: a, a1, a2.
func numberRepeats(names []string) (distinct []string) {
	taken, repeats := map[string]bool{}, map[string]int{}
	for _, name := range names {
		free := name
		for taken[free] {
			repeats[name]++
			free = name + strconv.Itoa(repeats[name])
		}
		taken[free], distinct = true, append(distinct, free)
	}
	return distinct
}

// createIndex only notes INCLUDE and operator classes, and makes a hash index an ordered one: none of
// that changes a result.
func (c *Change) createIndex(n *pg.IndexStmt) string {
	t := c.owned(c.indexable(n.Relation))
	method := c.methodOf(n)
	c.requireNotInUse(t, "CREATE INDEX")
	checkIndexStorage(n.AccessMethod, n.TableSpace, n.Options)
	old := catalog.Clone(t)
	index := &catalog.Index{Name: n.Idxname, Unique: n.Unique, NullsEqual: n.NullsNotDistinct, Hash: n.AccessMethod == "hash", Method: method}
	index.Where = c.bindInIndex(t, n.WhereClause)
	var names []string
	for param := range paced(c, n.IndexParams) {
		elem := param.GetIndexElem()
		column := catalog.IndexColumn{Expr: c.bindInIndex(t, elem.Expr), Order: plan.OrderOf(elem.Ordering, elem.NullsOrdering)}
		name, collation := elem.Name, elem.Collation
		if elem.Expr == nil {
			plan.RefuseSystemColumn(t, name)
			column.Ordinal = plan.ColumnOf(t, name)
		} else if i := bareColumn(t, elem.Expr); i >= 0 {
			column.Expr, column.Ordinal, name = "", i, t.Columns[i].Name
			if collation == nil {
				collation = elem.Expr.GetCollateClause().GetCollname()
			}
		} else {
			name = indexedName(elem.Expr)
		}
		if len(elem.Opclass)+len(collation) > 0 || method != "" {
			u := plan.NewUnit(c.before)
			indexed, own := u.IndexColumn(exec.NewTable(t), column)
			// Until format 11 all order alike.
			if named := u.CollationNamed(collation, indexed); collation != nil && named != own && !u.BeforeFormat11() {
				column.Collation = cmp.Or(named, catalog.DefaultCollation)
			}
			column.Class = c.operatorClassOf(method, elem, indexed)
			column.Inverted = method == "gin" && (indexed == types.JSONB || indexed.IsArray())
		}
		index.Columns, names = append(index.Columns, column), append(names, name)
	}
	for included := range paced(c, n.IndexIncludingParams) {
		elem := included.GetIndexElem()
		name := elem.Name
		if len(elem.Opclass)+len(elem.Collation) > 0 || elem.Ordering != pg.SortByDir_SORTBY_DEFAULT || elem.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			fail.With(invalidObject, "an included column cannot have an order, a collation or an operator class")
		}
		index.Include, names = append(index.Include, plan.ColumnOf(t, name)), append(names, name)
	}
	if n.Idxname == "" || c.claim(t.Namespace, n.Idxname, n.IfNotExists) {
		var partitions []*catalog.Table
		if n.Relation.Inh {
			partitions = c.partitionsOf(t)
		}
		c.passingOn(t, partitions, func() {
			c.addIndex(t, index, "idx", names)
			c.reconcile(old, t, rowWork{})
		})
		c.warnIfIdle(index)
	}
	return "CREATE INDEX"
}

// indexedName returns what an expression gives to the name of its index.
func indexedName(expr *pg.Node) string {
	if parts := parse.Names(expr.GetFuncCall().GetFuncname()); len(parts) > 0 {
		return parts[len(parts)-1]
	}
	return "expr"
}

// bareColumn returns the ordinal of the column that a valid expression merely names, or -1.
func bareColumn(t *catalog.Table, n *pg.Node) int {
	for n.GetCollateClause() != nil {
		n = n.GetCollateClause().Arg
	}
	fields := n.GetColumnRef().GetFields()
	if len(fields) == 0 {
		return -1
	}
	return t.Column(fields[len(fields)-1].GetString_().GetSval())
}
