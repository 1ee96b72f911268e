package lsm

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	// A cache that is full takes one in admitEvery of the parts that it lacked. Those that are often read still get in,
	// and a read of any other makes no garbage and evicts nothing.
	admitEvery = 32
	// pageOverhead is about what a page takes beside its data.
	pageOverhead = 96
)

// page is a part of a table in memory.
type page struct {
	data []byte
	// used says that it was read since the cache last looked.
	used atomic.Bool
	// blocks, in the page of an index, has a slot for each block.
	blocks *[groupBlocks]slot

	home *slot
	// place is its index in cache.pages.
	place int
}

func (p *page) size() int64 {
	if p.blocks != nil {
		return int64(cap(p.data) + pageOverhead + 8*groupBlocks)
	}
	return int64(cap(p.data) + pageOverhead)
}

// slot leads from a table straight to a page, so a hit takes neither a lock nor a hash.
type slot struct{ atomic.Pointer[page] }

func (s *slot) hit() *page {
	p := s.Load()
	if p != nil {
		p.use()
	}
	return p
}

// use writes seldom, since all readers share the page.
func (p *page) use() {
	if !p.used.Load() {
		p.used.Store(true)
	}
}

// cache bounds the pages, and evicts by the CLOCK algorithm. A reader may go on with a page that has been evicted.
type cache struct {
	limit int64
	size  atomic.Int64

	mu    sync.Mutex
	pages []*page
	hand  int
}

func (c *cache) admits(size int64) bool {
	return size <= c.limit/16 && (c.size.Load()+size <= c.limit-c.limit/64 || rand.IntN(admitEvery) == 0)
}

func (c *cache) add(p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.pages) > 0 && c.size.Load()+p.size() > c.limit {
		if c.hand = (c.hand + 1) % len(c.pages); !c.pages[c.hand].used.Swap(false) {
			c.evict(c.pages[c.hand].home)
		}
	}
	if p.home.CompareAndSwap(nil, p) {
		p.place, c.pages = len(c.pages), append(c.pages, p)
		c.size.Add(p.size())
	}
}

// evict empties a slot. The caller holds mu.
func (c *cache) evict(s *slot) {
	p := s.Load()
	if p == nil {
		return
	}
	s.Store(nil)
	last := len(c.pages) - 1
	c.pages[last].place, c.pages[p.place] = p.place, c.pages[last]
	c.pages[last], c.pages = nil, c.pages[:last]
	c.size.Add(-p.size())
}

// caches keeps rows apart from the filters and indexes, each of which serves a whole group and is worth far more.
type caches struct{ guides, rows cache }

func (c *cache) forget(slots ...*slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slots {
		c.evict(s)
	}
}

// forget evicts the pages of a table.
func (c *caches) forget(t *table) {
	s := t.summary.Load()
	for i := 0; s != nil && i < len(s.groups); i++ {
		g := &s.groups[i]
		index := g.index.cached.Load()
		for b := 0; index != nil && b < groupBlocks; b++ {
			if index.blocks[b].Load() != nil {
				c.rows.forget(&index.blocks[b])
			}
		}
		c.guides.forget(&g.filter.cached, &g.index.cached)
	}
}

// load returns a part of a table, and its page if it has one. If not, it lies in buf.
func (c *cache) load(t *table, at place, home *slot, isIndex bool, buf *[]byte) ([]byte, *page, error) {
	if p := home.hit(); p != nil {
		return p.data, p, nil
	}
	if !c.admits(at.size) {
		data, err := t.read(at, buf)
		return data, nil, err
	}
	data, err := t.read(at, new([]byte))
	if err != nil {
		return nil, nil, err
	}
	p := &page{data: data, home: home}
	if isIndex {
		p.blocks = new([groupBlocks]slot)
	}
	c.add(p)
	return data, p, nil
}
