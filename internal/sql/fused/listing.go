package fused

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// An adjudicator asks for the rows of a whole batch before it runs any call: first those whose keys follow from the parameters, and then
// those whose keys are in these rows, as an order has its customer's. This file finds both, and finds them again for the run.
// A wrong guess only wastes a little time.

// site is how a key is made, and where it is likely to have been listed.
type site struct {
	keys.Origin
	key
	listing listing
	// offset is its place among the keys that the call has listed, or to which the row of its parent site has led.
	parent, offset uint8
}

// listing is 0 for a key that only a run can make.
type listing uint8

const (
	// The key of a site that is listedFirst needs nothing but parameters and constants.
	listedFirst listing = iota + 1
	// That of one which is led is one integer.
	led
)

// List lists the keys that follow from the parameters, which have been set.
func (p *Program) List(l *keys.List) {
	for _, s := range p.listed {
		d := l.Draft()
		if size := s.draft(d, &p.registers); size > 0 {
			l.AddDraft(size, &s.Origin, 0)
		} else if key, hasNull := s.append(d[:0], &p.registers); !hasNull {
			l.Add(key, &s.Origin)
		}
	}
}

// takeListed gives the Tx a new row for a site whose key is in the list, and returns its number. Otherwise it returns 0.
func (p *Program) takeListed(t *Tx, s *site) uint8 {
	switch s.listing {
	case listedFirst:
		if at := t.first + int(s.offset); at < t.end && t.list.Notes[at].Origin == &s.Origin {
			return t.addListed(at)
		}
	case led:
		if at, from := t.ledTo(p.rowAt[s.parent%maxSites], s.offset), s.columns[0].from; at != notListed {
			if note := &t.list.Notes[at]; note.Origin == &s.Origin && note.From == p.n[from] && p.kind[from] == types.KindInt {
				return t.addListed(at)
			}
		}
	}
	return 0
}

// lead implements keys.Lead, for the rows that have one integer for a key.
type lead struct {
	row rowLayout
	// steps has one for each field, up to the last that is such a key.
	steps []leadStep
}

type leadStep struct {
	kind types.Kind
	// site is nil unless the field is its key.
	site *site
}

// Follow implements keys.Lead.
func (l *lead) Follow(value []byte, list *keys.List) {
	nulls, usual := l.row.nulls(value)
	for i, at := 0, int(l.row.header); usual && i < len(l.steps) && at < len(value); i++ {
		var n int64
		switch s := &l.steps[i]; {
		case nulls>>(i&63)&1 != 0:
		case !s.kind.IsVarint():
			_, rest := (*types.Slab)(nil).ReadField(value[at:], s.kind, false)
			at = len(value) - len(rest)
		default:
			if n, at = varintAt(value, at); s.site != nil {
				list.AddDraft(draftFirst(list.Draft(), s.site.table, n), &s.site.Origin, n)
			}
		}
	}
}

// makeSites gives the program its sites, and lists them in the order in which they are come to.
func (a *assembler) makeSites() {
	p := a.program
	p.sites = make([]site, len(a.sites))
	for number, k := range a.sites {
		s := &p.sites[number]
		if s.key = a.key(k); k.table != 0 && !slices.ContainsFunc(k.columns, func(v Value) bool { return a.values[v].source == computed }) {
			s.listing, s.offset, p.listed = listedFirst, uint8(len(p.listed)), append(p.listed, s)
		}
	}
	for number := range p.sites {
		a.makeLead(uint8(number))
	}
}

// makeLead says what follows a site's key: the row to which its entry leads, or those whose keys are in its row.
func (a *assembler) makeLead(number uint8) {
	var made lead
	sites := a.program.sites
	for _, n := range a.nodes {
		if n.op == opReadEntry && n.site == number {
			sites[number].Owner = &sites[n.detail].Origin
			return
		}
		if n.op != opRead || n.site != number {
			continue
		}
		for i, f := range n.fields {
			next := slices.IndexFunc(a.sites, func(s keyNode) bool {
				return f.kind == types.KindInt && len(s.columns) == 1 && s.columns[0] == f.value && !s.orders[0].Descending
			})
			if next <= int(number) {
				continue
			}
			for len(made.steps) <= i {
				made.steps = append(made.steps, leadStep{kind: n.fields[len(made.steps)].kind})
			}
			made.row, made.steps[i].site = layoutOf(len(n.fields)), &sites[next]
		}
	}
	offset := uint8(0)
	for _, step := range made.steps {
		if s := step.site; s != nil {
			s.listing, s.parent, s.offset, offset = led, number, offset, offset+1
			sites[number].Lead = &made
		}
	}
}
