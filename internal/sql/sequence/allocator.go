package sequence

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/wire"
)

const (
	// A node's first block has firstBlock values, or one part in firstBlock of a small range.
	firstBlock = 1024
	// A block is meant to last for blockLife, and the next is claimed when half of it is left. That half
	// outlasts a fail-over.
	blockLife = 10 * time.Second
	// A burst says little of what will follow, so a block is at most growth times all that has been used.
	growth = 16
	// maxSupplies bounds the series that a node remembers. To forget one only leaves a gap.
	maxSupplies = 1 << 16
)

// Allocator has a node's blocks. Its zero value is ready, and it is safe for concurrent use.
type Allocator struct {
	mu       sync.RWMutex
	supplies map[Series]*supply
}

// supply is what a node has of one series.
type supply struct {
	mu sync.Mutex
	// Range is the one for which the blocks were claimed.
	Range
	// Values are handed out from current, and then from spare.
	current, spare block
	// size is what current had at first, and since is when its first value was taken.
	size  int64
	since time.Time
	// handed counts all the values that have been handed out.
	handed int64
	// top is the values at the end of the node's latest claims that are still unused.
	top tail
	// pending is the claim that is under way, or nil.
	pending *pendingClaim
}

type pendingClaim struct {
	done chan struct{}
	// err may be read once done is closed.
	err error
}

func (a *Allocator) find(series Series) *supply {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.supplies[series]
}

func (a *Allocator) supplyOf(source Source) *supply {
	if s := a.find(source.Series); s != nil {
		return s
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.supplies == nil || len(a.supplies) >= maxSupplies {
		a.supplies = map[Series]*supply{}
	}
	if a.supplies[source.Series] == nil {
		a.supplies[source.Series] = &supply{Range: source.Range}
	}
	return a.supplies[source.Series]
}

// Next returns a value that no node has returned before. It waits for a claim only at the node's first
// use of a series, or if the values have gone faster than a claim can be made.
func (a *Allocator) Next(ctx context.Context, db txn.Database, source Source) (int64, error) {
	s := a.supplyOf(source)
	for {
		v, pending := s.take(db, source)
		if pending == nil {
			return v, nil
		}
		select {
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-pending.done:
		}
		if pending.err != nil {
			return 0, pending.err
		}
	}
}

// Spare is Next for a value that may not be needed. It waits for nothing, and gives none of a small range.
func (a *Allocator) Spare(db txn.Database, source Source) (int64, bool) {
	const ample = 1 << 30
	s := a.find(source.Series)
	if first, _ := source.ends(); s == nil || source.stepsAfter(first) < ample {
		return 0, false
	}
	s.mu.Lock()
	altered := s.Range != source.Range
	s.mu.Unlock()
	if altered {
		return 0, false
	}
	v, pending := s.take(db, source)
	return v, pending == nil
}

// take returns a value, or else the claim to wait for.
func (s *supply) take(db txn.Database, source Source) (int64, *pendingClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Range != source.Range { // The sequence has been altered.
		s.Range, s.current, s.spare, s.pending = source.Range, block{}, block{}, nil
	}
	if s.current.count == 0 {
		if s.spare.count == 0 {
			s.startClaim(db, source)
			return 0, s.pending
		}
		s.current, s.spare = s.spare, block{}
		s.size, s.since = s.current.count, time.Now()
	}
	v := s.current.first
	s.current.first += s.Increment
	s.current.count--
	s.handed++
	if next, _ := s.after(s.top.used); next == v {
		s.top.used = Position{Last: v, Called: true}
	}
	// Values that are so few as to be claimed singly are not claimed ahead of need.
	if s.size > 1 && s.current.count <= s.size/2 && s.spare.count == 0 {
		s.startClaim(db, source)
	}
	return v, nil
}

// wanted returns the size of the next block.
func (s *supply) wanted() int64 {
	first, _ := s.ends()
	least := int64(min(s.stepsAfter(first)/firstBlock+1, firstBlock))
	if s.handed == 0 {
		return least
	}
	rate := float64(s.size-s.current.count) / max(time.Since(s.since), time.Microsecond).Seconds()
	return max(least, int64(min(rate*blockLife.Seconds(), growth*float64(s.handed))))
}

func (s *supply) startClaim(db txn.Database, source Source) {
	if s.pending != nil {
		return
	}
	q := &claim{Source: source, want: s.wanted()}
	if s.current.count == 0 {
		// Whatever comes of this claim, the tail must not be given back twice.
		q.unused, s.top = s.top, tail{}
	}
	pending := &pendingClaim{done: make(chan struct{})}
	s.pending = pending
	go func() {
		defer close(pending.done)
		taken, err := q.run(db)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pending != pending {
			return
		}
		s.pending, pending.err = nil, err
		if err == nil {
			s.receive(taken)
		}
	}()
}

func (s *supply) receive(b block) {
	if next, _ := s.after(s.top.end); !s.top.end.Called || next != b.first {
		s.top.used = Position{Last: b.first}
	}
	s.spare, s.top.end = b, Position{Last: b.last(s.Range), Called: true}
}

func (q *claim) run(db txn.Database) (taken block, err error) {
	session := db.NewSession()
	defer session.Close()
	program := wire.Append([]byte{ProgramMark}, q)
	answer, err := session.Run(context.Background(), txn.Options{}, program, func(tx txn.Tx) ([]byte, bool, error) { return Rerun(tx, program, nil) })
	if err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
		// At worst a block is lost. The client's own transaction has not been submitted.
		return taken, pgerr.New(pgerr.CannotServe, "%s", pgerr.From(err).Detail)
	}
	if err == nil {
		err = wire.Decode(answer, &taken)
	}
	if err == nil && taken.count == 0 {
		err = ErrExhausted
	}
	return taken, err
}

// Reached returns a position that no value handed out so far lies beyond. It is exact if this node made
// the latest claim, and otherwise the end of another node's block.
func (a *Allocator) Reached(tx txn.Tx, source Source) (Position, error) {
	claimed, exists, err := source.claimed(tx, txn.Unchecked)
	s := a.find(source.Series)
	if s == nil || err != nil {
		return claimed, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.top.end.Called || exists && source.precedes(s.top.end.Last, claimed.Last) {
		return claimed, nil
	}
	return s.top.used, nil
}
