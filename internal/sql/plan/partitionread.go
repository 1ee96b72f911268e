package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// linkPartitions has each partitioned table of a version stand for its partitions.
func (v *version) linkPartitions() {
	for _, def := range v.Catalog.Tables {
		if def.Partitioning == nil {
			continue
		}
		name := qualified{def.Namespace, def.Name}
		v.tables[name] = v.tables[name].WithPartitions(v.Catalog, func() (list []*exec.Table) {
			for _, p := range v.Catalog.PartitionsOf(def) {
				// A statement that changes columns compiles views before it has come to all partitions.
				if p.HasColumnsOf(def) {
					list = append(list, v.tables[qualified{p.Namespace, p.Name}])
				}
			}
			return list
		})
	}
}

// asNamed leaves out the partitions of a table that is named with ONLY.
func asNamed(t *exec.Table, name *pg.RangeVar) *exec.Table {
	if t.Partitioning == nil || name.Inh {
		return t
	}
	return t.WithPartitions(nil, func() []*exec.Table { return nil })
}

// rootOf returns the table of which t is a partition, or else t.
func (u *Unit) rootOf(t *exec.Table) *exec.Table {
	if t.Bound == nil {
		return t
	}
	return u.tableByOID(t.Bound.Of)
}

// eachPartition compiles something for each of a table's partitions. They share the slots that compile takes, so that a
// frame does not grow with their number. No value may be left in those for later.
func (u *Unit) eachPartition(t *exec.Table, compile func(place int, partition *exec.Table)) {
	const bytesEach = 512
	first, end := u.Slots, u.Slots
	for place, partition := range t.Partitions().Tables {
		u.Slots = first
		u.Grow(bytesEach)
		compile(place, partition)
		end = max(end, u.Slots)
	}
	u.Slots = end
}

// paths returns the definition that has the primary key and the indexes by which the item can be read.
func (it *item) paths() *catalog.Table {
	if p := it.table.Partitions(); p != nil {
		return p.Shared
	}
	return it.table.Table
}

// partitionKey returns the columns by which the row that starts at a slot is routed.
func partitionKey(t *exec.Table, row int) (key []*expr) {
	for _, i := range t.Partitioning.Columns {
		key = append(key, slotExpr(column, row+i, t.Columns[i].Type))
	}
	return key
}

// withTableOID gives a table's row that system column. witness, if not nil, is NULL where an outer join has found no row.
func (n names) withTableOID(t *exec.Table, row int, witness *expr) names {
	partitions := t.Partitions()
	var args []*expr
	if partitions != nil {
		args = partitionKey(t, row)
	}
	if witness != nil {
		args = append(args, witness)
	}
	own := &n.relations[0]
	own.hidden = append(own.hidden, binding{TableOID, compose(TableOID, types.OID, func(f *exec.Frame) types.Value {
		switch {
		case witness != nil && witness.eval(f).IsNull():
			return types.Null
		case partitions != nil:
			return types.NewInt(int64(partitions.Tables[partitions.Of(f.Run, f.Slots[row:])].OID))
		}
		return types.NewInt(int64(t.OID))
	}, args...)})
	return n
}

// pruner returns the path that a partitioned table would have if its partition key were an index.
func (it *item) pruner(facts []fact) *path {
	p := &path{item: it, index: new(catalog.Index)}
	for _, e := range partitionKey(it.table, it.row) {
		p.columns = append(p.columns, sortKey{value: e})
	}
	p.fit(facts, request{})
	return p
}

// ordinals returns those of the path's columns, with -1 for an expression.
func (p *path) ordinals() (all []int) {
	for _, c := range p.columns {
		if all = append(all, -1); c.value.kind == column {
			all[len(all)-1] = c.value.slot - p.item.row
		}
	}
	return all
}

func (p *path) router() *exec.Router {
	return p.item.table.Partitions().Router(p.index, p.ordinals()[:len(p.equal)])
}

// scattered reports whether rows with the same values for the equalities may be in several partitions.
func (p *path) scattered() bool { return p.item.table.Partitions() != nil && p.router() == nil }

// split returns the part of an exec.Split that needs no compiling, or nil if the table is not partitioned.
func (p *path) split() *exec.Split {
	partitions := p.item.table.Partitions()
	if partitions == nil {
		return nil
	}
	s := &exec.Split{Partitions: partitions, Router: p.router(), Ordered: p.ordered || p.clustered}
	// Ranges are in order if the columns of the partition key that can vary come next, all in one direction.
	ordinals, next := p.ordinals(), len(p.equal)
	s.InOrder = s.Router == nil && partitions.Strategy == catalog.ByRange
	for _, ordinal := range partitions.Columns {
		if !slices.Contains(ordinals[:len(p.equal)], ordinal) {
			s.InOrder = s.InOrder && next < len(ordinals) && ordinals[next] == ordinal && p.columns[next].Descending == p.columns[len(p.equal)].Descending
			next++
		}
	}
	s.Backward = s.Ordered && s.InOrder && p.columns[len(p.equal)].Descending != p.reverse
	return s
}

// in returns the path as it is for one partition.
func (p *path) in(place int) *path {
	partitions, own, it := p.item.table.Partitions(), *p, *p.item
	own.item, own.index, it.table = &it, partitions.IndexIn(place, p.index), partitions.Tables[place]
	if it.name == p.item.table.Name {
		it.name = it.table.Name
	}
	return &own
}

// splitAccess completes the access of a partitioned table.
func (u *Unit) splitAccess(a *exec.Access, p *path, residual []*expr) {
	s := p.split()
	if s.Router == nil {
		u.relyOn(catalog.PartitionsDefinition(p.item.table.OID))
	}
	s.Pruner = u.bareAccess(p.pruner)
	u.eachPartition(p.item.table, func(place int, partition *exec.Table) {
		own, part := p.in(place), *a
		part.Table, part.Index, part.Use = partition, own.index, partition.UseOf(a.Want)
		part.Use.OfTarget = a.Use.OfTarget
		if !p.point() {
			part.Sieve = u.sieveOf(own, residual)
		}
		s.Parts = append(s.Parts, part)
	})
	a.Split = s
}

// splitPoint completes the Point of a partitioned table.
func splitPoint(p *exec.Point, values []*expr) {
	whole := *p
	for i := range p.Split.Parts {
		part, access := whole, p.Split.Parts[i]
		access.Mode = p.Mode
		part.Access, part.First = &access, access.ID()
		part.Known = knownColumns(&part, values)
		p.Parts = append(p.Parts, &part)
	}
	for _, i := range p.Split.Router.Positions {
		p.Routed = append(p.Routed, p.Key[i])
	}
}

// describeSplit lists the partitions that constants and parameters do not rule out.
func (p *path) describeSplit(s *exec.Split, residual []*expr) *node {
	n := &node{label: "Append"}
	if s.MayMerge() {
		n.label = "Merge Append"
	}
	n.partitions = func(f *exec.Frame) (children []*node) {
		places := exec.Span(0, len(s.Tables))
		if !slices.ContainsFunc(p.pruner.facts(), func(f fact) bool { return len(f.value.refs) > 0 || !f.value.effectless() }) {
			places = s.Prune(f)
		}
		if s.Backward {
			slices.Reverse(places)
		}
		for _, place := range places {
			children = append(children, p.in(place).describe(residual))
		}
		return children
	}
	return n
}
