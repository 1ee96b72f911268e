package types

import "github.com/cespare/xxhash/v2"

// AppendTerms appends the terms by which an inverted index knows a jsonb or an array. If one value contains another, it has
// all of that one's terms. They are stored, so how they are made must never change.
//
// An array has a hash of each element. A jsonb has one of each scalar, with the keys that lead to it. seed tells the columns of an index apart.
func AppendTerms(terms []int64, seed uint64, v Value) []int64 {
	switch v.kind {
	case KindJSON:
		return v.JSON().appendTerms(terms, seed)
	case KindArray:
		for _, elem := range v.Array() {
			terms = append(terms, int64(termOf(seed, elem)))
		}
	}
	return terms
}

func (d *Document) appendTerms(terms []int64, path uint64) []int64 {
	if d.Shape < JSONArray {
		return append(terms, int64(termOf(path, d.Scalar)))
	}
	for i, elem := range d.Elems {
		own := path
		if d.Shape == JSONObject {
			own = termOf(path, NewText(d.Keys[i]))
		}
		terms = elem.appendTerms(terms, own)
	}
	return terms
}

// termOf goes by the key encoding, in which equal values are alike.
func termOf(path uint64, v Value) uint64 {
	var room [64]byte
	return xxhash.Sum64(AppendKey(network.AppendUint64(room[:0], path), v))
}
