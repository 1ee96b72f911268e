package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// An inverted index has an entry for each of a row's terms: see types.AppendTerms. The entry's key is the term and the row's key.

// termsOf returns those of a row, in order and each once.
func (x *IndexWriter) termsOf(f *Frame, e *Entry) (terms []int64) {
	for i, v := range e.Values(f) {
		if x.Index.Columns[i].Inverted {
			terms = appendTerms(f, terms, i, v)
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

func appendTerms(f *Frame, terms []int64, column int, v types.Value) []int64 {
	const workPerByte = 4
	f.Spend(workPerByte * v.Size())
	return types.AppendTerms(terms, uint64(column), v)
}

// changedTerms returns those that a write takes from a row, and those that it gives it.
func (x *IndexWriter) changedTerms(f *Frame, hasOld, hasNew bool) (lost, gained []int64) {
	var before, after []int64
	if hasOld {
		before = x.termsOf(f, &x.Old)
	}
	if hasNew {
		after = x.termsOf(f, &x.New)
	}
	only := func(these, others []int64) []int64 {
		return slices.DeleteFunc(slices.Clone(these), func(term int64) bool {
			_, shared := slices.BinarySearch(others, term)
			return shared
		})
	}
	return only(before, after), only(after, before)
}

func (x *IndexWriter) applyTerms(f *Frame, hasOld, hasNew bool) (changed bool) {
	lost, gained := x.changedTerms(f, hasOld, hasNew)
	row := x.Old.Row
	if hasNew {
		row = x.New.Row
	}
	f.key = x.Table.appendKey(f.key[:0], f.Slots[row:])
	entry := func(term int64) keys.Key {
		f.entry = append(appendTerm(f.entry[:0], x.Index.ID, term), keys.Key(f.key).Columns()...)
		checkKeySize(f.entry, x.Index.Name)
		return f.entry
	}
	for _, term := range lost {
		f.Write(keys.Delete, entry(term), nil)
	}
	for _, term := range gained {
		f.Write(keys.Insert, entry(term), f.key)
	}
	return len(lost)+len(gained) > 0
}

func appendTerm(dst []byte, index keys.Table, term int64) keys.Key {
	return appendKey(dst, index, []types.Order{{}}, []types.Value{types.NewInt(term)})
}

// readContaining reads the rows that have one of a value's terms. Any will do, and rows come in the order of their keys whichever it is.
func (a *Access) readContaining(f *Frame, next Step) bool {
	values := a.evaluate(f)
	if values == nil {
		return true
	}
	terms := appendTerms(f, nil, a.Column, values[0])
	if len(terms) == 0 { // Such as {}, which is in every object.
		return a.withoutIndex().Rows(next)(f)
	}
	return a.readRange(f, appendTerm(nil, a.ID(), a.rareTerm(f, terms)), next)
}

// rareTerm returns a term that few rows have, if one of the first has. It counts their entries up to a limit that grows,
// and so reads no more than a few times those of the rarest, for each.
func (a *Access) rareTerm(f *Frame, terms []int64) int64 {
	const mostTerms, firstLimit, lastLimit = 16, 32, 8192
	for limit := firstLimit; len(terms) > 1 && limit <= lastLimit; limit *= 4 {
		for _, term := range terms[:min(len(terms), mostTerms)] {
			prefix, left := appendTerm(nil, a.ID(), term), limit
			span, _, _, _ := a.span(f, prefix)
			ended := a.scan(f, prefix, span, txn.ScanOptions{Expect: limit, Fixed: len(prefix.Columns())}, func(keys.Key, []byte) bool {
				left--
				return left > 0
			})
			if ended {
				return term
			}
		}
	}
	return terms[0]
}

// withoutIndex returns a scan of the whole table.
func (a *Access) withoutIndex() *Access {
	scan := *a
	scan.Index, scan.Contains, scan.Equal, scan.Orders, scan.Sieve = nil, false, nil, nil, nil
	if a.Split != nil {
		split := *a.Split
		split.Parts = nil
		for i := range a.Split.Parts {
			split.Parts = append(split.Parts, *a.Split.Parts[i].withoutIndex())
		}
		scan.Split = &split
	}
	return &scan
}
