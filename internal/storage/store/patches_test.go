package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

var errRotten = errors.New("a bad block")

// rotten is a Snapshot, and its Iterator, in which some rows cannot be read.
type rotten struct {
	Snapshot
	rows         []recent.Row
	bad          map[int]bool
	from, to, at int
	err          error
}

func (r *rotten) index(key []byte) int {
	i, _ := slices.BinarySearchFunc(r.rows, key, func(row recent.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	return i
}

func (r *rotten) move(to int) bool {
	within := r.from <= to && to < r.to
	if r.at = to; within && r.bad[to] {
		r.err = errRotten
	}
	return within && r.err == nil
}

func (r *rotten) Iterate(start, end []byte) (Iterator, error) {
	return &rotten{rows: r.rows, bad: r.bad, from: r.index(start), to: r.index(end)}, nil
}

func (r *rotten) Get([]byte) ([]byte, error)  { return nil, errRotten }
func (r *rotten) SetBounds(start, end []byte) { r.from, r.to = r.index(start), r.index(end) }
func (r *rotten) First() bool                 { return r.move(r.from) }
func (r *rotten) Last() bool                  { return r.move(r.to - 1) }
func (r *rotten) Next() bool                  { return r.move(r.at + 1) }
func (r *rotten) Prev() bool                  { return r.move(r.at - 1) }
func (r *rotten) Key() []byte                 { return r.rows[r.at].Key }
func (r *rotten) Value() []byte               { return appendValue(nil, r.rows[r.at]) }
func (r *rotten) Error() error                { return r.err }
func (r *rotten) Close() error                { return r.err }

// readPieces returns all from one key up to another, in order, whichever way it has walked.
func readPieces(s Snapshot, from, to keys.Key, backwards bool) (rows []recent.Row, _ error) {
	it, _ := s.Iterate(from, to)
	first, next := it.First, it.Next
	if backwards {
		first, next = it.Last, it.Prev
		defer func() { slices.Reverse(rows) }()
	}
	for ok := first(); ok; ok = next() {
		rows = append(rows, parseRow(bytes.Clone(it.Key()), bytes.Clone(it.Value())))
	}
	return rows, it.Close()
}

// The simulator runs one goroutine at a time, so only here do readers meet a core that adds and forgets patches.
func TestReadersGetAllPiecesOrAnErrorWhilePatchesComeAndGo(t *testing.T) {
	id := staged.NewID(1, 1, 0)
	var pieces []recent.Row
	for i := range byte(40) {
		key := id.PieceKey(partitionKey(7, testTable, []byte{i}))
		pieces = append(pieces, recent.Row{Key: key, Version: 1, Value: []byte{i}})
	}
	var buckets keys.Set
	buckets.Add(7)
	for seed := range uint64(50) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), &rotten{rows: pieces, bad: map[int]bool{}}
		for range 1 + random.IntN(20) {
			disk.bad[random.IntN(len(pieces))] = true
		}
		s := &patched{disk, new(patches), buckets}
		var readers sync.WaitGroup
		var reading atomic.Int32
		for reader := range 8 {
			from := random.IntN(len(pieces))
			to := from + random.IntN(len(pieces)-from)
			reading.Add(1)
			readers.Go(func() {
				defer reading.Add(-1)
				got, err := []recent.Row(nil), errRotten
				for ; err != nil; runtime.Gosched() {
					got, err = readPieces(s, pieces[from].Key, pieces[to].Key, reader%2 == 0)
				}
				if !slices.EqualFunc(got, pieces[from:to], func(a, b recent.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
					t.Errorf("seed %d: reader %d has read pieces %d to %d as %v", seed, reader, from, to, got)
				}
			})
		}
		for added := 0; reading.Load() > 0; runtime.Gosched() {
			for _, key := range s.patches.due(1) {
				from := disk.index(key)
				rows := pieces[from:min(from+1+random.IntN(4), len(pieces))]
				s.patches.add(&patch{Range{key, successor(rows[len(rows)-1].Key)}, rows})
				if added++; added == 5 {
					s.patches.forget()
				}
			}
		}
		readers.Wait()
	}
}
