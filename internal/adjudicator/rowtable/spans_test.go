package rowtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// spanOf returns that of all keys of entries that begin with a first column.
func spanOf(first []byte) Span {
	return Span{Span: keys.Span{Table: entries, Start: first, End: keys.PrefixEnd(first), Narrow: true, Bucket: keys.BucketOf(first)}, Fixed: len(first)}
}

func (t *Table) scan(span Span, limit int) (rows []recent.Row, k Knowledge) {
	k = t.Scan(new(Cursor), &span, limit, func(key keys.Key, value []byte) {
		rows = append(rows, recent.Row{Key: bytes.Clone(key), Value: value})
	})
	return rows, k
}

func rowsIn(database map[string][]byte, span keys.Span) (rows []recent.Row) {
	for key, value := range database {
		if value != nil && span.Contains(keys.Key(key)) {
			rows = append(rows, recent.Row{Key: keys.Key(key), Value: value})
		}
	}
	return recent.Newest(rows)
}

// Keys have three columns, and a scan fixes one or two.
func TestScansNeverContradictTheDatabase(t *testing.T) {
	answers := map[Knowledge]int{}
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 1))
		table, parents, width := newModel(MinBytes<<random.IntN(12)), 1<<random.IntN(8), 1<<random.IntN(9)
		for step := range 1500 {
			parent, now := random.IntN(parents), table.now()
			first := append([]byte{1, byte(parent)}, bytes.Repeat([]byte{0xff}, parent%3)...)
			key := append(keys.Append(nil, entries, first), byte(random.IntN(2)), byte(random.IntN(width)))
			span := spanOf(slices.Clip(key.Columns()[:len(first)+random.IntN(2)]))
			span.Bucket, span.Reverse = key.Bucket(), random.IntN(2) == 0
			if low, prefix := random.IntN(width), span.Start; random.IntN(4) == 0 {
				span.Start = append(prefix, byte(low/2))
			} else if random.IntN(4) == 0 {
				span.End = append(prefix, byte(low/2), 7)
			}
			switch n, id := random.IntN(200), (FilterID{entries, span.Fixed}); {
			case n < 110:
				w := keys.Write{Op: keys.Op(1 + random.IntN(3)), Key: key}
				if random.IntN(5) > 0 {
					w.Value = bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(8)))
				}
				switch {
				case seed < 40 || n >= 20:
					table.commit(w)
				case n >= 10:
					table.stage(w)
				case n >= 1:
					table.Sweep(1)
				default:
					table.link()
				}
			case n < 115:
				rows := rowsIn(now, span.Span)
				same := func(then map[string][]byte) bool { return reflect.DeepEqual(rowsIn(then, span.Span), rows) }
				table.FillSpan(span, rows, table.unchangedFrom(table.lately(random, 0), same))
			case n < 117:
				table.BeginFilter(id)
				table.ShowKeys(id, rowsIn(now, keys.Span{Table: entries}), table.Through(), keys.All)
				table.readAt = table.Through()
			case n < 118 && seed%2 == 0:
				table.cut(t, random.IntN(40))
			default:
				limit, want := 1<<random.IntN(10), rowsIn(now, span.Span)
				got, knowledge := table.scan(span, limit)
				if answers[knowledge]++; span.Reverse {
					slices.Reverse(want)
				}
				if knowledge == Partial {
					want = want[:limit]
				}
				if knowledge >= Vacant && fmt.Sprint(got) != fmt.Sprint(want) {
					t.Fatalf("seed %d, step %d: %+v has %v, and the table says %v", seed, step, span, want, got)
				}
			}
		}
		if err := table.Check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if len(answers) != int(Partial)+1 {
		t.Errorf("not every answer was given: %v", answers)
	}
}

func TestGrowingDirectoryKeepsTheEndThatIsScanned(t *testing.T) {
	table, span := New(0, 16<<20), spanOf([]byte{7})
	span.Reverse = true
	table.FillSpan(span, nil, 0)
	for n := range 2000 {
		key := append(keys.Append(nil, entries, span.Start), byte(n>>8), byte(n))
		table.write(keys.Insert, key, []byte{1})
		if rows, knowledge := table.scan(span, 1); knowledge < Whole || !bytes.Equal(rows[0].Key, key) {
			t.Fatalf("the last of %d rows is %v, with the answer %d", n+1, rows, knowledge)
		}
	}
}

func TestDirectoriesThatOnlyCostAreGivenUp(t *testing.T) {
	table, span := New(0, 64<<20), spanOf([]byte{7})
	table.FillSpan(span, nil, 0)
	for n := range maxUpkeep + 1 {
		table.write(keys.Insert, keyOf(entries, n), []byte{1})
	}
	table.write(keys.Insert, append(keys.Append(nil, entries, span.Start), 1), []byte{1})
	table.FillSpan(spanOf([]byte{8}), nil, table.Through())
	if _, knowledge := table.scan(span, 1); knowledge != Unlisted {
		t.Errorf("the answer is %d", knowledge)
	}
}
