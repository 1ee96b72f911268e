package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A write to a partitioned table is compiled for each partition, with that partition's constraints, indexes and row triggers,
// and each row is routed to one of those. The table itself has only the statement's triggers, and the foreign keys that lead to it.

// writeThrough completes the write to a partitioned table.
func (c *change) writeThrough(w *write) {
	c.setGenerated(w)
	c.beforeTriggers(w)
	c.afterTriggers(w)
	w.upkeep = c.upkeep(w.Table, w.Old, w.New, w.changed)
	c.writeParts(w)
	c.watchChildren(w)
	c.reacts = c.reacts || len(w.After) > 0
}

func (c *change) writeParts(w *write) {
	c.eachPartition(w.Table, func(place int, partition *exec.Table) {
		part := newWrite(partition, w.event, w.Old, w.New, w.set)
		part.through, part.place = w, place
		c.writeTable(part)
		w.parts, w.Parts, w.changed = append(w.parts, part), append(w.Parts, part.Writer), w.changed.union(part.changed)
	})
}

// targets returns the writes to tables that have rows: the partitions', or else w.
func (w *write) targets() []*write {
	if w.Table.Partitioning == nil {
		return []*write{w}
	}
	return w.parts
}

// routing compiles a step for each of the targets, and returns one that goes by the row which starts at a slot.
func (w *write) routing(row int, compile func(target *write) exec.Step) exec.Step {
	if w.Table.Partitioning == nil {
		return compile(w)
	}
	steps := make([]exec.Step, len(w.parts))
	for place, part := range w.parts {
		steps[place] = compile(part)
	}
	return w.Routing(row, steps)
}

// fires reports whether a trigger of the write's table is for this write. Row triggers are the partitions', and statement
// triggers those of the table that the statement names.
func (w *write) fires(g *catalog.Trigger, inReplica bool) bool {
	if g.ForEachRow && w.Table.Partitioning != nil || !g.ForEachRow && w.through != nil {
		return false
	}
	return g.Fires(w.event, w.sets, inReplica)
}

// belongs returns the test of whether the row that starts at a slot is a partition's.
func (u *Unit) belongs(partition *exec.Table, row int) *expr {
	root, oid := u.rootOf(partition), partition.OID
	all := root.Partitions()
	return compose("partition", types.Bool, func(f *exec.Frame) types.Value {
		place := all.Of(f.Run, f.Slots[row:])
		return types.NewBool(place != exec.NoPartition && all.Tables[place].OID == oid)
	}, partitionKey(root, row)...)
}

// keepInBounds sees to it that a partition gets no row that is another's, unless routing has seen to that already.
func (c *change) keepInBounds(w *write) {
	routed := w.through != nil && w.event == catalog.OnInsert && len(w.Before) == 0
	if w.Table.Bound == nil || w.event == catalog.OnDelete || routed {
		return
	}
	belongs := c.belongs(w.Table, w.New)
	inherited := func(g *catalog.Trigger) bool { return g.Inherits != 0 && g.Before && w.fires(g, c.schema.at.Replica) }
	switch {
	case !belongs.refs.meets(w.changed):
	case w.through != nil && w.event == catalog.OnUpdate:
		w.stays = belongs.eval
	case w.event == catalog.OnInsert && slices.ContainsFunc(w.Table.Triggers, inherited):
		w.Before = append(w.Before, func(f *exec.Frame) bool {
			if !belongs.eval(f).Bool() {
				fail.Unsupported("moving a row to another partition in a BEFORE FOR EACH ROW trigger")
			}
			return true
		})
	default:
		w.Checks = append(w.Checks, exec.Check{Expr: belongs.eval})
		w.checks, w.reads = append(w.checks, belongs), w.reads.union(belongs.refs)
	}
}

// watchRootsChildren is watchChildren for the foreign keys that lead to the table of which w's is a partition.
func (c *change) watchRootsChildren(w *write) {
	if w.Table.Bound == nil || w.event == catalog.OnInsert {
		return
	}
	root := w.through
	if root == nil {
		root = newWrite(c.rootOf(w.Table), w.event, w.Old, w.New, w.changed)
		c.watchChildren(root)
	}
	for _, key := range c.schema.Catalog.References(root.Table.Table) {
		if slices.ContainsFunc(key.ParentColumns, w.changes) {
			w.After = append(w.After, func(f *exec.Frame) bool {
				for _, step := range root.toChildren {
					if w.Table.ReactsTo(step.key, root.Table.Table) {
						step.run(f)
					}
				}
				return true
			})
			return
		}
	}
}

// moving returns the step for an update whose new row is another partition's, or nil if there can be none. As in PostgreSQL
// that is a deletion and an insertion to the partitions' triggers, but an update to the foreign keys that lead to the whole table.
func (c *change) moving(w *write) exec.Step {
	if !slices.ContainsFunc(w.parts, func(part *write) bool { return part.stays != nil }) {
		return nil
	}
	t := w.Table
	removal := newWrite(t, catalog.OnDelete, w.Old, w.Old, everyColumn(t, w.Old))
	insertion := newWrite(t, catalog.OnInsert, w.Old, w.New, everyColumn(t, w.New))
	c.writeParts(removal)
	c.writeParts(insertion)
	remove, insert := c.deleting(removal), plainInsert(insertion.Writer)
	return func(f *exec.Frame) bool {
		if !remove(f) {
			return false
		}
		inserted := insert(f)
		if all := t.Partitions(); inserted && f.ByStatement != nil {
			w.parts[all.Of(f.Run, f.Slots[w.Old:])].Moved(f, all.Tables[all.Of(f.Run, f.Slots[w.New:])])
		}
		return exec.All(f, w.After) && inserted
	}
}

// inheritedArbiters returns a partition's copies of its table's arbiters, or all that it has if the statement names none.
func (c *change) inheritedArbiters(n *pg.OnConflictClause, w *write, named []*exec.IndexWriter) (own []*exec.IndexWriter) {
	if n.Infer == nil {
		return c.arbiters(n, w.Writer)
	}
	for _, original := range named {
		heir := catalog.Find(w.Indexes, func(x *exec.IndexWriter) bool { return original != nil && x.Index.Inherits == original.Index.OID })
		if heir == nil && (original != nil || w.Table.KeyInherits == 0) {
			refuseArbiter()
		}
		own = append(own, heir)
	}
	return own
}

func refuseToMove(*exec.Frame) bool {
	fail.Unsupported("an ON CONFLICT DO UPDATE that moves the row to another partition")
	return false
}

// ValidateBound fails unless every row of a partition is one that its table would give it. The schema's catalog must not be edited afterwards.
func (s *Schema) ValidateBound(run *exec.Run, partition uint32, refusal *pgerr.Error) {
	u := NewUnit(s)
	t := u.tableByOID(partition)
	row := u.NewSlots(t.Width())
	belongs := u.belongs(t, row).eval
	test := &exec.RowTest{Layout: &u.Layout, Table: t, Row: row, Columns: u.rootOf(t).Partitioning.Columns, Test: func(f *exec.Frame) {
		if !belongs(f).Bool() {
			fail.Raise(refusal)
		}
	}}
	run.Survey(exec.Survey{Table: t.ID, Watches: []exec.Watch{test.Watch()}}, func() { test.All(run) })
}

// routeToParents completes the lookup of a foreign key that leads to a partitioned table, by a key with these columns.
func (k *foreignKey) routeToParents(ordinals []int) {
	partitions, index := k.parent.Partitions(), k.parent.IndexByOID(k.ParentIndex)
	if partitions == nil {
		return
	}
	if index != nil {
		index = catalog.Find(partitions.Shared.Indexes, index.HasEntriesOf)
	}
	k.lookup.Router = partitions.Router(index, ordinals)
}

// holders returns the tables that have t's rows: its partitions, or else t.
func holders(t *exec.Table) []*exec.Table {
	if p := t.Partitions(); p != nil {
		return p.Tables
	}
	return []*exec.Table{t}
}
