package store

import (
	"bytes"
	"cmp"
	"errors"
	"sort"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// overlay is a Snapshot in which the writes of a link's pieces lie under their own keys, as they will once they have been moved.
// Where a key has a row too, the newer version wins. Its iterators stay within one bucket.
type overlay struct {
	// Snapshot has the rows, and the overlays of older links. stored has the pieces.
	Snapshot
	stored Snapshot
	link
}

// withLinks returns a snapshot of the Engine as its readers are to see it.
func withLinks(stored Snapshot, g *staging, ps *patches) Snapshot {
	snapshot := stored
	for _, l := range copyOf(g).links {
		snapshot = &overlay{snapshot, &patched{stored, ps, l.complete}, l}
	}
	return snapshot
}

func (o *overlay) Get(key []byte) ([]byte, error) {
	value, err := o.Snapshot.Get(key)
	if table := keys.Key(key).Table(); err != nil || !o.Writes(table, table) || parseRow(nil, value).Version >= o.at || !o.filter.mayHave(key) {
		return value, err
	}
	c := pieceCursor{overlay: o, start: key, end: successor(key)}
	if c.first(); len(c.writes) > 0 {
		value = o.appendValue(nil, &c.writes[0])
	}
	return value, c.close()
}

func (o *overlay) appendValue(buf []byte, w *keys.Write) []byte {
	return appendValue(buf, recent.Row{Version: o.at, Value: w.Value})
}

func (o *overlay) Iterate(start, end []byte) (Iterator, error) {
	rows, err := o.Snapshot.Iterate(start, end)
	if err != nil {
		return nil, err
	}
	return &overlayIterator{rows: rows, staged: pieceCursor{overlay: o, start: start, end: end}}, nil
}

// pieceCursor goes through the writes of a link's pieces that lie in [start, end).
type pieceCursor struct {
	*overlay
	start, end keys.Key
	// it is nil until a piece is wanted. It stands at the piece that writes point into.
	it Iterator
	// writes are those of that piece that are within the bounds, and have yet to be passed. There are none at the end.
	writes, decoded []keys.Write
	// ended says that no further piece reaches into the bounds.
	ended bool
	err   error
}

// bound readies the iterator for the pieces from the start's on, up to a piece's key. It reports false if none can matter.
func (c *pieceCursor) bound(end []byte) bool {
	c.writes, c.ended = nil, false
	if !c.Writes(c.start.Table(), c.end.Table()) || c.error() != nil {
		return false
	}
	if c.it != nil {
		c.it.SetBounds(c.ID.PieceKey(c.start), end)
	} else if c.it, c.err = c.stored.Iterate(c.ID.PieceKey(c.start), end); c.err != nil {
		c.it = nil
	}
	return c.err == nil
}

func (c *pieceCursor) endOfPieces() []byte { return keys.PrefixEnd(c.ID.Prefix(c.start.Bucket())) }

func (c *pieceCursor) first() {
	if c.bound(c.endOfPieces()) {
		c.load(c.it.First(), false)
	}
}

func (c *pieceCursor) last() {
	end := c.endOfPieces()
	if !c.bound(end) {
		return
	}
	// The first piece that ends beyond the bounds may begin within them.
	if c.it.SetBounds(c.ID.PieceKey(c.end), end); c.it.First() {
		end = successor(c.it.Key())
	}
	if c.bound(end) {
		c.load(c.it.Last(), true)
	}
}

// pass goes beyond the present write.
func (c *pieceCursor) pass(reverse bool) {
	if reverse {
		c.writes = c.writes[:len(c.writes)-1]
	} else {
		c.writes = c.writes[1:]
	}
	if len(c.writes) == 0 {
		c.load(!c.ended && advance(c.it, reverse), reverse)
	}
}

func advance(it Iterator, reverse bool) bool {
	if reverse {
		return it.Prev()
	}
	return it.Next()
}

// load takes the writes of the piece at which the iterator stands, if it does, or of the next one that has any.
func (c *pieceCursor) load(ok, reverse bool) {
	place := func(key keys.Key) int {
		return sort.Search(len(c.decoded), func(i int) bool { return bytes.Compare(c.decoded[i].Key, key) >= 0 })
	}
	for ; ok; ok = !c.ended && advance(c.it, reverse) {
		if c.decoded, c.err = pieceAt(c.it).AppendWrites(c.decoded[:0], c.fragmentsIn(c.stored)); c.err != nil {
			return
		}
		from, to := place(c.start), place(c.end)
		c.ended = reverse && from > 0 || !reverse && to < len(c.decoded)
		if from < to {
			c.writes = c.decoded[from:to]
			return
		}
	}
}

func (c *pieceCursor) error() error {
	if c.err == nil && c.it != nil {
		c.err = c.it.Error()
	}
	return c.err
}

func (c *pieceCursor) close() error {
	if c.it == nil {
		return c.err
	}
	return errors.Join(c.err, c.it.Close())
}

// overlayIterator merges rows and staged writes.
type overlayIterator struct {
	rows   Iterator
	staged pieceCursor
	// hasRow says that rows stands at one.
	hasRow, reverse bool
	// write is the present entry, or nil if that is the row.
	write *keys.Write
	// both says that the other side has an older version of the entry. That is passed only together with the entry:
	// what follows it may be unreadable, and this store may be the only one that can give the entry.
	both bool
	// key is nil until it is asked for. Each overlay would otherwise ask all those under it, for every row.
	key, value []byte
	// ended says that the walk is over, with err. Each overlay would otherwise ask all those under it, at the end of every bucket.
	ended bool
	err   error
}

func (it *overlayIterator) First() bool {
	it.staged.first()
	it.hasRow, it.reverse = it.rows.First(), false
	return it.choose()
}

func (it *overlayIterator) Last() bool {
	it.staged.last()
	it.hasRow, it.reverse = it.rows.Last(), true
	return it.choose()
}

func (it *overlayIterator) Prev() bool { return it.Next() }

func (it *overlayIterator) Next() bool {
	if it.write != nil || it.both {
		it.staged.pass(it.reverse)
	}
	if it.write == nil || it.both {
		it.hasRow = advance(it.rows, it.reverse)
	}
	return it.choose()
}

// choose picks the side whose key comes first. If both have it, the newer wins. An error on either side ends the walk,
// since the other side's entries might be outdated.
func (it *overlayIterator) choose() bool {
	it.write, it.both, it.key, it.err = nil, false, nil, nil
	writes := it.staged.writes
	if !it.hasRow {
		it.err = it.rows.Error()
	}
	if len(writes) == 0 && it.err == nil {
		it.err = it.staged.error()
	}
	if it.ended = it.err != nil || len(writes) == 0 && !it.hasRow; it.ended || len(writes) == 0 {
		return !it.ended
	}
	w := &writes[0]
	if it.reverse {
		w = &writes[len(writes)-1]
	}
	if !it.hasRow {
		it.write = w
		return true
	}
	switch order := bytes.Compare(w.Key, it.rows.Key()); {
	case order == 0 && parseRow(nil, it.rows.Value()).Version >= it.staged.at:
		it.both = true
	case order == 0:
		it.write, it.both = w, true
	case order < 0 != it.reverse:
		it.write = w
	}
	return true
}

func (it *overlayIterator) Key() []byte {
	if it.write != nil {
		return it.write.Key
	}
	if it.key == nil {
		it.key = it.rows.Key()
	}
	return it.key
}

func (it *overlayIterator) Value() []byte {
	if it.write == nil {
		return it.rows.Value()
	}
	it.value = it.staged.appendValue(it.value[:0], it.write)
	return it.value
}

func (it *overlayIterator) SetBounds(start, end []byte) {
	it.rows.SetBounds(start, end)
	it.staged.start, it.staged.end = start, end
}

func (it *overlayIterator) Error() error {
	if it.ended {
		return it.err
	}
	return cmp.Or(it.rows.Error(), it.staged.error())
}

func (it *overlayIterator) Close() error { return errors.Join(it.rows.Close(), it.staged.close()) }
