package txn

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unsafe"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/position"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// The change feed is read from the commit logs themselves, so it costs a commit nothing.

const (
	historyTimeout = time.Second
	// Holders that have all been asked in vain are asked again after repeatEvery.
	repeatEvery = 200 * time.Millisecond
	// maxChangeBytes ends a call of Changes early, at a whole commit.
	maxChangeBytes = 4 << 20
)

// historyCall asks each log of an epoch the same question.
type historyCall struct {
	parker Parker
	// role is who pays for it. It is queued until that role's quota lets it ask.
	role      string
	queued    bool
	deadline  time.Duration
	questions []question
	// open counts the questions without an answer.
	open int
	// trimmed says that no holder within reach has some log. away is then one that may return with it, or "".
	trimmed bool
	away    cluster.NodeID
	// delayed says that some of its time went on a large message, or on waiting for its role to pay for one.
	delayed bool
}

type question struct {
	commitlog.AskHistory
	// tried are the holders asked in this pass, and gone how many of them have trimmed it.
	tried []cluster.NodeID
	gone  int
	// overdue are the IDs under which it was asked before. A large commit may take longer to come than
	// any timeout, so a late answer counts, or the reader could never pass that commit.
	overdue []uint64
	due     time.Duration
	answer  *commitlog.History
	coming  announcement
}

// announcement says that a holder has sent a large answer. The zero value is none.
//
// The transport does not tell which message is trickling in. But it keeps their order, so the holder is asked for
// nothing now and then, as a probe. If that answer comes first, the large one was lost.
type announcement struct {
	holder    cluster.NodeID
	probeID   uint64
	nextProbe time.Duration
}

func (q *question) wasAskedAs(id uint64) bool { return q.ID == id || slices.Contains(q.overdue, id) }

// work returns what its answer counts for against a role's share. Pieces are part of a large commit, however few come at a time.
func (q *question) work() int {
	if q.Only == keys.PieceTable {
		return max(q.answer.Work, ordinaryRead+len(q.answer.Commits))
	}
	return q.answer.Work
}

// Changes implements Tx.
func (s *session) Changes(after clock.Timestamp, limit int) ([]Commit, error) {
	if s.oneMessage && !s.fresh {
		return nil, errNeedFresh
	}
	s.attempt.needsGateway = true
	s.attempt.pinned++
	return s.changes(after, limit, 0)
}

// Version implements Tx.
func (s *session) Version(key keys.Key) (clock.Timestamp, error) {
	rows := []recent.Row{{Key: key}}
	if err := s.fill(rows); err != nil || rows[0].Value == nil {
		return 0, err
	}
	return rows[0].Version, nil
}

// Written implements Database.
func (g *Gateway) Written(table keys.Table) (last, frontier clock.Timestamp) {
	frontier = g.frontier()
	return g.cache.written.Last(table), frontier
}

// Notifications implements Database.
func (g *Gateway) Notifications(ctx context.Context, after clock.Timestamp) (commits []Commit, through clock.Timestamp, err error) {
	return g.follow(ctx, "", keys.NotificationTable, after)
}

// archiveRole is no role's name. It gives archivers a share of the logs' time that is apart from that of notifications.
const archiveRole = "\x00archive"

// Log returns in order the commits in (after, through], with all their writes. through is this site's newest
// snapshot, unless there are very many.
func (g *Gateway) Log(ctx context.Context, after clock.Timestamp) (commits []Commit, through clock.Timestamp, err error) {
	return g.follow(ctx, archiveRole, commitlog.AllTables, after)
}

func (g *Gateway) follow(ctx context.Context, role string, table keys.Table, after clock.Timestamp) ([]Commit, clock.Timestamp, error) {
	s := g.newSession()
	defer s.Close()
	s.SetContext(ctx)
	s.at, s.opts.Role = g.frontier(), role
	return s.writesOf(table, after)
}

// writesOf returns the first commits above after that wrote a table, with those writes alone, and how far that is all of them.
func (s *session) writesOf(table keys.Table, after clock.Timestamp) (commits []Commit, through clock.Timestamp, err error) {
	const limit = 1024
	commits, err = s.changes(after, limit, table)
	size := 0
	for i := range commits {
		size += commits[i].Size()
	}
	if len(commits) == limit || size >= maxChangeBytes {
		return commits, commits[len(commits)-1].Timestamp, err
	}
	return commits, s.at, err
}

// changes reads the logs up to the snapshot. only is as in commitlog.AskHistory.
func (s *session) changes(after clock.Timestamp, limit int, only keys.Table) ([]Commit, error) {
	var commits []Commit
	pieces := &pieceReader{g: s.g, ctx: s.ctx, role: s.opts.Role, only: only}
	for at, size := max(after, 0), 0; at < s.at && len(commits) < limit && size < maxChangeBytes; {
		answers, err := s.askLogs(commitlog.AskHistory{After: at, Limit: limit - len(commits), Only: only}, only, at)
		if err != nil {
			return nil, err
		}
		var found []commitlog.Commit
		at = s.at
		for _, q := range answers {
			if found, err = commitlog.DecodeCommits(found, q.answer.Commits); err != nil {
				return nil, err
			}
			at = min(at, q.answer.Through)
		}
		slices.SortFunc(found, func(a, b commitlog.Commit) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		for i := 0; i < len(found) && found[i].Timestamp <= at && len(commits) < limit; i++ {
			commit := shown(&found[i], only, pieces)
			commit.Lane, commit.InOrder = positionsOf(&found[i], len(answers)), found[i].Format >= wire.Format11
			commits, size = append(commits, commit), size+commit.Size()
		}
	}
	return commits, nil
}

// positionsOf returns the lane in which a commit's adjudicator has left room for it, in an epoch of so many logs.
func positionsOf(c *commitlog.Commit, logs int) position.Lane {
	switch {
	case c.Format < wire.Format10:
		return position.Lane{}
	case c.StagedWrites > 0:
		return position.Staged
	}
	return position.Lane{Logs: logs, Number: int(c.Timestamp % position.BlockSize)}
}

func shown(c *commitlog.Commit, only keys.Table, pieces *pieceReader) Commit {
	commit := Commit{Start: c.Start, Timestamp: c.Timestamp}
	if link := staged.LinkIn(c.Writes); link != nil {
		commit.Staged, c.Writes = pieces.add(link, c.Timestamp), c.Writes[:len(c.Writes)-1]
		commit.Staged.MostWrites = cmp.Or(c.StagedWrites, commit.Staged.MostWrites)
	}
	commit.Writes = c.Writes
	if only == commitlog.AllTables {
		return commit
	}
	commit.Writes = c.Writes[:0]
	for _, w := range c.Writes {
		if table := w.Key.Table(); table.InChangeFeed() || table == only {
			commit.Writes = append(commit.Writes, w)
		} else if table == keys.NameTable && len(w.Value) > 0 && w.Value[0] == nameCommitted { // It may forbid others.
			commit.Name = string(w.Key.Columns())
		}
	}
	return commit
}

// Size returns about how much memory the commit takes.
func (c *Commit) Size() int {
	size := int(unsafe.Sizeof(*c)) + len(c.Writes)*int(unsafe.Sizeof(keys.Write{}))
	for _, w := range c.Writes {
		size += len(w.Key) + len(w.Value)
	}
	return size
}

// errTrimmed is final: a slot's reader drops its slot for it, and the archiver gives up its archive.
func errTrimmed() error {
	return &pgerr.Error{
		Code: pgerr.SnapshotTooOld, Message: "the changes after that timestamp have been trimmed",
		Hint: "Read the tables anew, and go on from that snapshot. history_age and history_mib in the cluster file set how much is kept.",
	}
}

// isPromised reports whether a read is for the change feed or the archive, of commits that have not expired.
// Reads of one table are the node's own, and each has a way to go on without the logs.
func (g *Gateway) isPromised(only keys.Table, position clock.Timestamp) bool {
	return (only == 0 || only == commitlog.AllTables) && !g.board.Expired(position)
}

// HistoryAway is the error for commits that all nodes within reach have trimmed, and that another may still have.
type HistoryAway struct{ Err error }

func (e HistoryAway) Error() string { return e.Err.Error() }
func (e HistoryAway) Unwrap() error { return e.Err }

// askLogs returns each log's first commits after a timestamp, in the epoch that has them. only and position are those
// of the read that it serves, which are not the question's if that is for pieces.
func (s *session) askLogs(ask commitlog.AskHistory, only keys.Table, position clock.Timestamp) ([]question, error) {
	// Control posts a view before it tells the frontier of an epoch, so this one covers s.at.
	epoch, known := s.g.board.View.Load().Epoch.After(ask.After)
	if !known {
		return nil, errTrimmed()
	}
	call := &historyCall{parker: s.parker, role: s.opts.Role, deadline: s.deadline()}
	for log := range epoch.Holders {
		ask.Name, ask.Through = commitlog.Name{Epoch: epoch.Number, Log: cluster.LogID(log)}, min(s.at, epoch.Cut)
		call.questions = append(call.questions, question{AskHistory: ask})
	}
	waited := s.waited
	if err := s.call(call); err != nil {
		return nil, err
	}
	switch {
	case call.trimmed && call.away != "" && s.g.isPromised(only, position):
		return nil, HistoryAway{pgerr.New(pgerr.CannotServe, "node %s cannot read the changes now, since no node within reach has them, and %s may; "+
			"try again once that is back, or has been removed", s.g.board.Self.Node, call.away)}
	case call.trimmed:
		return nil, errTrimmed()
	case call.queued:
		return nil, pgerr.New(pgerr.Overloaded, "role %q has its share of this node's reads of the change feed, which is %d at a time, and %d MiB "+
			"of large commits a second; try again after a pause, or at another node", s.opts.Role, maxReadsOfRole, readPace.PerSecond>>20)
	case call.open > 0:
		return nil, s.g.unavailable("read the changes")
	}
	if call.delayed {
		s.waited = waited // However long it took, it was progress.
	}
	return call.questions, nil
}

func (g *Gateway) startHistory(call *historyCall) {
	g.reviewHistories(g.board.View.Load(), g.env.Now()) // Those that are queued go first.
	call.open, call.queued = len(call.questions), !g.changeReads.begin(call.role, g.env.Now())
	g.histories = append(g.histories, call)
	g.reviewHistories(g.board.View.Load(), g.env.Now())
}

// receiveHistory passes on to the frontier what no question of its own accounts for. That asks for the pieces which its store lacks, and holders answer only here.
func (g *Gateway) receiveHistory(m *commitlog.History) {
	isOwn := false
	for _, call := range g.histories {
		for i := range call.questions {
			isOwn = isOwn || call.questions[i].wasAskedAs(m.ID) || call.questions[i].coming.probeID == m.ID
			switch q := &call.questions[i]; {
			case q.answer != nil:
			case q.coming.holder != "" && q.coming.probeID == m.ID:
				q.coming, q.due = announcement{}, 0
			case !m.Missing && q.wasAskedAs(m.ID):
				q.answer = m
				call.open--
				if q.Only != keys.NotificationTable { // A node reads notifications once for all its clients.
					g.changeReads.charge(call.role, q.work(), g.env.Now())
				}
			case q.ID != m.ID:
			case m.Trimmed:
				q.gone++
				fallthrough
			default:
				q.ID, q.due = 0, 0
			}
		}
	}
	if !isOwn {
		g.env.Post(actor.Frontier, m)
	}
	g.reviewHistories(g.board.View.Load(), g.env.Now())
}

func (g *Gateway) expectHistory(from cluster.Process, m *commitlog.HistoryComing) {
	for _, call := range g.histories {
		for i := range call.questions {
			if q := &call.questions[i]; q.wasAskedAs(m.ID) {
				q.coming = announcement{from.Node, g.env.Rand().Uint64() | 1, g.env.Now() + historyTimeout}
			}
		}
	}
}

// awaitTrickle keeps waiting for the announced answers that may be what is arriving, or be queued behind it.
func (g *Gateway) awaitTrickle(m *transport.Trickling) {
	view, now := g.board.View.Load(), g.env.Now()
	until := now + historyTimeout
	for _, call := range g.histories {
		for i := range call.questions {
			q := &call.questions[i]
			if q.answer != nil || q.coming.holder == "" || !m.Carries(view.Peer(q.coming.holder)) {
				continue
			}
			q.due, call.deadline, call.delayed = max(q.due, until), max(call.deadline, until), true
			if now >= q.coming.nextProbe {
				q.coming.nextProbe = until
				g.env.Send(q.coming.holder, actor.CommitLog, &commitlog.AskHistory{Name: q.Name, ID: q.coming.probeID})
			}
		}
	}
}

// reviewHistories puts each question that is due to its next holder, and ends calls that are over.
func (g *Gateway) reviewHistories(view *cluster.View, now time.Duration) {
	g.histories = slices.DeleteFunc(g.histories, func(call *historyCall) bool {
		// A wait behind reads that are only stalled is no progress.
		call.delayed = call.delayed || call.queued && g.changeReads.paced(call.role, now)
		// One that began with no time left would blame the holder for its role's queue.
		if call.queued && now+historyTimeout <= call.deadline && g.changeReads.begin(call.role, now) {
			call.queued = false
		}
		for i := 0; i < len(call.questions) && !call.queued && !call.trimmed; i++ {
			if q := &call.questions[i]; q.answer == nil && now >= q.due {
				call.trimmed, call.away = g.askHolder(q, view, now)
			}
		}
		over := call.open == 0 || call.trimmed || now > call.deadline
		if over && !call.queued {
			g.changeReads.end(call.role, now)
		}
		if over {
			call.parker.Unpark()
		}
		return over
	})
}

// askHolder reports whether every holder within reach has trimmed what is asked for, and names one that is away.
func (g *Gateway) askHolder(q *question, view *cluster.View, now time.Duration) (trimmed bool, away cluster.NodeID) {
	if q.ID != 0 {
		q.ID, q.overdue = 0, append(q.overdue, q.ID)
	}
	epoch, known := view.Epoch.After(q.After)
	if !known || epoch.Number != q.Name.Epoch {
		return true, ""
	}
	holders := epoch.Holders[q.Name.Log] // They may have changed since the call began.
	for _, node := range view.Nearest(holders) {
		if !slices.Contains(q.tried, node) {
			q.ID, q.tried = g.env.Rand().Uint64()|1, append(q.tried, node)
			q.due = now + historyTimeout + 2*view.Peer(node).RTT
			ask := q.AskHistory
			g.env.Send(node, actor.CommitLog, &ask)
			return false, ""
		}
	}
	trimmed = q.gone == len(q.tried)
	for _, node := range holders {
		if view.MayReturn(node) {
			// It is waited for, unless it has been away for long.
			trimmed, away = trimmed && now >= view.Peer(node).Since+waitTimeout, node
		}
	}
	q.tried, q.gone, q.due = nil, 0, now+repeatEvery
	return trimmed, away
}
