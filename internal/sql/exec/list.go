package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// An access with lists reads one key, or one range, for each combination of their entries. The
// combinations are made one at a time and in the order of the scan, since their number is a product.

// entry has one alternative for each of a list's columns.
type entry []types.Value

// combiner walks through the combinations of an access's lists.
type combiner struct {
	*Access
	frame *Frame
	// values are those of the equalities, with the present combination in place of the lists.
	values []types.Value
	// entries has those of each list that agree with the combination so far.
	entries [][]entry
	visit   func(prefix keys.Key) bool
}

// eachPrefix visits the start of a key for each distinct combination, until visit returns false.
func (a *Access) eachPrefix(f *Frame, visit func(prefix keys.Key) bool) bool {
	values := a.evaluate(f)
	if values == nil {
		return true
	}
	c := combiner{Access: a, frame: f, values: slices.Clone(values), visit: visit}
	for _, columns := range a.Lists {
		entries := a.sortedEntries(f, columns, values)
		if len(entries) == 0 {
			return true
		}
		c.entries = append(c.entries, entries)
	}
	return c.from(0)
}

// sortedEntries zips a list's arrays. It leaves out the entries that have a NULL, which equals nothing.
func (a *Access) sortedEntries(f *Frame, columns []int, values []types.Value) []entry {
	count := len(values[columns[0]].Array())
	entries, fields := make([]entry, 0, count), make([]types.Value, 0, count*len(columns))
	for i := range count {
		f.Tick()
		for _, column := range columns {
			fields = append(fields, values[column].Array()[i])
		}
		if e := entry(fields[i*len(columns):]); !hasNull(e) {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(x, y entry) int {
		for field, column := range columns {
			order := types.Compare(x[field], y[field])
			if a.Orders[column].Descending != a.Reverse {
				order = -order
			}
			if order != 0 {
				return order
			}
		}
		return 0
	})
	return entries
}

// from visits the combinations of the columns from this one on.
func (c *combiner) from(column int) bool {
	if column == len(c.values) {
		c.frame.Spend(len(c.values))
		prefix := c.keyOf(c.frame.Run, nil, c.values)
		return prefix == nil || c.visit(prefix)
	}
	list := slices.IndexFunc(c.Lists, func(columns []int) bool { return slices.Contains(columns, column) })
	if list < 0 {
		return c.from(column + 1)
	}
	all, field := c.entries[list], slices.Index(c.Lists[list], column)
	for rest := all; len(rest) > 0; {
		alike := 1
		for alike < len(rest) && types.Compare(rest[alike][field], rest[0][field]) == 0 {
			alike++
		}
		c.values[column], c.entries[list], rest = rest[0][field], rest[:alike], rest[alike:]
		if !c.from(column + 1) {
			return false
		}
	}
	c.entries[list] = all
	return true
}

func (a *Access) readLists(f *Frame, next Step) bool {
	if !a.Point() {
		return a.eachPrefix(f, func(prefix keys.Key) bool {
			f.Tick()
			return a.readRange(f, prefix, next)
		})
	}
	var batch []keys.Key
	more := a.eachPrefix(f, func(key keys.Key) bool {
		if batch = append(batch, key); len(batch) < f.Shortcuts.MaxBatch {
			return true
		}
		full := batch
		batch = batch[:0]
		return a.readPoints(f, full, next)
	})
	return more && a.readPoints(f, batch, next)
}

// readPoints reads the rows that whole keys of the table or the index name, in a round trip for each of the two.
func (a *Access) readPoints(f *Frame, list []keys.Key, next Step) bool {
	if a.Index != nil {
		f.Prefetch(list)
		for i, entry := range list {
			f.Tick()
			list[i] = a.get(f, entry, txn.Plain, nil)
		}
		list = slices.DeleteFunc(list, func(key keys.Key) bool { return key == nil })
	}
	return a.readRows(f, list, next)
}
