package lsm

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/wire"
)

// A file of the oldest run, or of a merge of some megabytes, has a census of each of the database's tables that has rows in it: how many, and their outline. So to learn where all
// of a table's keys lie takes time by its files, and not by its rows. The censuses lie between the last group and the summary.
// Other files, which are young and small or from before format 12, have nothing there. They are read once instead.

// An outline is left out if it would take more than leastBytes, and a byte for each row. Those rows are then quickly read.
const leastBytes = 64

// censuses are those of the file that is being written.
type censuses struct {
	byTable map[keys.Table]*outline.Census
	// last is that of lastTable, or nil.
	last      *outline.Census
	lastTable keys.Table
}

func (c *censuses) add(e *entry) {
	if e.value == nil || len(e.key) < keys.HeaderLen {
		return
	}
	if table := keys.Key(e.key).Table(); c.last == nil || table != c.lastTable {
		c.turnTo(table)
	}
	c.last.Keys++
	c.last.Add(e.key, outline.MostRanges)
}

func (c *censuses) turnTo(table keys.Table) {
	if c.byTable == nil {
		c.byTable = map[keys.Table]*outline.Census{}
	}
	c.lastTable = table
	if c.last = c.byTable[table]; c.last == nil {
		c.last = new(outline.Census)
		c.byTable[table] = c.last
	}
}

// listed is a table that has rows in a file. Its census is encoded, or empty if it has been left out.
type listed struct {
	table  keys.Table
	census []byte
}

type listing []listed

func (l *listing) Fields(c *wire.Codec) {
	wire.Each(c, (*[]listed)(l), func(c *wire.Codec, e *listed) {
		wire.Int(c, &e.table)
		wire.Bytes(c, &e.census)
	})
}

// finish returns what a file is to have, and begins the next file's.
func (c *censuses) finish() []byte {
	var all listing
	for _, table := range slices.Sorted(maps.Keys(c.byTable)) {
		census := c.byTable[table]
		if census.Keys == 0 {
			continue
		}
		encoded := wire.Append(nil, census)
		if len(encoded) > leastBytes+census.Keys {
			encoded = nil
		}
		all = append(all, listed{table, encoded})
		*census = outline.Census{Outline: census.Successor()}
	}
	return wire.Append(nil, &all)
}

// counts has the censuses that are taken by reading a file's rows.
type counts struct {
	mu      sync.Mutex
	byTable map[keys.Table]*count
}

type count struct {
	outline.Census
	// from is where it goes on, or nil once it has ended.
	from []byte
}

// Census returns one that covers all of a table's keys, and perhaps some that have been deleted. It reads about so many rows
// of files that have no census. It reports false if that was too few, and the next call then goes on from there.
func (s *Snapshot) Census(of keys.Table, rows int) (all outline.Census, whole bool, err error) {
	for _, t := range s.version.tables() {
		census, err := t.census(of, &rows)
		if census == nil {
			return outline.Census{}, false, err
		}
		all.Absorb(&census.Outline, outline.MostRanges)
		all.Keys += census.Keys
	}
	return all, true, nil
}

// census returns nil if it has run out of rows, or has failed.
func (t *table) census(of keys.Table, rows *int) (*outline.Census, error) {
	all, has, err := t.readListing()
	if err != nil {
		return nil, err
	}
	census, i := new(outline.Census), slices.IndexFunc(all, func(e listed) bool { return e.table == of })
	switch {
	case has && i < 0:
	case !has || len(all[i].census) == 0:
		return t.count(of, rows)
	case wire.Decode(all[i].census, census) != nil:
		return nil, t.corrupt(t.summary.Load().censuses)
	}
	return census, nil
}

// readListing reports false for a file that has none.
func (t *table) readListing() (all listing, has bool, err error) {
	s, err := t.loadSummary()
	if err != nil || s.censuses.size == 0 {
		return nil, false, err
	}
	data, err := t.read(s.censuses, new([]byte))
	if err == nil && wire.Decode(data, &all) != nil {
		err = t.corrupt(s.censuses)
	}
	return all, true, err
}

func (t *table) count(of keys.Table, rows *int) (*outline.Census, error) {
	t.counts.mu.Lock()
	defer t.counts.mu.Unlock()
	n := t.counts.byTable[of]
	if n == nil {
		if t.counts.byTable == nil {
			t.counts.byTable = map[keys.Table]*count{}
		}
		n = &count{from: firstKey(0, of)}
		t.counts.byTable[of] = n
	}
	for c := (tableCursor{uncached: true}); n.from != nil; {
		bucket := int(n.from[0])
		c.start, c.end = n.from, keys.PrefixEnd(firstKey(bucket, of))
		for ok := c.first(t); ok; ok = c.forward() {
			if *rows--; *rows < 0 {
				n.from = bytes.Clone(c.rows.key)
				return nil, nil
			}
			if c.rows.value != nil {
				n.Keys++
				n.Add(c.rows.key, outline.MostRanges)
			}
		}
		if c.err != nil {
			return nil, c.err
		}
		n.from = firstKey(bucket+1, of)
	}
	return &n.Census, nil
}

// firstKey returns the least that a table can have in a bucket, or nil beyond the last bucket.
func firstKey(bucket int, of keys.Table) []byte {
	if bucket == keys.Buckets {
		return nil
	}
	return keys.Key{byte(bucket), 0, 0, 0, 0}.In(of)
}
