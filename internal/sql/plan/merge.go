package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A MERGE joins its source to its target. For each row of the join it first chooses an arm and makes the new row, and
// then writes by the steps of INSERT, UPDATE and DELETE. The two halves are apart so that rows can be batched between them.

// merger is the compiler of a MERGE.
type merger struct {
	*change
	arms []mergeArm
	// newRow is the first slot of the row that is inserted or updated to, and chosen the slot of its arm's number.
	newRow, chosen int
	// set has the slots that any arm's UPDATE sets. As in PostgreSQL, a trigger for UPDATE OF goes by all of them.
	set slots
	// tested has the slots that ON and the conditions of the arms so far read.
	tested slots
}

// mergeArm is a WHEN clause.
type mergeArm struct {
	matched bool
	// event is 0 for DO NOTHING.
	event           catalog.Events
	applies, newRow exec.Step
	overwriting     overwriting
}

// mergeWrite is how a MERGE carries out one event.
type mergeWrite struct {
	// reader is the writer, if that has keys to fetch.
	reader *exec.Writer
	step   exec.Step
}

func (c *change) merge(n *pg.MergeStmt) *query {
	switch {
	case c.scope.parent != nil:
		fail.Unsupported("MERGE in a WITH query")
	case len(n.ReturningList) > 0:
		fail.Unsupported("RETURNING in MERGE")
	case n.WithClause.GetRecursive():
		fail.With(parse.SyntaxError, "WITH RECURSIVE is not supported for MERGE statement")
	}
	requireReachable(n.MergeWhenClauses)
	c.with(n.WithClause, c.scope)
	t, sites := c.mention(n.Relation), len(c.sites)
	if t.Materialized != nil {
		fail.Unsupported("MERGE into a materialized view")
	}
	if t.Partitioning != nil && !n.Relation.Inh {
		fail.Unsupported("MERGE INTO ONLY a partitioned table")
	}
	if c.subjectTo(t) != nil {
		fail.Unsupported("MERGE into a table whose row security applies")
	}
	var visible names
	c.target, visible = c.tableItem(t, n.Relation.Alias)
	c.target.isTarget, c.writing = true, t
	inputs := c.from([]*pg.Node{n.SourceRelation}, c.scope)
	source := c.scope.names
	both := visible.and(source)
	c.scope.names = both
	on := c.clause(n.JoinCondition, c.scope, "JOIN conditions")

	m := &merger{change: c, newRow: c.NewSlots(t.Width()), chosen: c.NewSlots(1), tested: refsOf(on)}
	for _, node := range n.MergeWhenClauses {
		when := node.GetMergeWhenClause()
		if c.scope.names = source; when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_MATCHED {
			c.scope.names = both
		}
		m.arms = append(m.arms, m.arm(when))
	}
	c.target.stale, c.making = c.usedOf(c.target.stale), c.since(sites)
	c.readWholeTarget()
	writes, arms, chosen := m.writes(), m.arms, m.chosen
	write := func(f *exec.Frame) bool { return writes[arms[f.Slots[chosen].Int()].event].step(f) }
	r, choose := m.joined(inputs, on), m.choosing()
	r = r.followedBy(exec.Filter(r.source, choose), stepping(choose))
	if !r.one {
		keep := c.usedOf(inputs.slots()).union(exec.Span(m.newRow, t.Width())).union(slots{m.chosen})
		r = c.batched(r, true, nil, keep)
		keysOf := func(f *exec.Frame, list []keys.Key) []keys.Key {
			if w := writes[arms[f.Slots[chosen].Int()].event].reader; w != nil {
				return w.Keys(f, list)
			}
			return list
		}
		r.source = exec.Batches{Unseen: c.unseen(c.making), Slots: keep, Keys: keysOf}.Apply(&c.Layout, r.source)
		c.ownRowsOf(t).touched = new(exec.NewTouched(&c.Layout))
	}
	return c.finish("Merge", r, nil, write, stepping(write))
}

func requireReachable(clauses []*pg.Node) {
	var settled []pg.MergeMatchKind
	for _, node := range clauses {
		switch when := node.GetMergeWhenClause(); {
		case when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			fail.Unsupported("WHEN NOT MATCHED BY SOURCE")
		case slices.Contains(settled, when.MatchKind):
			fail.With(parse.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause")
		case when.Condition == nil:
			settled = append(settled, when.MatchKind)
		}
	}
}

func (m *merger) arm(when *pg.MergeWhenClause) mergeArm {
	arm := mergeArm{matched: when.MatchKind == pg.MergeMatchKind_MERGE_WHEN_MATCHED, newRow: proceed}
	conditions := m.clause(when.Condition, m.scope, "MERGE WHEN conditions")
	arm.applies, m.tested = allTrue(conditions), m.tested.union(refsOf(conditions))
	switch when.CommandType {
	case pg.CmdType_CMD_INSERT:
		var values *pg.SelectStmt
		if len(when.Values) > 0 {
			values = &pg.SelectStmt{ValuesLists: []*pg.Node{pg.MakeListNode(when.Values)}}
		}
		arm.event, arm.newRow = catalog.OnInsert, m.insertedRows(values, when.TargetList, when.Override, m.newRow).source(proceed)
	case pg.CmdType_CMD_UPDATE:
		m.scope.clause = "UPDATE"
		list := m.updates(when.TargetList)
		assign, set := m.assign(list, m.newRow)
		arm.overwriting = overwriting{sets: set, reads: m.tested.union(refsOfAssignments(list))}
		arm.event, arm.newRow, m.set = catalog.OnUpdate, assign, m.set.union(set)
	case pg.CmdType_CMD_DELETE:
		arm.event = catalog.OnDelete
	default:
		m.need("SELECT", m.target.table)
		return arm
	}
	m.need(eventNames[arm.event], m.target.table)
	return arm
}

func (m *merger) has(event catalog.Events) bool {
	return slices.ContainsFunc(m.arms, func(arm mergeArm) bool { return arm.event == event })
}

// writes compiles each event's write once, in the order in which their statement triggers fire.
func (m *merger) writes() (byEvent [len(eventNames)]mergeWrite) {
	t, oldRow := m.target.table, m.target.row
	own := m.ownRowsOf(t)
	add := func(w *write, step exec.Step) {
		if byEvent[w.event].step = step; w.event != catalog.OnDelete && w.Reads() {
			byEvent[w.event].reader = w.Writer
		}
	}
	once := func(w *write, step exec.Step) exec.Step {
		return func(f *exec.Frame) bool {
			if own.touched != nil && own.touched.Has(f, t, oldRow) || w.SharesCommand(f) {
				fail.With("21000", "MERGE command cannot affect row a second time; ensure that not more than one source row matches any one target row")
			}
			return step(f)
		}
	}
	if m.has(catalog.OnInsert) {
		w := m.write(catalog.OnInsert, oldRow, m.newRow, everyColumn(t, m.newRow))
		add(w, plainInsert(w.Writer))
	}
	if m.has(catalog.OnUpdate) {
		w := m.write(catalog.OnUpdate, oldRow, m.newRow, m.set)
		m.noteOverwrites(w, m.arms, m.chosen)
		add(w, once(w, m.updating(w)))
	}
	if m.has(catalog.OnDelete) {
		w := m.write(catalog.OnDelete, oldRow, oldRow, everyColumn(t, oldRow))
		add(w, once(w, m.deleting(w)))
	}
	return byEvent
}

// joined adds the target to the source. A row without a match is kept only if it may be inserted.
func (m *merger) joined(inputs *joinSet, on []*expr) rel {
	target := &joinSet{items: []*item{m.target}}
	if m.has(catalog.OnInsert) {
		target = target.asOptional(inputs, on)
	} else {
		target.where = on
	}
	inputs.add(target)
	r, _ := m.join(inputs, request{})
	return r
}

// choosing returns the step that finds a row's arm and makes its new row. It reports whether there is anything to write.
func (m *merger) choosing() exec.Step {
	arms, chosen, witness := m.arms, m.chosen, m.target.witness.eval
	return func(f *exec.Frame) bool {
		matched := !witness(f).IsNull()
		for i, arm := range arms {
			if f.Tick(); arm.matched == matched && arm.applies(f) {
				f.Slots[chosen] = types.NewInt(int64(i))
				return arm.event != 0 && arm.newRow(f)
			}
		}
		return false
	}
}
