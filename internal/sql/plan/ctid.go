package plan

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

const ctidName = "ctid"

// withCTID gives a table's row that system column.
func (u *Unit) withCTID(n names, it *item) names {
	if own := &n.relations[0]; !u.schema.before(wire.Format11) {
		own.hidden = append(own.hidden, binding{ctidName, it.ctid()})
	}
	return n
}

func (it *item) ctid() *expr {
	t, row := it.table, it.row
	var key []*expr
	for _, slot := range it.keySlots() {
		key = append(key, slotExpr(column, slot, types.Bytea))
	}
	return compose(ctidName, types.TID, func(f *exec.Frame) types.Value {
		if key[0].eval(f).IsNull() { // An outer join has found no row.
			return types.Null
		}
		return t.TID(f.Slots[row:])
	}, key...)
}

// ctidPath returns the path that reads the rows whose ctid the facts give, or nil.
func (it *item) ctidPath(facts []fact) *path {
	if it.table.Partitioning != nil || !slices.ContainsFunc(facts, func(f fact) bool { return f.subject.op == ctidName }) {
		return nil
	}
	p := &path{item: it, byCTID: true, columns: []sortKey{{value: it.ctid()}}}
	if p.fit(facts, request{}); len(p.equal) == 0 {
		return nil
	}
	return p
}

// RefuseSystemColumn is for a place that has only a table's own columns.
func RefuseSystemColumn(t *catalog.Table, name string) {
	if t.Column(name) < 0 && slices.Contains([]string{ctidName, "xmin", "xmax", "cmin", "cmax", TableOID}, name) {
		fail.Unsupported("the system column %s", name)
	}
}
