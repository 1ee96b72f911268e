package txn

import (
	"sync"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn/spill"
)

// Resources is what only a gateway has for a large query. None of it is part of any transaction.
type Resources interface {
	// Sample returns recent rows of a table, or nil. They are only for choosing a plan.
	Sample(table keys.Table) *store.Sample
	// WorkMemory is how many bytes a sort or a grouping may have before it uses a scratch file.
	WorkMemory() int
	OpenScratch() (spill.File, error)
	NewForecast() Forecast
	// HasBucket reports whether this node's own store has the rows of a bucket. It only schedules.
	HasBucket(keys.Bucket) bool
	// KeepHere says that no adjudicator may make the attempt again.
	KeepHere()
}

type resources struct {
	*Gateway
	session *session
}

// Queries are refused once a node's scratch files have maxQueryScratch in all.
const maxQueryScratch = 16 << 30

func (g resources) WorkMemory() int                  { return g.Sizes.WorkMemory }
func (g resources) OpenScratch() (spill.File, error) { return g.openScratch(maxQueryScratch) }

func (g resources) HasBucket(b keys.Bucket) bool { return g.board.Store.Load().Complete.Has(b) }

func (g resources) KeepHere() { g.session.attempt.needsGateway = true }

// Resources implements Tx.
func (a *attempt) Resources() Resources {
	if s, atGateway := a.backing.(*session); atGateway {
		return resources{s.g, s}
	}
	return nil
}

const (
	// A sample lasts some thousand times as long as it takes to draw, within these bounds.
	leastSampleLife, longestSampleLife = time.Second, time.Minute
	sampleLifePerRow                   = time.Millisecond
	// maxSamples of up to a megabyte each are kept.
	maxSamples = 128
)

// samples are a node's statistics. The first query that finds one too old draws another, and the others use the old one meanwhile.
type samples struct {
	mu   sync.Mutex
	kept map[keys.Table]keptSample
}

type keptSample struct {
	sample  *store.Sample
	expires time.Duration
}

func (g resources) Sample(table keys.Table) *store.Sample {
	sample, isDue := g.samples.claim(table, g.env.Now())
	if isDue {
		sample = g.store.Sample(table)
		life := min(max(time.Duration(sample.Total)*sampleLifePerRow, leastSampleLife), longestSampleLife)
		g.samples.keep(table, keptSample{sample, g.env.Now() + life})
	}
	return sample
}

// claim returns the sample that is kept, and whether the caller is to draw the next.
func (s *samples) claim(table keys.Table, now time.Duration) (_ *store.Sample, isDue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, known := s.kept[table]
	if known && now < old.expires {
		return old.sample, false
	}
	if s.kept == nil || !known && len(s.kept) >= maxSamples {
		s.kept = map[keys.Table]keptSample{}
	}
	s.kept[table] = keptSample{old.sample, now + longestSampleLife}
	return old.sample, true
}

func (s *samples) keep(table keys.Table, drawn keptSample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept[table] = drawn
}
