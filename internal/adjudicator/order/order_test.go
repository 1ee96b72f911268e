package order

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// rows have values of one byte.
type rows map[string][]byte

func (r rows) Find(key keys.Key, _ uint64) []byte { return r[string(key)] }

const rowCount, limit = 12, 200

func keyOf(n int) keys.Key {
	return keys.Key{byte(n % 3), 0, 0, 0, byte(keys.FirstUserTable) + byte(n%2), byte(n)}
}

// addUpToLimit is an ApplyDelta.
func addUpToLimit(dst, _, was, wrote, is []byte) ([]byte, keys.ColumnMask, bool) {
	return append(dst, is[0]+wrote[0]-was[0]), keys.Whole, is[0] < limit
}

// A program reads a row, sums a span, adds to a row without looking, and writes or deletes one by what it has seen. A negative number leaves a step out.
type program struct{ get, scan, add, put int }

func (p program) run(find func(keys.Key) []byte, scan func(keys.Span) rows) (c commitlog.Commit, deltas []Delta) {
	sum := byte(p.put)
	if p.get >= 0 {
		sum += append(slices.Clone(find(keyOf(p.get))), 0)[0]
	}
	if key := keyOf(p.scan); p.scan >= 0 {
		for _, value := range scan(keys.Span{Table: key.Table(), Start: key.Columns(), Narrow: p.scan%4 > 0, Bucket: key.Bucket()}) {
			sum += 1 + value[0]
		}
	}
	if key := keyOf(p.add); p.add >= 0 && p.add != p.put {
		if was := find(key); was != nil && was[0] < limit {
			c.Writes, deltas = append(c.Writes, keys.Write{Key: key, Value: []byte{was[0] + 7}}), []Delta{{}}
		} else {
			sum++
		}
	}
	if w := (keys.Write{Key: keyOf(p.put), Value: []byte{sum}}); p.put >= 0 {
		if sum%8 == 0 {
			w.Value = nil
		}
		c.Writes = append(c.Writes, w)
	}
	c.Answer = []byte{sum}
	return c, deltas
}

func (r rows) scan(span keys.Span) rows {
	found := maps.Clone(r)
	maps.DeleteFunc(found, func(key string, value []byte) bool { return value == nil || !span.Contains(keys.Key(key)) })
	return found
}

func (p program) attempt(v *View, before rows) *Attempt {
	v.Begin()
	c, deltas := p.run(func(key keys.Key) []byte { return v.Find(key, key.Hash(), before) }, func(span keys.Span) rows {
		seen := maps.Clone(before)
		for _, row := range slices.SortedFunc(slices.Values(v.Scan(span)), func(a, b recent.Row) int { return int(a.Version - b.Version) }) {
			seen[string(row.Key)] = row.Value
		}
		return seen.scan(span)
	})
	return v.End(c, nil, nil, deltas)
}

func TestEachCommitDoesWhatItWouldAlone(t *testing.T) {
	random, o, views := rand.New(rand.NewPCG(1, 2)), new(Order), make([]View, 3)
	newest, lost, rebased := rows{}, 0, 0
	for range 2000 {
		before := maps.Clone(newest)
		o.Begin(o.Last())
		var pending []*Attempt
		var programs []program
		var sums []byte
		for i := range views {
			views[i].Reset(o)
			views[i].CatchUp()
		}
		for range 30 {
			if v := &views[random.IntN(len(views))]; len(pending) == 0 || random.IntN(2) == 0 {
				if random.IntN(3) > 0 {
					v.CatchUp()
				}
				v.MayCatchUp = random.IntN(2) == 0
				some := func(oneIn int) int { return random.IntN(oneIn*rowCount) - (oneIn-1)*rowCount }
				p := program{some(2), some(4), some(1), some(2)}
				a := p.attempt(v, before)
				a.Call, programs, pending = int32(len(programs)), append(programs, p), append(pending, a)
				continue
			}
			i, made := random.IntN(len(pending)), len(sums)
			a := pending[i]
			if pending = slices.Delete(pending, i, i+1); !o.Holds(a, addUpToLimit, &sums) {
				lost++
				continue
			}
			alone, _ := programs[a.Call].run(func(key keys.Key) []byte { return newest[string(key)] }, newest.scan)
			same := func(a, b keys.Write) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
			if !bytes.Equal(a.Answer, alone.Answer) || !slices.EqualFunc(a.Writes, alone.Writes, same) {
				t.Fatalf("%+v commits %v, and alone would commit %v", programs[a.Call], a.Commit, alone)
			}
			for _, w := range alone.Writes {
				newest[string(w.Key)] = w.Value
			}
			a.Timestamp, rebased = o.Last()+1, rebased+len(sums)-made
			o.Add(a)
		}
	}
	if lost < 1000 || rebased < 100 {
		t.Errorf("only %d attempts lost, and %d deltas were applied", lost, rebased)
	}
}

func TestClockIsNotReadBeforeAnEarlierHolder(t *testing.T) {
	const start = clock.Timestamp(100)
	for _, readsClock := range []bool{false, true} {
		o, v, locked := new(Order), new(View), []lock.Lock{{Key: keyOf(1)}}
		o.Begin(start)
		v.Reset(o)
		v.CatchUp()
		holder := v.End(commitlog.Commit{Timestamp: start + 1}, nil, locked, nil)
		if v.Begin(); readsClock {
			v.ReadClock()
		}
		next := v.End(commitlog.Commit{}, nil, locked, nil)
		if o.Add(holder); o.Holds(next, nil, nil) == readsClock || readsClock && next.Start != start {
			t.Errorf("reading the clock is %v: the next holder starts at %d, or has the wrong verdict", readsClock, next.Start)
		}
	}
}
