package lsm

import "bytes"

// maxReadAhead bounds what a merge reads of a table at once, and maxKept the buffers that a cursor keeps for its next use.
const maxReadAhead, maxKept = 64 << 10, 8 * blockBytes

// tableCursor is a place in a table, within bounds. It reads no block that the index shows to lie outside them.
// Once it has moved one way it does not move the other.
type tableCursor struct {
	rows blockCursor
	// start and end are the bounds. inside says that the whole block is below end.
	start, end []byte
	inside     bool
	err        error

	table   *table
	summary *summary
	group   int
	index   blockCursor
	// indexPage is nil if the cache does not have the index.
	indexPage *page

	// sequential says that all of the table is wanted, once. Blocks are then read ahead, and not cached.
	sequential bool
	// uncached says that blocks are neither taken from the cache nor put there. The further it goes, the more it reads at once.
	uncached bool
	// ahead is where the content of rowsBuf lies, if it was read ahead.
	ahead             place
	rowsBuf, indexBuf []byte
}

// enter finds the group of a key, which is past the last if the table ends before the key.
func (c *tableCursor) enter(t *table, key []byte) bool {
	c.table, c.ahead = t, place{}
	if c.summary, c.err = t.loadSummary(); c.err != nil {
		return false
	}
	c.group = c.summary.find(key)
	return c.group < len(c.summary.groups)
}

// lacks reports whether the group surely has no key and no prefix with the hash. A filter that cannot be read is not needed.
func (c *tableCursor) lacks(hash uint64) bool {
	part := &c.summary.groups[c.group].filter
	filter, _, err := c.table.files.guides.load(c.table, part.place, &part.cached, false, &c.indexBuf)
	return err == nil && lineLacks(lineOf(filter, hash), hash)
}

func (c *tableCursor) loadIndex() bool {
	part := &c.summary.groups[c.group].index
	var data []byte
	if c.sequential {
		data, c.err = c.table.read(part.place, &c.indexBuf)
	} else {
		data, c.indexPage, c.err = c.table.files.guides.load(c.table, part.place, &part.cached, true, &c.indexBuf)
	}
	if c.err == nil {
		c.index.open(data)
	}
	return c.err == nil
}

// loadRows opens the block at which the index stands.
func (c *tableCursor) loadRows() bool {
	var data []byte
	switch at := blockPlace(c.index.value); {
	case c.sequential:
		data, c.err = c.readAhead(at, maxReadAhead)
	case c.uncached:
		data, c.err = c.readAhead(at, min(2*c.ahead.size, maxKept))
	case c.indexPage == nil:
		data, c.err = c.table.read(at, &c.rowsBuf)
	default:
		data, _, c.err = c.table.files.rows.load(c.table, at, &c.indexPage.blocks[c.index.value[0]], false, &c.rowsBuf)
	}
	if c.err == nil {
		c.rows.open(data)
		c.inside = bytes.Compare(c.index.key, c.end) < 0
	}
	return c.err == nil
}

func (c *tableCursor) readAhead(at place, bytes int64) ([]byte, error) {
	if at.offset < c.ahead.offset {
		c.ahead, bytes = place{}, 0 // It moves backward.
	}
	if at.end() > c.ahead.end() {
		c.ahead = place{at.offset, max(at.size, min(bytes, c.table.size-at.offset))}
		if err := c.table.readRaw(c.ahead, &c.rowsBuf); err != nil {
			return nil, err
		}
	}
	return c.table.verify(c.rowsBuf[at.offset-c.ahead.offset:][:at.size], at)
}

// wideAndBeyond reports whether the index stands at a wide row that is not below end. Scans of the rows before it would
// otherwise read it again and again.
func (c *tableCursor) wideAndBeyond() bool {
	return blockPlace(c.index.value).size > blockBytes && bytes.Compare(c.index.key, c.end) >= 0
}

// A reader can be charged for a row only once it has it. So only maxHugeReads at a time get one of over hugeBlock bytes, and the rest wait with nothing.
const hugeBlock, maxHugeReads = 128 << 10, 2

// get returns a copy of a key's value, or nil, and whether the table has an entry for it.
func (c *tableCursor) get(t *table, key []byte, hash uint64) (value []byte, found bool, err error) {
	if !c.enter(t, key) || c.lacks(hash) || !c.loadIndex() || !c.index.seek(key) {
		return nil, false, c.err
	}
	if blockPlace(c.index.value).size > hugeBlock {
		t.files.hugeReads <- struct{}{}
		defer func() { <-t.files.hugeReads }()
	}
	if found = c.loadRows() && c.rows.seek(key) && bytes.Equal(c.rows.key, key); found {
		value = bytes.Clone(c.rows.value)
	}
	return value, found, c.err
}

// excludes reports whether a filter shows that the table has nothing within the bounds, all of whose keys have a prefix
// with this hash. If it had, the first such key would be in the group of start.
func (c *tableCursor) excludes(t *table, hash uint64) bool {
	return !c.enter(t, c.start) || c.lacks(hash)
}

func (c *tableCursor) belowEnd() bool { return c.inside || bytes.Compare(c.rows.key, c.end) < 0 }

func (c *tableCursor) first(t *table) bool {
	return c.enter(t, c.start) && c.loadIndex() && c.index.seek(c.start) && !c.wideAndBeyond() && c.loadRows() && c.rows.seek(c.start) && c.belowEnd()
}

func (c *tableCursor) forward() bool {
	return (c.rows.forward() || c.nextBlock()) && c.belowEnd()
}

func (c *tableCursor) nextBlock() bool {
	if !c.index.forward() {
		if c.group++; c.group == len(c.summary.groups) || !c.loadIndex() {
			return false
		}
		c.index.forward()
	}
	return !c.wideAndBeyond() && c.loadRows() && c.rows.forward()
}

func (c *tableCursor) last(t *table) bool {
	if !c.enter(t, c.end) {
		return c.err == nil && c.previousGroup() && c.endOfBlock()
	}
	if !c.loadIndex() {
		return false
	}
	if c.index.seek(c.end); c.wideAndBeyond() {
		return c.previousBlock()
	}
	return c.loadRows() && c.rows.seek(c.end) && c.back()
}

func (c *tableCursor) back() bool {
	if c.rows.back() {
		return bytes.Compare(c.rows.key, c.start) >= 0
	}
	return c.previousBlock()
}

func (c *tableCursor) previousBlock() bool {
	return (c.index.back() || c.previousGroup()) && c.endOfBlock()
}

func (c *tableCursor) previousGroup() bool {
	if c.group--; c.group < 0 || !c.loadIndex() {
		return false
	}
	c.index.last()
	return true
}

func (c *tableCursor) endOfBlock() bool {
	if bytes.Compare(c.index.key, c.start) < 0 || !c.loadRows() {
		return false
	}
	c.rows.last()
	return true
}

// reset lets go of all but small buffers, so that a pool keeps neither wide rows nor evicted pages.
func (c *tableCursor) reset() {
	small := func(buf []byte) []byte {
		if cap(buf) > maxKept {
			return nil
		}
		return buf
	}
	rowKey, indexKey := c.rows.key, c.index.key
	*c = tableCursor{rowsBuf: small(c.rowsBuf), indexBuf: small(c.indexBuf)}
	c.rows.key, c.index.key = small(rowKey), small(indexKey)
}
