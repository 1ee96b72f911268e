package store

import "testing"

// emptyIterator counts how often it is asked for its error.
type emptyIterator struct {
	Iterator
	asked int
}

func (*emptyIterator) First() bool { return false }

func (it *emptyIterator) Error() error {
	it.asked++
	return nil
}

func TestEndOfABucketCostsEachLinkOneStep(t *testing.T) {
	rows := new(emptyIterator)
	it := Iterator(rows)
	for range maxLinks {
		it = &overlayIterator{rows: it, staged: pieceCursor{overlay: new(overlay), start: testKey(0), end: successor(testKey(0))}}
	}
	if it.First() || it.Error() != nil || rows.asked != 1 {
		t.Errorf("the rows under %d links were asked for their error %d times", maxLinks, rows.asked)
	}
}
