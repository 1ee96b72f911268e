package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

const foreignKeyViolation pgerr.Code = "23503"

// foreignKey is a foreign key, compiled. Its values are always in the types of the parent's columns.
//
// Whichever side has changed, the constraint holds for some values if they have a parent or no child. If
// that is true when a row is written it need not be asked again, deferred or not, since a later write
// that could make it false asks for itself. So only a check that has failed ever waits.
type foreignKey struct {
	*catalog.ForeignKey
	child, parent *exec.Table
	lookup        exec.Parent
	// anyChild says whether any child has the values.
	anyChild *Routine
	// anyMixed is anyChild for values of which some are NULL. It is set under MATCH FULL.
	anyMixed *Routine
}

func (u *Unit) foreignKey(child *catalog.Table, def *catalog.ForeignKey) *foreignKey {
	k := &foreignKey{ForeignKey: def, child: u.tableByOID(child.OID), parent: u.tableByOID(def.Parent)}
	k.lookup = exec.Parent{ID: k.parent.ID, Orders: make([]types.Order, len(def.Columns))}
	ordinals := k.parent.Key
	if index := k.parent.IndexByOID(def.ParentIndex); index != nil {
		k.lookup.ID, ordinals = index.ID, nil
		for i, column := range index.Columns {
			k.lookup.Orders[i], ordinals = column.Order, append(ordinals, column.Ordinal)
		}
	}
	for _, ordinal := range ordinals {
		k.lookup.Columns = append(k.lookup.Columns, slices.Index(def.ParentColumns, ordinal))
	}
	k.routeToParents(ordinals)
	k.anyChild = k.routine(u, "find", func() *pg.Node { return k.selectChildren(k.condition()) })
	if k.MatchFull {
		k.anyMixed = k.routine(u, "find mixed", func() *pg.Node { return k.selectChildren(k.mixedCondition()) })
	}
	return k
}

func (k *foreignKey) selectChildren(where *pg.Node) *pg.Node {
	from := []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: k.childName()}}}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{FromClause: from, WhereClause: where}}}
}

// Comparable reports whether a column of one type can refer to a key of another.
func Comparable(child, parent types.Type) bool {
	_, converts := builtin.Cast(child.Base(), parent.Base(), builtin.Implicit)
	return converts || ordersAlike(child, parent)
}

// conversion returns the type in which one of the key's columns is compared, and whether the child's must be cast to it.
func (k *foreignKey) conversion(i int) (to types.Type, converts bool) {
	to = k.parent.Columns[k.ParentColumns[i]].Type.Base()
	return to, !ordersAlike(k.child.Columns[k.Columns[i]].Type, to)
}

// childValues converts the columns of a child's row. One that is nil in the row stays so.
func (k *foreignKey) childValues(u *Unit, column func(ordinal int) *expr) []*expr {
	values := make([]*expr, len(k.Columns))
	for i, ordinal := range k.Columns {
		values[i] = column(ordinal)
		if to, converts := k.conversion(i); converts && values[i] != nil {
			values[i] = u.coerce(values[i], to, builtin.Implicit, "the foreign key")
		}
	}
	return values
}

func (k *foreignKey) childColumns(u *Unit, row int) []exec.Expr {
	return evalsOf(k.childValues(u, func(i int) *expr { return slotExpr(column, row+i, k.child.Columns[i].Type) }))
}

// childKey returns a function that gives the values of the child's row which starts at a slot, or nil
// if one is NULL. They are valid until its next call.
func (k *foreignKey) childKey(u *Unit, row int) func(f *exec.Frame) []types.Value {
	columns := k.childColumns(u, row)
	scratch := u.NewSlots(len(columns))
	return func(f *exec.Frame) []types.Value {
		values := f.Slots[scratch:][:len(columns)]
		for i, column := range columns {
			if values[i] = column(f); values[i].IsNull() {
				return nil
			}
		}
		return values
	}
}

// isMixed reports whether MATCH FULL forbids a child's row of which one value is NULL.
func (k *foreignKey) isMixed(row []types.Value) bool {
	return k.MatchFull && slices.ContainsFunc(k.Columns, func(i int) bool { return !row[i].IsNull() })
}

func (k *foreignKey) refuseMixed() {
	err := k.orphanError()
	err.Detail = "MATCH FULL does not allow mixing of null and nonnull key values."
	fail.Raise(err)
}

// watchMixed returns what is done about a child's row that isMixed, and starts at a slot.
func (k *foreignKey) watchMixed(u *Unit, row int) func(f *exec.Frame) {
	if !k.MatchFull || k.Deferral == catalog.NotDeferrable {
		return func(*exec.Frame) { k.refuseMixed() }
	}
	columns, recheck := k.childColumns(u, row), nowOrLater(k.deferrable(), nil)
	return func(f *exec.Frame) {
		values := make([]types.Value, len(columns))
		for i, column := range columns {
			values[i] = column(f)
		}
		f.Queue(recheck, values)
	}
}

func (w *write) keeps(f *exec.Frame, ordinals []int) bool {
	differs := func(i int) bool { return types.Compare(f.Slots[w.Old+i], f.Slots[w.New+i]) != 0 }
	return w.event == catalog.OnUpdate && !slices.ContainsFunc(ordinals, differs)
}

// keepsExactly is keeps for a parent, whose change from 1.0 to 1.00 cascades too.
func (w *write) keepsExactly(f *exec.Frame, ordinals []int) bool {
	differs := func(i int) bool { return !types.Identical(f.Slots[w.Old+i], f.Slots[w.New+i]) }
	return w.event == catalog.OnUpdate && !slices.ContainsFunc(ordinals, differs)
}

// watchParents makes a child's writer look for the parents.
func (c *change) watchParents(w *write) {
	for _, def := range w.Table.ForeignKeys {
		c.UpdatesChild = c.UpdatesChild || w.event == catalog.OnUpdate && def.Deferral != catalog.InitiallyDeferred
		if off := w.Table.TriggersOff && !def.OnInChild; off || w.event == catalog.OnDelete || !slices.ContainsFunc(def.Columns, w.changes) {
			continue
		}
		k := c.foreignKey(w.Table.Table, def)
		valuesOf, recheck, onMixed := k.childKey(c.Unit, w.New), k.check(false), k.watchMixed(c.Unit, w.New)
		passed := k.deferrable()
		w.After = append(w.After, func(f *exec.Frame) bool {
			if w.keeps(f, k.Columns) {
				return true
			}
			values := valuesOf(f)
			if values != nil {
				k.countCheck(f)
			}
			switch {
			case values == nil && k.isMixed(f.Slots[w.New:]):
				onMixed(f)
			case values != nil && !k.lookup.Exists(f, values):
				f.Queue(recheck, slices.Clone(values))
			case k.Deferral != catalog.NotDeferrable && (values != nil || w.event == catalog.OnInsert):
				f.Pass(passed)
			}
			return true
		})
		w.Parents = append(w.Parents, func(f *exec.Frame, list []keys.Key) []keys.Key {
			if values := valuesOf(f); values != nil {
				list = exec.AppendIfAny(list, k.lookup.AppendKey(nil, nil, values))
			}
			return list
		})
	}
}

// noteParents notes the keys of the parents of a row that is inserted. A column's value is nil if it is not given.
func (u *Unit) noteParents(t *exec.Table, row []*expr) {
	for _, def := range t.ForeignKeys {
		k := u.foreignKey(t.Table, def)
		values := k.childValues(u, func(i int) *expr { return row[i] })
		ordered := make([]*expr, len(values))
		for i, place := range k.lookup.Columns {
			ordered[i] = values[place]
		}
		u.noteLookup(k.lookup.ID, k.lookup.Router, k.lookup.Orders, ordered)
	}
}

// watchChildren makes a parent's writer see to the children. Its reaction is given the old values, and then the new.
func (c *change) watchChildren(w *write) {
	if w.event == catalog.OnInsert {
		return
	}
	for child, def := range c.schema.Catalog.References(w.Table.Table) {
		// The key of a partitioned table sees to the children in all its partitions.
		reacts := w.Table.ReactsTo(def, w.Table.Table)
		if !reacts && w.Table.Partitioning == nil || def.Inherits != 0 || !slices.ContainsFunc(def.ParentColumns, w.changes) {
			continue
		}
		react, n := c.foreignKey(child, def).action(c.Unit, w.event), len(def.ParentColumns)
		step := func(f *exec.Frame) bool {
			if w.keepsExactly(f, def.ParentColumns) {
				return true
			}
			values := make([]types.Value, 2*n)
			for i, ordinal := range def.ParentColumns {
				values[i], values[n+i] = f.Slots[w.Old+ordinal], f.Slots[w.New+ordinal]
			}
			if !slices.ContainsFunc(values[:n], types.Value.IsNull) {
				f.Queue(react, values)
			}
			return true
		}
		if w.toChildren = append(w.toChildren, keyStep{def, step}); reacts {
			w.After = append(w.After, step)
		}
	}
}

// keyStep is what a parent's writer does for one foreign key.
type keyStep struct {
	key *catalog.ForeignKey
	run exec.Step
}

func (k *foreignKey) action(u *Unit, event catalog.Events) exec.Reaction {
	action, columns, n := k.OnUpdate, k.Columns, len(k.Columns)
	if event == catalog.OnDelete {
		action = k.OnDelete
		if len(k.DeleteSets) > 0 {
			columns = k.DeleteSets
		}
	}
	check := k.check(true)
	switch action {
	case catalog.NoAction:
		return func(f *exec.Frame, values []types.Value) {
			k.countCheck(f)
			f.WithoutCounting(func() { check(f, values[:n]) })
		}
	case catalog.Restrict:
		return func(f *exec.Frame, values []types.Value) {
			if k.anyChild.call(f, values[:n]).Bool() {
				k.refuse(f, values[:n], true)
			}
		}
	}
	change := k.routine(u, fmt.Sprint("on ", event), func() *pg.Node {
		if action == catalog.Cascade && event == catalog.OnDelete {
			return &pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: k.childName(), WhereClause: k.condition()}}}
		}
		return k.update(action, columns)
	})
	u.cascades = append(u.cascades, change)
	return func(f *exec.Frame, values []types.Value) {
		change.call(f, values)
		if action == catalog.SetDefault { // The default may be the very key that has gone.
			check(f, values[:n])
		}
	}
}

// countCheck comes before a lookup that in PostgreSQL is a query, unless it is deferred.
func (k *foreignKey) countCheck(f *exec.Frame) {
	if !f.Defers(k.OID, k.Deferral) {
		f.AdvanceCounter()
	}
}

func (k *foreignKey) holds(f *exec.Frame, values []types.Value) bool {
	return k.lookup.Exists(f, values) || !k.anyChild.call(f, values).Bool()
}

func (k *foreignKey) deferrable() exec.Deferred {
	return exec.Deferred{Constraint: k.OID, Deferral: k.Deferral, Tables: [2]uint32{k.child.OID, k.parent.OID}, Settle: func(f *exec.Frame, d exec.Deferred) {
		if slices.ContainsFunc(d.Values, types.Value.IsNull) {
			if k.anyMixed.call(f, d.Values).Bool() {
				k.refuseMixed()
			}
		} else if !k.holds(f, d.Values) {
			k.refuse(f, d.Values, d.OfParent)
		}
	}}
}

// check returns the reaction that tests the constraint for some values. A child that comes before its
// parent is deferred unsought: it would only find itself, perhaps by a scan of its whole table.
func (k *foreignKey) check(ofParent bool) exec.Reaction {
	d := k.deferrable()
	d.OfParent = ofParent
	holds := k.lookup.Exists
	if ofParent {
		holds = k.holds
	}
	return nowOrLater(d, func(f *exec.Frame, values []types.Value) bool {
		f.Pass(d)
		return holds(f, values)
	})
}

func (k *foreignKey) orphanError() *pgerr.Error {
	err := pgerr.New(foreignKeyViolation, "insert or update on table %q violates foreign key constraint %q", k.child.Name, k.Name)
	err.Schema, err.Table, err.Constraint = k.child.Schema, k.child.Name, k.Name
	return err
}

func (k *foreignKey) refuse(f *exec.Frame, values []types.Value, ofParent bool) {
	err, own, ordinals, problem := k.orphanError(), k.child, k.Columns, fmt.Sprintf("is not present in table %q.", k.parent.Name)
	if ofParent {
		err.Message = fmt.Sprintf("update or delete on table %q violates foreign key constraint %q on table %q", k.parent.Name, k.Name, k.child.Name)
		own, ordinals, problem = k.parent, k.ParentColumns, fmt.Sprintf("is still referenced from table %q.", k.child.Name)
	}
	err.Detail = "Key " + problem
	if f.MayRead(own) {
		names, shown := make([]string, len(values)), make([]string, len(values))
		for i, v := range values {
			names[i], shown[i] = own.Columns[ordinals[i]].Name, f.Show(k.parent.Columns[k.ParentColumns[i]].Type, v)
		}
		err.Detail = fmt.Sprintf("Key (%s)=(%s) %s", strings.Join(names, ", "), strings.Join(shown, ", "), problem)
	}
	fail.Raise(err)
}

// routine compiles a statement on the child table, whose parameters are the parent's old values and then
// its new ones. It runs as the child's owner, and its result says whether it met any row.
func (k *foreignKey) routine(caller *Unit, purpose string, statement func() *pg.Node) *Routine {
	def := &catalog.Function{Name: k.Name, Results: []catalog.Param{{Type: types.Bool}}}
	for _, ordinal := range slices.Repeat(k.ParentColumns, 2) {
		def.Args = append(def.Args, catalog.Param{Type: k.parent.Columns[ordinal].Type})
	}
	return caller.internalRoutine(internalKey{k.OID, purpose}, def, func(u *Unit) func(*exec.Frame) {
		u.Variables, u.cascading, u.childsOwner = positional(def.Args), true, k.child.Owner
		var s *Statement
		u.AsStored(func() { s = u.Compile(&parse.Statement{Node: statement()}) })
		s.guard.needs, s.guard.schemas = nil, nil
		run := s.Bind(func(*exec.Frame) bool { return s.Changes })
		owner := u.schema.Actor(k.child.Owner)
		return func(f *exec.Frame) {
			f.RequireSameOwner(k.child.Object())
			caller, borrower := f.Actor, f.Borrower
			defer func() { f.Actor, f.Borrower, f.Triggers = caller, borrower, f.Triggers-1 }()
			f.Actor, f.Borrower = owner, caller.Role
			f.Triggers++ // In PostgreSQL a trigger runs the statement, and pg_trigger_depth counts it.
			exec.Guarding(f, run)
			f.Slots[len(def.Args)] = types.NewBool(f.Count > 0)
		}
	})
}

// asChildsOwner has an action find functions as the child's owner would, until restore is called. It is not for AFTER triggers and
// further actions, which run among the reactions of the statement that caused it.
func (u *Unit) asChildsOwner() (restore func()) {
	schema := u.schema
	if u.cascading {
		u.schema = schema.seenBy(u.childsOwner)
	}
	return func() { u.schema = schema }
}

func (k *foreignKey) childName() *pg.RangeVar {
	return &pg.RangeVar{Schemaname: k.child.Schema, Relname: k.child.Name, Inh: true}
}

// condition finds the children of some values. It must compare them as childValues does, or it would miss some.
func (k *foreignKey) condition() *pg.Node {
	var terms []*pg.Node
	for i, ordinal := range k.Columns {
		name := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(k.child.Columns[ordinal].Name)}, -1)
		if to, converts := k.conversion(i); converts {
			name = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: name, TypeName: builtinTypeName(to), Location: -1}}}
		}
		terms = append(terms, pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("=")}, name, pg.MakeParamRefNode(int32(i+1), -1), -1))
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, terms, -1)
}

// mixedCondition is condition, but a NULL matches a NULL.
func (k *foreignKey) mixedCondition() *pg.Node {
	null := func(n *pg.Node) *pg.Node {
		return &pg.Node{Node: &pg.Node_NullTest{NullTest: &pg.NullTest{Arg: n, Nulltesttype: pg.NullTestType_IS_NULL, Location: -1}}}
	}
	condition := k.condition()
	terms := condition.GetBoolExpr().Args
	for i, equal := range terms {
		both := pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{null(equal.GetAExpr().Lexpr), null(equal.GetAExpr().Rexpr)}, -1)
		terms[i] = pg.MakeBoolExprNode(pg.BoolExprType_OR_EXPR, []*pg.Node{equal, both}, -1)
	}
	return condition
}

func builtinTypeName(t types.Type) *pg.TypeName {
	name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(catalog.CatalogSchema), pg.MakeStrNode(scalarOf(t).Name())}, Location: -1}
	if t.IsArray() {
		name.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
	}
	return name
}

func (k *foreignKey) update(action catalog.Action, columns []int) *pg.Node {
	stmt := &pg.UpdateStmt{Relation: k.childName(), WhereClause: k.condition()}
	for i, ordinal := range columns {
		value := pg.MakeParamRefNode(int32(len(k.Columns)+i+1), -1)
		switch action {
		case catalog.SetNull:
			value.Node = &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}
		case catalog.SetDefault:
			value.Node = &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}
		}
		stmt.TargetList = append(stmt.TargetList, pg.MakeResTargetNodeWithNameAndVal(k.child.Columns[ordinal].Name, value, -1))
	}
	return &pg.Node{Node: &pg.Node_UpdateStmt{UpdateStmt: stmt}}
}

// positional are Variables that have no names but $1, $2 and so on.
type positional []catalog.Param

// Lookup implements Variables.
func (a positional) Lookup(name []string) (Variable, bool) {
	digits, numbered := strings.CutPrefix(name[0], "$")
	n, err := strconv.Atoi(digits)
	if !numbered || err != nil || n < 1 || n > len(a) {
		return Variable{}, false
	}
	return Variable{Slot: n - 1, Type: a[n-1].Type}, true
}

// Fields implements Variables.
func (positional) Fields([]string) ([]string, []Variable) { return nil, nil }

// Marker implements Variables.
func (positional) Marker([]string) (Variable, bool) { return Variable{}, false }

// Conflict implements Variables.
func (positional) Conflict() string { return UseColumn }
