package fused

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// An adjudicator asks for the rows of a whole batch before it runs any call: first those whose keys follow from the parameters, and then
// those whose keys are in these rows, as an order has its customer's. This file finds both. A wrong guess only wastes a little time.

type listedKey struct {
	key
	// lead is nil unless its row leads to others.
	lead keys.Lead
}

// List lists the keys that follow from the parameters, which have been set.
func (p *Program) List(l *keys.List) {
	for i := range p.listed {
		k := &p.listed[i]
		if key, hasNull := k.append(l.Scratch(), &p.registers); !hasNull {
			l.Add(key, k.lead)
		}
	}
}

// lead implements keys.Lead, for the rows that have one integer for a key.
type lead struct {
	row rowLayout
	// steps has one for each field, up to the last that is such a key.
	steps []leadStep
}

type leadStep struct {
	kind types.Kind
	// table is 0 unless the field is the key of one of its rows.
	table keys.Table
	next  keys.Lead
}

// Follow implements keys.Lead.
func (l *lead) Follow(value []byte, list *keys.List) {
	nulls, usual := l.row.nulls(value)
	for i, at := 0, int(l.row.header); usual && i < len(l.steps) && at < len(value); i++ {
		var n int64
		switch s := &l.steps[i]; {
		case nulls>>i&1 != 0:
		case !s.kind.IsVarint():
			_, rest := (*types.Slab)(nil).ReadField(value[at:], s.kind, false)
			at = len(value) - len(rest)
		default:
			if n, at = varintAt(value, at); s.table != 0 {
				key := keys.Key(types.AppendIntKey(binary.BigEndian.AppendUint32(append(list.Scratch(), 0), uint32(s.table)), n))
				key[0] = byte(keys.BucketOf(key.Columns()))
				list.Add(key, s.next)
			}
		}
	}
}

// list returns the keys of the sites that need nothing but parameters and constants, in the order in which they are come to.
func (a *assembler) list() (listed []listedKey) {
	for number, s := range a.sites {
		if s.table != 0 && !slices.ContainsFunc(s.columns, func(v Value) bool { return a.values[v].source == computed }) {
			listed = append(listed, listedKey{a.key(s), a.lead(uint8(number))})
		}
	}
	return listed
}

// lead returns that of a site's row, or of the row to which its entry leads.
func (a *assembler) lead(site uint8) keys.Lead {
	var made lead
	for _, n := range a.nodes {
		if n.op == opReadEntry && n.site == site {
			return a.lead(n.detail)
		}
		if n.op != opRead || n.site != site {
			continue
		}
		for i, f := range n.fields {
			next := slices.IndexFunc(a.sites, func(s keyNode) bool {
				return f.kind == types.KindInt && len(s.columns) == 1 && s.columns[0] == f.value && !s.orders[0].Descending
			})
			if next <= int(site) {
				continue
			}
			for len(made.steps) <= i {
				made.steps = append(made.steps, leadStep{kind: n.fields[len(made.steps)].kind})
			}
			made.row, made.steps[i].table, made.steps[i].next = layoutOf(len(n.fields)), a.sites[next].table, a.lead(uint8(next))
		}
	}
	if made.steps == nil {
		return nil
	}
	return &made
}
