package txn

import (
	"bytes"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/frontier"
)

// cache keeps rows of tables that are seldom written, such as prices and the schema's version, which
// saves most transactions a hop or two. An entry is used only where it is exact: if its table has no
// write since the entry was read, nor since the snapshot that wants it.
type cache struct {
	written *frontier.Written
	slots   [1 << 16]atomic.Pointer[cachedRow]
}

type cachedRow struct {
	recent.Row
	asOf      clock.Timestamp
	successor successor
}

const (
	// A table that was written within quietFor of a snapshot is not worth caching.
	quietFor     = 250 * time.Millisecond
	maxCachedRow = 512
)

func (c *cache) slot(key keys.Key) *atomic.Pointer[cachedRow] {
	return &c.slots[key.StableHash()%uint64(len(c.slots))]
}

func (c *cache) find(key keys.Key, at clock.Timestamp) *cachedRow {
	if c.written.Last(key.Table()) > at {
		return nil
	}
	// Last is read again after the entry, so that it covers the entry's own timestamp.
	cached := c.slot(key).Load()
	if cached == nil || c.written.Last(key.Table()) > min(at, cached.asOf) || !bytes.Equal(cached.Key, key) {
		return nil
	}
	return cached
}

func (c *cache) get(row *recent.Row, at clock.Timestamp) bool {
	cached := c.find(row.Key, at)
	if cached != nil {
		row.Version, row.Value = cached.Version, cached.Value
	}
	return cached != nil
}

func (c *cache) put(row recent.Row, at clock.Timestamp) {
	// Everyone reads the schema's version, so even a moment without it would swamp its store.
	table := row.Key.Table()
	if (table == keys.SchemaTable || at.Sub(c.written.Last(table)) >= quietFor) && len(row.Key)+len(row.Value) <= maxCachedRow {
		row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
		c.slot(row.Key).Store(&cachedRow{Row: row, asOf: at})
	}
}
