package lock

import (
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
)

func TestFilterMissesNoLockAndForgetsEach(t *testing.T) {
	const table = keys.FirstUserTable
	key := keys.Append(nil, table, []byte{7})
	for name, l := range map[string]*Lock{
		"key":         {Key: key},
		"narrow span": {Span: &conflict.Predicate{Span: keys.Span{Table: table, Narrow: true, Bucket: key.Bucket()}}},
		"wide span":   {Span: &conflict.Predicate{Span: keys.Span{Table: table}}},
	} {
		var f Filter
		f.Add(l)
		f.Add(l)
		if f.Remove(l); !f.MayHave(key, key.Hash()) {
			t.Errorf("a lock on a %s is missed", name)
		}
		if other := key.In(table + 1); f.MayHave(other, other.Hash()) {
			t.Errorf("a lock on a %s is found in another table", name)
		}
		if f.Remove(l); f.MayHave(key, key.Hash()) {
			t.Errorf("a lock on a %s is not forgotten", name)
		}
	}
}
