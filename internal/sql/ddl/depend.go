package ddl

import (
	"slices"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// The catalog has no table of dependencies that could fall out of step with it. A DROP removes what it
// names, and then whatever is left dangling depended on that: a reference to an OID that is gone, or a
// stored text that no longer compiles.

// dependent is a part of the catalog that cannot stay.
type dependent struct {
	name string
	drop func()
}

// storedText is an expression or a query in the catalog.
type storedText struct {
	dependent
	plan.Stored
	text *string
	// of is the table, the view or the function that has it. view is set if it is a view's query.
	of   catalog.Object
	view *catalog.View
	// madeAs is the OID that was given out when it was written, or 0 if that is not known.
	madeAs uint32
}

func without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(list, func(v T) bool { return v == gone })
}

// storedTexts returns those of the database that may mention one of some names.
func (c *Change) storedTexts(names []string) []storedText {
	return slices.DeleteFunc(c.textsIn(c.before.Database.OID), func(s storedText) bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			c.run.Spend(len(*s.text))
			return mayMention(*s.text, name)
		})
	})
}

// textsIn returns all those of a database.
func (c *Change) textsIn(database uint32) (all []storedText) {
	for _, t := range c.Catalog.Tables {
		if t.Database == database {
			all = append(all, c.textsOf(t)...)
		}
	}
	for o, v := range c.Catalog.Queries() {
		if o.In.Database == database {
			all = append(all, storedText{dependent: c.asDependent(o, v), Stored: plan.Stored{Query: true}, text: &v.Query, of: o, view: v})
		}
	}
	for _, e := range c.Catalog.Enums {
		if e.Database == database && e.Base != nil {
			all = append(all, c.textsOfDomain(e)...)
		}
	}
	for _, f := range c.Catalog.Functions {
		if f.Database != database {
			continue
		}
		self := dependent{"function " + f.Name, func() { c.removeFunction(f) }}
		for i, p := range f.Args {
			if p.Default != "" {
				all = append(all, storedText{dependent: self, Stored: plan.Stored{Type: p.Type}, text: &f.Args[i].Default, of: f.Object()})
			}
		}
		if f.Bound {
			all = append(all, storedText{dependent: self, Stored: plan.Stored{Query: true, Body: f}, text: &f.Body, of: f.Object()})
		}
	}
	return all
}

// mayMention reports whether a name stands in a text as a word. It allows for quotes, which the text has doubled.
func mayMention(text, name string) bool {
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && (text[i] == '_' || unicode.IsLetter(rune(text[i])) || unicode.IsDigit(rune(text[i])))
	}
	for at := range len(text) {
		if strings.HasPrefix(text[at:], name) && !inWord(at-1) && !inWord(at+len(name)) {
			return true
		}
	}
	return strings.ContainsAny(name, `'"\`)
}

func (c *Change) textsOf(t *catalog.Table) (all []storedText) {
	add := func(text *string, stored plan.Stored, madeAs uint32, name string, drop func()) {
		if *text != "" {
			all = append(all, storedText{dependent: dependent{name, drop}, Stored: stored, text: text, of: t.Object(), madeAs: madeAs})
		}
	}
	row, of := plan.Stored{Table: t.OID}, " of table "+t.Name
	for i := range t.Columns {
		column := &t.Columns[i]
		add(&column.Default, plan.Stored{Type: column.Type}, 0, "default value for column "+column.Name+of, func() {
			c.cancelSuccessor(t)
			column.Default = ""
		})
		add(&column.Generated, plan.Stored{Table: t.OID, Type: column.Type}, 0, "column "+column.Name+of, func() { c.dropColumnsAlone(t, column.Name) })
	}
	for i, check := range t.Checks {
		add(&t.Checks[i].Expr, row, check.OID, "constraint "+check.Name+of, func() {
			c.cancelSuccessor(t)
			t.Checks = slices.Delete(t.Checks, i, i+1)
		})
	}
	for _, index := range t.Indexes {
		drop := func() { c.dropIndex(t, index) }
		add(&index.Where, row, index.OID, "index "+index.Name, drop)
		for i := range index.Columns {
			add(&index.Columns[i].Expr, row, index.OID, "index "+index.Name, drop)
		}
	}
	for i, m := range t.Replication.Memberships {
		add(&t.Replication.Memberships[i].Filter, row, 0, "publication"+of, func() { leave(t, m.Publication) })
	}
	for _, p := range t.Policies {
		for _, text := range []*string{&p.Using, &p.Check} {
			add(text, policyText(t), p.OID, "policy "+p.Name+" on table "+t.Name, func() { c.dropPolicy(t, p) })
		}
	}
	for _, g := range t.Triggers {
		add(&g.When, plan.Stored{Table: t.OID, OldAndNew: true}, 0, "trigger "+g.Name+of, func() { c.dropTrigger(t, g) })
	}
	return all
}

// dropDependents follows the dropping of some objects, which what describes.
func (c *Change) dropDependents(what string, behavior pg.DropBehavior) {
	for d := c.dangling(); d != nil; d = c.dangling() {
		c.payForSearch()
		c.cascade(what, behavior, *d)
	}
	for old := range paced(c, c.narrowed) {
		if t := c.Catalog.TableByOID(old.OID); t != nil {
			c.rewriteIncidentally(old, t)
		}
	}
	c.gone, c.narrowed = nil, nil
}

func (c *Change) cascade(what string, behavior pg.DropBehavior, d dependent) {
	if behavior != pg.DropBehavior_DROP_CASCADE {
		err := pgerr.New("2BP01", "cannot drop %s because other objects depend on it", what)
		err.Detail, err.Hint = d.name+" depends on "+what, "Use DROP ... CASCADE to drop the dependent objects too."
		fail.Raise(err)
	}
	c.run.Env.Notice("NOTICE", pgerr.New("00000", "drop cascades to %s", d.name))
	d.drop()
}

// dangling returns something that depends on what has been dropped, or nil.
func (c *Change) dangling() *dependent {
	if len(c.gone) == 0 {
		return nil
	}
	c.dropOrphans()
	exists := map[uint32]bool{}
	for o := range c.Catalog.Objects() {
		exists[o.OID] = true
	}
	for _, t := range c.Catalog.Tables {
		exists[t.KeyOID] = true
		for _, index := range t.Indexes {
			exists[index.OID] = true
		}
	}
	for o, v := range c.Catalog.Queries() {
		if slices.ContainsFunc(v.Uses, func(use catalog.Dependency) bool { return !exists[use.OID] }) {
			return new(c.asDependent(o, v))
		}
	}
	for _, t := range c.Catalog.Tables {
		for _, key := range t.ForeignKeys {
			if !exists[key.ParentIndex] || c.hasLostPartition(key.Parent, exists) {
				return &dependent{"constraint " + key.Name + " on table " + t.Name, func() { c.dropForeignKey(t, key) }}
			}
		}
		for _, g := range t.Triggers {
			if !exists[g.Function] {
				return &dependent{"trigger " + g.Name + " on table " + t.Name, func() { c.dropTrigger(t, g) }}
			}
		}
	}
	for _, f := range c.Catalog.Functions {
		// Earlier releases let a function outlive the table whose rows it returns. Such a one stays.
		lostRows := f.RowType != 0 && !exists[f.RowType] && c.before.Catalog.ColumnsOf(f.RowType) != nil
		if lostRows || slices.ContainsFunc(f.Results, func(p catalog.Param) bool { return p.Table != 0 && !exists[p.Table] }) {
			return &dependent{"function " + f.Name, func() { c.removeFunction(f) }}
		}
	}
	if d := c.brokenText(exists); d != nil {
		return d
	}
	if d := c.ofLostType(func(t types.Type) bool { return t.IsUsers() && !exists[t.Definition()] }); d != nil {
		return d
	}
	return c.ofLostClass()
}

func (c *Change) brokenText(exists map[uint32]bool) *dependent {
	texts := c.storedTexts(c.gone)
	if len(texts) == 0 {
		return nil
	}
	schema := c.after()
	for _, s := range texts {
		if c.whyBroken(schema, s) != nil && !c.wasBroken(s) {
			return &s.dependent
		}
		// A literal that names a relation, as in currval('ids'), is not looked up until it is reached.
		lost := func(use catalog.Dependency) bool { return !exists[use.OID] }
		if strings.Contains(*s.text, "'") && slices.ContainsFunc(c.before.Uses(s.Stored, *s.text, c.run.Interrupt), lost) {
			return &s.dependent
		}
	}
	return nil
}

// whyBroken returns the error by which a text makes no sense in a schema, or nil. It raises any other, such as a
// lack of memory or a parser's timeout, which says nothing of what the text depends on.
func (c *Change) whyBroken(schema *plan.Schema, s storedText) error {
	c.payForSearch()
	c.payForCompiling(len(*s.text))
	err := fail.Try(func() { schema.CompileStored(s.Stored, *s.text, c.run.Interrupt) })
	if err != nil && slices.Contains([]pgerr.Code{"54001", "54011"}, pgerr.From(err).Code) {
		return err // It has grown too large by what is compiled in its place, such as a default that calls itself.
	}
	// The classes of a name or a type, a schema, a literal, and a built-in function that is not supported.
	if err != nil && !slices.Contains([]pgerr.Code{"42", "3F", "22", "0A"}, pgerr.From(err).Code[:2]) {
		fail.Raise(err)
	}
	return err
}

// wasBroken reports whether a text could not be compiled before the change either, as that of a view which is
// defined by itself cannot. It must not stand in the way of other changes, nor be taken for a dependent of theirs.
func (c *Change) wasBroken(s storedText) bool {
	old := (&Change{Catalog: c.before.Catalog}).textsIn(c.before.Database.OID)
	i := slices.IndexFunc(old, func(o storedText) bool { return o.of.OID == s.of.OID && o.name == s.name && *o.text == *s.text })
	return i >= 0 && c.whyBroken(c.before, old[i]) != nil
}

func (c *Change) ofLostType(lost func(types.Type) bool) *dependent {
	for _, e := range c.Catalog.Enums {
		i := slices.IndexFunc(e.Parts(), func(part *catalog.Column) bool { return lost(part.Type) || lost(part.Declared()) })
		if i >= 0 && e.Base != nil {
			return &dependent{"type " + e.Name, func() { c.dropEnum(e) }}
		} else if i >= 0 {
			return &dependent{"column " + e.Fields[i].Name + " of composite type " + e.Name, func() { c.dropAttribute(e, i) }}
		}
	}
	for _, f := range c.Catalog.Functions {
		params := f.Args
		if len(c.Catalog.ColumnsOf(f.RowType)) < 2 { // Otherwise it will follow the table that loses the column.
			params = slices.Concat(f.Args, f.Results)
		}
		if slices.ContainsFunc(params, func(p catalog.Param) bool { return lost(p.Type) || lost(p.Declared()) }) {
			return &dependent{"function " + f.Name, func() { c.removeFunction(f) }}
		}
	}
	for _, t := range c.Catalog.Tables {
		var names []string
		for _, column := range t.Columns {
			if lost(column.Type) || lost(column.Declared()) {
				names = append(names, column.Name)
			}
		}
		if names != nil && t.Materialized != nil {
			return new(c.asDependent(t.Object(), t.Materialized))
		} else if names != nil {
			return &dependent{"column " + names[0] + " of table " + t.Name, func() { c.dropColumnsAlone(t, names...) }}
		}
	}
	return nil
}

func (c *Change) dropForeignKey(t *catalog.Table, key *catalog.ForeignKey) {
	c.cancelSuccessor(t)
	t.ForeignKeys = without(t.ForeignKeys, key)
}

func (c *Change) removeFunction(f *catalog.Function) {
	c.Catalog.Functions, c.gone = without(c.Catalog.Functions, f), append(c.gone, f.Name)
}

// followRenaming rewrites the stored texts that mention something whose name, or whose schema, has changed.
func (c *Change) followRenaming(oldNames ...string) {
	c.requalify(c.before, c.storedTexts(oldNames))
}

// followColumns runs a change to the columns of a table or a view. The functions that return its rows follow it, and the
// queries that read it or them keep their meaning, as do the other texts that mention one of some names.
func (c *Change) followColumns(relation catalog.Object, change func(), names ...string) {
	functions := slices.DeleteFunc(slices.Clone(c.Catalog.Functions), func(f *catalog.Function) bool { return f.RowType != relation.OID })
	sources := []string{relation.Name}
	for _, f := range functions {
		sources = append(sources, f.Name)
	}
	texts := slices.DeleteFunc(c.storedTexts(slices.Concat(sources, names)), func(s storedText) bool { return !s.Query && !s.Policy && names == nil })
	var was *plan.Schema
	if len(texts) > 0 {
		was = c.before.With(catalog.Clone(c.Catalog))
	}
	change()
	for _, f := range functions {
		if results := c.Catalog.ResultsOf(relation.OID); results != nil { // No function may have none.
			f.Results = results
		}
	}
	c.requalify(was, texts)
	if len(functions) > 0 {
		c.requireSameResults(texts)
	}
}

// requireSameResults refuses a change after which a view would not have the types that it is said to have.
func (c *Change) requireSameResults(texts []storedText) {
	schema := c.after()
	for _, s := range texts {
		if s.view == nil || c.whyBroken(schema, s) != nil {
			continue
		}
		if !slices.EqualFunc(schema.ResultTypes(s.Stored, *s.text, c.run.Interrupt), c.Catalog.ColumnsOf(s.of.OID), func(t types.Type, column catalog.Column) bool { return t == column.Type }) {
			fail.Unsupported("a change of columns by which those of %s would get other types", s.name)
		}
	}
}

// requalify has texts mean what they meant in an earlier schema, unless they made no sense there.
func (c *Change) requalify(was *plan.Schema, texts []storedText) {
	texts = slices.DeleteFunc(slices.Clone(texts), func(s storedText) bool { return c.whyBroken(was, s) != nil })
	if len(texts) == 0 {
		return
	}
	for _, s := range texts {
		c.payForCompiling(len(*s.text))
		if text := was.Requalify(s.Stored, *s.text, c.Catalog, c.run.Interrupt); text != *s.text {
			*s.text = text
			if t := c.Catalog.TableByOID(s.of.OID); t != nil {
				c.cancelSuccessor(t)
			}
		}
	}
	schema := c.after()
	for _, s := range texts {
		if err := c.whyBroken(schema, s); err != nil {
			fail.Unsupported("a new name with which %s would fail (%s)", s.name, pgerr.From(err).Message)
		}
	}
}

// rebindCalls has the calls in a table's texts choose among their overloads again, as they do in PostgreSQL when
// a column's type has changed.
func (c *Change) rebindCalls(t *catalog.Table, column string) {
	schema := c.after()
	for s := range paced(c, c.textsOf(t)) {
		if plain := plan.WithoutCallTags(*s.text); s.Table != 0 && plain != *s.text && mayMention(plain, column) {
			*s.text = schema.Requalify(s.Stored, plain, c.Catalog, c.run.Interrupt)
		}
	}
}
