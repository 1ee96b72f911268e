package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// PostgreSQL makes a LATERAL subquery that only joins and filters part of its reader's join. So a volatile query in its FROM
// runs once, and not for each row beside it. Only there does the difference show, and only there is the same done here.

// subqueryEntry compiles a subquery in FROM.
func (u *Unit) subqueryEntry(n *pg.RangeSubselect, s *scope) (set *joinSet, visible names) {
	if n.Alias == nil {
		fail.With(parse.SyntaxError, "subquery in FROM must have an alias")
	}
	defer func(outer *scope) { u.exprScope = outer }(u.exprScope)
	u.exprScope = nil
	var lateral names
	if n.Lateral {
		lateral = s.names
	}
	stmt := n.Subquery.GetSelectStmt()
	opts := queryOptions{lazy: true, defers: true, filteredLater: true, inFrom: true, beside: s.beside.union(lateral.slots())}
	s.within(lateral, func() {
		b := u.block(stmt, s, opts)
		if u.pullsUp(stmt, b) {
			set, visible = b.from, u.pulledUp(b, n.Alias)
			return
		}
		q := u.finish(b, opts)
		visible = namesOf("", n.Alias, q.columns, q.first)
		set = u.entryOf(queryItem(q), visible)
	})
	for _, it := range set.items {
		it.isSubquery = true
	}
	return set, visible
}

// slots returns those of the inputs that the names stand for.
func (n names) slots() (all slots) {
	for _, r := range n.relations {
		all = append(all, r.slots...)
	}
	slices.Sort(all)
	return all
}

// pullsUp reports whether a subquery must become part of its reader's join.
func (u *Unit) pullsUp(stmt *pg.SelectStmt, b *block) bool {
	s := b.scope
	repeatsNeedlessly := func(it *item) bool { return it.runsAnew() && !it.outer.meets(s.beside) }
	if !s.outer.meets(s.beside) || !b.onlyJoins(stmt) || !slices.ContainsFunc(b.from.items, repeatsNeedlessly) {
		return false
	}
	// PostgreSQL takes no lateral reference out of an outer join, and computes one in the select list below a join that may make it NULL.
	joinsLaterally := func(it *item) bool {
		return (it.optional || it.full != nil) && it.outer.union(refsOf(it.on)).meets(s.beside)
	}
	staysBelow := func(t binding) bool {
		mayNeedExecute := u.restricted && !t.value.effectless() // Once merged, it would count as read.
		return t.value.volatile || mayNeedExecute || u.nullable > 0 && t.value.refs.meets(s.beside)
	}
	return !s.outer.meets(s.parent.beyondOuterJoin) && !slices.ContainsFunc(b.from.items, joinsLaterally) && !slices.ContainsFunc(b.targets, staysBelow)
}

// pulledUp names the columns of such a subquery, which are computed wherever they are read.
func (u *Unit) pulledUp(b *block, alias *pg.Alias) names {
	u.countQuery()
	requireNarrow(len(b.targets))
	columns := make([]Column, len(b.targets))
	for i, t := range b.targets {
		columns[i] = t.column()
	}
	visible := namesOf("", alias, columns, u.NewSlots(len(columns)))
	r := &visible.relations[0]
	r.slots, r.witness = b.from.slots(), b.from.witness()
	unnamed := r.slots
	for i, named := range valuesOf(visible.columns) {
		e := b.targets[i].value
		value := *e
		if e.kind == column && unnamed.has(e.slot) {
			value.op, unnamed = named.op, unnamed.without(e.refs)
		} else {
			value = *u.standingFor(named.slot, e, r.witness)
		}
		value.origin, value.collation, value.domain = named.origin, named.collation, e.domain
		if !e.effectless() {
			value.maker = b.demands[i]
			u.dependOn(value.maker) // Not every reader will say so.
		}
		*named = value
	}
	return visible
}

// standingFor returns e as a column that is the same as no other, and is NULL if an outer join has found no row.
func (u *Unit) standingFor(slot int, e, witness *expr) *expr {
	eval, args := e.eval, []*expr{e}
	if u.nullable > 0 {
		args, eval = append(args, witness), func(f *exec.Frame) types.Value {
			if witness.eval(f).IsNull() {
				return types.Null
			}
			return e.eval(f)
		}
	}
	value := compose(fmt.Sprint("column ", slot), e.typ, eval, args...)
	value.fields = u.fieldsOf(e)
	return value
}
