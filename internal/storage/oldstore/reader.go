package oldstore

import (
	"bytes"
	"errors"
	"math/big"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// reader reads a store of Pebble's around its damage. Every site may have some, so each must keep all the rows that it can read.
type reader struct {
	db        *pebble.DB
	isRefusal func(error) bool
	// starts are the tables' first keys, in order.
	starts [][]byte
}

func newReader(db *pebble.DB, isRefusal func(error) bool) (*reader, error) {
	levels, err := db.SSTables()
	r := &reader{db: db, isRefusal: isRefusal}
	for _, table := range slices.Concat(levels...) {
		r.starts = append(r.starts, table.Smallest.UserKey)
	}
	slices.SortFunc(r.starts, bytes.Compare)
	return r, err
}

// scan passes take the rows from a key on, until that says no. With an error it returns the first key of which it knows nothing.
func (r *reader) scan(from []byte, take func(key, value []byte) bool) (unknown []byte, _ error) {
	for {
		// Pebble reads a table's first block as soon as the table is within its bounds, however many rows come before.
		var end []byte
		if i := sort.Search(len(r.starts), func(i int) bool { return bytes.Compare(r.starts[i], from) > 0 }); i < len(r.starts) {
			end = r.starts[i]
		}
		it, err := r.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
		if unknown = bytes.Clone(from); err != nil {
			return unknown, err
		}
		more := it.First()
		for ; more; more = it.Next() {
			var value []byte
			if value, err = it.ValueAndErr(); err != nil || !take(it.Key(), value) {
				break
			}
			unknown = append(append(unknown[:0], it.Key()...), 0)
		}
		if err = errors.Join(err, it.Close()); err != nil || more || end == nil {
			return unknown, err
		}
		from = end
	}
}

// beyond returns a key from which scans work again, after one has failed at start. Pebble does not say where a bad block ends. So
// keys are taken for fractions, among which it gallops and then bisects. That may pass over some sound rows, but never claims one.
func (r *reader) beyond(start []byte, failure error) ([]byte, error) {
	const finerBytes = 48
	width := len(start) + finerBytes
	key := func(n *big.Int) []byte { return n.FillBytes(make([]byte, width)) }
	fails := func(n *big.Int) bool {
		if !r.isRefusal(failure) {
			_, failure = r.scan(key(n), func(_, _ []byte) bool { return false })
		}
		return failure != nil
	}
	last := new(big.Int).SetBytes(bytes.Repeat([]byte{0xff}, width))
	bad := new(big.Int).Lsh(new(big.Int).SetBytes(start), 8*finerBytes)
	good := new(big.Int).Set(bad)
	for step := big.NewInt(1); fails(good); step.Lsh(step, 1) {
		if good.Cmp(last) == 0 {
			return nil, failure
		}
		if good.Add(bad.Set(good), step); good.Cmp(last) > 0 {
			good.Set(last)
		}
	}
	for middle := new(big.Int); middle.Rsh(middle.Add(bad, good), 1).Cmp(bad) > 0; {
		if fails(middle) {
			bad.Set(middle)
		} else {
			good.Set(middle)
		}
	}
	if r.isRefusal(failure) {
		return nil, failure
	}
	return key(good), nil
}
