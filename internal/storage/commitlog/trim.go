package commitlog

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// age returns how old a commit is. It goes by the frontier, since the clock may leap before the epoch that says so.
func (l *Logs) age(ts clock.Timestamp) time.Duration {
	frontier := l.board.Store.Load().Frontier // The view that is loaded after it has its epoch.
	return l.board.View.Load().Epoch.Age(ts, frontier)
}

// retained returns the retention that is in force, which is this node's unless another member keeps more.
func (l *Logs) retained() Retention {
	view := l.board.View.Load()
	if view == nil {
		return l.retention
	}
	agreed := view.Settings()
	return Retention{Age: max(l.retention.Age, agreed.HistoryAge), Bytes: max(l.retention.Bytes, int64(agreed.HistoryMiB)<<20)}
}

// maxBytes returns how large the logs may be. That is less than the retention on a small disk that is down to its reserve.
func (l *Logs) maxBytes() int64 { return l.board.Space.Load().RoomForLogs(l.retained().Bytes) }

// keptForReplay returns the timestamp after which logs of some size are kept for stores and readers that are behind, and up to how
// many bytes. A replay takes a fraction of the time that a store was away, and a copy of its rows may take hours.
func (l *Logs) keptForReplay(size int64) (after clock.Timestamp, bytes int64) {
	room, pieces := l.board.Room.Load(), cmp.Or(clock.Timestamp(l.board.StagedAfter.Load()), cluster.Never)
	l.readersAfter = l.keptForReaders(pieces)
	if room.Total == 0 { // The node has yet to measure its disk, and must not drop what it had kept.
		l.foundBytes = cmp.Or(l.foundBytes, size)
		return l.readersAfter, l.foundBytes + l.maxBytes()
	}
	bytes, forReaders := room.ForReplay(size), room.ForReaders(size)
	if forReaders == 0 {
		l.readersAfter = cluster.Never
	}
	switch {
	case l.readersAfter != cluster.Never && bytes < min(size, forReaders):
		return l.readersAfter, forReaders
	case bytes == 0:
		return cluster.Never, 0
	}
	return min(l.board.View.Load().NeededAfter(l.restoring.trimmed), pieces, l.readersAfter), bytes
}

// trimHistory removes the oldest segments, while they are beyond the retention, stores in two
// sites have their commits on disk, and they are not kept for a replay.
func (l *Logs) trimHistory() {
	total := l.size()
	l.setUsed(total > 0)
	flushed := l.board.View.Load().Flushed()
	l.flushed = max(l.flushed, l.board.View.Load().Secured())
	l.board.Secured.Store(int64(l.flushed))
	l.saveSecured(false)
	keptAfter, keptBytes := l.keptForReplay(total)
	l.reclaim(total, keptBytes)
	for {
		oldest, through := l.oldestSegment()
		if oldest == nil {
			break
		}
		_, known := l.epoch.CutOf(oldest.name.Epoch)
		if known && total <= l.maxBytes() && l.age(through) <= l.retained().Age {
			break
		}
		// Control forgets an epoch only when it has been flushed.
		if known && through > flushed {
			break
		}
		if known && through > keptAfter && total <= keptBytes {
			break
		}
		l.saveSecured(true)
		l.restoring.lastTrimmedBytes = oldest.segments[0].size
		total -= l.restoring.lastTrimmedBytes
		if known && l.age(through) <= l.retained().Age {
			l.restoring.earlyBytes += l.restoring.lastTrimmedBytes
		}
		l.setUsed(total > 0)
		oldest.trimOldest()
		l.restoring.trimmed = max(l.restoring.trimmed, through)
	}
	l.replicas = slices.DeleteFunc(l.replicas, func(r *replica) bool {
		head := r.head()
		r.runs = slices.DeleteFunc(r.runs, func(run *run) bool { return run != head && run.empty() })
		return !r.current && len(r.runs) == 1 && head.empty() && len(r.fragments)+len(r.lostEnds) == 0
	})
}

// reclaim has the node fetch again what it trimmed for lack of room, once it has room. keptBytes is as from keptForReplay.
func (l *Logs) reclaim(total, keptBytes int64) {
	s := &l.restoring
	wanted, size := s.trimmed, total+s.lastTrimmedBytes
	if !nearlyFills(size, keptBytes) {
		wanted = min(wanted, l.readersAfter)
	}
	// maxBytes leaps up once anything is spare, which the trimming itself brings about. So all that would come back must fit too.
	view, missing := l.board.View.Load(), min(s.earlyBytes, l.retained().Bytes-total)
	if !nearlyFills(size, l.maxBytes()) && !nearlyFills(missing, view.SpaceOf(view.Self()).Spare) {
		wanted, s.earlyBytes = min(wanted, max(l.board.Store.Load().Frontier.Add(-l.retained().Age), 0)), 0
	}
	if wanted < s.trimmed {
		s.trimmed, s.due = wanted, 0
		clear(s.exhausted) // They were asked for less.
	}
}

// nearlyFills reports whether logs of some size count as being at a bound. The slack keeps a bound that
// moves with the disk's free room from having the same files fetched and trimmed in turn.
func nearlyFills(size, bound int64) bool { return size >= bound*3/4 }

// oldestSegment returns the run whose first segment ends earliest, of those that can spare it.
func (l *Logs) oldestSegment() (oldest *run, through clock.Timestamp) {
	for _, r := range l.replicas {
		for _, run := range r.runs {
			if !l.canTrim(r, run) {
				continue
			}
			if _, closed := run.oldestEnd(); oldest == nil || closed < through {
				oldest, through = run, closed
			}
		}
	}
	return oldest, through
}

func (l *Logs) canTrim(r *replica, run *run) bool {
	switch {
	case len(run.segments) == 0 || r.name.Epoch > l.epoch.Number:
		return false
	case len(r.fragments) > 0:
		return false // They may lie in this file, or need it to find their place.
	case l.lost(r) != 0:
		return false // The file may be all that tells the next process of it.
	case r.name.Epoch == l.epoch.Number && run == r.head():
		// After a restart, the last segment must tell how far the node had voted, and that the gap before it is no damage.
		_, through := run.oldestEnd()
		return len(run.segments) > 1 && through <= run.segments[len(run.segments)-1].durable
	}
	return len(run.segments) > 1 || !r.writing()
}
