package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
)

const (
	// A holder answers on the thread that replicates commits, so a search rests for searchPace after each answer.
	searchPace = 20 * time.Millisecond
	// searchTimeout is doubled for each holder that is asked the same, since an answer may only be slow to cross.
	searchTimeout = 2 * time.Second
)

// gapSearch reads a stage's pieces from the logs, for a store that has bad ones which no other store can give. It has one question out at a time.
type gapSearch struct {
	// gaps is nil between two searches. All pieces up to after have been added.
	gaps  *store.Gaps
	after clock.Timestamp
	// id is that of the question about what follows, whichever holders have been tried with it.
	id    uint64
	tried []cluster.NodeID
	due   time.Duration
}

func (f *Follower) searchForGaps(view *cluster.View, now time.Duration) {
	s := &f.search
	if now < s.due {
		return
	}
	if s.gaps == nil {
		if s.gaps = f.store.Gaps(); s.gaps == nil {
			return
		}
		s.after = s.gaps.Stage.After()
	}
	epoch, known := view.Epoch.After(s.gaps.LinkedAt - 1)
	var holders []cluster.NodeID
	if known && len(epoch.Holders) > 0 {
		holders = slices.DeleteFunc(view.Nearest(epoch.Holders[0]), func(node cluster.NodeID) bool { return slices.Contains(s.tried, node) })
	}
	if len(holders) == 0 {
		*s = gapSearch{due: now + searchTimeout}
		return
	}
	if s.tried == nil {
		s.id = f.env.Rand().Uint64() | 1
	}
	s.tried, s.due = append(s.tried, holders[0]), now+searchTimeout<<min(len(s.tried), 4)
	f.env.Send(holders[0], actor.CommitLog, &commitlog.AskHistory{
		Name: commitlog.Name{Epoch: epoch.Number}, ID: s.id, After: max(s.after, epoch.Start), Through: s.gaps.LinkedAt,
		Limit: piecesAtOnce, Only: keys.PieceTable, Stages: []staged.ID{s.gaps.Stage},
	})
}

// piecesAtOnce counts commits. The holder ends its answer at a few megabytes in any case.
const piecesAtOnce = 1024

func (f *Follower) receivePieces(m *commitlog.History) {
	s := &f.search
	if s.tried == nil || m.ID != s.id {
		return
	}
	s.due = f.env.Now() + searchPace
	commits, err := commitlog.DecodeCommits(nil, m.Commits)
	if m.Missing || err != nil {
		return
	}
	for _, c := range commits {
		s.gaps.Add(c.Timestamp, c.Writes)
	}
	if s.after, s.tried = m.Through, nil; s.gaps.Whole() {
		f.store.Fill(s.gaps)
	}
	if s.gaps.Whole() || s.after >= s.gaps.LinkedAt {
		s.gaps = nil
	}
}
