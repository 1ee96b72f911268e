// Package rangecache spares an adjudicator's reruns their reads of stores.
//
// It keeps the content of ranges of keys, each as of a timestamp. Whoever reads an entry must check that read from the
// entry's timestamp, as if it had been fetched from a store then. A range that every rerun scans can be made
// write-through instead. It is then always current, and needs no check.
//
// Look-ups change nothing, so several threads may make them at once.
package rangecache

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	// Life is how long an entry is used after it was fetched. It is well within what adjudicators remember of writes.
	Life = 4 * time.Second
	// A write-through range costs every write to it, so it is dropped once nobody has scanned it for this long.
	idleLife = Life / 4

	// There are at most maxCurrent write-through ranges, and currentPerScope that one write is tried against.
	maxCurrent, currentPerScope = 256, 16
	// To update one can take twenty microseconds, for its filter and to move its rows, while all other commits wait.
	updatesPerCommit = 256
	// datedPerScope bounds the other ranges that one look-up tries.
	datedPerScope = 256
	// Single rows are dropped all together when they would pass maxRows. None is larger than maxRowBytes.
	maxRows, maxRowBytes = 4096, 8 << 10
)

// Cache is a range cache. The zero value is empty.
type Cache struct {
	// current has the write-through ranges, of which there are count, and dated the others, oldest first.
	current, dated map[scope][]*Range
	count          int
	// rows has the entries for single keys.
	rows map[string]row
	// sweptAt is when dated was last cleared of what has expired.
	sweptAt time.Duration
}

// Hit is what the cache knows of a key. Value is nil if it had no row.
type Hit struct {
	Value []byte
	AsOf  clock.Timestamp
}

type row struct {
	Hit
	expires time.Duration
}

// scope is all buckets of a table, or one of them. Ranges are filed by it, so that a key is tried against few.
type scope struct {
	table  keys.Table
	narrow bool
	bucket keys.Bucket
}

func scopeOf(span keys.Span) scope {
	if span.Narrow {
		return scope{span.Table, true, span.Bucket}
	}
	return scope{table: span.Table}
}

// around returns the ranges that may have a key.
func around(ranges map[scope][]*Range, key keys.Key) [2][]*Range {
	if len(ranges) == 0 {
		return [2][]*Range{}
	}
	return [2][]*Range{ranges[scope{key.Table(), true, key.Bucket()}], ranges[scope{table: key.Table()}]}
}

// Get returns what is known of a key, from a write-through range if there is one.
func (c *Cache) Get(key keys.Key, now time.Duration) (Hit, bool) {
	for _, ranges := range [...]map[scope][]*Range{c.current, c.dated} {
		for _, list := range around(ranges, key) {
			for _, r := range slices.Backward(list) {
				if value, known := r.get(key); known && now < r.expires {
					return Hit{value, r.AsOf}, true
				}
			}
		}
	}
	found, known := c.rows[string(key)]
	return found.Hit, known && now < found.expires
}

// CurrentIn returns the write-through ranges that may have the beginning of a span.
func (c *Cache) CurrentIn(span keys.Span) []*Range { return c.current[scopeOf(span)] }

// Touch keeps a write-through range that has been of use.
func (c *Cache) Touch(r *Range, now time.Duration) { r.expires = now + idleLife }

// AddEmpty makes a negative entry of a span that had no rows at a timestamp.
func (c *Cache) AddEmpty(span keys.Span, at clock.Timestamp, now time.Duration) {
	if c.dated == nil {
		c.dated = map[scope][]*Range{}
	}
	list := dropExpired(c.dated[scopeOf(span)], now)
	list = list[max(len(list)+1-datedPerScope, 0):]
	c.dated[scopeOf(span)] = append(list, &Range{Span: span, AsOf: at, expires: now + Life})
}

// AddRows keeps single rows as they were at a timestamp.
func (c *Cache) AddRows(rows []recent.Row, at clock.Timestamp, now time.Duration) {
	if c.rows == nil || len(c.rows)+len(rows) > maxRows {
		c.rows = map[string]row{}
	}
	for _, r := range rows {
		if len(r.Value) <= maxRowBytes {
			c.rows[string(r.Key)] = row{Hit{bytes.Clone(r.Value), at}, now + Life}
		}
	}
}

// HasRoom reports whether a span can be made write-through.
func (c *Cache) HasRoom(span keys.Span) bool {
	return c.count < maxCurrent && len(c.current[scopeOf(span)]) < currentPerScope
}

// AddCurrent makes a write-through range, from rows that are up to date and may reach beyond it.
// From now on the cache must be given every write to its span.
func (c *Cache) AddCurrent(r *Range, rows []recent.Row, now time.Duration) {
	r.AsOf = Current
	c.Touch(r, now)
	for _, row := range rows {
		if r.Span.Contains(row.Key) {
			r.set(row.Key, row.Value)
		}
	}
	r.trim()
	if c.current == nil {
		c.current = map[scope][]*Range{}
	}
	c.current[scopeOf(r.Span)] = append(c.current[scopeOf(r.Span)], r)
	c.count++
}

// Write brings the write-through ranges up to date with one commit, or drops them where that would take too long.
func (c *Cache) Write(writes ...keys.Write) {
	updates := 0
	for i := 0; i < len(writes) && c.count > 0; i++ {
		w := &writes[i]
		for _, list := range around(c.current, w.Key) {
			// Backward, since dropping a range moves those after it.
			for _, r := range slices.Backward(list) {
				if !r.Span.Contains(w.Key) {
					continue
				}
				if updates++; updates > updatesPerCommit {
					c.drop(r)
					continue
				}
				r.set(w.Key, w.Value)
				r.trim()
			}
		}
	}
}

func (c *Cache) drop(r *Range) {
	scope := scopeOf(r.Span)
	c.current[scope] = slices.DeleteFunc(c.current[scope], func(other *Range) bool { return other == r })
	c.count--
}

// Expire drops what is too old.
func (c *Cache) Expire(now time.Duration) {
	c.count = expire(c.current, now)
	if now >= c.sweptAt+Life {
		c.sweptAt = now
		expire(c.dated, now)
		maps.DeleteFunc(c.rows, func(_ string, r row) bool { return r.expires <= now })
	}
}

// expire returns how many ranges are left.
func expire(ranges map[scope][]*Range, now time.Duration) (left int) {
	for scope, list := range ranges {
		list = dropExpired(list, now)
		if left += len(list); len(list) == 0 {
			delete(ranges, scope)
		} else {
			ranges[scope] = list
		}
	}
	return left
}

func dropExpired(list []*Range, now time.Duration) []*Range {
	return slices.DeleteFunc(list, func(r *Range) bool { return r.expires <= now })
}
