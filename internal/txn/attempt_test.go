package txn

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

const testKeys = 60

func testKey(n int) keys.Key { return keys.Append(nil, keys.FirstUserTable, []byte{byte(n)}) }

// rows is a snapshot, whose pages have three rows at most. It implements adjudicator.Source.
type rows map[int]string

func (r rows) Get(key keys.Key) []byte {
	if value, ok := r[int(key.Columns()[0])]; ok {
		return []byte(value)
	}
	return nil
}

func (r rows) Find(key keys.Key, _ uint64) []byte { return r.Get(key) }
func (r rows) Peek(key keys.Key) []byte           { return r.Get(key) }
func (r rows) Clock(int64) int64                  { return 0 }
func (r rows) Taken(lock.Lock) bool               { return false }
func (r rows) Rely(keys.Definition)               {}
func (rows) Missed() bool                         { return false }

func (r rows) in(span keys.Span, reverse bool) (found []recent.Row) {
	for _, n := range slices.Sorted(maps.Keys(r)) {
		if span.Contains(testKey(n)) {
			found = append(found, recent.Row{Key: testKey(n), Version: 1, Value: []byte(r[n])})
		}
	}
	if reverse {
		slices.Reverse(found)
	}
	return found
}

func (r rows) Scan(q *store.Scan, _ []byte) store.Page {
	found := r.in(q.Span, q.Reverse)
	if len(found) <= 3 {
		return store.Page{Rows: found}
	}
	return store.Page{Rows: found[:3], More: true, Edge: q.EdgeAfter(found[2].Key)}
}

// An attempt must show its own writes over the snapshot, and end with the net writes between the two.
func TestAttemptAgainstAMap(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		snapshot := rows{}
		for range testKeys / 2 {
			snapshot[r.IntN(testKeys)] = "old"
		}
		var a attempt
		a.reset(&accepted{source: snapshot, attempt: &a, allowed: math.MaxInt})
		model, saved, point := maps.Clone(snapshot), maps.Clone(snapshot), a.Savepoint()
		for step := range 5 + r.IntN(150) {
			n, value := r.IntN(testKeys), fmt.Sprint(step)
			_, present := model[n]
			switch choice := r.IntN(12); {
			case choice < 2:
				if got, _ := a.Get(testKey(n), Plain); !bytes.Equal(got, model.Get(testKey(n))) {
					t.Fatalf("seed %d: key %d is %q, want %q", seed, n, got, model[n])
				}
			case choice < 4:
				checkScan(t, &a, model, Present, r)
			case choice == 4:
				saved, point = maps.Clone(model), a.Savepoint()
			case choice == 5:
				a.RollbackTo(point)
				model = maps.Clone(saved)
			case !present:
				model[n], _ = value, a.Write(keys.Insert, testKey(n), []byte(value))
			case choice < 9:
				model[n], _ = value, a.Write(keys.Update, testKey(n), []byte(value))
			default:
				delete(model, n)
				a.Write(keys.Delete, testKey(n), nil)
			}
		}
		for _, row := range a.rows {
			n := int(row.Key.Columns()[0])
			if _, present := snapshot[n]; row.op != 0 && present == (row.op == keys.Insert) {
				t.Fatalf("seed %d: key %d gets an %v, and its presence is %v", seed, n, row.op, present)
			} else if row.op == keys.Delete {
				delete(snapshot, n)
			} else if row.op != 0 {
				snapshot[n] = string(row.written)
			}
		}
		if !maps.Equal(snapshot, model) {
			t.Fatalf("seed %d: the writes give %v, want %v", seed, snapshot, model)
		}
	}
}

// checkScan also checks that the span recorded has every row visited, and none beyond.
func checkScan(t *testing.T, a *attempt, model rows, asOf Command, r *rand.Rand) {
	start := r.IntN(testKeys)
	span := keys.Span{Table: keys.FirstUserTable, Start: []byte{byte(start)}, End: []byte{byte(start + 1 + r.IntN(testKeys))}}
	opts, limit := ScanOptions{Reverse: r.IntN(2) == 0, Mode: ReadMode(r.IntN(3)), AsOf: asOf}, 1+r.IntN(12)
	want, visited := model.in(span, opts.Reverse), 0
	err := a.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		if visited >= len(want) || !bytes.Equal(key, want[visited].Key) || !bytes.Equal(value, want[visited].Value) {
			t.Fatalf("row %d of a scan is %v %q, want those of %v", visited, key, value, want)
		}
		visited++
		return visited < limit, nil
	})
	if err != nil || visited != min(limit, len(want)) {
		t.Fatalf("a scan visited %d rows of %d, with a limit of %d and the error %v", visited, len(want), limit, err)
	}
	for i, row := range want {
		if read := a.spans[len(a.spans)-1].span; read.Contains(row.Key) != (i < visited) {
			t.Fatalf("after %d rows, the span read is wrong about row %d", visited, i)
		}
	}
}

func TestOneWriteTooManyNamesTheLimit(t *testing.T) {
	a := beginUniform(newTestGateway(t), "", nil)
	index, _ := keys.FirstUserTable.Sibling()
	key := append(testKey(0).In(index), 0, 0, 0, 0)
	for n := range uint32(maxWholeWrites + 1) {
		binary.BigEndian.PutUint32(key[len(key)-4:], n)
		err := a.Write(keys.Insert, key, []byte{1})
		if n < maxWholeWrites && err != nil {
			t.Fatalf("write %d: %v", n+1, err)
		}
		if n == maxWholeWrites && (err == nil || pgerr.From(err).Code != pgerr.LimitExceeded || !strings.Contains(err.Error(), "1500000 rows")) {
			t.Errorf("write %d gave %v", n+1, err)
		}
	}
}

func TestNotificationThatWasRolledBackLosesItsPlace(t *testing.T) {
	var a attempt
	a.reset(&accepted{source: rows{}, attempt: &a, allowed: math.MaxInt})
	send := func(n byte) {
		if err := a.Write(keys.Delete, keys.Append(nil, keys.NotificationTable, []byte{n}), nil); err != nil {
			t.Fatal(err)
		}
	}
	point := a.Savepoint()
	send(2)
	a.RollbackTo(point)
	send(1)
	send(2)
	var order []byte
	for _, r := range a.rows {
		if r.op != 0 {
			order = append(order, r.Key.Columns()...)
		}
	}
	if !bytes.Equal(order, []byte{1, 2}) {
		t.Errorf("the order is %v", order)
	}
}
