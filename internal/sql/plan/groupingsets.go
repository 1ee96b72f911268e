package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// With plain GROUP BY, a group's expressions are computed from its first row. That cannot work with grouping sets, in which a
// key is NULL for some groups. So there the keys are resolved first, and whatever is then compiled that is the same as a key
// reads a slot of that key's instead.

// These are PostgreSQL's limits.
const maxGroupingSets, maxCube, maxGroupingArguments = 4096, 12, 31

// groupingSets is a GROUP BY with ROLLUP, CUBE or GROUPING SETS.
type groupingSets struct {
	exec.GroupingSets
	keys []*expr
	// ofTarget has the position of the key that each of some entries of the select list is.
	ofTarget map[int]int
}

func hasGroupingSets(stmt *pg.SelectStmt) bool {
	return slices.ContainsFunc(stmt.GroupClause, func(n *pg.Node) bool { return len(n.GetGroupingSet().GetContent()) > 0 })
}

// resolveSets comes before the select list. Since a key may be an entry of that, it compiles the list on trial.
func (u *Unit) resolveSets(stmt *pg.SelectStmt, b *block, opts queryOptions) {
	trial, g := &block{scope: new(*b.scope)}, &groupingSets{ofTarget: map[int]int{}}
	trial.targets, trial.demands = u.targets(stmt.TargetList, trial.scope, opts)
	trial.scope.allowSets, trial.scope.clause = false, "GROUP BY"
	positionsOf := func(n *pg.Node) (positions []int) {
		for _, key := range keysIn(n) {
			positions = append(positions, u.addKey(g, key, trial))
		}
		return positions
	}
	g.Sets, g.Number = [][]int{nil}, u.NewSlots(1)
	for _, n := range stmt.GroupClause {
		g.Sets = u.crossSets(g.Sets, u.setsOf(n, positionsOf))
	}
	if stmt.GroupDistinct {
		slices.SortFunc(g.Sets, slices.Compare)
		g.Sets = slices.CompactFunc(g.Sets, slices.Equal)
	}
	trial.scope.requireOfRows(g.keys)
	b.groupBy, b.scope.groupingSets, b.scope.outer = g.keys, g, trial.scope.outer
}

// addKey returns a key's position. As in PostgreSQL, two entries of the select list are two keys even if they are alike, and a
// constant can be a key only by being such an entry.
func (u *Unit) addKey(g *groupingSets, n *pg.Node, b *block) int {
	key, isSelected := u.reference(n, b, "GROUP BY"), u.selected(n, b, "GROUP BY") != nil
	u.paceComparing(len(g.keys) + len(b.targets))
	target := int(n.GetAConst().GetIval().GetIval()) - 1
	if target < 0 {
		target = slices.IndexFunc(b.targets, func(t binding) bool {
			if isSelected {
				return t.name == lastName(n.GetColumnRef().Fields)
			}
			return sameKey(key, t.value)
		})
	}
	position, known := g.ofTarget[target]
	if target < 0 {
		position = g.find(key)
		known = position >= 0
	}
	if !known {
		position, g.keys, g.Keys = len(g.keys), append(g.keys, key), append(g.Keys, u.NewSlots(1))
		g.ofTarget[target] = position
		requireNarrow(len(g.keys))
	}
	return position
}

// setsOf expands an entry of GROUP BY.
func (u *Unit) setsOf(n *pg.Node, positionsOf func(*pg.Node) []int) (sets [][]int) {
	switch content := n.GetGroupingSet().GetContent(); n.GetGroupingSet().GetKind() {
	case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
		sets = [][]int{nil}
		for _, entry := range content {
			sets = append(u.crossSets(sets[:1], [][]int{positionsOf(entry)}), sets...)
			requireFewSets(len(sets))
		}
	case pg.GroupingSetKind_GROUPING_SET_CUBE:
		if sets = [][]int{nil}; len(content) > maxCube {
			fail.With("54011", "CUBE is limited to %d elements", maxCube)
		}
		for _, entry := range content {
			sets = u.crossSets(sets, [][]int{positionsOf(entry), nil})
		}
	case pg.GroupingSetKind_GROUPING_SET_SETS:
		for _, entry := range content {
			sets = append(sets, u.setsOf(entry, positionsOf)...)
			requireFewSets(len(sets))
		}
	default:
		sets = [][]int{positionsOf(n)}
	}
	return sets
}

func requireFewSets(count int) {
	if count > maxGroupingSets {
		fail.With("54001", "too many grouping sets present (maximum %d)", maxGroupingSets)
	}
}

// crossSets returns the union of each of some sets with each of some others.
func (u *Unit) crossSets(some, others [][]int) (sets [][]int) {
	requireFewSets(len(some) * len(others))
	for _, a := range some {
		for _, b := range others {
			both := slices.Concat(a, b)
			slices.Sort(both)
			u.Grow(8 * len(both))
			sets = append(sets, slices.Compact(both))
		}
	}
	return sets
}

// sameKey tells two columns of a view apart, even if it computes them alike.
func sameKey(a, b *expr) bool { return a.origin == b.origin && a.typ.Is(b.typ) && a.same(b) }

// find returns the position of the key that an expression is, or -1.
func (g *groupingSets) find(e *expr) int {
	return slices.IndexFunc(g.keys, func(key *expr) bool { return sameKey(key, e) })
}

// common returns the keys that all the sets have.
func (g *groupingSets) common() (keys []*expr) {
	for i, key := range g.keys {
		if !slices.ContainsFunc(g.Sets, func(set []int) bool { return !slots(set).has(i) }) {
			keys = append(keys, key)
		}
	}
	return keys
}

// asKey returns the stand-in for an expression that is a key of the scope's grouping sets, and any other as it is.
func (u *Unit) asKey(e *expr, s *scope) *expr {
	if s == nil || s.groupingSets == nil || e.kind == groupKey {
		return e
	}
	u.paceComparing(len(s.groupingSets.keys))
	i := s.groupingSets.find(e)
	switch {
	case i >= 0:
		return u.standIn(e, s.groupingSets.Keys[i])
	case e.rebuild != nil:
		return e.rebuild(func(side *expr) *expr { return u.asKey(side, s) })
	}
	return e
}

// implied is asKey for a part of an expression that has no node of its own, such as a cast or half of a BETWEEN.
func (u *Unit) implied(e *expr) *expr {
	if len(e.refs) == 0 {
		return e
	}
	return u.asKey(e, u.exprScope)
}

func (u *Unit) standIn(e *expr, slot int) *expr {
	key := slotExpr(groupKey, slot, e.typ)
	key.ofRow, key.origin, key.collation, key.domain, key.fields = e, e.origin, e.collation, e.domain, u.fieldsOf(e)
	return key
}

func (u *Unit) asKeys(columns []binding, s *scope) []binding {
	all := make([]binding, len(columns))
	for i, b := range columns {
		all[i] = binding{b.name, u.asKey(b.value, s)}
	}
	return all
}

// ungrouped undoes asKey.
func (e *expr) ungrouped() *expr {
	if e.kind == groupKey {
		return e.ofRow
	}
	return e
}

// takeSelectedKeys follows the select list, and has each entry that is a key read its own.
func (u *Unit) takeSelectedKeys(b *block) {
	for i, g := 0, b.scope.groupingSets; g != nil && i < len(b.targets); i++ {
		if position, isKey := g.ofTarget[i]; isKey {
			b.targets[i].value = u.standIn(g.keys[position], g.Keys[position])
		}
	}
}

// groupingCall compiles GROUPING(…), which has a bit for each argument that the group's set lacks.
func (u *Unit) groupingCall(n *pg.GroupingFunc, s *scope) *expr {
	if len(n.Args) > maxGroupingArguments {
		u.failAt(n.Location, "54023", "GROUPING must have fewer than %d arguments", maxGroupingArguments+1)
	}
	args, owner := u.exprs(n.Args, s), s
	for refs := refsOf(args); len(refs) > 0 && owner.parent != nil && refs.within(owner.outer); {
		owner = owner.parent
	}
	if owner.clause != "" {
		u.failAt(n.Location, "42803", "grouping operations are not allowed in %s", owner.clause)
	}
	for i, arg := range args {
		args[i] = u.asKey(u.known(arg), owner)
	}
	if owner.groupingArgs = append(owner.groupingArgs, args...); !owner.hasKeys {
		requireKeys(args, nil)
	}
	g := owner.groupingSets
	if g == nil {
		return compose("grouping", types.Int4, constantExpr(types.NewInt(0), types.Int4).eval, args...)
	}
	masks := make([]int32, len(g.Sets))
	u.Grow(4 * len(masks))
	for _, arg := range args {
		position := slices.Index(g.Keys, arg.slot)
		for i, set := range g.Sets {
			if masks[i] <<= 1; !slots(set).has(position) {
				masks[i]++
			}
		}
	}
	number := slotExpr(column, g.Number, types.Int4)
	s.reach(owner, number.refs)
	mask := func(f *exec.Frame) types.Value { return types.NewInt(int64(masks[number.eval(f).Int()])) }
	return compose("grouping", types.Int4, mask, append(args, number)...)
}

func requireKeys(groupingArgs, keys []*expr) {
	if slices.ContainsFunc(groupingArgs, func(e *expr) bool { return !slices.ContainsFunc(keys, e.same) }) {
		fail.With("42803", "arguments to GROUPING must be grouping expressions of the associated query level")
	}
}

// repeatForSets has a Group go by the block's grouping sets.
func (u *Unit) repeatForSets(r rel, b *block, g *exec.Group) rel {
	sets := b.scope.groupingSets.GroupingSets
	sets.From, g.Keys, g.Sets = g.Keys, append([]int{sets.Number}, sets.Keys...), &sets
	r.one, r.rows = false, r.rows*float64(len(sets.Sets))
	return r.then("GroupingSets", sets.Repeat(r.source))
}
