package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

const invalidForeignKey pgerr.Code = "42830"

func deferralOf(deferrable, initiallyDeferred bool) catalog.Deferral {
	switch {
	case initiallyDeferred:
		return catalog.InitiallyDeferred
	case deferrable:
		return catalog.InitiallyImmediate
	}
	return catalog.NotDeferrable
}

func isAttribute(kind pg.ConstrType) bool { return strings.HasPrefix(kind.String(), "CONSTR_ATTR_") }

// applyAttributes applies DEFERRABLE and its kin to the constraint of a column that they follow.
func applyAttributes(constraints []*pg.Constraint, attributes []pg.ConstrType) {
	deferrable := []pg.ConstrType{pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_FOREIGN}
	if len(constraints) == 0 || !slices.Contains(deferrable, constraints[len(constraints)-1].Contype) {
		fail.With(parse.SyntaxError, "misplaced DEFERRABLE or INITIALLY clause")
	}
	has := func(attribute pg.ConstrType) bool { return slices.Contains(attributes, attribute) }
	k := constraints[len(constraints)-1]
	k.Deferrable, k.Initdeferred = has(pg.ConstrType_CONSTR_ATTR_DEFERRABLE), has(pg.ConstrType_CONSTR_ATTR_DEFERRED)
	if len(attributes) > 2 || has(pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE) && (k.Deferrable || k.Initdeferred) || has(pg.ConstrType_CONSTR_ATTR_IMMEDIATE) && k.Initdeferred {
		fail.With(parse.SyntaxError, "conflicting DEFERRABLE or INITIALLY clauses")
	}
}

func (c *Change) addForeignKey(t *catalog.Table, k *pg.Constraint) {
	found := c.after().Table(k.Pktable)
	parent := requirePlain(c.Catalog.TableByOID(found.OID))
	switch {
	case !c.allows(catalog.References, parent.Object()):
		fail.With(plan.InsufficientPrivilege, "permission denied for table %s", parent.Name)
	case t.Temporary() != parent.Temporary():
		fail.With("42P16", "constraints on temporary tables may reference only temporary tables, and others only permanent ones")
	}
	key := &catalog.ForeignKey{
		OID: c.Catalog.NewOID(), Name: c.constraintName(t, k.Conname, "fkey", parse.Names(k.FkAttrs)...),
		Columns: foreignKeyColumns(t, k.FkAttrs), Parent: parent.OID, DeleteSets: foreignKeyColumns(t, k.FkDelSetCols),
		OnDelete: catalog.Action(k.FkDelAction), OnUpdate: catalog.Action(k.FkUpdAction), MatchFull: k.FkMatchtype == "f",
		Deferral: deferralOf(k.Deferrable, k.Initdeferred), NotValid: k.SkipValidation,
		OnInChild: t.TriggersOff, OnInParent: parent.TriggersOff,
	}
	key.ParentIndex, key.ParentColumns = referencedKey(parent, foreignKeyColumns(parent, k.PkAttrs))
	if !c.Catalog.IsValid(parent, key.ParentIndex) {
		fail.With(invalidForeignKey, "the unique constraint of referenced table %q is not valid, since some partition has none attached", parent.Name)
	}
	if len(key.Columns) != len(key.ParentColumns) {
		fail.With(invalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	if !isSubset(key.DeleteSets, key.Columns) {
		fail.With("42P10", "a column referenced in ON DELETE SET action must be part of foreign key")
	}
	requireComparable(t, key, parent)
	requireWritable(t, key)
	t.ForeignKeys = append(t.ForeignKeys, key)
}

// constraintName returns the given name, or makes one up if there is none.
func (c *Change) constraintName(t *catalog.Table, given, suffix string, columns ...string) string {
	if given != "" {
		requireNoConstraint(t, given)
	}
	return cmp.Or(given, c.freeName(func(name string) bool { return hasConstraint(t, name) }, suffix, t.Name, columns...))
}

func requireNoConstraint(t *catalog.Table, name string) {
	if hasConstraint(t, name) {
		fail.With(duplicateObject, "constraint %q for relation %q already exists", name, t.Name)
	}
}

func isSubset(part, whole []int) bool {
	return !slices.ContainsFunc(part, func(i int) bool { return !slices.Contains(whole, i) })
}

func foreignKeyColumns(t *catalog.Table, names []*pg.Node) (ordinals []int) {
	if len(names) > maxIndexColumns {
		fail.With("54011", "cannot have more than %d keys in a foreign key", maxIndexColumns)
	}
	for _, name := range parse.Names(names) {
		ordinals = append(ordinals, plan.ColumnOf(t, name))
	}
	return ordinals
}

// referencedKey returns the primary key or the unique index that has just these columns, in any order. With
// no columns it is the primary key.
func referencedKey(parent *catalog.Table, columns []int) (oid uint32, ordinals []int) {
	fits := func(key []int) bool {
		return len(key) == len(columns) && isSubset(key, columns) && isSubset(columns, key)
	}
	switch {
	case columns == nil && len(parent.Key) == 0:
		fail.With(undefinedObject, "there is no primary key for referenced table %q", parent.Name)
	case columns == nil:
		return parent.KeyOID, slices.Clone(parent.Key)
	case fits(parent.Key):
		return parent.KeyOID, columns
	}
	deferrable := false
	for _, index := range parent.Indexes {
		var key []int
		for _, column := range index.Columns {
			if column.Expr == "" {
				key = append(key, column.Ordinal)
			}
		}
		if !index.Exists() || index.Where != "" || len(key) < len(index.Columns) || !fits(key) {
			continue
		}
		if index.Unique {
			return index.OID, columns
		}
		deferrable = deferrable || index.Deferral != catalog.NotDeferrable
	}
	if deferrable {
		fail.With(wrongState, "cannot use a deferrable unique constraint for referenced table %q", parent.Name)
	}
	fail.With(invalidForeignKey, "there is no unique constraint matching given keys for referenced table %q", parent.Name)
	return 0, nil
}

func requireComparable(child *catalog.Table, key *catalog.ForeignKey, parent *catalog.Table) {
	for i, ordinal := range key.Columns {
		if from, to := child.Columns[ordinal], parent.Columns[key.ParentColumns[i]]; !plan.Comparable(from.Type, to.Type) {
			err := pgerr.New("42804", "foreign key constraint %q cannot be implemented", key.Name)
			err.Detail = fmt.Sprintf("Key columns %q and %q are of incompatible types: %s and %s.", from.Name, to.Name, from.Type, to.Type)
			fail.Raise(err)
		}
	}
}

// requireWritable refuses an action that would set a generated column.
func requireWritable(t *catalog.Table, key *catalog.ForeignKey) {
	sets := []catalog.Action{catalog.SetNull, catalog.SetDefault}
	writes := key.OnUpdate == catalog.Cascade || slices.Contains(sets, key.OnUpdate) || slices.Contains(sets, key.OnDelete)
	if writes && slices.ContainsFunc(key.Columns, func(i int) bool { return t.Columns[i].Generated != "" }) {
		fail.With(parse.SyntaxError, "invalid action for foreign key constraint containing generated column")
	}
}

// recheckForeignKeys follows a change of a column's type, and of its values if they were rewritten.
func (c *Change) recheckForeignKeys(t *catalog.Table, ordinal int, rewritten bool) {
	recheck := func(child *catalog.Table, key *catalog.ForeignKey, columns []int) {
		if !slices.Contains(columns, ordinal) {
			return
		}
		requireComparable(child, key, c.Catalog.TableByOID(key.Parent))
		if rewritten && !key.NotValid {
			c.validateForeignKey(child, key)
		}
	}
	for _, key := range t.ForeignKeys {
		recheck(t, key, key.Columns)
	}
	for child, key := range c.Catalog.References(t) {
		recheck(child, key, key.ParentColumns)
	}
}

func (c *Change) validateConstraint(t *catalog.Table, name string) rowWork {
	if key := t.ForeignKey(name); key != nil {
		if key.NotValid {
			c.validateForeignKey(t, key)
		}
		return rowWork{}
	}
	requireConstraint(t, name)
	i := slices.IndexFunc(t.Checks, func(k catalog.Check) bool { return k.Name == name })
	if i < 0 {
		fail.With(wrongKind, "constraint %q of relation %q is not a foreign key or check constraint", name, t.Name)
	}
	t.Checks[i].NotValid, t.Checks[i].Doubted = false, false
	return rowWork{validate: true}
}

func requireConstraint(t *catalog.Table, name string) {
	if !hasConstraint(t, name) {
		fail.With(undefinedObject, "constraint %q of relation %q does not exist", name, t.Name)
	}
}

func (c *Change) alterConstraint(t *catalog.Table, k *pg.Constraint) {
	requireConstraint(t, k.Conname)
	key := t.ForeignKey(k.Conname)
	if key == nil {
		fail.With(wrongKind, "constraint %q of relation %q is not a foreign key constraint", k.Conname, t.Name)
	}
	key.Deferral = deferralOf(k.Deferrable, k.Initdeferred)
	for _, p := range c.partitionsOf(t) {
		catalog.Find(p.ForeignKeys, func(heir *catalog.ForeignKey) bool { return heir.Inherits == key.OID }).Deferral = key.Deferral
	}
}
