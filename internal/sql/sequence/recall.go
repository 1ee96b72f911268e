package sequence

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// When all of a range has been claimed, other nodes may still have values of it. The first caller that finds none recalls
// them, by writing a row for the Source. Each node that sees the row moves its blocks into it, and a node takes
// from there only as many values as its callers are waiting for.
//
// A node forgets a block before it asks to return it, and asks once. So a fault can lose values, but not repeat them.

const (
	// lookEvery is how often a node looks for recalls, and a caller for the values that they bring.
	lookEvery = 100 * time.Millisecond
	// recallWait is how long nodes are given to answer. What they return later is still handed out.
	recallWait = 30 * lookEvery
)

// recall is the row of a Source whose blocks have been recalled.
type recall struct {
	since clock.Timestamp
	// blocks are in the order of the range. None is empty.
	blocks []block
}

func (r *recall) Fields(c *wire.Codec) {
	wire.Fixed(c, &r.since)
	wire.Slice(c, &r.blocks)
}

func (s Source) recallKey() keys.Key { return keys.Append(nil, keys.RecallTable, wire.Append(nil, &s)) }

// editRecall commits what edit makes of the row, which is new if there is none. edit may be called several times.
func (s Source) editRecall(ctx context.Context, db txn.Database, edit func(r *recall) (changed bool)) error {
	session := db.NewSession()
	defer session.Close()
	_, err := session.Run(ctx, txn.Options{}, nil, func(tx txn.Tx) (_ []byte, commit bool, _ error) {
		r, key, op := recall{since: db.Now()}, s.recallKey(), keys.Insert
		row, err := tx.Get(key, txn.Plain)
		if row != nil && err == nil {
			op, err = keys.Update, wire.Decode(row, &r)
		}
		if err != nil || !edit(&r) && row != nil {
			return nil, false, err
		}
		return nil, true, tx.Write(op, key, wire.Append(nil, &r))
	})
	return forClient(err)
}

// takeRecalled is a claim of up to so many values, of a range that has all been claimed. The block is empty if it fails.
func (s Source) takeRecalled(db txn.Database, want int64) (block, error) {
	for began := time.Now(); ; time.Sleep(lookEvery) {
		var taken block
		var awaited bool
		err := s.editRecall(context.Background(), db, func(r *recall) bool {
			if taken, awaited = (block{}), db.Now() < r.since+clock.Timestamp(recallWait); len(r.blocks) == 0 {
				return false
			}
			b := &r.blocks[0]
			taken = block{first: b.first, count: min(want, b.count)}
			if b.first, b.count = b.first+taken.count*s.Increment, b.count-taken.count; b.count == 0 {
				r.blocks = r.blocks[1:]
			}
			return true
		})
		switch {
		case err != nil:
			return block{}, err
		case taken.count > 0:
			return taken, nil
		case !awaited || time.Since(began) > recallWait:
			return block{}, ErrExhausted
		}
	}
}

// holding is a supply, with the supplies whose mutex guards it.
type holding struct {
	*supplies
	*supply
}

// AnswerRecalls returns the node's blocks when they are recalled, until ctx ends.
func (a *Allocator) AnswerRecalls(ctx context.Context, db txn.Database) {
	// Looking takes at most one part in so many of the time, however many sequences there are.
	const restFactor = 10
	var seen clock.Timestamp
	recalled := map[holding]bool{}
	for rest := lookEvery; ; {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
		if rest = lookEvery; db.Stalled() != nil {
			continue
		}
		if last, frontier := db.Written(keys.RecallTable); last > seen {
			began := time.Now()
			if a.findRecalled(ctx, db, recalled) == nil {
				seen = frontier
			}
			rest = max(rest, restFactor*time.Since(began))
		}
		for h := range recalled {
			blocks, final := h.surrender()
			if final {
				delete(recalled, h)
			}
			if blocks != nil {
				_ = h.returnBlocks(ctx, db, blocks) // If that fails they are a gap.
			}
		}
	}
}

// findRecalled adds to a set the supplies that have been recalled, and have values or may yet get some.
func (a *Allocator) findRecalled(ctx context.Context, db txn.Database, recalled map[holding]bool) error {
	a.mu.RLock()
	series := slices.Collect(maps.Values(a.series))
	a.mu.RUnlock()
	var holdings []holding
	for _, all := range series {
		all.mu.Lock()
		for _, s := range all.byRange {
			if !s.Cycle && (s.pending != nil || s.current.count+s.spare.count > 0) {
				holdings = append(holdings, holding{all, s})
			}
		}
		all.mu.Unlock()
	}
	return db.Peek(ctx, func(tx txn.Tx) error {
		for _, h := range holdings {
			row, err := tx.Get(h.recallKey(), txn.Unchecked)
			if err != nil {
				return err
			}
			if row != nil {
				recalled[h] = true
			}
		}
		return nil
	})
}

// surrender takes the supply's blocks from it. final says that no claim is under way that could bring it another.
func (h holding) surrender() (blocks []block, final bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byRange[h.Range] != h.supply { // Its successor may give its values back to the counter.
		return nil, true
	}
	if h.waiters > 0 { // They are about to take what it has.
		return nil, false
	}
	for _, b := range []block{h.current, h.spare} {
		if b.count > 0 {
			blocks = append(blocks, b)
		}
	}
	h.current, h.spare, h.top = block{}, block{}, tail{}
	return blocks, h.pending == nil
}

func (s Source) returnBlocks(ctx context.Context, db txn.Database, blocks []block) error {
	return s.editRecall(ctx, db, func(r *recall) bool {
		r.blocks = append(r.blocks, blocks...)
		slices.SortFunc(r.blocks, func(a, b block) int { return cmp.Compare(a.first, b.first) * cmp.Compare(s.Increment, 0) })
		return true
	})
}
