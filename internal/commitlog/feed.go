package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
	"tidewater/internal/wire"
)

const (
	// FeedWindow is how many bytes a subscriber may have been sent and not have consumed.
	FeedWindow = 8 << 20
	// feedStep bounds the log that is read for a subscriber at a time, so that one who is catching
	// up does not keep commits waiting.
	feedStep         = 256 << 10
	subscriptionLife = 10 * time.Second
	historyBytes     = 2 << 20
)

type subscription struct {
	Subscribe
	subscriber cluster.Process
	// Subscribe.After moves on as commits are sent.
	sent, consumed int64
	expires        time.Duration
}

type decodedEntry struct {
	index   uint64
	commits []Commit
	// tables are those that the commits wrote.
	tables []keys.Table
}

func (e *decodedEntry) decode(index uint64, entry Entry) (err error) {
	e.index, e.tables = index, e.tables[:0]
	if e.commits, err = DecodeCommits(e.commits[:0], entry.Commits()); err != nil {
		*e = decodedEntry{}
	}
	for i := range e.commits {
		for _, w := range e.commits[i].Writes {
			e.tables = include(e.tables, w.Key.Table())
		}
	}
	return err
}

func include(tables []keys.Table, table keys.Table) []keys.Table {
	if slices.Contains(tables, table) {
		return tables
	}
	return append(tables, table)
}

// each visits the commits in (after, through] in order, as far as one read of the log goes or until
// visit returns false. It returns how far it got, which is after if the entries are not here, and the
// tables that those entries wrote.
func (r *replica) each(after, through clock.Timestamp, visit func(*Commit) bool) (reached clock.Timestamp, tables []keys.Table) {
	if after < r.files.after {
		return after, nil
	}
	first, reached := r.files.indexAfter(after), after
	for i, entry := range r.files.read(first, r.files.indexAfter(through-1)+1, feedStep) {
		index := first + uint64(i)
		slot := &r.decoded[index%uint64(len(r.decoded))]
		if slot.index != index && slot.decode(index, entry) != nil {
			break
		}
		for _, table := range slot.tables {
			tables = include(tables, table)
		}
		for j := range slot.commits {
			if c := &slot.commits[j]; after < c.Timestamp && c.Timestamp <= through && !visit(c) {
				return c.Timestamp, tables
			}
		}
		reached = min(r.files.closedBefore(index+1), through)
		if len(entry) > feedStep {
			*slot = decodedEntry{}
		}
	}
	return reached, tables
}

// feed sends the subscriber its next commits. It reports whether the subscription goes on, and
// whether there is more to send at once.
func (l *Logs) feed(s *subscription) (alive, more bool) {
	r := l.replica(s.Name)
	cut, known := l.epoch.CutOf(s.Name.Epoch)
	if s.After >= cut && known {
		return false, false
	}
	m := &Feed{ID: s.ID, After: s.After, Through: s.After}
	if r != nil && known {
		readable := r.readable(cut)
		if s.sent-s.consumed >= FeedWindow || readable <= s.After && r.raft != nil && s.After >= r.files.after {
			return true, false
		}
		if readable > s.After {
			r.fill(m, s, readable)
			more = m.Through < readable
		}
		m.Gone = readable > s.After || s.After < r.files.after
	}
	m.Missing = m.Through == s.After
	m.Gone = m.Missing && (m.Gone || cut != cluster.Never)
	s.After, s.sent = m.Through, s.sent+int64(len(m.Commits))
	l.env.Send(s.subscriber.Node, actor.Frontier, m)
	return !m.Missing, more && !m.Missing
}

// fill puts in m the subscriber's share of the commits after m.After.
func (r *replica) fill(m *Feed, s *subscription, through clock.Timestamp) {
	out := wire.Encoder(r.scratch[:0])
	var writes []keys.Write
	m.Through, m.Tables = r.each(m.After, through, func(c *Commit) bool {
		writes = writes[:0]
		for _, w := range c.Writes {
			if s.Buckets.Has(w.Key.Bucket()) || w.Key.Table() == keys.DroppedTable {
				writes = append(writes, w)
			}
		}
		own := c.Origin == s.subscriber.Boot
		if !own && len(writes) == 0 {
			return true
		}
		share := Commit{Timestamp: c.Timestamp, Start: c.Timestamp}
		if own {
			share = *c
		}
		share.Writes = writes
		share.Fields(&out)
		return true
	})
	if m.Commits = out.Buffer(); cap(m.Commits) <= 4*feedStep {
		r.scratch, m.Commits = m.Commits, slices.Clone(m.Commits)
	}
}

// history answers a question of the change feed.
func (l *Logs) history(m *AskHistory) *History {
	reply := &History{ID: m.ID, Through: m.After}
	r := l.replica(m.Name)
	if r == nil || m.After < r.files.after {
		_, known := l.epoch.CutOf(m.Name.Epoch)
		reply.Missing, reply.Trimmed = true, r != nil || !known || m.Name.Epoch < l.epoch.Number
		return reply
	}
	var out wire.Codec
	count, through := 0, min(m.Through, r.files.closed())
	for step := 0; step < historyBytes/feedStep && reply.Through < through && count < m.Limit; step++ {
		reply.Through, _ = r.each(reply.Through, through, func(c *Commit) bool {
			if slices.ContainsFunc(c.Writes, func(w keys.Write) bool { return w.Key.Table() >= keys.FirstUserTable }) {
				shown := Commit{Timestamp: c.Timestamp, Start: c.Start, Writes: c.Writes}
				shown.Fields(&out)
				count++
			}
			return count < m.Limit
		})
	}
	reply.Commits, reply.Missing = out.Buffer(), reply.Through == m.After
	reply.Trimmed = reply.Missing && r.raft == nil && m.Name.Epoch < l.epoch.Number
	return reply
}
