package plan

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Lookup is a key that a statement reads, and that depends only on constants and variables. Each read
// may be a round trip to a store, so whoever runs several statements should fetch their keys together.
type Lookup struct {
	exec.Lookup
	// Variables has the slots on which the key depends.
	Variables []int

	values []*expr
}

// Same reports whether two lookups give the same key, for the same values of their variables.
func (l *Lookup) Same(other *Lookup) bool {
	return l.Table == other.Table && slices.EqualFunc(l.values, other.values, (*expr).same)
}

// noteLookup adds a key to u.Lookups, if it can be computed ahead of its statement.
func (u *Unit) noteLookup(table keys.Table, router *exec.Router, orders []types.Order, values []*expr) {
	// Even an immutable function of the user's might read tables, send notices or never end.
	unknown := func(e *expr) bool {
		return e == nil || e.mutable || len(e.refs) > 0 || len(u.otherCalls) > 0 && len(e.args) > 0
	}
	if len(values) == 0 || !u.takes(exec.KeysAhead) || slices.ContainsFunc(values, unknown) {
		return
	}
	l := &Lookup{Lookup: exec.Lookup{Table: table, Router: router, Orders: orders, Columns: evalsOf(values), Scratch: u.NewSlots(len(values))}, values: values}
	for pending := slices.Clone(values); len(pending) > 0; pending = append(pending[1:], pending[0].args...) {
		if pending[0].kind == variable {
			l.Variables = append(l.Variables, pending[0].slot)
		}
	}
	u.Lookups = append(u.Lookups, l)
}

// noteInsert notes the keys that inserting a row must find free. A column's value is nil if it is not given.
func (u *Unit) noteInsert(it *item, row []*expr) {
	note := func(index *catalog.Index, id keys.Table, ordinals []int, orders []types.Order) {
		var values []*expr
		for _, i := range ordinals {
			values = append(values, row[i])
		}
		var router *exec.Router
		if partitions := it.table.Partitions(); partitions != nil {
			if router = partitions.Router(index, ordinals); router == nil {
				return
			}
		}
		u.noteLookup(id, router, orders, values)
	}
	t := it.paths()
	note(nil, it.table.ID, t.Key, make([]types.Order, len(t.Key)))
	for _, index := range t.Indexes {
		var ordinals []int
		var orders []types.Order
		for _, c := range index.Columns {
			if c.Expr == "" {
				ordinals, orders = append(ordinals, c.Ordinal), append(orders, c.Order)
			}
		}
		if index.Unique && len(ordinals) == len(index.Columns) {
			note(index, index.ID, ordinals, orders)
		}
	}
}
