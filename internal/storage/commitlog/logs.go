package commitlog

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// Retention bounds the history that a node keeps beyond what stores still need.
type Retention struct {
	Age   time.Duration
	Bytes int64
}

// Logs is the core that runs all of a node's replicas.
type Logs struct {
	env        actor.Env
	board      *cluster.Board
	disk       Disk
	retention  Retention
	pieceFloor pieceFloor
	// readersAfter is the timestamp after which logs are kept, and fetched if they are lacking, for slots and the archive.
	readersAfter clock.Timestamp
	// foundBytes is the size of the logs at the start, if the disk had not been measured by then.
	foundBytes int64

	epoch *cluster.Epoch
	early actor.Early
	// replicas are in the order of their names. current are those of this epoch.
	replicas, current []*replica
	subscriptions     []*subscription
	trim              actor.Every
	restoring         restoring
	// boots and used are what their files say.
	boots     boots
	used      bool
	watermark watermarkFile
	// failed says that a write or a sync has.
	failed atomic.Bool
	// unsaved is as in Unsaved, and held what waits for that.
	unsaved cluster.EpochNumber
	held    []heldWork
	// flushed is the furthest that stores in two sites have been seen to have every bucket on disk.
	flushed clock.Timestamp
	// secured is what securedFile says, or will once the savingSecured writes in progress have ended.
	secured       secured
	savingSecured int
	// proposedTail is the one that was posted for an epoch that has yet to begin, or nil.
	proposedTail *Tail
}

// Open reads the logs on disk. This process votes in none of them, until a revision names it.
func Open(env actor.Env, board *cluster.Board, disk Disk, retention Retention) (*Logs, error) {
	l := &Logs{env: env, board: board, disk: disk, retention: retention, epoch: &cluster.Epoch{}}
	l.disk.logs, l.restoring.exhausted = l, map[hole][]cluster.Process{}
	var err error
	if l.watermark, err = loadWatermark(disk); err != nil {
		return nil, err
	}
	if l.replicas, err = load(env, l.disk); err == nil {
		l.postUnreceived() // No status of this process may be without it.
		l.secured, err = loadSecured(disk), l.loadBoots()
	}
	return l, err
}

// Owners yields the path and the owner of each segment.
func (l *Logs) Owners(yield func(string, cluster.Owner) bool) {
	for _, r := range l.replicas {
		for path, owner := range r.owners {
			if !yield(path, owner) {
				return
			}
		}
	}
}

func (r *replica) owners(yield func(string, cluster.Owner) bool) {
	for _, run := range r.runs {
		for _, s := range run.segments {
			if !yield(s.path, s.owner) {
				return
			}
		}
	}
	for _, g := range r.fragments {
		if g.owner != (cluster.Owner{}) && !yield(g.path, g.owner) {
			return
		}
	}
}

// LastEpochs returns the last epoch of which there is a segment, for each generation that wrote any.
func (l *Logs) LastEpochs() map[uint64]cluster.EpochNumber {
	last := map[uint64]cluster.EpochNumber{}
	for _, r := range l.replicas {
		for _, owner := range r.owners {
			last[owner.Generation] = r.name.Epoch
		}
	}
	return last
}

// Close closes the files. Background work must have ended.
func (l *Logs) Close() {
	if l.watermark.file != nil {
		l.watermark.file.Close() // It is synced.
	}
	for _, r := range l.replicas {
		for _, run := range r.runs {
			if run.writer != nil {
				run.writer.close() // Its images stay, since its last write may have failed.
			}
		}
	}
}

func (l *Logs) search(name Name) (int, bool) {
	return slices.BinarySearchFunc(l.replicas, name, func(r *replica, name Name) int { return r.name.compare(name) })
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
		r = l.add(name, firstIndex, l.epoch.Start)
	}
	r.durable = max(r.durable, l.epoch.Checkpoint)
	if !r.current {
		r.detachAfterDamage(l.epoch.Start)
		r.found, r.votable = max(r.found, r.synced()), max(l.epoch.Start, l.watermarkOf(name))
		r.current, l.current = true, append(l.current, r)
	}
	return r
}

// add makes an empty replica that begins at an index, after a closed timestamp.
func (l *Logs) add(name Name, first uint64, after clock.Timestamp) *replica {
	i, _ := l.search(name)
	r := &replica{env: l.env, disk: l.disk, name: name}
	r.runs = []*run{r.newRun(first, after)}
	l.replicas = slices.Insert(l.replicas, i, r)
	return r
}

// size returns the bytes of all logs on disk.
func (l *Logs) size() (total int64) {
	for _, r := range l.replicas {
		for _, run := range r.runs {
			for _, s := range run.segments {
				total += s.size
			}
		}
	}
	return total
}

// enter takes up a revision, which lifts all seals: the council that they were promised to has decided.
func (l *Logs) enter(epoch *cluster.Epoch) {
	isNew := epoch.Number > l.epoch.Number
	if isNew {
		l.postTail(epoch)
	}
	l.epoch = epoch
	if l.board.HistoryWhole.Load() != 0 {
		l.restoring.due = 0 // The revision may give it more to hold.
	}
	l.current = slices.DeleteFunc(l.current, func(r *replica) bool {
		r.seal = nil
		ended := r.name.Epoch < epoch.Number
		if ended || !slices.Contains(epoch.Logs[r.name.Log].Voters, l.board.Self) {
			r.voter = nil
		}
		if ended {
			r.end()
		}
		return ended
	})
	if isNew {
		l.compareWithWatermark()
	}
	for id := range epoch.Logs {
		if slices.Contains(epoch.Logs[id].Voters, l.board.Self) {
			l.ensure(cluster.LogID(id)).vote(l.board.Self, epoch, l.env.Now())
		}
	}
	l.forgetPredecessors()
	l.early.Replay(l)
}

// Handle implements actor.Core.
func (l *Logs) Handle(from cluster.Process, message any) {
	if l.failed.Load() {
		return
	}
	if epoch, revision := needs(message); epoch > l.epoch.Number || revision > l.epoch.Revision {
		l.early.Hold(from, message)
		return
	}
	switch m := message.(type) {
	case *cluster.Epoch:
		l.enter(m)
	case *Unsaved:
		l.takeUnsaved(m)
	case *Proposed:
		l.takeProposed(m)
	case *Append:
		if r := l.replica(m.Name); r != nil && r.voter != nil {
			r.add(m.Entry)
		}
	case *progress:
		l.hear(from, m)
	case *push:
		if v, p := l.hear(from, &m.progress); p != nil {
			v.receive(p, m, l.env.Now())
		}
	case *gap:
		if v, p := l.hear(from, &m.progress); p != nil {
			v.rewind(p, m, l.epoch.Checkpoint)
		}
	case *fetch:
		if r := l.replica(m.name); r != nil && r.current {
			r.serve(from, m, l.epoch, l.board.View.Load())
		}
	case *fetched:
		if r := l.replica(m.name); r != nil {
			r.takeFetched(from, m)
		}
	case *Seal:
		if m.Revision == l.epoch.Revision && int(m.Name.Log) < len(l.epoch.Logs) {
			l.board.Sealed.Store(uint64(m.Revision))
			l.ensure(m.Name.Log).takeSeal(m)
		}
	case *askPast:
		l.env.Send(from.Node, actor.CommitLog, l.servePast(m))
	case *pastEntries:
		l.takePast(from, m)
		l.takeMissing(m)
	case *transport.Trickling:
		l.restoring.postpone(l.env.Now())
	case *Subscribe:
		l.subscribe(from, m)
	case *Consumed:
		l.renew(m)
	case *AskHistory:
		l.answerHistory(from, m)
	case *AskDurable:
		l.answerDurable(from, m)
	}
}

// needs returns the epoch and the revision that a node must know before it may handle a message.
func needs(message any) (cluster.EpochNumber, cluster.Revision) {
	switch m := message.(type) {
	case *Append:
		return m.Name.Epoch, 0
	case *progress:
		return 0, m.revision
	case *push:
		return 0, m.revision
	case *gap:
		return 0, m.revision
	case *fetched:
		return 0, m.revision
	case *Seal:
		return 0, m.Revision
	case *Subscribe:
		return m.Name.Epoch, m.Knows
	case *AskHistory:
		return m.Name.Epoch, 0
	}
	return 0, 0
}

// hear returns this node's voter in a log and its peer who sent the news, or no peer unless both vote there.
func (l *Logs) hear(from cluster.Process, m *progress) (*voter, *peer) {
	if r := l.replica(m.name); r != nil && r.voter != nil {
		return r.voter, r.voter.hear(from, m)
	}
	return nil, nil
}

// Flush implements actor.Core.
func (l *Logs) Flush() time.Duration {
	if l.failed.Load() {
		l.board.LogStuck.Store(true) // So the others take over its roles.
		return idleWait
	}
	now, view := l.env.Now(), l.board.View.Load()
	wait := idleWait
	var stuck, shipping bool
	l.mend(view, now)
	l.raiseWatermark(now)
	for _, r := range l.current {
		r.write()
		shipping = r.watchShipments(view, now) || shipping
		if r.voter != nil {
			wait = min(wait, r.voter.flush(view, now))
			if r.voter.settled() && l.epoch.Logs[r.name.Log].Adjudicator() == l.board.Self {
				l.board.Settled.Store(uint64(l.epoch.Revision))
			}
		}
		if r.seal != nil {
			r.report(l.board.Self, l.lostToSeal(r), l.blank(r.name.Log))
		}
		stuck = stuck || r.stuck(now)
	}
	l.board.LogStuck.Store(stuck || l.watermark.stuck(now))
	l.board.Shipping.Store(shipping)
	if l.feedAll(now) {
		wait = 0
	}
	l.restore(view, now)
	if l.trim.Due(now, trimEvery) {
		l.trimHistory()
		l.postLogged(view)
		l.postUnreceived()
	}
	return wait
}
