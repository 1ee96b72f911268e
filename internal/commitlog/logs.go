package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/transport"
)

const (
	idleWait  = 100 * time.Millisecond
	trimEvery = time.Second
)

// Retention bounds the history that a node keeps beyond what stores still need.
type Retention struct {
	Age   time.Duration
	Bytes int64
}

// Logs is the core that runs all of a node's replicas.
type Logs struct {
	env       actor.Env
	board     *cluster.Board
	disk      Disk
	retention Retention

	epoch *cluster.Epoch
	early actor.Early
	// replicas are in the order of their names. current are those of this epoch.
	replicas, current []*replica
	subscriptions     []*subscription
	trim              actor.Every
	restoring         restoring
}

// Open reads the logs on disk. None of them takes entries again.
func Open(env actor.Env, board *cluster.Board, disk Disk, retention Retention) (*Logs, error) {
	found, err := loadFiles(env, disk)
	l := &Logs{env: env, board: board, disk: disk, retention: retention, epoch: &cluster.Epoch{}}
	l.restoring.settled = map[Name]bool{}
	for _, f := range found {
		l.replicas = append(l.replicas, &replica{env: env, files: f})
	}
	return l, err
}

// Close closes the files. Background work must have ended.
func (l *Logs) Close() {
	for _, r := range l.replicas {
		r.files.closeFile()
	}
}

func (l *Logs) search(name Name) (int, bool) {
	return slices.BinarySearchFunc(l.replicas, name, func(r *replica, name Name) int { return r.files.name.compare(name) })
}

func (l *Logs) replica(name Name) *replica {
	if i, found := l.search(name); found {
		return l.replicas[i]
	}
	return nil
}

// ensure returns the replica of one of this epoch's logs, which may be new and empty.
func (l *Logs) ensure(id cluster.LogID) *replica {
	name := Name{l.epoch.Number, id}
	r := l.replica(name)
	if r == nil {
		r = l.add(name, BirthIndex+1, l.epoch.Start)
	}
	if !slices.Contains(l.current, r) {
		l.current = append(l.current, r)
	}
	return r
}

// add makes an empty replica that begins at an index, after a closed timestamp.
func (l *Logs) add(name Name, first uint64, after clock.Timestamp) *replica {
	i, _ := l.search(name)
	r := &replica{env: l.env, files: &files{env: l.env, disk: l.disk, name: name, first: first, after: after}}
	l.replicas = slices.Insert(l.replicas, i, r)
	return r
}

// size returns the bytes of all logs on disk.
func (l *Logs) size() (total int64) {
	for _, r := range l.replicas {
		for _, s := range r.files.segments {
			total += s.size
		}
	}
	return total
}

func (l *Logs) enter(epoch *cluster.Epoch) {
	for _, r := range l.current {
		r.raft, r.flows, r.steward, r.copyFrom, r.parting = nil, nil, "", "", nil
		r.files.retire()
	}
	l.epoch, l.current = epoch, nil
	for id := range epoch.Logs {
		if place := slices.Index(epoch.Logs[id].Voters, l.board.Self); place >= 0 {
			l.ensure(cluster.LogID(id)).start(epoch.Logs[id].Voters, place)
		}
	}
	l.early.Replay(l)
}

// Handle implements actor.Core.
func (l *Logs) Handle(from cluster.Process, message any) {
	// named returns the replica that a message is about, if this node knows its epoch and has one.
	var early bool
	named := func(name Name) *replica {
		if early = name.Epoch > l.epoch.Number; early {
			l.early.Hold(from, message)
			return nil
		}
		return l.replica(name)
	}
	switch m := message.(type) {
	case *cluster.Epoch:
		l.enter(m)
	case *Append:
		if r := named(m.Name); r != nil && r.raft != nil {
			_ = r.raft.Propose(m.Entry) // The leader of a group without limits drops nothing.
		}
	case *raftMessage:
		if r := named(m.name); r != nil {
			r.step(from, m)
		}
	case *AskClosed:
		if r := named(m.Name); r != nil && r.raft != nil {
			l.env.Send(from.Node, actor.Gateway, &Closed{from.Boot, m.Name, m.Round, r.files.closed()})
		}
	case *Seal:
		named(m.Name)
		if m.Name.Epoch == l.epoch.Number && int(m.Name.Log) < len(l.epoch.Logs) {
			l.board.Sealed.Store(uint64(l.epoch.Number))
			l.ensure(m.Name.Log).seal(from.Node, m, l.board.View.Load())
		}
	case *tailRequest:
		if r := named(m.name); r != nil && r.raft == nil {
			r.sendTail(from.Node, m)
		}
	case *tail:
		if r := named(m.name); l.restoring.active && l.restoring.name == m.name {
			l.takeRestored(m)
		} else if r != nil {
			r.takeTail(m)
		}
	case *parting:
		if r := named(m.name); r != nil && m.name.Epoch == l.epoch.Number && slices.Contains(r.voters, from) {
			r.parting = m
			r.part()
		}
	case *Subscribe:
		named(Name{Epoch: max(m.Name.Epoch, m.Knows)})
		if !early {
			l.subscriptions = slices.DeleteFunc(l.subscriptions, func(s *subscription) bool {
				return s.subscriber.Node == from.Node && s.Name == m.Name
			})
			l.subscriptions = append(l.subscriptions, &subscription{Subscribe: *m, subscriber: from, expires: l.env.Now() + subscriptionLife})
		}
	case *Consumed:
		for _, s := range l.subscriptions {
			if s.ID == m.ID && m.Bytes == Unsubscribe {
				s.expires = 0
			} else if s.ID == m.ID {
				s.consumed, s.expires = max(s.consumed, m.Bytes), l.env.Now()+subscriptionLife
			}
		}
	case *transport.Trickling:
		l.restoring.due = max(l.restoring.due, l.env.Now()+restoreTimeout)
	case *AskHistory:
		named(m.Name)
		if !early {
			l.env.Send(from.Node, actor.Gateway, l.history(m))
		}
	}
}

// Flush implements actor.Core.
func (l *Logs) Flush() time.Duration {
	now, wait, stuck := l.env.Now(), idleWait, false
	for _, r := range l.current {
		if r.replicate(now) {
			wait = catchUpPause
		}
		stuck = stuck || r.stuck(now)
		if r.outran {
			l.board.Sealed.Store(uint64(l.epoch.Number))
		}
	}
	l.board.LogStuck.Store(stuck)
	if l.feedAll(now) {
		wait = 0
	}
	l.restore(now)
	if l.trim.Due(now, trimEvery) {
		l.trimHistory()
	}
	return wait
}

// age returns how old a commit is. It goes by the frontier, since the clock may leap before the epoch that says so.
func (l *Logs) age(ts clock.Timestamp) time.Duration {
	frontier := l.board.Store.Load().Frontier // The view that is loaded after it has its epoch.
	return l.board.View.Load().Epoch.Age(ts, frontier)
}

// trimHistory removes the oldest segments, while they are beyond the retention and stores in two
// sites have their commits on disk.
func (l *Logs) trimHistory() {
	total := l.size()
	var flushed clock.Timestamp
	for {
		oldest, through := l.oldestSegment()
		if oldest == nil {
			break
		}
		_, known := l.epoch.CutOf(oldest.files.name.Epoch)
		if known && total <= l.retention.Bytes && l.age(through) <= l.retention.Age {
			break
		}
		if flushed == 0 {
			flushed = l.board.View.Load().Flushed()
		}
		// Control forgets an epoch only when it has been flushed.
		if known && through > flushed {
			break
		}
		total -= oldest.files.segments[0].size
		oldest.files.trimOldest(actor.LogTrims)
	}
	l.replicas = slices.DeleteFunc(l.replicas, func(r *replica) bool {
		return r.files.name.Epoch < l.epoch.Number && len(r.files.segments) == 0 && r.writingSince == 0
	})
}

// oldestSegment returns the replica whose first segment ends earliest, of those that can spare it.
func (l *Logs) oldestSegment() (oldest *replica, through clock.Timestamp) {
	for _, r := range l.replicas {
		ended := r.files.name.Epoch < l.epoch.Number && r.writingSince == 0 && !(l.restoring.active && l.restoring.name == r.files.name)
		if n := len(r.files.segments); n == 0 || n == 1 && !ended || r.files.name.Epoch > l.epoch.Number {
			continue
		}
		// Stores may have flushed an entry that Raft here has yet to see committed, and will read then.
		end, closed := r.files.oldestEnd()
		if (oldest == nil || closed < through) && (r.raft == nil || end-1 <= r.raft.BasicStatus().Applied) {
			oldest, through = r, closed
		}
	}
	return oldest, through
}
