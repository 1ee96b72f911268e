package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
)

// The table of rows is a copy like any store's, and calls believe it with no check. So it too is compared [R13].

const (
	// suspectsPerTable bounds those of one answer. It is by table, since the rows of a dropped one all differ, and must hide no others.
	suspectsPerTable = 2
	// maxEmptyPages is how many pages with nothing to compare one answer may pass over.
	maxEmptyPages = 8
)

// checkMemory holds the next part of the table of rows against the nearest stores.
func (a *Adjudicator) checkMemory(asker cluster.NodeID, m *verify.CheckMemory) {
	r, reply := a.rows, &verify.MemoryChecked{ID: m.ID, Next: m.Place}
	var read *store.Read
	var judge func()
	if r == nil {
		reply.Ended = true
	} else if reply.At = min(a.board.Store.Load().Frontier, r.Through()); !r.sharesHistory(a.board.View.Load().Epoch, reply) {
		reply.Failed = true
	} else if m.Place.Table == 0 {
		read, judge = a.checkPage(reply)
	} else {
		read, judge = a.checkFilter(reply)
	}
	if read == nil {
		a.env.Send(asker, actor.Frontier, reply)
		return
	}
	read.At, read.Deadline = reply.At, a.env.Now()+fetchTimeout
	read.Done = func() {
		// The frontier may have been in an epoch that the view did not yet have.
		reply.Ended, reply.Failed = a.rows != r, a.rows == r && (read.Err != nil || !r.sharesHistory(a.board.View.Load().Epoch, reply))
		if !reply.Ended && !reply.Failed {
			judge()
		}
		a.env.Send(asker, actor.Frontier, reply)
	}
	a.stores.Start(read)
}

// sharesHistory reports whether the table and the stores have had the same commits up to a check's timestamp. Above the cut of
// its epoch a table has void ones, and lacks those of the next.
func (r *resident) sharesHistory(latest *cluster.Epoch, check *verify.MemoryChecked) bool {
	cut, known := latest.CutOf(r.epoch)
	return known && check.At <= min(cut, r.Through()) && r.generation == latest.Generation
}

// checkPage returns the read that the next page calls for, if any, and what to do when that has succeeded.
func (a *Adjudicator) checkPage(reply *verify.MemoryChecked) (*store.Read, func()) {
	var held []recent.Row
	for next, n := &reply.Next, 0; len(held) == 0 && next.Table == 0 && n < maxEmptyPages; n++ {
		a.walk(&Walk{Epoch: a.rows.epoch, At: reply.At, Page: next.PageNumber(), Done: func(rows []recent.Row, pages int) {
			if held, next.Page = rows, next.Page+1; next.PageNumber() >= pages {
				next.Table = 1
			}
		}})
	}
	if len(held) == 0 {
		return nil, nil
	}
	read := &store.Read{Rows: make([]recent.Row, len(held))}
	for i := range held {
		read.Rows[i].Key = held[i].Key
	}
	return read, func() {
		reply.Count = len(held)
		for i, row := range held {
			if stored := read.Rows[i]; verify.SumOf(row.Value) != verify.SumOf(stored.Value) && !a.mayBeForgotten(stored, reply.At) {
				suspect(reply, row.Key, row.Value)
			}
		}
	}
}

// checkFilter is checkPage for the next keys of a table that has a filter, which must deny none of them.
func (a *Adjudicator) checkFilter(reply *verify.MemoryChecked) (*store.Read, func()) {
	next := &reply.Next
	table, found := a.rows.NextFiltered(next.Table)
	if reply.Ended = !found; !found {
		return nil, nil
	}
	if table != next.Table {
		next.Table, next.Start = table, nil
	}
	read := &store.Read{Scan: &store.Scan{Span: keys.Span{Table: table, Start: next.Start}, Buckets: next.Buckets(), Limit: a.RowLimits.PageRows}}
	return read, func() {
		page := read.Scan.Merge(read.Pages)
		reply.Count = len(page.Rows)
		for _, row := range page.Rows {
			if a.rows.Denies(row.Key, reply.At) && !a.mayBeForgotten(row, reply.At) {
				suspect(reply, row.Key, nil)
			}
		}
		if next.Start = bytes.Clone(page.Edge); !page.More {
			next.Table, next.Start = table+1, nil
		}
	}
}

// mayBeForgotten reports whether a stored row is a name so old that the table may know of its absence from another store.
func (a *Adjudicator) mayBeForgotten(row recent.Row, at clock.Timestamp) bool {
	return row.Key.Table() == keys.NameTable && at.Sub(row.Version) >= a.board.View.Load().NameAge()
}

func suspect(reply *verify.MemoryChecked, key keys.Key, value []byte) {
	others := 0
	for _, s := range reply.Suspects {
		if s.Key.Table() == key.Table() {
			others++
		}
	}
	if others < suspectsPerTable {
		reply.Suspects = append(reply.Suspects, verify.Entry{Key: slices.Clone(key), Sum: verify.SumOf(value)})
	}
}

// takeOutvoted drops the table of rows, if it is the one that was found wrong.
func (a *Adjudicator) takeOutvoted(m *verify.Outvoted) {
	if m.Boot == a.board.Self.Boot && a.rows != nil && a.rows.began < m.At {
		a.env.Logger().Error("the table of rows differs from what most stores have, so it is begun anew; check this machine's memory")
		a.distrust = true
	}
}
