package monitor

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"tidewater/internal/base/wire"
)

const (
	// MaxStatements bounds a node's table, to about 5 MB. When it is full, the least used evictedAtOnce go.
	MaxStatements = 2000
	evictedAtOnce = MaxStatements / 10
)

// Key is what statistics are kept for. In a filter, a field that is zero matches all.
type Key struct {
	User     string
	UserOID  uint32
	Database uint32
	ID       int64
}

func (filter Key) matches(k Key) bool {
	sameUser := cmp.Or(filter.User, k.User) == k.User // whichever of its namesakes
	return sameUser && cmp.Or(filter.Database, k.Database) == k.Database && cmp.Or(filter.ID, k.ID) == k.ID
}

// Statement is what the calls of one normalised statement have cost.
type Statement struct {
	Key
	Text string
	// As in PostgreSQL, a call that fails is not among the Calls, and its time is left out.
	Calls, Rows, Errors int64
	// Reruns counts the further attempts at its one-message transactions. Conflicts counts its interactive
	// transactions that got 40001, whichever of their statements was told.
	Reruns, Conflicts int64
	// Total is the time that clients waited for it. Waited is the part in which it was not being executed,
	// but waiting for a snapshot, a reservation or its commit.
	Total, Waited, Min, Max time.Duration
	// squares is the sum of the squared times, in seconds.
	squares float64
	times   histogram
}

// Mean is of the times of all calls, as are Deviation and Quantile.
func (s *Statement) Mean() time.Duration { return s.Total / time.Duration(max(s.Calls, 1)) }

// Deviation returns the population's standard deviation.
func (s *Statement) Deviation() time.Duration {
	mean := s.Mean().Seconds()
	return time.Duration(math.Sqrt(max(s.squares/float64(max(s.Calls, 1))-mean*mean, 0)) * float64(time.Second))
}

// Quantile is right to an eighth.
func (s *Statement) Quantile(q float64) time.Duration {
	return min(max(s.times.quantile(q), s.Min), s.Max)
}

func (s *Statement) add(other *Statement) {
	s.Calls, s.Rows, s.Errors = s.Calls+other.Calls, s.Rows+other.Rows, s.Errors+other.Errors
	s.Reruns, s.Conflicts = s.Reruns+other.Reruns, s.Conflicts+other.Conflicts
	s.Total, s.Waited, s.squares = s.Total+other.Total, s.Waited+other.Waited, s.squares+other.squares
	s.Min, s.Max = min(s.Min, other.Min), max(s.Max, other.Max)
	for slot, count := range other.times {
		s.times[slot] += count
	}
}

// Fields implements wire.Value.
func (k *Key) Fields(c *wire.Codec) {
	wire.String(c, &k.User)
	wire.Int(c, &k.UserOID)
	wire.Int(c, &k.Database)
	wire.Int(c, &k.ID)
}

// Fields implements wire.Value.
func (s *Statement) Fields(c *wire.Codec) {
	s.Key.Fields(c)
	wire.String(c, &s.Text)
	for _, count := range [...]*int64{&s.Calls, &s.Rows, &s.Errors, &s.Reruns, &s.Conflicts} {
		wire.Int(c, count)
	}
	for _, d := range [...]*time.Duration{&s.Total, &s.Waited, &s.Min, &s.Max} {
		wire.Int(c, d)
	}
	squares := math.Float64bits(s.squares)
	if wire.Fixed(c, &squares); c.Decoding() {
		s.squares = math.Float64frombits(squares)
	}
	s.times.Fields(c)
}

// owner is a Key without its ID.
type owner struct {
	user     string
	userOID  uint32
	database uint32
}

// entry is a Statement in a node's table.
type entry struct {
	owner unique.Handle[owner]
	// removed says that the table no longer has it.
	removed atomic.Bool
	// Every call reads those, so they keep a cache line apart from what every call writes.
	_ [64]byte

	mu sync.Mutex
	// Its Key and Text never change, and need no lock.
	Statement
	// forgotten is how many of its calls no longer protect it from eviction.
	forgotten int64
}

// age returns how much it has been used, and halves that, so that what was busy long ago makes way in the end.
func (e *entry) age() (usage int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	usage = e.Calls - e.forgotten
	e.forgotten += (usage + 1) / 2
	return usage
}

func (e *entry) count(c *call, waited time.Duration) {
	took := c.executing + waited
	e.mu.Lock()
	defer e.mu.Unlock()
	if c.failed {
		e.Errors++
		return
	}
	e.Rows, e.Reruns, e.Total, e.Waited = e.Rows+c.rows, e.Reruns+int64(c.reruns), e.Total+took, e.Waited+waited
	if c.resumed {
		return
	}
	if e.Calls++; e.Calls == 1 {
		e.Min = took
	}
	e.Min, e.Max = min(e.Min, took), max(e.Max, took)
	e.squares += took.Seconds() * took.Seconds()
	e.times[slotOf(took)]++
}

func (e *entry) countConflict() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Conflicts++
}

// statementTable has the statistics of a node's clients.
type statementTable struct {
	mu      sync.Mutex
	entries map[Key]*entry
	// since is when it was last emptied, and evictions how often it has been full since then.
	since     time.Time
	evictions int64
}

func (t *statementTable) entryOf(form *Form, of unique.Handle[owner]) *entry {
	key := Key{of.Value().user, of.Value().userOID, of.Value().database, form.id}
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entries[key]
	if e == nil {
		if len(t.entries) >= MaxStatements {
			t.evict()
		}
		e = &entry{owner: of, Statement: Statement{Key: key, Text: form.text}}
		t.entries[key] = e
	}
	form.latest.Store(e)
	return e
}

// evict takes from the role that has the most entries, so that one client's flood costs no other role its statistics.
func (t *statementTable) evict() {
	byUser := map[string][]*entry{}
	for key, e := range t.entries {
		byUser[key.User] = append(byUser[key.User], e)
	}
	most := slices.MaxFunc(slices.Collect(maps.Values(byUser)), func(a, b []*entry) int { return len(a) - len(b) })
	usage := make(map[*entry]int64, len(most))
	for _, e := range most {
		usage[e] = e.age()
	}
	slices.SortFunc(most, func(a, b *entry) int { return cmp.Compare(usage[a], usage[b]) })
	for _, e := range most[:min(evictedAtOnce, (len(most)+1)/2)] {
		t.remove(e)
	}
	t.evictions++
}

func (t *statementTable) remove(e *entry) {
	e.removed.Store(true)
	delete(t.entries, e.Key)
}

func (t *statementTable) reset(filter Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, e := range t.entries {
		if filter.matches(key) {
			t.remove(e)
		}
	}
	if filter == (Key{}) {
		t.since, t.evictions = time.Now(), 0
	}
}

func (t *statementTable) describe(a *answer) {
	t.mu.Lock()
	entries := slices.Collect(maps.Values(t.entries))
	a.countedFor, a.evictions = time.Since(t.since), t.evictions
	t.mu.Unlock()
	a.statements = make([]Statement, 0, len(entries))
	for _, e := range entries {
		e.mu.Lock()
		if e.Calls > 0 {
			a.statements = append(a.statements, e.Statement)
		}
		e.mu.Unlock()
	}
}
