package lock

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

const rows = 40

func rowKey(table keys.Table, row int) keys.Key {
	return keys.Append(nil, table, binary.BigEndian.AppendUint32(nil, uint32(row)))
}

func randomLock(r *rand.Rand) Lock {
	table, row := keys.Table(r.IntN(2)), r.IntN(rows)
	l := Lock{Mode: Mode(r.IntN(2))}
	if r.IntN(4) > 0 {
		l.Key = rowKey(table, row)
		return l
	}
	l.Span = &conflict.Predicate{Span: keys.Span{Table: table}}
	if r.IntN(8) > 0 {
		l.Span.Span.Start = rowKey(table, row).Columns()
	}
	if r.IntN(8) > 0 {
		l.Span.Span.End = rowKey(table, row+1+r.IntN(5)).Columns()
	}
	return l
}

// excludesByRows tries every row that the test can name.
func excludesByRows(a, b *Lock) bool {
	covers := func(l *Lock, key keys.Key) bool {
		return slices.Equal(l.Key, key) || l.Key == nil && l.Span.Span.Contains(key)
	}
	for row := range rows + 5 {
		if key := rowKey(a.Table(), row); covers(a, key) && covers(b, key) {
			return a.Mode == Exclusive || b.Mode == Exclusive
		}
	}
	return false
}

func TestIndexFindsWhatAListDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var index Index[int]
	var owners [][]Entry[int]
	for n := range 3000 {
		if len(owners) > r.IntN(60) {
			i := r.IntN(len(owners))
			index.Remove(owners[i])
			owners = slices.Delete(owners, i, i+1)
		}
		locks := []Lock{randomLock(r), randomLock(r), randomLock(r)}
		owners = append(owners, index.Insert(locks, Rank{clock.Timestamp(r.IntN(20)), uint64(n)}, n))

		wanted, limit, found := randomLock(r), Rank{Age: clock.Timestamp(r.IntN(24))}, map[*Lock]bool{}
		index.Find(&wanted, limit, func(e *Entry[int]) bool { found[e.Lock] = true; return false })
		for _, entries := range owners {
			for _, e := range entries {
				if want := e.rank.Compare(limit) < 0 && excludesByRows(e.Lock, &wanted); found[e.Lock] != want {
					t.Fatalf("step %d: that %+v is found for %+v should be %v", n, e.Lock, wanted, want)
				}
				delete(found, e.Lock)
			}
		}
		if len(found) > 0 || index.Len() != 3*len(owners) {
			t.Fatalf("step %d: locks that were removed are still there", n)
		}
	}
}

func TestEachInALineFindsTheOneAhead(t *testing.T) {
	var index Index[int]
	locks := []Lock{{Mode: Exclusive, Key: rowKey(0, 1)}}
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(1000) {
		index.Insert(locks, Rank{Age: clock.Timestamp(n)}, n)
	}
	for n := 1; n < 1000; n++ {
		if e := index.Find(&locks[0], Rank{Age: clock.Timestamp(n)}, func(*Entry[int]) bool { return true }); e.Owner != n-1 {
			t.Fatalf("%d found %d", n, e.Owner)
		}
	}
}

func TestEscalationCoversEveryLockAndSparesSmallTables(t *testing.T) {
	var set Set
	var added []Lock
	for i, row := range rand.New(rand.NewPCG(1, 2)).Perm(3*MaxExact + 5) {
		l := Lock{Mode: Exclusive, Key: rowKey(1, 10+row)}
		if i%MaxExact == 0 {
			l.Key = rowKey(2, 2*i)
		}
		set.Add(l)
		added = append(added, l)
	}
	if len(set.Locks) > MaxExact {
		t.Fatalf("%d locks are left", len(set.Locks))
	}
	var index Index[int]
	index.Insert(set.Locks, Rank{}, 0)
	excluded := func(l Lock) bool { return index.Find(&l, Last, func(*Entry[int]) bool { return true }) != nil }
	if i := slices.IndexFunc(added, func(l Lock) bool { return !excluded(l) }); i >= 0 {
		t.Errorf("%x is no longer locked", added[i].Key)
	}
	if excluded(Lock{Key: rowKey(1, 9)}) || excluded(Lock{Key: rowKey(2, 1)}) {
		t.Error("more is locked than need be")
	}
}
