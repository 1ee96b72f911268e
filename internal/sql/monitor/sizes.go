package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

// Size is that of one copy of a table or an index.
type Size struct{ Rows, Bytes int64 }

// Fields implements wire.Value.
func (s *Size) Fields(c *wire.Codec) {
	wire.Int(c, &s.Rows)
	wire.Int(c, &s.Bytes)
}

const (
	// tablesPerQuestion keeps an answer well within answerTimeout.
	tablesPerQuestion = 4
	// maxSizing is how many of a node's clients may have tables measured at a time.
	maxSizing = 2
)

// Sizes measures tables and indexes, each bucket at the nearest node that has it.
func (m *Monitor) Sizes(ctx context.Context, tables []keys.Table) ([]Size, error) {
	sizes := make([]Size, len(tables))
	if m.opts.Measure == nil {
		return sizes, nil
	}
	if err := m.sizing.take(ctx); err != nil {
		return nil, err
	}
	defer m.sizing.free()
	var failed []cluster.NodeID
	for done := 0; done < len(tables); {
		some := tables[done:min(done+tablesPerQuestion, len(tables))]
		shares, complete := m.shareBuckets(failed)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if !complete {
			return nil, pgerr.New(pgerr.CannotServe, "cannot measure a table: this node is cut off from the nodes that have its rows, or they are catching up")
		}
		sums, silent := m.measureShares(ctx, some, shares)
		if failed = append(failed, silent...); len(silent) == 0 {
			done += copy(sizes[done:], sums)
		}
	}
	return sizes, nil
}

func (m *Monitor) shareBuckets(without []cluster.NodeID) (shares map[cluster.NodeID]keys.Set, complete bool) {
	view, shares := m.opts.Board.View.Load(), map[cluster.NodeID]keys.Set{}
	wanted := keys.All
	for _, node := range view.Nearest(m.members()) {
		if share := wanted.Intersect(view.Peer(node).Status.Store.Complete); share.Len() > 0 && !slices.Contains(without, node) {
			shares[node], wanted = share, wanted.Without(share)
		}
	}
	return shares, wanted.Len() == 0
}

func (m *Monitor) measureShares(ctx context.Context, tables []keys.Table, shares map[cluster.NodeID]keys.Set) (sums []Size, silent []cluster.NodeID) {
	sums = make([]Size, len(tables))
	var mu sync.Mutex
	var asking sync.WaitGroup
	for node, buckets := range shares {
		asking.Go(func() {
			a := m.ask(ctx, node, question{topic: measureTables, tables: tables, buckets: buckets})
			mu.Lock()
			defer mu.Unlock()
			if a == nil || len(a.sizes) != len(tables) {
				silent = append(silent, node)
				return
			}
			for i, size := range a.sizes {
				sums[i].Rows, sums[i].Bytes = sums[i].Rows+size.Rows, sums[i].Bytes+size.Bytes
			}
		})
	}
	asking.Wait()
	return sums, silent
}

// measure returns nil if the store cannot be read, or if the asker has given up before its turn comes.
func (m *Monitor) measure(tables []keys.Table, buckets keys.Set) (sizes []Size) {
	ctx, cancel := context.WithTimeout(context.Background(), answerTimeout)
	defer cancel()
	if m.measuring.take(ctx) != nil {
		return nil
	}
	began := time.Now()
	defer func() {
		time.AfterFunc(min(restPerMeasuring*time.Since(began), longestRest/2), m.measuring.free)
	}()
	for _, table := range tables {
		rows, bytes, ok := m.opts.Measure(table, buckets)
		if !ok {
			return nil
		}
		sizes = append(sizes, Size{rows, bytes})
	}
	return sizes
}
