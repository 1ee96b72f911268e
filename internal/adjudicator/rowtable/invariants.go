package rowtable

import (
	"errors"
	"fmt"
)

// Calls write what the table says, so a mistake here would be copied to every store. The table therefore checks these as it runs:
//
//  1. No timestamp in it is above through. After a cut, those above it are given out again.
//  2. A key has at most one record, void or not.
//  3. What has just been written or filled is not void.
//  4. Each commit is above through. So voided is in order.
//
// After a breach it answers nothing, and its owner replaces it.

var (
	errAhead     = errors.New("a timestamp is above the table's own")
	errTwice     = errors.New("a key has two records")
	errBornVoid  = errors.New("a new record is void")
	errTimeFalls = errors.New("a commit is not above the table's timestamp")
)

// require notes a breach of an invariant, and returns whether it holds. Readers may call it.
func (t *Table) require(holds bool, breach *error) bool {
	if !holds {
		t.breach.CompareAndSwap(nil, breach)
	}
	return holds
}

func (t *Table) isSound() bool { return t.breach.Load() == nil }

// Breach returns the first invariant that the table has found broken, or nil.
func (t *Table) Breach() error {
	if t.isSound() {
		return nil
	}
	return *t.breach.Load()
}

// Check is Breach after a look at every record, which only tests can afford.
func (t *Table) Check() error {
	newest, count := max(t.horizon, t.filledAt), 0
	for _, v := range t.voided {
		newest = max(newest, v.at)
	}
	for f := range t.filters.each() {
		newest = max(newest, f.since, f.scannedAt)
	}
	for id, q := range t.queues {
		live := 0
		for _, number := range q.numbers {
			for offset, r := range records(t.content(number)) {
				found, place := t.locate(r.key(), r.key().Hash())
				if found == nil {
					return fmt.Errorf("the index does not lead to the record of %x", r.key())
				}
				t.require(place == number*t.segmentBytes+offset, &errTwice)
				newest, live, count = max(newest, r.asOf()), live+r.size(), count+1
			}
		}
		if live != q.live {
			return fmt.Errorf("queue %d has %d bytes, and counts %d", id, live, q.live)
		}
	}
	if count != t.index.count || count > t.index.limit {
		return fmt.Errorf("there are %d records, and the index counts %d of at most %d", count, t.index.count, t.index.limit)
	}
	t.require(newest <= t.through, &errAhead)
	return t.Breach()
}
