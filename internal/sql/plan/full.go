package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
)

// fullJoin is a FULL JOIN, which is made apart from the other joins of its query.
type fullJoin struct {
	left, right *joinSet
	on          []*expr
}

func newFullJoin(left, right *joinSet, on []*expr) *joinSet {
	it := &item{full: &fullJoin{left, right, on}, slots: left.slots().union(right.slots())}
	it.outer = left.outer().union(right.outer()).union(refsOf(on)).without(it.slots)
	it.witness = coalesceOf([]*expr{left.witness(), right.witness()})
	return &joinSet{items: []*item{it}}
}

func (u *Unit) readFull(j *fullJoin) rel {
	left, _ := u.join(j.left, request{})
	right, _ := u.join(j.right, request{})
	conditions := &joinStep{item: &item{slots: j.right.slots()}}
	conditions.split(j.on)
	join := &exec.FullJoin{
		Left: left.source, Right: right.source, LeftSlots: u.usedOf(j.left.slots()), RightSlots: u.usedOf(j.right.slots()),
		Build: evalsOf(conditions.build), Probe: evalsOf(conditions.probe), Test: allTrue(slices.Concat(conditions.inner, conditions.joining)),
	}
	explain := &node{label: "Hash Full Join", children: []*node{left.explain, right.explain}}
	return rel{source: join.Source(&u.Layout), rows: left.rows + right.rows, explain: explain.note("Hash Cond", conditions.keyed)}
}
