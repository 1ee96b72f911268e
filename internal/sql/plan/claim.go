package plan

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// This file has what a writer must know at READ COMMITTED: see exec/claim.go.

// overwriting is an update that sets and returns some slots of the new row, and reads some of the old. What only a policy reads
// is not among those, since the client has not asked for it.
type overwriting struct{ sets, reads, returns slots }

func (o overwriting) in(w *write, t *exec.Table, common txn.Overwrite) *txn.Overwrite {
	blind, seen, returned := make([]bool, t.Width()), make([]bool, t.Width()), make([]bool, t.Width())
	for i, column := range t.Columns {
		seen[i] = o.reads.has(w.Old + i)
		blind[i] = o.sets.has(w.New+i) && !seen[i] && column.Generated == ""
		returned[i] = o.returns.has(w.New+i) && !blind[i]
	}
	common.Layout, common.Blind, common.Seen, common.Returned = t, t.Codec.FieldSet(blind), t.Codec.FieldSet(seen), t.Codec.FieldSet(returned)
	return &common
}

// overwriteOf returns what holds for all of a statement's writes to a table.
func (c *change) overwriteOf(t *exec.Table) (common txn.Overwrite) {
	root := t.Table
	if t.Bound != nil {
		root = c.schema.Catalog.TableByOID(t.Bound.Of)
	}
	if root.Partitioning == nil {
		common.Kin = []keys.Table{t.ID}
	} else {
		for _, partition := range c.schema.Catalog.PartitionsOf(root) {
			common.Kin = append(common.Kin, partition.ID)
		}
	}
	mentions := 0
	for mentioned, n := range c.mentions {
		if mentioned.MayShareRows(t) {
			mentions += n
		}
	}
	common.Rereads = mentions > 1
	return common
}

// noteOverwrite describes an update or a deletion.
func (c *change) noteOverwrite(w *write, o overwriting) {
	common := c.overwriteOf(w.Table)
	for _, target := range w.targets() {
		overwrite := o.in(w, target.Table, common)
		target.Overwrite = func(*exec.Frame) *txn.Overwrite { return overwrite }
	}
}

// noteOverwrites describes the update of each arm of a MERGE. The slot chosen has a row's arm.
func (c *change) noteOverwrites(w *write, arms []mergeArm, chosen int) {
	common := c.overwriteOf(w.Table)
	for _, target := range w.targets() {
		byArm := make([]*txn.Overwrite, len(arms))
		for i, arm := range arms {
			byArm[i] = arm.overwriting.in(w, target.Table, common)
		}
		target.Overwrite = func(f *exec.Frame) *txn.Overwrite { return byArm[f.Slots[chosen].Int()] }
	}
}

func refsOfAssignments(list []assignment) (refs slots) {
	for _, a := range list {
		refs = refs.union(a.value.refs)
	}
	return refs
}

// noteInvented marks the keys of an insertion that have any of some columns, whose values come from volatile defaults.
func (w *write) noteInvented(columns []int) {
	invented := func(ordinal int) bool { return slices.Contains(columns, ordinal) }
	w.InventsKey = slices.ContainsFunc(w.Table.Key, invented)
	for _, x := range w.Indexes {
		x.Invents = slices.ContainsFunc(x.Index.Columns, func(c catalog.IndexColumn) bool { return c.Expr == "" && invented(c.Ordinal) })
	}
}
