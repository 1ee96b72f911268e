package commitlog

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
)

const (
	// FeedWindow is how many bytes a subscriber may have been sent and not have consumed.
	FeedWindow = 8 << 20
	// feedStep bounds the log that is read for a subscriber at a time, so that one who is catching
	// up does not keep commits waiting.
	feedStep = 256 << 10
	// A raw feed of rawFeedStep is, with its headers, a frame that its reader's reactor takes in passing.
	rawFeedStep = feedStep - 4<<10
	// A subscription ends after subscriptionLife without a Consumed.
	subscriptionLife = 10 * time.Second
	// historyBytes bounds the log that is read for one AskHistory.
	historyBytes = 2 << 20
	// An answer of up to smallHistory comes unannounced, since a second copy of it would do no harm.
	smallHistory = 16 << 10
	// writeWork stands for what it takes to decode a write, whatever its length.
	writeWork = 64
	// historyWork ends an answer after one large commit.
	historyWork = 4 * historyBytes
)

type subscription struct {
	Subscribe
	subscriber cluster.Process
	// sent and consumed count bytes. Subscribe.After moves on as commits are sent.
	sent, consumed int64
	expires        time.Duration
	// backlog says that the subscriber is at another site, and has yet to catch up. Its feeds give way to commits meanwhile:
	// on a narrow link a window of them would keep the entries that a fail-over needs waiting for many seconds.
	backlog bool

	// next is a feed that was filled together with another subscriber's, and out gathers its commits.
	next *Feed
	out  wire.Codec
	// last is the size of the last feed, by which the next is guessed.
	last int
	// wanted are the places of its writes in the commit that is being fed.
	wanted []int32
}

func (s *subscription) hasRoom() bool { return s.sent-s.consumed < FeedWindow }

func (l *Logs) subscribe(from cluster.Process, m *Subscribe) {
	l.subscriptions = slices.DeleteFunc(l.subscriptions, func(s *subscription) bool {
		return s.subscriber.Node == from.Node && s.Name == m.Name
	})
	far := l.epoch.SiteOf(from.Node) != l.epoch.SiteOf(l.board.Self.Node) && l.board.Format() >= wire.Format12
	l.subscriptions = append(l.subscriptions, &subscription{Subscribe: *m, subscriber: from, expires: l.env.Now() + subscriptionLife, backlog: far})
}

// awaitsBacklog reports whether the next feed must wait, since it would overtake those of the backlog. A log that has ended is not worth that.
func (s *subscription) awaitsBacklog(r *replica, readable, cut clock.Timestamp) bool {
	if !s.backlog || s.sent > 0 && cut != cluster.Never || r.hasMoreThan(feedStep, s.After, readable) {
		return false
	}
	s.backlog = s.consumed < s.sent
	return s.backlog
}

// hasMoreThan reports whether the entries between two timestamps exceed so many bytes, or have a gap.
func (r *replica) hasMoreThan(bytes int64, after, through clock.Timestamp) bool {
	run := r.runAfter(after)
	return run != nil && (run != r.head() || run.exceeds(run.indexAfter(after), run.indexAfter(through), bytes))
}

func (l *Logs) renew(m *Consumed) {
	for _, s := range l.subscriptions {
		if s.ID == m.ID && m.Bytes == Unsubscribe {
			s.expires = 0
		} else if s.ID == m.ID {
			s.consumed, s.expires = max(s.consumed, m.Bytes), l.env.Now()+subscriptionLife
		}
	}
}

// each visits the commits in (after, through] in order, as far as one read of the log goes or until
// visit returns false. It returns how far it got, which is after if the entries are not here, and its work as
// History counts it. A commit lasts only for its visit.
func (r *replica) each(after, through clock.Timestamp, visit func(*Commit) bool) (reached clock.Timestamp, work int) {
	run := r.runAfter(after)
	if run == nil {
		return after, 0
	}
	first, reached := run.indexAfter(after), after
	var in Reader
	for i, entry := range run.read(first, run.indexAfter(through-1)+1, feedStep) {
		work += len(entry.Commits())
		for in.Reset(entry.Commits()); in.Next(); {
			c := &in.Commit
			if work += writeWork * len(c.Writes); after < c.Timestamp && c.Timestamp <= through {
				reached = c.Timestamp
				if !visit(c) {
					return reached, work
				}
			}
		}
		if in.Err() != nil {
			return reached, work
		}
		reached = min(run.closedBefore(first+uint64(i)+1), through)
	}
	return reached, work
}

// readable returns the timestamp up to which the log may be fed, given its epoch's cut.
func (r *replica) readable(cut clock.Timestamp) clock.Timestamp {
	if cut == cluster.Never {
		cut = r.durable
	}
	return min(cut, r.synced())
}

// feedAll sends each subscriber its next commits, and reports whether there is more to send at once.
func (l *Logs) feedAll(now time.Duration) (more bool) {
	all := slices.DeleteFunc(l.subscriptions, func(s *subscription) bool { return now > s.expires })
	l.subscriptions = all[:0]
	for i, s := range all {
		alive, behind := l.feed(s, all[i:])
		more = more || behind
		if alive {
			l.subscriptions = append(l.subscriptions, s)
		}
	}
	clear(all[len(l.subscriptions):])
	return more
}

// feed serves s, the first of the unserved subscriptions. It reports whether that one goes on,
// and whether there is more to send at once.
func (l *Logs) feed(s *subscription, unserved []*subscription) (alive, more bool) {
	r := l.replica(s.Name)
	cut, known := l.epoch.CutOf(s.Name.Epoch)
	if s.After >= cut && known {
		return false, false
	}
	m := &Feed{ID: s.ID, After: s.After, Through: s.After}
	if r != nil && known {
		readable, skipped := r.readable(cut), r.runAfter(s.After) == nil
		if !s.hasRoom() || readable <= s.After && r.voter != nil && !skipped {
			return true, false
		}
		if readable > s.After {
			if s.awaitsBacklog(r, readable, cut) {
				return true, false
			}
			if s.next == nil && l.takesRaw(s) {
				s.next = r.rawFeed(s, readable)
			}
			if s.next == nil {
				r.fill(s.abreast(unserved), readable)
			}
			m, s.next = s.next, nil
			more = m.Through < readable
		}
		m.Gone = readable > s.After || skipped
	}
	m.Missing = m.Through == s.After
	m.Gone = m.Missing && (m.Gone || cut != cluster.Never) && (r == nil || !r.mayMend())
	s.After, s.sent = m.Through, s.sent+int64(len(m.Commits))
	m.backlog = s.backlog && s.sent > 0
	l.env.Send(s.subscriber.Node, actor.Frontier, m)
	return !m.Missing, more && !m.Missing
}

// takesRaw reports whether it is less work for a subscriber to pass over the others' writes than for this node to leave them out.
func (l *Logs) takesRaw(s *subscription) bool {
	if s.subscriber.Node == l.board.Self.Node {
		return true
	}
	return 2*s.Buckets.Len() >= keys.Buckets && l.epoch.SiteOf(s.subscriber.Node) == l.epoch.SiteOf(l.board.Self.Node)
}

// rawFeed returns the next entries as they are, or nil if the feed would have to begin or end inside of one.
func (r *replica) rawFeed(s *subscription, through clock.Timestamp) *Feed {
	run := r.runAfter(s.After)
	if run == nil {
		return nil
	}
	first := run.indexAfter(s.After)
	if run.closedBefore(first) != s.After {
		return nil
	}
	entries := run.read(first, run.indexAfter(through), rawFeedStep)
	if len(entries) == 0 {
		return nil
	}
	m := &Feed{ID: s.ID, After: s.After, Through: run.closedBefore(first + uint64(len(entries))), Commits: entries[0].Commits(), Raw: true}
	if len(entries) > 1 {
		parts := make([][]byte, len(entries))
		for i, entry := range entries {
			parts[i] = entry.Commits()
		}
		m.Commits = bytes.Join(parts, nil)
	}
	return m
}

// abreast returns those that wait for the same commits as s. All of a site's nodes mostly do.
func (s *subscription) abreast(all []*subscription) []*subscription {
	return slices.DeleteFunc(slices.Clone(all), func(other *subscription) bool {
		return other.Name != s.Name || other.After != s.After || !other.hasRoom()
	})
}

// fill makes the next feed of subscriptions that are abreast, in one pass over the log.
func (r *replica) fill(group []*subscription, through clock.Timestamp) {
	for _, s := range group {
		s.out = wire.Encoder(make([]byte, 0, min(s.last+s.last/4, feedStep)))
	}
	var tables TableList
	audience := audience{group: group}
	through, _ = r.each(group[0].After, through, func(c *Commit) bool {
		tables.Note(c.Writes)
		audience.add(c)
		return true
	})
	for _, s := range group {
		s.next = &Feed{ID: s.ID, After: s.After, Through: through, Commits: s.out.Buffer(), Tables: tables.List}
		s.last, s.out = len(s.next.Commits), wire.Codec{}
		if cap(s.wanted) > keys.Buckets {
			s.wanted = nil
		}
	}
}

// TableList collects what Feed.Tables says of some commits, of which one may have written a million tables.
type TableList struct {
	List   []TableWrites
	places map[keys.Table]int
}

// Note adds the writes of a commit.
func (l *TableList) Note(writes []keys.Write) {
	for i := range writes {
		w := &writes[i]
		if t := l.entry(w.Key.Table()); w.Op != keys.Insert {
			t.Changed = t.Changed.Union(w.Changed)
		}
	}
}

func (l *TableList) entry(table keys.Table) *TableWrites {
	const searched = 12 // Most feeds have no more tables, and never need the map.
	for i := range l.List[:min(len(l.List), searched)] {
		if l.List[i].Table == table {
			return &l.List[i]
		}
	}
	if i, known := l.places[table]; known {
		return &l.List[i]
	}
	if len(l.List) == searched {
		l.places = map[keys.Table]int{}
	}
	if l.places != nil {
		l.places[table] = len(l.List)
	}
	l.List = append(l.List, TableWrites{table, keys.NoColumns})
	return &l.List[len(l.List)-1]
}

// audience finds the subscribers that have a share of a commit, in a time that hardly grows with those that have none.
type audience struct {
	group []*subscription
	// holders has a run for each bucket that has been met, which runs gives.
	holders []*subscription
	runs    [keys.Buckets]struct{ from, to int32 }
	met     keys.Set
}

func (a *audience) of(key keys.Key) []*subscription {
	if key.Table() == keys.DroppedTable || key.Table() == keys.EndingTable {
		return a.group
	}
	bucket := key.Bucket()
	run := &a.runs[bucket]
	if !a.met.Has(bucket) {
		a.met.Add(bucket)
		run.from = int32(len(a.holders))
		for _, s := range a.group {
			if s.Buckets.Has(bucket) {
				a.holders = append(a.holders, s)
			}
		}
		run.to = int32(len(a.holders))
	}
	return a.holders[run.from:run.to]
}

func (a *audience) add(c *Commit) {
	for i := range c.Writes {
		for _, s := range a.of(c.Writes[i].Key) {
			s.wanted = append(s.wanted, int32(i))
		}
	}
	for _, s := range a.group {
		if len(s.wanted) > 0 || c.Origin == s.subscriber.Boot {
			s.add(c)
		}
	}
}

// add encodes the subscriber's share of a commit.
func (s *subscription) add(c *Commit) {
	if c.Origin == s.subscriber.Boot {
		c.encodeHeader(&s.out)
	} else {
		(&Commit{Format: c.Format, Timestamp: c.Timestamp, Start: c.Timestamp}).encodeHeader(&s.out)
	}
	count, size := len(s.wanted), 0
	for _, i := range s.wanted {
		size += c.Writes[i].EncodedSize()
	}
	wire.Int(&s.out, &count)
	s.out.Grow(size)
	for _, i := range s.wanted {
		c.Writes[i].Fields(&s.out)
	}
	s.wanted = s.wanted[:0]
}

// shows returns what the answer is to have of a commit's writes.
func (m *AskHistory) shows(writes []keys.Write) (shown []keys.Write) {
	link := staged.LinkIn(writes)
	switch role := staged.RoleOf(writes); {
	case role == staged.Stages && m.Only == keys.PieceTable && slices.Contains(m.Stages, staged.IDOf(writes[0].Key)):
		return writes
	case role == staged.Stages, role == staged.Abandons:
		return nil
	case m.Only == AllTables, m.Only == 0 && link != nil && len(link.Tables) > 0:
		return writes
	}
	for _, w := range writes {
		if table := w.Key.Table(); m.Only == 0 && table.InChangeFeed() {
			return writes
		} else if table == m.Only {
			shown = append(shown, w)
		}
	}
	if link != nil && link.Writes(m.Only, m.Only) {
		shown = append(shown, writes[len(writes)-1])
	}
	return shown
}

func (l *Logs) answerHistory(to cluster.Process, m *AskHistory) {
	reply := l.history(m)
	if len(reply.Commits) > smallHistory {
		l.env.Send(to.Node, actor.Gateway, &HistoryComing{m.ID})
	}
	l.env.Send(to.Node, actor.Gateway, reply)
}

// history answers a question of the change feed.
func (l *Logs) history(m *AskHistory) *History {
	reply := &History{ID: m.ID, Through: m.After}
	r := l.replica(m.Name)
	if r == nil || r.runAfter(m.After) == nil {
		_, known := l.epoch.CutOf(m.Name.Epoch)
		reply.Missing, reply.Trimmed = true, r != nil || !known || m.Name.Epoch < l.epoch.Number
		return reply
	}
	var out wire.Codec
	count, through := 0, min(m.Through, r.synced())
	for step := 0; step < historyBytes/feedStep && reply.Work < historyWork && reply.Through < through && count < m.Limit; step++ {
		reached, work := r.each(reply.Through, through, func(c *Commit) bool {
			if writes := m.shows(c.Writes); len(writes) > 0 {
				shown := Commit{Format: c.Format, Timestamp: c.Timestamp, Start: c.Start, Writes: writes, StagedWrites: c.StagedWrites}
				shown.Fields(&out)
				count++
			}
			return count < m.Limit
		})
		reply.Through, reply.Work = reached, reply.Work+work
	}
	reply.Commits, reply.Missing = out.Buffer(), reply.Through == m.After
	reply.Trimmed = reply.Missing && m.Name.Epoch < l.epoch.Number
	return reply
}
