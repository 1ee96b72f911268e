package sequence

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/sched"
	"tidewater/internal/txn"
)

const (
	// A series that has fewer values than scarce gets no blocks.
	scarce = 1024
	// A block is meant to last for blockLife, and the next is claimed when half of it is left. That half
	// outlasts a fail-over.
	blockLife = 10 * time.Second
	// A burst says little of what will follow, so a block is at most growth times all that has been used.
	growth = 16
	// maxSupplies bounds the series that a node remembers. To forget one only leaves a gap.
	maxSupplies = 1 << 16
)

// Allocator has a node's blocks of the sequences with a CACHE. Its zero value is ready, and it is safe for concurrent use.
type Allocator struct {
	mu     sync.RWMutex
	series map[Series]*supplies
}

// supplies is what a node has of one series. After an ALTER SEQUENCE or a setval, transactions draw from it by two definitions
// at once. Each has a supply of its own, so that neither undoes the other's claim.
type supplies struct {
	mu       sync.Mutex
	bySource map[Source]*supply
}

// supply is what a node has claimed for one Source. The mutex of its supplies guards it.
type supply struct {
	Source
	// cache is the least size of a block.
	cache int64
	// waiters counts the callers that want a value of the pending claim, or of one that has just ended.
	waiters int
	// Values are handed out from current, and then from spare.
	current, spare Block
	// size is what current had at first, and since is when its first value was taken.
	size  int64
	since time.Time
	// handed counts all the values that have been handed out.
	handed int64
	// top is the values at the end of the node's latest claims that are still unused.
	top Tail
	// pending is the claim that is under way, or nil.
	pending *pendingClaim
}

type pendingClaim struct {
	done chan struct{}
	// err may be read once done is closed.
	err error
}

func (a *Allocator) find(series Series) *supplies {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.series[series]
}

func (a *Allocator) suppliesOf(series Series) *supplies {
	if all := a.find(series); all != nil {
		return all
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.series == nil || len(a.series) >= maxSupplies {
		a.series = map[Series]*supplies{}
	}
	if a.series[series] == nil {
		a.series[series] = &supplies{bySource: map[Source]*supply{}}
	}
	return a.series[series]
}

// supplyOf returns the supply of a source. A new one replaces those that nobody waits for, and gives back what
// they have left, so that an altered sequence goes on with no gap.
func (all *supplies) supplyOf(source Source) *supply {
	if s := all.bySource[source]; s != nil {
		return s
	}
	s := &supply{Source: source}
	for replaced, old := range all.bySource {
		if old.waiters > 0 {
			continue
		}
		delete(all.bySource, replaced)
		s.handed = max(s.handed, old.handed)
		if old.top.end.Called && !old.top.wrapped {
			s.top = old.top
		}
	}
	all.bySource[source] = s
	return s
}

// Next returns a value that no node has returned before. It waits for a claim only at the node's first
// use of a series, or if the values have gone faster than a claim can be made.
func (a *Allocator) Next(ctx context.Context, db txn.Database, source Source, cache int64) (int64, error) {
	all := a.suppliesOf(source.Series)
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.supplyOf(source)
	s.cache = cache
	s.waiters++
	defer func() {
		s.waiters--
		s.dropUnwanted()
	}()
	for {
		v, pending := s.take(db, &all.mu)
		if pending == nil {
			return v, nil
		}
		all.mu.Unlock()
		err := pending.wait(ctx, db)
		all.mu.Lock()
		if err != nil {
			return 0, err
		}
	}
}

func (p *pendingClaim) wait(ctx context.Context, db txn.Database) error {
	governor.Pause(ctx)
	ctx, stop := txn.UntilOverdue(ctx, db)
	defer stop()
	if !db.Env().Wait(ctx, p.done) {
		return context.Cause(ctx)
	}
	return p.err
}

// Spare is Next for a value that may not be needed. It waits for nothing, and gives none of a small range.
func (a *Allocator) Spare(db txn.Database, source Source) (int64, bool) {
	const ample = 1 << 30
	all := a.find(source.Series)
	if first, _ := source.ends(); all == nil || source.stepsAfter(first) < ample {
		return 0, false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.bySource[source]
	if s == nil {
		return 0, false
	}
	v, pending := s.take(db, &all.mu)
	return v, pending == nil
}

// take returns a value, or else the claim to wait for. The caller holds mu.
func (s *supply) take(db txn.Database, mu *sync.Mutex) (int64, *pendingClaim) {
	if s.current.Count == 0 {
		if s.spare.Count == 0 {
			s.startClaim(db, mu, int64(s.waiters))
			return 0, s.pending
		}
		s.current, s.spare = s.spare, Block{}
		s.size, s.since = s.current.Count, db.Env().Now()
	}
	v := s.current.First
	s.current.First += s.Increment
	s.current.Count--
	s.handed++
	if next, more := s.after(s.top.used); more && next == v {
		s.top.used = Position{Last: v, Called: true}
	}
	// Values that are so few as to be claimed singly are not claimed ahead of need.
	if s.size > 1 && s.current.Count <= s.size/2 && s.spare.Count == 0 && !s.isScarce() && s.largestBlock(v) > 1 {
		s.startClaim(db, mu, max(int64(s.waiters)-1-s.current.Count, 0))
	}
	return v, nil
}

// dropUnwanted makes a gap of the values of a short cycle whose callers have been cancelled. Other nodes soon come round to them.
func (s *supply) dropUnwanted() {
	if first, _ := s.ends(); s.Cycle && s.waiters == 0 && s.largestBlock(first) == 1 {
		s.current, s.spare, s.top.used = Block{}, Block{}, s.top.end
	}
}

// isScarce reports whether the series is so short that it is likely to be used up. No value of it may be left with a node.
func (s Source) isScarce() bool { return s.stepsAfter(s.From.Last) < scarce && !s.Cycle }

// wanted returns the size of the next block.
func (s *supply) wanted(env sched.Env) int64 {
	if s.isScarce() {
		return int64(max(s.waiters, 1))
	}
	if s.handed == 0 {
		return s.cache
	}
	rate := float64(s.size-s.current.Count) / max(sched.Since(env, s.since), time.Microsecond).Seconds()
	return max(s.cache, int64(min(rate*blockLife.Seconds(), growth*float64(s.handed))))
}

// startClaim begins a claim, unless one is under way. unserved counts the waiters for whom the node has no value.
func (s *supply) startClaim(db txn.Database, mu *sync.Mutex, unserved int64) {
	if s.pending != nil {
		return
	}
	q := Claim{Source: s.Source, Want: s.wanted(db.Env()), Need: unserved}
	if s.current.Count == 0 && !s.top.wrapped {
		// Whatever comes of this claim, the tail must not be given back twice.
		q.Unused, s.top = s.top, Tail{}
	}
	pending := &pendingClaim{done: make(chan struct{})}
	s.pending = pending
	db.Env().Go(func() {
		defer close(pending.done)
		taken, _, err := Commit(context.Background(), db, txn.Options{}, q)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && taken[0].Count == 0 {
			err = ErrExhausted
		} else if err == nil {
			s.receive(taken[0])
			s.dropUnwanted()
		}
		s.pending, pending.err = nil, err
	})
}

func (s *supply) receive(b Block) {
	top := b.TailAfter(s.Range, 0)
	if next, more := s.after(s.top.end); s.top.end.Called && more && next == b.First && s.top.generation == b.Generation {
		top.used = s.top.used
	}
	s.spare, s.top = b, top
}

// Reached returns a place beyond which no value has been handed out, given how far the series has been claimed. It is
// exact if this node made the latest claim, and otherwise the end of another node's block.
func (a *Allocator) Reached(source Source, claimed Progress) Progress {
	all := a.find(source.Series)
	if all == nil {
		return claimed
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for of, s := range all.bySource {
		sameCounter := of.Generation == source.Generation && (!claimed.Wrapped || of.Range == source.Range)
		if reached, ok := s.top.Before(claimed); ok && sameCounter {
			return reached
		}
	}
	return claimed
}

// Recall voids every node's blocks of a series, and leaves the series where it stands. What this node has left is given back, and the
// others' is a gap. It returns a snapshot as of which no node has a block, or 0 if one has claimed a new one at once.
func (a *Allocator) Recall(ctx context.Context, db txn.Database, source Source) (quiet clock.Timestamp, err error) {
	unused := a.surrender(source)
	session := db.NewSession()
	defer session.Close()
	var at Progress
	_, err = session.Run(ctx, txn.Options{Upkeep: true}, nil, func(tx txn.Tx) (_ []byte, _ bool, err error) {
		c := newCounter(source.Series, tx, txn.Plain)
		if err = c.GiveBack(source.Range, unused); err == nil {
			at, err = c.Progress(source.Range)
		}
		if err == nil {
			err = c.Set(source.Range, at.Position)
		}
		if err == nil {
			source.Generation, err = c.generation.value, c.Flush(tx.Write)
		}
		return nil, err == nil, err
	})
	if err != nil {
		return 0, asGap(err)
	}
	err = db.Peek(ctx, func(tx txn.Tx) error {
		now, generation, err := source.StateAt(tx)
		if now == (Progress{Position: at.Position}) && generation == source.Generation {
			quiet = tx.Snapshot()
		}
		return err
	})
	return quiet, err
}

// surrender gives up the node's values of a range, and returns those that are at the end of its latest claims.
func (a *Allocator) surrender(source Source) (unused Tail) {
	all := a.suppliesOf(source.Series)
	all.mu.Lock()
	defer all.mu.Unlock()
	var latest *supply
	for of, s := range all.bySource {
		if of.Range == source.Range && s.pending == nil && (latest == nil || of.Generation > latest.Generation) {
			latest = s
		}
	}
	if latest != nil {
		unused, latest.top, latest.current, latest.spare = latest.top, Tail{}, Block{}, Block{}
	}
	return unused
}
