package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// Circular is the code of the error for a view that is defined by itself.
const Circular pgerr.Code = "42P17"

// viewNamed returns the user's view that an entry of FROM means, or nil.
func (u *Unit) viewNamed(name *pg.RangeVar, s *scope) (v *catalog.View) {
	for ; s != nil && name.Schemaname == ""; s = s.parent {
		if s.ctes[name.Relname] != nil {
			return nil
		}
	}
	u.at(name.Location, func() {
		in, _ := u.Locate(name)
		v = u.schema.Catalog.View(in, name.Relname)
	})
	return v
}

// viewEntry compiles a view in the place of its name. One that only joins and filters becomes part of the
// query's own join, so that the query's conditions can use its tables' keys.
func (u *Unit) viewEntry(v *catalog.View, n *pg.RangeVar) (set *joinSet, visible names) {
	u.Need(catalog.Select, v.Object())
	var values []*expr
	u.withinView(v, func(stmt *pg.SelectStmt) {
		b := u.block(stmt, nil, queryOptions{lazy: true, inFrom: true})
		if u.merges(stmt, b) && !v.SecurityBarrier {
			set, values = b.from, valuesOf(b.targets)
			for _, it := range set.items {
				it.views = slices.Insert(it.views, 0, v)
			}
			return
		}
		b.isBarrier = v.SecurityBarrier
		q := u.finish(b, queryOptions{defers: true, filteredLater: !v.SecurityBarrier, inFrom: true})
		it := queryItem(q)
		it.name, it.isSubquery = v.Name, true
		set, values = &joinSet{items: []*item{u.witnessed(it)}}, q.outputs()
		u.noteFolding(values)
		q.raiseOnReading(values)
	})

	columns := make([]Column, len(v.Columns))
	for i, c := range v.Columns {
		columns[i] = Column{Name: c.Name, Type: c.Type, Origin: Origin{v.OID, i}}
	}
	visible = namesOf(v.Name, n.Alias, columns, 0).of(v.OID).in(v.Schema, n.Alias)
	u.followEntry(v.Object(), n, visible)
	for i, b := range visible.columns {
		value := *values[i]
		value.origin = columns[i].Origin
		*b.value = value
	}
	visible.relations[0].slots, visible.relations[0].witness = set.slots(), set.witness()
	return set, visible
}

// merges reports whether a query's rows are just those of its FROM and WHERE, and its columns can be
// computed from them at any time.
func (u *Unit) merges(stmt *pg.SelectStmt, b *block) bool {
	if !b.onlyJoins(stmt) || slices.ContainsFunc(b.from.where, func(e *expr) bool { return e.volatile }) {
		return false
	}
	// An outer join makes its NULLs in the slots of columns, which another expression would not pass on.
	return !slices.ContainsFunc(b.targets, func(t binding) bool { return t.value.kind != column && (u.nullable > 0 || !t.value.effectless()) })
}

// onlyJoins reports whether a query's rows are just those of its FROM and WHERE.
func (b *block) onlyJoins(stmt *pg.SelectStmt) bool {
	return stmt.WithClause == nil && len(stmt.FromClause) > 0 && !b.reshapesRows()
}

// reshapesRows reports whether anything but the select list comes after the block's join.
func (b *block) reshapesRows() bool {
	return b.grouped || b.limit != nil || len(b.distinctOn)+len(b.orderBy)+len(b.locked)+len(b.scope.sets)+len(b.scope.windows) > 0
}

// withinView runs compile on a view's query, which sees nothing of the statement and has its owner's privileges.
func (u *Unit) withinView(v *catalog.View, compile func(stmt *pg.SelectStmt)) {
	if slices.Contains(u.views, v) {
		fail.With(Circular, "infinite recursion detected in rules for relation %q", v.Name)
	}
	source, variables := u.source, u.Variables
	u.source, u.Variables, u.views = nil, nil, append(u.views, v)
	defer func() { u.source, u.Variables, u.views = source, variables, u.views[:len(u.views)-1] }()
	u.withPrivilegesOf(v, func() {
		compile(u.schema.parseStored(Stored{Query: true}, v.Query).GetSubLink().Subselect.GetSelectStmt())
	})
}

// needToLock notes the privileges that it takes to lock a table's rows through some views, of which the outermost is first.
func (u *Unit) needToLock(t *exec.Table, views []*catalog.View) {
	if len(views) == 0 {
		u.need("UPDATE", t)
		return
	}
	u.Need(catalog.Update, views[0].Object())
	u.withPrivilegesOf(views[0], func() { u.needToLock(t, views[1:]) })
}

func (u *Unit) withPrivilegesOf(v *catalog.View, compile func()) {
	defer func(outer *guard) { u.guard = outer }(u.guard)
	u.guard = u.usersGuard
	if !v.SecurityInvoker {
		u.guard = &guard{catalog: u.schema.Catalog}
	}
	u.AsStored(compile)
	if v.SecurityInvoker {
		return
	}
	u.usersGuard.views = append(u.usersGuard.views, viewNeeds{v, u.guard.needs})
	if owner := u.schema.Actor(v.Owner).Role; owner != nil && u.usersGuard.refusal == nil {
		u.usersGuard.refusal = fail.Try(func() { u.guard.checkRole(owner) })
	}
}
