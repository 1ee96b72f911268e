package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// Staged is the writes of a large commit that lie in its pieces. They are read from the logs only as they are visited.
type Staged struct {
	Tables []keys.Table
	// MostWrites bounds their number.
	MostWrites int
	each       func(visit func([]keys.Write) error) error
}

// NewStaged returns the writes to some tables that each visits.
func NewStaged(tables []keys.Table, each func(visit func([]keys.Write) error) error) *Staged {
	return &Staged{Tables: tables, each: each}
}

// Parts visits all of a commit's writes, a bounded number at a time, until visit fails. Each list lasts only for its visit.
// Those that were staged come last, by table, bucket and key.
func (c *Commit) Parts(visit func([]keys.Write) error) error {
	if err := visit(c.Writes); err != nil || c.Staged == nil {
		return err
	}
	return c.Staged.each(visit)
}

// stagesAhead bounds the later stages whose pieces are asked for together with one's own.
const stagesAhead = 64

// pieceReader reads the pieces of the large commits that one read of the logs has found. The log may be at another site, so each
// answer is filled up with those of the next commits. Once it has all its links, it is safe for concurrent use.
type pieceReader struct {
	g    *Gateway
	ctx  context.Context
	role string
	// only is as in commitlog.AskHistory.
	only  keys.Table
	links []committedLink
	last  atomic.Pointer[piecePage]
}

type committedLink struct {
	*staged.Link
	at clock.Timestamp
}

// piecePage has all commits of some stages' pieces in (after, through].
type piecePage struct {
	stages         []staged.ID
	after, through clock.Timestamp
	commits        []commitlog.Commit
}

// add takes the next commit's link, and returns what that stands for.
func (r *pieceReader) add(link *staged.Link, at clock.Timestamp) *Staged {
	i := len(r.links)
	r.links = append(r.links, committedLink{link, at})
	found := NewStaged(nil, func(visit func([]keys.Write) error) error { return r.eachPiece(i, visit) })
	found.MostWrites = min(link.Pieces*r.g.Sizes.PieceBytes/2, MaxWrites)
	for _, table := range link.Tables {
		found.Tables = append(found.Tables, table.ID)
	}
	return found
}

// page returns one that has the ith link's next pieces above a timestamp.
func (r *pieceReader) page(i int, after clock.Timestamp) (*piecePage, error) {
	id := r.links[i].ID
	if p := r.last.Load(); p != nil && p.after <= after && after < p.through && slices.Contains(p.stages, id) {
		return p, nil
	}
	s := r.g.newSession()
	defer s.Close()
	s.ctx, s.opts.Role = r.ctx, r.role
	ask := commitlog.AskHistory{After: after, Only: keys.PieceTable}
	for _, link := range r.links[i:min(i+1+stagesAhead, len(r.links))] {
		// A stage that began earlier will have to be read from there in any case.
		if link.ID == id || link.ID.Epoch() == id.Epoch() && link.ID.After() >= after {
			ask.Stages, ask.Limit, s.at = append(ask.Stages, link.ID), ask.Limit+link.Pieces, link.at
		}
	}
	s.startWatch()
	answers, err := s.askLogs(ask, r.only, r.links[i].at-1)
	if err != nil {
		return nil, err
	}
	p := &piecePage{stages: ask.Stages, after: after, through: answers[0].answer.Through}
	if p.commits, err = commitlog.DecodeCommits(nil, answers[0].answer.Commits); err == nil {
		r.last.Store(p)
	}
	return p, err
}

// eachPiece visits the writes of the ith link's stage.
func (r *pieceReader) eachPiece(i int, visit func([]keys.Write) error) error {
	link, only := r.links[i], r.only
	epoch, known := r.g.board.View.Load().Epoch.After(link.at - 1)
	if !known {
		return errTrimmed()
	}
	var writes []keys.Write
	var assembler staged.Assembler
	for after, left := max(link.ID.After(), epoch.Start), link.Pieces; left > 0; {
		if after >= link.at {
			return pgerr.New(pgerr.Internal, "the commit log lacks %d pieces of the commit at %d", left, link.at)
		}
		page, err := r.page(i, after)
		if err != nil {
			return err
		}
		writes = writes[:0]
		for _, c := range page.commits {
			if err == nil && c.Timestamp > after && staged.IDOf(c.Writes[0].Key) == link.ID {
				left -= len(c.Writes)
				writes, err = assembler.Append(writes, c.Writes)
			}
		}
		after = page.through
		if only != 0 && only != commitlog.AllTables {
			writes = slices.DeleteFunc(writes, func(w keys.Write) bool { return w.Key.Table() != only })
		}
		if err == nil && left <= 0 && !assembler.Done() {
			err = wire.ErrMalformed
		}
		if err == nil {
			err = visit(writes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// errChanged ends a check that has found a conflict.
var errChanged = errors.New("another transaction has written one of the keys")

// eachWriteOf visits a table's writes above after and up to the snapshot, a part at a time.
func (s *session) eachWriteOf(table keys.Table, after clock.Timestamp, visit func([]keys.Write) error) error {
	return s.eachCommitOf(table, after, func(_ clock.Timestamp, writes []keys.Write) error { return visit(writes) })
}

// eachCommitOf is eachWriteOf with the timestamp of each part's commit.
func (s *session) eachCommitOf(table keys.Table, after clock.Timestamp, visit func(clock.Timestamp, []keys.Write) error) error {
	for after < s.at && s.g.written.Last(table) > after {
		commits, through, err := s.writesOf(table, after)
		for i := 0; i < len(commits) && err == nil; i++ {
			err = cmp.Or(commits[i].Parts(func(writes []keys.Write) error { return visit(commits[i].Timestamp, writes) }), s.proceed(0))
		}
		if after = through; err != nil {
			return err
		}
	}
	return nil
}
