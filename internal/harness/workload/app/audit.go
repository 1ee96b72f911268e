package app

import (
	"context"
	"fmt"
	"sync/atomic"
)

// Mix64 scrambles x. It is the finalizer of SplitMix64.
func Mix64(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Hash stands for a list of numbers. A sum of hashes stands for a multiset of such lists.
func Hash(fields ...int64) int64 {
	h := uint64(len(fields))
	for _, field := range fields {
		h = Mix64(h ^ uint64(field))
	}
	return int64(h)
}

// A Chain checks that a row's changes followed one another, with none lost or doubled. It takes them in any order,
// from any goroutine, and keeps none: the state that one change left cancels the state that the next one found.
type Chain struct{ sum atomic.Int64 }

// Add takes the row's change number place, which added amount and left the value after.
func (c *Chain) Add(place, amount, after int64) {
	c.sum.Add(Hash(place, after) - Hash(place-1, after-amount))
}

// Leads reports whether the changes lead from the opening value to the closing one, in so many steps.
func (c *Chain) Leads(opening, closing, steps int64) bool {
	return c.sum.Load() == Hash(steps, closing)-Hash(0, opening)
}

// A Matcher pairs the receipts of a run with the rows that their transactions wrote.
type Matcher struct {
	history *History
	index   map[int64]int
	matched []atomic.Bool
}

// NewMatcher returns a Matcher, which has no receipts if h is nil.
func NewMatcher(h *History) *Matcher {
	if h == nil {
		h = &History{Ours: func(int64) bool { return false }}
	}
	m := &Matcher{history: h, index: make(map[int64]int, len(h.Receipts)), matched: make([]atomic.Bool, len(h.Receipts))}
	for i, r := range h.Receipts {
		m.index[r.ID] = i
	}
	return m
}

// Match returns the receipt of a row's id, or nil. A row that has none is stray if it is of this run, since its
// transaction was then told that it had failed. Any goroutine may call Match.
func (m *Matcher) Match(id int64) (r *Receipt, stray bool) {
	i, ok := m.index[id]
	if !ok {
		return nil, m.history.Ours(id)
	}
	m.matched[i].Store(true)
	return &m.history.Receipts[i], false
}

// Rowless yields the acknowledged receipts that no row has matched.
func (m *Matcher) Rowless(yield func(*Receipt) bool) {
	for i := range m.matched {
		if r := &m.history.Receipts[i]; !m.matched[i].Load() && !r.InDoubt && !yield(r) {
			return
		}
	}
}

// Receipts is the number of receipts.
func (m *Matcher) Receipts() int { return len(m.matched) }

// ReadSize returns the number with which an application was loaded, from the one row of a table. It must be the number
// that was asked for, unless that is 0.
func ReadSize(ctx context.Context, db DB, table string, asked int64) (size int64, err error) {
	if err := db.Scan(ctx, "SELECT size FROM "+table, nil, func(r Row) { size = r.Int(0) }); err != nil {
		return 0, err
	}
	if size < 1 || asked != 0 && asked != size {
		return 0, fmt.Errorf("the tables were loaded with a size of %d, not %d; load them again with `tidewater workload init --drop`", size, asked)
	}
	return size, nil
}

// CreateSize returns the SQL that makes the table which ReadSize reads.
func CreateSize(table string, size int64) string {
	return fmt.Sprintf("CREATE TABLE %s (size bigint PRIMARY KEY); INSERT INTO %[1]s VALUES (%d);", table, size)
}

// InBatches returns the batches that fill a table with rows 0 to n-1.
func InBatches(table string, n int64, addRow func(c *Copy, i int64)) (batches []Batch) {
	const rows = 5000
	for first := int64(0); first < n; first += rows {
		batches = append(batches, func() []Copy {
			c := Copy{Table: table}
			for i := first; i < min(first+rows, n); i++ {
				addRow(&c, i)
			}
			return []Copy{c}
		})
	}
	return batches
}
