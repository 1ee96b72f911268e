package txn

import (
	"cmp"
	"errors"
	"slices"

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

// Parts visits all of a commit's writes, a bounded number at a time, until visit fails. Each list lasts only for its visit.
// Those that were staged come last, by table, bucket and key.
func (c *Commit) Parts(visit func([]keys.Write) error) error {
	if err := visit(c.Writes); err != nil || c.Staged == nil {
		return err
	}
	return c.Staged.each(visit)
}

// stagedBy returns what a commit's link stands for. only is as in commitlog.AskHistory.
func (s *session) stagedBy(link *staged.Link, at clock.Timestamp, only keys.Table) *Staged {
	g, ctx, role := s.g, s.ctx, s.opts.Role
	found := &Staged{each: func(visit func([]keys.Write) error) error {
		reader := g.newSession()
		defer reader.Close()
		reader.ctx, reader.at, reader.opts.Role = ctx, at, role
		return reader.eachPiece(link, only, visit)
	}}
	found.MostWrites = min(link.Pieces*g.Sizes.PieceBytes/2, MaxWrites)
	for _, table := range link.Tables {
		found.Tables = append(found.Tables, table.ID)
	}
	return found
}

// eachPiece visits the writes of a stage that was linked at the session's snapshot.
func (s *session) eachPiece(link *staged.Link, only keys.Table, visit func([]keys.Write) error) error {
	epoch, _ := s.g.board.View.Load().Epoch.After(s.at - 1)
	var writes []keys.Write
	var assembler staged.Assembler
	for after, left := max(link.ID.After(), epoch.Start), link.Pieces; left > 0; {
		if after >= s.at {
			return pgerr.New(pgerr.Internal, "the commit log lacks %d pieces of the commit at %d", left, s.at)
		}
		s.startWatch()
		answers, err := s.askLogs(commitlog.AskHistory{After: after, Limit: left, Only: keys.PieceTable, Stage: link.ID})
		if err != nil {
			return err
		}
		commits, err := commitlog.DecodeCommits(nil, answers[0].answer.Commits)
		after, writes = answers[0].answer.Through, writes[:0]
		for i := 0; i < len(commits) && err == nil; i++ {
			left -= len(commits[i].Writes)
			writes, err = assembler.Append(writes, commits[i].Writes)
		}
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
	for after < s.at && s.g.written.Last(table) > after {
		commits, through, err := s.writesOf(table, after)
		for i := 0; i < len(commits) && err == nil; i++ {
			err = cmp.Or(commits[i].Parts(visit), s.proceed(0))
		}
		if after = through; err != nil {
			return err
		}
	}
	return nil
}
