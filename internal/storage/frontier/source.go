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
	"tidewater/internal/transport"
)

const (
	// A holder that has sent nothing for this long, plus two round trips, is left for another.
	// The time doubles up to maxTimeouts times, since its feed may be queued behind much else.
	silence     = time.Second
	maxTimeouts = 3
	// maxSubscriptions bounds those that are remembered, of those from which a feed may yet come.
	maxSubscriptions = 16
	// returnAfter is how long a stand-in is used before the nearest holder gets another chance.
	returnAfter = 5 * time.Second
	retryPause  = 100 * time.Millisecond
	keepAlive   = time.Second
	// A holder that is away is waited for, and for longer if a rebuild would leave rows in one site. A store
	// that has not been superseded waits for ever.
	awaitHolder, awaitLastHolder = 3 * time.Second, 20 * time.Second
)

// source is this node's subscription to one log. It takes the nearest holder that delivers.
type source struct {
	name    commitlog.Name
	holders []cluster.NodeID
	// laneEnds are those of them that hear from another site directly.
	laneEnds []cluster.NodeID

	// closed is the timestamp up to which the log has arrived. Invariant: it never falls, and is
	// never below the frontier.
	closed clock.Timestamp
	// pending are the feeds whose commits are not all applied, oldest first.
	pending []pendingFeed
	// links are the timestamps of those of their commits that link a stage.
	links []clock.Timestamp
	// reader has the first commit that is not applied, which is of the first pending feed. surveyor is for each feed as it comes.
	reader, surveyor commitlog.Reader

	// id is the subscription's, or 0 if there is none.
	id     uint64
	holder cluster.NodeID
	// ids are those of the last subscriptions. All were for the same buckets.
	ids []uint64
	// tried are the holders that have failed since the last that delivered, and missing those of
	// them that said that the entries are gone.
	tried, missing []cluster.NodeID
	// lackingSince is since when every holder within reach has said so, or 0.
	lackingSince time.Duration
	// stranded says that the store waits for a holder that is long away, since it may not discard its rows.
	stranded bool
	timeouts int

	// advanced is when closed last rose, and pace the usual time between that. raced is when it last got a rival.
	advanced, pace, raced time.Duration
	rival                 rival

	// trickled is when part of a large message last came from another site, while the holder was at one too.
	trickled time.Duration

	subscribed, heard, told time.Duration
	consumed, reported      int64
}

type pendingFeed struct {
	id   uint64
	size int64
	// commits are encoded, and known to be well formed.
	commits []byte
}

// receive takes a feed of the current subscription or a former one. On a narrow link a subscription is
// often given up while its feeds are on their way, and the next one's then queue behind them.
func (f *Follower) receive(s *source, from cluster.NodeID, m *commitlog.Feed) {
	if m.ID == s.rival.id && m.After <= s.closed && m.Through > s.closed {
		f.promoteRival(s, f.env.Now())
	}
	current := m.ID == s.id
	if m.Missing {
		s.ids = slices.DeleteFunc(s.ids, func(id uint64) bool { return id == m.ID })
		if current {
			s.tried, s.id = append(s.tried, s.holder), 0
			if m.Gone {
				s.missing = append(s.missing, s.holder)
			}
		}
		return
	}
	found, err := s.survey(m)
	if err != nil || m.After > s.closed || m.Through < m.After {
		if current {
			f.unsubscribe(s) // A feed was lost. Ask again from where we are.
		}
		return
	}
	if from == s.holder || m.Through > s.closed {
		s.heard = f.env.Now()
	}
	for _, t := range found.tables {
		f.written.Note(t.Table, t.Changed, m.Through)
	}
	if s.links = append(s.links, found.links...); len(found.fresh) > 0 {
		if s.pending = append(s.pending, pendingFeed{m.ID, int64(len(m.Commits)), found.fresh}); len(s.pending) == 1 {
			s.beginFeed()
		}
	} else if current {
		s.consumed += int64(len(m.Commits))
	}
	if m.Through > s.closed {
		s.closed, s.missing, s.lackingSince, s.stranded = m.Through, nil, 0, false
		f.notePace(s, f.env.Now())
	}
	if current {
		s.tried, s.timeouts = nil, 0
	}
}

// findings are what must be known of a feed before any of it is applied.
type findings struct {
	// tables are those that it has written or dropped.
	tables []commitlog.TableWrites
	// fresh are its commits that had not arrived yet, and links the timestamps of those of them that link a stage.
	fresh []byte
	links []clock.Timestamp
}

func (s *source) survey(m *commitlog.Feed) (findings, error) {
	found := findings{fresh: m.Commits}
	var tables commitlog.TableList
	in := &s.surveyor
	defer in.Reset(nil)
	for in.Reset(m.Commits); in.Next(); {
		c := &in.Commit
		tables.Note(c.Writes)
		if c.Timestamp <= s.closed {
			found.fresh = in.Rest()
		} else if link := staged.LinkIn(c.Writes); link != nil {
			found.links = append(found.links, c.Timestamp)
			for _, table := range link.Tables {
				found.tables = append(found.tables, commitlog.TableWrites{Table: table.ID, Changed: table.Changed})
			}
		}
		for i := range c.Writes {
			// The stores discard its rows, so a later read finds none, and that must not be taken for what an earlier snapshot has.
			if table, dropped := c.Writes[i].Key.DroppedTable(); dropped {
				found.tables = append(found.tables, commitlog.TableWrites{Table: table, Changed: keys.Whole})
			}
		}
	}
	found.tables = slices.Concat(found.tables, tables.List, m.Tables)
	return found, in.Err()
}

// next returns the first commit that has not been applied, or nil. It lasts until pop.
func (s *source) next() *commitlog.Commit {
	if len(s.pending) == 0 {
		return nil
	}
	return &s.reader.Commit
}

func (s *source) pop() {
	if s.reader.Next() {
		return
	}
	if feed := &s.pending[0]; feed.id == s.id {
		s.consumed += feed.size
	}
	s.pending[0], s.pending = pendingFeed{}, s.pending[1:]
	s.beginFeed()
}

// beginFeed turns to the first pending feed, if there is any.
func (s *source) beginFeed() {
	if len(s.pending) == 0 {
		s.reader.Reset(nil)
		return
	}
	s.reader.Reset(s.pending[0].commits)
	s.reader.Next()
}

func (f *Follower) unsubscribe(s *source) {
	f.dropRival(s)
	if s.id != 0 {
		f.cancel(s.holder, s.id)
		s.id = 0
	}
}

func (f *Follower) cancel(holder cluster.NodeID, id uint64) {
	f.env.Send(holder, actor.CommitLog, &commitlog.Consumed{ID: id, Bytes: commitlog.Unsubscribe})
}

// tend keeps the source subscribed to a holder that delivers.
func (f *Follower) tend(s *source, view *cluster.View, now time.Duration) {
	if s.closed >= f.following.Cut {
		return
	}
	if s.id != 0 {
		holder := view.Peer(s.holder)
		if s.closed > f.store.Frontier() && len(s.pending) > 0 {
			s.heard = now // Its window may be full, and we are not waiting for it.
		}
		switch {
		case s.holderFails(view, now):
			s.tried, s.timeouts = append(s.tried, s.holder), min(s.timeouts+1, maxTimeouts)
			f.unsubscribe(s)
		case now > s.subscribed+returnAfter && f.outdone(s, view):
			f.tryNearerHolder(s, view, now)
		case holder.Status.SlowDisk && hasWellHolder(s, view):
			f.unsubscribe(s)
		case s.consumed > s.reported+commitlog.FeedWindow/8 || now > s.told+keepAlive, s.hasRunDry(now):
			s.reported, s.told = s.consumed, now
			f.env.Send(s.holder, actor.CommitLog, &commitlog.Consumed{ID: s.id, Bytes: s.consumed})
		}
	}
	// A new subscription has a new window, so it waits until the old one's commits have been used.
	if s.id == 0 && (len(s.pending) == 0 || s.closed == f.store.Frontier()) {
		f.subscribe(s, view, now)
	}
}

// hasRunDry reports whether feeds have stopped, and their holder has yet to hear that all are used. One that has sent a backlog waits for that.
func (s *source) hasRunDry(now time.Duration) bool {
	return s.consumed > s.reported && len(s.pending) == 0 && now > s.heard+retryPause
}

func (s *source) noteTrickle(m *transport.Trickling, view *cluster.View, now time.Duration) {
	holder, site := view.Peer(s.holder), view.Self().Site
	if holder.Site != site && (m.Carries(holder) || view.Peer(m.Node).Site != site) {
		s.heard, s.trickled = now, now
	} else if m.Carries(holder) {
		s.heard = now
	}
}

// trickles reports whether a large message is on its way from another site. It may be the feed of this subscription or of
// a former one, and on a narrow link each new subscription would add a copy of that, and slow the first.
func (s *source) trickles(now time.Duration) bool { return s.trickled != 0 && now < s.trickled+silence }

// holderFails reports whether the holder should be left for another.
func (s *source) holderFails(view *cluster.View, now time.Duration) bool {
	switch holder := view.Peer(s.holder); {
	case s.trickles(now) && holder.Site != view.Self().Site:
		return !holder.Alive && now > holder.Since+awaitHolder // Its pings may be lost on the same full link.
	case !holder.Alive:
		return true
	case holder.Quiet:
		return now > s.heard+silence/4
	default:
		return now > s.heard+silence<<s.timeouts+2*holder.RTT
	}
}

// tryNearerHolder gives the holders that a stand-in has replaced another chance.
func (f *Follower) tryNearerHolder(s *source, view *cluster.View, now time.Duration) {
	behind := f.board.Clock.Now().Sub(s.closed) > closeBehind
	if behind && now < s.heard+silence {
		// A whole window may be on its way, and would be sent again if this site still lacks the entries.
		if mates := s.mates(view); len(mates) > 0 {
			f.startRival(s, mates[f.env.Rand().IntN(len(mates))])
		}
		return
	}
	// Those that were silent get their chance even if the stand-in has been so too. It would otherwise
	// be asked again and again, each time before its timeout.
	s.tried = slices.DeleteFunc(s.tried, func(node cluster.NodeID) bool { return !slices.Contains(s.missing, node) })
	f.unsubscribe(s)
}

// outdone reports whether a holder much nearer than the present one is alive.
func (f *Follower) outdone(s *source, view *cluster.View) bool {
	nearest := view.Nearest(s.holders)
	s.subscribed = f.env.Now()
	return len(nearest) > 0 && view.Peer(s.holder).Site != view.Self().Site && view.Peer(nearest[0]).RTT < view.Peer(s.holder).RTT/2
}

// hasWellHolder reports whether a holder with a good disk is left to try. A voter feeds only what it has
// synced, so a slow one would add its delay to every commit of its site.
func hasWellHolder(s *source, view *cluster.View) bool {
	return slices.ContainsFunc(s.holders, func(node cluster.NodeID) bool {
		peer := view.Peer(node)
		return peer.Alive && !peer.Quiet && !peer.Status.SlowDisk && !slices.Contains(s.tried, node)
	})
}

func (f *Follower) subscribe(s *source, view *cluster.View, now time.Duration) {
	alive := s.ranked(view)
	i := slices.IndexFunc(alive, func(node cluster.NodeID) bool { return !slices.Contains(s.tried, node) })
	if i < 0 {
		// A holder that has only just been lost, or not yet been heard since we started, may have it.
		awaited := slices.ContainsFunc(s.holders, func(node cluster.NodeID) bool {
			peer := view.Peer(node)
			away := now - max(peer.Since, view.Self().Since)
			return !peer.Alive && (away < awaitHolder || away < awaitLastHolder && !redundant(view))
		})
		s.stranded = len(s.missing) >= len(alive) && !awaited && slices.ContainsFunc(s.holders, view.MayReturn) && !superseded(view)
		if len(s.missing) < len(alive) || awaited || s.stranded {
			s.lackingSince = 0
		} else if s.lackingSince == 0 {
			s.lackingSince = now
		}
		if now > s.subscribed+retryPause {
			s.tried, s.missing = nil, nil
		}
		return
	}
	if spare := s.spareHolder(view, alive); spare >= 0 && f.replay.replaying {
		i = spare
	}
	f.dropRival(s)
	s.adopt(f.open(s, alive[i]), alive[i], now)
}

// open asks a holder for what follows the source's closed timestamp, and returns the subscription's id.
func (f *Follower) open(s *source, holder cluster.NodeID) uint64 {
	id := f.env.Rand().Uint64() | 1
	s.ids = append(s.ids[max(len(s.ids)+1-maxSubscriptions, 0):], id)
	f.env.Send(holder, actor.CommitLog, &commitlog.Subscribe{Name: s.name, ID: id, After: s.closed, Buckets: f.store.Held(), Knows: f.latest.Revision})
	return id
}

func (s *source) adopt(id uint64, holder cluster.NodeID, now time.Duration) {
	s.id, s.holder = id, holder
	s.subscribed, s.heard, s.told, s.consumed, s.reported = now, now, now, 0, 0
}
