package plan

import (
	"cmp"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// The policies of a table are conditions like any others, so keys and indexes serve them. They are chosen when a statement is
// compiled, so where a database has row security each role has plans of its own: see viewpoint.

const policyClause = "policy expressions"

// subjectTo returns the role whose policies hold for a table that the statement names here, or nil if none do.
func (u *Unit) subjectTo(t *exec.Table) *catalog.Role {
	if !t.RowSecurity || u.cascading || u.defining() != nil {
		return nil
	}
	user := u.viewsOwner()
	if user == "" {
		user = u.schema.at.subject
		u.usersGuard.subject = &user
	}
	role := u.schema.Actor(user).Role
	if !u.schema.Catalog.Restricts(t.Table, role) {
		return nil
	}
	u.usersGuard.restricted, u.usersGuard.wantsAllRows = t.Table, u.schema.at.WantsAllRows
	return role
}

// checkRowSecurity refuses a statement that has policies under row_security = off. A function may have set that since it was compiled.
func (g *guard) checkRowSecurity(f *exec.Frame) {
	off := g.wantsAllRows
	if value, set := f.Overridden("row_security"); set {
		off = value == "off"
	}
	if off {
		fail.With(InsufficientPrivilege, "query would be affected by row-level security policy for table %q", g.restricted.Name)
	}
}

// viewsOwner returns the role with whose privileges a view reads the tables that are named here, or "" if they are read with the user's.
func (u *Unit) viewsOwner() string {
	if n := len(u.views); n > 0 && !u.views[n-1].SecurityInvoker {
		return u.views[n-1].Owner
	}
	return ""
}

// rowAccess is a command on a table's rows, by a view's owner or else by the user.
type rowAccess struct {
	table          *catalog.Table
	command, owner string
}

// checkNewer refuses the access if policies have taken rows from it since the snapshot. The statement has the old ones compiled in.
func (a rowAccess) checkNewer(f *exec.Frame, old *catalog.Catalog) {
	if !f.Newer.Narrows(old, a.table, cmp.Or(a.owner, f.User), a.command) {
		return
	}
	code := pgerr.SerializationFailure
	if f.Env.ReadOnly() { // which is promised no 40001
		code = InsufficientPrivilege
	}
	fail.With(code, "the row-level security of table %q has changed since the transaction began", a.table.Name)
}

// policies returns the conditions that the row from a slot on must meet for a command, or nil if there is no limit.
// isNew says that the row is being written.
func (u *Unit) policies(t *exec.Table, row int, command string, isNew bool) (conditions []*expr) {
	if !u.cascading && u.defining() == nil {
		u.usersGuard.rows = append(u.usersGuard.rows, rowAccess{t.Table, command, u.viewsOwner()})
	}
	role := u.subjectTo(t)
	if role == nil {
		return nil
	}
	if slices.Contains(u.guarded, t.OID) {
		fail.With(Circular, "infinite recursion detected in policy for relation %q", t.Name)
	}
	source, variables, nullable := u.source, u.Variables, u.nullable
	u.source, u.Variables, u.nullable, u.guarded = nil, nil, 0, append(u.guarded, t.OID)
	defer func() {
		u.source, u.Variables, u.nullable, u.guarded = source, variables, nullable, u.guarded[:len(u.guarded)-1]
	}()

	var permissive []*expr
	for _, p := range u.schema.Catalog.PoliciesFor(t.Table, role, command) {
		text := p.Using
		if isNew && p.Check != "" {
			text = p.Check
		}
		if text == "" {
			continue
		}
		var e *expr
		u.AsStored(func() {
			e = u.condition(u.schema.parse(text), &scope{names: tableNames(t, t.Name, row), clause: policyClause}, "POLICY")
		})
		if p.Restrictive {
			conditions = append(conditions, e)
		} else {
			permissive = append(permissive, e)
		}
	}
	switch len(permissive) {
	case 0:
		return []*expr{constantExpr(types.NewBool(false), types.Bool)}
	case 1:
		return append(conditions, permissive[0])
	}
	return append(conditions, or(permissive...))
}

// rowFilter returns the conditions by which a command passes over the rows of an input that it may not have.
func (u *Unit) rowFilter(it *item, command string) (filter []*expr) {
	if it.table == nil {
		return nil
	}
	for _, condition := range u.policies(it.table, it.row, command, false) {
		for _, term := range condition.terms("and") {
			// A volatile condition would be put off until the join's end, when others have seen the row.
			own := *term
			own.guards, own.volatile, own.syntax = true, false, nil
			if term.volatile {
				own.kind, own.op, own.form = computed, "policy", exprForm{}
			}
			filter, it.guarded = append(filter, &own), true
		}
	}
	return filter
}

// guardsFirst returns conditions in the order in which they are to be tested.
func guardsFirst(conditions []*expr) []*expr {
	isGuard := func(e *expr) bool { return e.guards }
	if !slices.ContainsFunc(conditions, isGuard) {
		return conditions
	}
	return append(slices.DeleteFunc(slices.Clone(conditions), func(e *expr) bool { return !e.guards }), slices.DeleteFunc(slices.Clone(conditions), isGuard)...)
}

// requiring returns a condition that fails unless the row from a slot on meets the policies for a command. It is nil if there are none.
func (u *Unit) requiring(t *exec.Table, row int, command string, isNew bool) *expr {
	conditions := u.policies(t, row, command, isNew)
	if conditions == nil {
		return nil
	}
	allowed := allTrue(conditions)
	return compose("policy", types.Bool, func(f *exec.Frame) types.Value {
		if !allowed(f) {
			fail.With(InsufficientPrivilege, "new row violates row-level security policy for table %q", t.Name)
		}
		return types.NewBool(true)
	}, conditions...)
}

// checkPolicies has a write test its new row, ahead of the table's constraints. Those of the table that the statement names count, also for a partition.
func (c *change) checkPolicies(w *write) {
	if w.event == catalog.OnDelete || c.command == "" {
		return
	}
	if e := c.requiring(c.target.table, w.New, c.command, true); e != nil {
		w.Checks, w.checks = slices.Insert(w.Checks, 0, exec.Check{Expr: e.eval}), append(w.checks, e)
		w.reads = w.reads.union(e.refs)
	}
}

// keptVisible follows the write of a row that the statement also reads, and which must then be one that it could select.
func (c *change) keptVisible(write exec.Step, emit emitRow, row int) (exec.Step, emitRow) {
	if !c.readsTarget {
		return write, emit
	}
	visible := c.requiring(c.target.table, row, "select", false)
	if visible == nil {
		return write, emit
	}
	checked := func(f *exec.Frame) bool { return write(f) && visible.eval(f).Bool() }
	return checked, stepping(checked)
}

// guardTarget follows the expressions of an UPDATE or a DELETE, and keeps it from the rows that are not the role's.
func (c *change) guardTarget(set *joinSet) {
	if len(c.usedOf(c.target.slots)) > 0 && c.target.table.RowSecurity { // The policies are about to use columns too.
		c.needSelect()
	}
	if set.where = append(set.where, c.rowFilter(c.target, c.command)...); c.readsTarget {
		set.where = append(set.where, c.rowFilter(c.target, "select")...)
	}
}

// needSelect notes that the statement reads the rows that it writes.
func (c *change) needSelect() {
	c.need("SELECT", c.target.table)
	c.readsTarget = true
}

// DescribePolicy is Describe for the condition of a policy.
func (s *Schema) DescribePolicy(def *catalog.Table, text string, style Style) string {
	return orAsStored(text, func() (shown string) {
		u, t := NewUnit(s), exec.NewTable(def)
		u.begin(nil)
		u.stored(t, u.NewSlots(t.Width()), policyClause, func(in *scope) {
			in.noSubqueries = false
			shown = describer{u, in, style}.as(s.parse(text), types.Bool).text
		})
		return shown
	})
}
