package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// alterAddColumn touches no row if the default is the same for all: rows that lack the column get it
// when they are read. Nor does it read any, unless it must, for that would conflict with traffic.
// It leaves out the constraints that postpone takes.
func (c *Change) alterAddColumn(t *catalog.Table, cmd *pg.AlterTableCmd, postpone func(*pg.Constraint) bool) (work rowWork) {
	def := cmd.Def.GetColumnDef()
	if cmd.MissingOk && t.Column(def.Colname) >= 0 {
		c.skip("42701", "column %q of relation %q already exists", def.Colname, t.Name)
		return work
	}
	oldChecks, oldIndexes, oldKeys := slices.Clone(t.Checks), len(t.Indexes), len(t.ForeignKeys)
	c.followColumns(t.Object(), func() {
		constraints := c.addColumn(t, def)
		c.addDefault(t, def)
		c.addConstraints(t, slices.DeleteFunc(constraints, postpone))
	})
	validateKeys := func() { c.validateForeignKeys(t, oldKeys) }
	u, column := plan.NewUnit(c.forRows()), &t.Columns[len(t.Columns)-1]
	value, volatile := u.ColumnDefault(t, len(t.Columns)-1)
	if volatile || column.Generated != "" {
		return rowWork{rewrite: true, then: validateKeys}
	}
	v := value(c.run.Push(&u.Layout))
	c.run.Pop()
	missing := types.AppendValue(nil, v)
	if types.Padding(missing) > types.MaxMissingPadding {
		return rowWork{rewrite: true, then: validateKeys}
	}
	column.Missing, work.stale = missing, c.wholeRowIndexes(t)
	for _, index := range t.Indexes[oldIndexes:] {
		index.Sparse = v.IsNull() && !index.NullsEqual
	}
	checks := slices.DeleteFunc(slices.Clone(t.Checks), func(k catalog.Check) bool { return slices.Contains(oldChecks, k) })
	readsOthers := func(k catalog.Check) bool {
		return slices.ContainsFunc(plan.NewUnit(c.before).CheckColumns(exec.NewTable(t), k.Expr), func(i int) bool { return i != len(t.Columns)-1 })
	}
	work.validate = slices.ContainsFunc(checks, readsOthers) || !c.passesAlone(&catalog.Table{Name: t.Name, Columns: []catalog.Column{*column}, Checks: checks}, v)
	if !v.IsNull() {
		work.then = validateKeys
	}
	return work
}

// wholeRowIndexes returns the OIDs of the indexes whose entries would be computed otherwise with another column, and so stay when
// their rows go. One with ByRow knows its entries, and is left as it is, as in PostgreSQL.
func (c *Change) wholeRowIndexes(t *catalog.Table) (found []uint32) {
	schema, table := c.forRows(), exec.NewTable(t)
	for index := range paced(c, t.Indexes) {
		if index.ByRow == 0 && !index.Stale && schema.IndexTakesWholeRow(table, index) {
			found = append(found, index.OID)
		}
	}
	return found
}

// passesAlone reports whether v meets the constraints of a table that has only its column.
func (c *Change) passesAlone(t *catalog.Table, v types.Value) bool {
	mark := c.run.Mark()
	err := fail.Try(func() {
		layout, w := c.before.Validator(t, c.run.Interrupt)
		f := c.run.Push(layout)
		f.Slots[w.New] = v
		w.Validate(f)
	})
	c.run.Unwind(mark)
	fail.If(c.run.TxErr)
	return err == nil
}

func (c *Change) dropColumn(t *catalog.Table, cmd *pg.AlterTableCmd) rowWork {
	if cmd.MissingOk && t.Column(cmd.Name) < 0 {
		c.skip("00000", "column %q of relation %q does not exist", cmd.Name, t.Name)
		return rowWork{}
	}
	c.removeColumn(t, cmd.Name, cmd.Behavior)
	return c.afterDroppingColumns(t)
}

// afterDroppingColumns leaves the rows alone, until the bits that they keep for dropped columns are too many.
func (c *Change) afterDroppingColumns(t *catalog.Table) rowWork {
	if len(t.Dropped) > maxColumns {
		t.Dropped = nil
		return rowWork{rewrite: true}
	}
	return rowWork{stale: c.wholeRowIndexes(t)}
}

// dropColumnsAlone drops columns as part of a cascade. The rows must wait for its end, until which the table's
// other expressions may name what is gone.
func (c *Change) dropColumnsAlone(t *catalog.Table, names ...string) {
	if root := cmp.Or(c.Catalog.Partitioned(t), t); slices.ContainsFunc(names, func(name string) bool { return isInPartitionKey(root, name) }) {
		c.dropTable(root)
		return
	}
	c.cancelSuccessor(t)
	if !slices.ContainsFunc(c.narrowed, func(old *catalog.Table) bool { return old.OID == t.OID }) {
		c.narrowed = append(c.narrowed, catalog.Clone(t))
	}
	for _, name := range names {
		if t.Column(name) >= 0 {
			c.removeColumn(t, name, pg.DropBehavior_DROP_CASCADE)
		}
	}
}

// dependentsOf returns what keeps a column from being dropped or retyped.
func (c *Change) dependentsOf(t *catalog.Table, ordinal int) (all []dependent) {
	c.payForTable(t)
	all = append(c.filtersOf(t, ordinal), c.viewsOf(t, ordinal)...)
	u, table := plan.NewUnit(c.before), exec.NewTable(t)
	for s := range paced(c, c.storedTexts([]string{t.Name})) {
		namesIt := func(use catalog.Dependency) bool { return use.OID == t.OID && slices.Contains(use.Columns, ordinal) }
		if s.Body != nil && slices.ContainsFunc(c.after().Uses(s.Stored, *s.text, c.run.Interrupt), namesIt) {
			all = append(all, s.dependent)
		}
	}
	for _, g := range t.Triggers {
		if slices.Contains(g.Columns, ordinal) || c.namesColumn(plan.Stored{Table: t.OID, OldAndNew: true}, g.When, t.Columns[ordinal].Name) {
			all = append(all, dependent{"trigger " + g.Name, func() { c.dropTrigger(t, g) }})
		}
	}
	for s := range paced(c, c.storedTexts([]string{t.Columns[ordinal].Name})) {
		namesIt := func(use catalog.Dependency) bool { return use.OID == t.OID && slices.Contains(use.Columns, ordinal) }
		if s.Policy && slices.ContainsFunc(c.after().Uses(s.Stored, *s.text, c.run.Interrupt), namesIt) {
			all = append(all, s.dependent)
		}
	}
	for i, column := range t.Columns {
		if i != ordinal && column.Generated != "" && slices.Contains(u.GeneratedFrom(table, i), ordinal) {
			all = append(all, dependent{"column " + column.Name, func() { c.removeColumn(t, column.Name, pg.DropBehavior_DROP_CASCADE) }})
		}
	}
	return all
}

// namesColumn reports whether an expression over a table's rows names a column, which a whole row does not.
func (c *Change) namesColumn(kind plan.Stored, text, column string) bool {
	if text == "" {
		return false
	}
	ordinal := c.before.Catalog.TableByOID(kind.Table).Column(column)
	return slices.ContainsFunc(c.before.Uses(kind, text, c.run.Interrupt), func(use catalog.Dependency) bool {
		return use.OID == kind.Table && slices.Contains(use.Columns, ordinal)
	})
}

// releaseColumn drops what depends on a column, and the table's own constraints and indexes that mention it.
// Another table's foreign key is left for dropDependents.
func (c *Change) releaseColumn(t *catalog.Table, name string, behavior pg.DropBehavior) {
	c.requireNothingDeferred(t, "ALTER TABLE")
	for _, d := range c.dependentsOf(t, plan.ColumnOf(t, name)) {
		c.cascade("column "+name+" of table "+t.Name, behavior, d)
	}
	gone := t.Column(name)
	inText := func(text string) bool { return c.namesColumn(plan.Stored{Table: t.OID}, text, name) }
	inIndex := func(x catalog.IndexColumn) bool { return x.Expr == "" && x.Ordinal == gone || inText(x.Expr) }
	t.Checks = slices.DeleteFunc(t.Checks, func(k catalog.Check) bool { return inText(k.Expr) })
	for _, index := range slices.Clone(t.Indexes) {
		if slices.ContainsFunc(index.Columns, inIndex) || inText(index.Where) || slices.Contains(index.Include, gone) {
			c.dropIndex(t, index)
		}
	}
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return slices.Contains(k.Columns, gone) })
	if slices.Contains(t.Key, gone) {
		t.Key, t.KeyName, t.KeyOID, t.KeyInherits = nil, "", 0, 0
	}
	c.gone = append(c.gone, name)
}

// removeColumn also drops the column's sequences.
func (c *Change) removeColumn(t *catalog.Table, name string, behavior pg.DropBehavior) {
	c.releaseColumn(t, name, behavior)
	gone := t.Column(name)
	c.unlistColumn(t, gone, behavior)
	for _, s := range c.sequencesOf(t) {
		if s.OwnedBy.Ordinal == gone {
			c.releaseSequence(t, s, behavior)
			c.dropSequence(s)
		}
	}
	c.followColumns(t.Object(), func() {
		t.DropColumn(gone)
		for _, ordinal := range c.ordinalsOf(t) {
			if *ordinal > gone {
				*ordinal--
			}
		}
	})
}

// releaseSequence drops what the table's other columns have of a column's sequence. Other tables can wait for
// dropDependents, but this one is about to be rewritten.
func (c *Change) releaseSequence(t *catalog.Table, s *catalog.Sequence, behavior pg.DropBehavior) {
	for i := range t.Columns {
		column := &t.Columns[i]
		if i == s.OwnedBy.Ordinal || !mayMention(column.Default, s.Name) {
			continue
		}
		uses := c.after().Uses(plan.Stored{Type: column.Type}, column.Default, c.run.Interrupt)
		if slices.ContainsFunc(uses, func(use catalog.Dependency) bool { return use.OID == s.OID }) {
			c.cascade("sequence "+s.Name, behavior, dependent{"default value for column " + column.Name + " of table " + t.Name, func() { column.Default = "" }})
		}
	}
}

// ordinalsOf returns every place in the catalog that holds the ordinal of one of a table's columns.
func (c *Change) ordinalsOf(t *catalog.Table) (places []*int) {
	add := func(list []int) {
		for i := range list {
			places = append(places, &list[i])
		}
	}
	add(t.Key)
	if t.Partitioning != nil {
		add(t.Partitioning.Columns)
	}
	for _, index := range t.Indexes {
		for i := range index.Columns {
			places = append(places, &index.Columns[i].Ordinal)
		}
		for i := range index.Include {
			places = append(places, &index.Include[i])
		}
	}
	for _, key := range t.ForeignKeys {
		add(key.Columns)
		add(key.DeleteSets)
	}
	for _, key := range c.Catalog.References(t) {
		add(key.ParentColumns)
	}
	for _, g := range t.Triggers {
		add(g.Columns)
	}
	for _, m := range t.Replication.Memberships {
		add(m.Columns)
	}
	for _, s := range c.sequencesOf(t) {
		places = append(places, &s.OwnedBy.Ordinal)
	}
	for _, v := range c.Catalog.Queries() {
		if use := v.Use(t.OID); use != nil {
			add(use.Columns)
		}
	}
	return places
}

func (c *Change) dropExpression(t *catalog.Table, cmd *pg.AlterTableCmd) {
	const problem = "column %q of relation %q is not a stored generated column"
	switch column := &t.Columns[plan.ColumnOf(t, cmd.Name)]; {
	case column.Generated != "":
		// What is stored becomes the value. Readers have seen no other, unless it was computed for them.
		if column.Stale && !c.before.IsConstrained(t, t.Column(cmd.Name)) {
			c.forRows().ValidateGenerated(c.run, t, t.Column(cmd.Name))
		}
		column.Generated, column.Stale = "", false
	case cmd.MissingOk:
		c.skip("00000", problem, cmd.Name, t.Name)
	default:
		fail.With(wrongState, problem, cmd.Name, t.Name)
	}
}

// retypeColumns carries out all of a statement's changes of type in one pass, so that each USING sees the old row.
// It returns the check of the foreign keys, which must wait until a partitioned table and all its partitions have the new types.
func (c *Change) retypeColumns(t *catalog.Table, cmds []*pg.AlterTableCmd) (recheck func()) {
	c.keepCasts(t, cmds)
	old, work := catalog.Clone(t), rowWork{using: map[string]string{}}
	var retyped []int
	for cmd := range paced(c, cmds) {
		i := plan.ColumnOf(t, cmd.Name)
		if t.Columns[i].Type != old.Columns[i].Type {
			fail.Unsupported("altering the type of column %q twice", cmd.Name)
		}
		c.retypeColumn(old, t, i, cmd.Def.GetColumnDef(), &work)
		retyped = append(retyped, i)
	}
	for i := range paced(c, retyped) {
		if !t.Columns[i].Type.Is(old.Columns[i].Type) {
			c.rebindCalls(t, t.Columns[i].Name)
		}
	}
	c.reconcile(old, t, work)
	return func() {
		for i := range paced(c, retyped) {
			c.recheckForeignKeys(t, i, work.rewrite)
		}
	}
}

// retypeColumn rewrites no row if the new type merely has more room than the old.
func (c *Change) retypeColumn(old, t *catalog.Table, i int, def *pg.ColumnDef, work *rowWork) {
	c.requireNothingDeferred(t, "ALTER TABLE")
	column, declared := &t.Columns[i], c.declaredColumn("", def.TypeName, def.CollClause)
	to, collation := declared.Type, declared.Collation
	work.validate = work.validate || declared.Domain != 0
	onlyRepairs := column.Stale && to == column.Type && collation == column.Collation
	if dependents := c.dependentsOf(old, i); dependents != nil && !onlyRepairs {
		fail.Unsupported("altering the type of a column on which %s depends", dependents[0].name)
	}
	if def.RawDefault != nil && column.Generated != "" {
		fail.With("42611", "cannot specify USING when altering type of generated column")
	}
	if column.Stale {
		c.forRows().ValidateGenerated(c.run, old, i)
		column.Stale = false
	}
	if !widens(column.Type, to) || !c.onlyCasts(def.RawDefault, column.Name, to) {
		c.run.AdmitWriter(old)
		work.rewrite, column.Missing = true, nil
		work.using[column.Name] = c.bind(old, def.RawDefault)
	}
	if plan.LiteralType(column.Type) != plan.LiteralType(to) {
		c.keepLiterals(old, column)
	}
	if !column.Type.Is(to) || collation != column.Collation {
		retyped := catalog.Column{Type: to, Collation: collation}
		u := plan.NewUnit(c.before)
		c.noteExpressions(old, i, u.OrdersByLanguage(*column) || u.OrdersByLanguage(retyped), work)
	}
	c.followColumns(t.Object(), func() { column.Type, column.Domain, column.Collation = to, declared.Domain, collation })
	requireStorable(*column)
	if slices.Contains(t.Key, i) {
		requireOrdered(column.Type)
	}
	if s := c.Catalog.IdentitySequence(t, i); s != nil {
		c.reconfigure(s, nil, to)
	}
}

// keepCasts has the checks and indexes that name a column go on computing in the types that they have so far.
func (c *Change) keepCasts(t *catalog.Table, cmds []*pg.AlterTableCmd) {
	var retyped []string
	for cmd := range paced(c, cmds) {
		if !t.Columns[plan.ColumnOf(t, cmd.Name)].Type.Is(c.declared(cmd.Def.GetColumnDef().TypeName).Type) {
			retyped = append(retyped, cmd.Name)
		}
	}
	for s := range paced(c, c.textsOf(t)) {
		c.run.Spend(len(*s.text) * len(retyped))
		mentioned := slices.ContainsFunc(retyped, func(name string) bool { return mayMention(*s.text, name) })
		if mentioned && s.Table != 0 && !s.OldAndNew && c.whyBroken(c.before, s) == nil {
			*s.text = c.before.WithCasts(s.Stored, *s.text, c.run.Interrupt)
		}
	}
}

// keepLiterals gives a bare literal the type that its column has so far. It would otherwise be read again as the new one.
func (c *Change) keepLiterals(t *catalog.Table, column *catalog.Column) {
	isBare := func(text string) bool { return text != "" && fail.Must(parse.Expr(text)).GetAConst().GetSval() != nil }
	cast := "::" + c.before.TypeName(plan.LiteralType(column.Type))
	if isBare(column.Default) {
		column.Default = c.bindDefault(column.Type, fail.Must(parse.Expr(column.Default+cast)))
	}
	if isBare(column.Generated) {
		column.Generated = c.bind(t, fail.Must(parse.Expr(column.Generated+cast)))
	}
}

// noteExpressions finds the checks and indexes that compute with a column. In a wider type they may give other values.
func (c *Change) noteExpressions(t *catalog.Table, ordinal int, keyed bool, work *rowWork) {
	c.payForTable(t)
	u, table := plan.NewUnit(c.before), exec.NewTable(t)
	for _, check := range t.Checks {
		work.validate = work.validate || slices.Contains(u.CheckColumns(table, check.Expr), ordinal)
	}
	for _, index := range t.Indexes {
		computed := &catalog.Index{Where: index.Where}
		computed.Columns = slices.DeleteFunc(slices.Clone(index.Columns), func(column catalog.IndexColumn) bool { return column.Expr == "" && !keyed })
		if slices.Contains(u.IndexColumns(table, computed), ordinal) {
			work.stale = append(work.stale, index.OID)
		}
	}
}

// onlyCasts reports whether a USING clause is absent, or just casts a column to a type, as frameworks' migrations do.
func (c *Change) onlyCasts(using *pg.Node, column string, to types.Type) bool {
	if using == nil {
		return true
	}
	cast := using.GetTypeCast()
	return slices.Equal(parse.Names(cast.GetArg().GetColumnRef().GetFields()), []string{column}) && c.declared(cast.TypeName).Type == to
}

// widens reports whether every value of one type is stored just as the same value of another is.
func widens(from, to types.Type) bool {
	switch {
	case from == to:
		return true
	case from.IsInteger() && to.IsInteger():
		return from.Len() <= to.Len()
	case !from.Is(types.Varchar) && from != types.Text:
		return false
	case to.Mod == 0:
		return to == types.Text || to == types.Varchar
	}
	return to.Is(types.Varchar) && from.Mod != 0 && from.Mod <= to.Mod
}

func requireStorable(column catalog.Column) {
	if column.Type == types.Void || column.Type == types.Unknown || column.Type == types.Record || column.Type.Elem() == types.Record {
		fail.With("42P16", "column %q has pseudo-type %s", column.Name, column.Type)
	}
}

func requireOrdered(t types.Type) {
	if !t.Ordered() {
		fail.Raise(catalog.ErrNoDefaultClass(t, "btree"))
	}
}
