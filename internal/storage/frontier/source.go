package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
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
	// prompt are those of them whose feeds come soonest.
	prompt []cluster.NodeID

	// closed is the timestamp up to which the log has arrived. Invariant: it never falls, and is
	// never below the frontier.
	closed clock.Timestamp
	// pending are its commits above the frontier, and feeds those that brought them, oldest first.
	pending pending
	feeds   []pendingFeed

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
	// last is the timestamp of its last commit.
	last clock.Timestamp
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
	var tables []commitlog.TableWrites
	var err error
	before, follows := len(s.pending.all()), m.After <= s.closed && m.After <= m.Through
	if follows {
		tables, err = s.pending.add(m.Commits, s.closed, f.board.Self.Boot)
	}
	if !follows || err != nil {
		if current {
			f.unsubscribe(s) // A feed was lost. Ask again from where we are.
		}
		return
	}
	if from == s.holder || m.Through > s.closed {
		s.heard = f.env.Now()
	}
	for _, t := range append(tables, m.Tables...) {
		f.written.Note(t.Table, t.Changed, m.Through)
	}
	if all := s.pending.all(); len(all) > before {
		s.feeds = append(s.feeds, pendingFeed{m.ID, int64(len(m.Commits)), all[len(all)-1].at})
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

// noteApplied follows an advance of the frontier.
func (s *source) noteApplied(frontier clock.Timestamp) {
	used := 0
	for ; used < len(s.feeds) && s.feeds[used].last <= frontier; used++ {
		if feed := &s.feeds[used]; feed.id == s.id {
			s.consumed += feed.size
		}
	}
	s.feeds = slices.Delete(s.feeds, 0, used)
	s.pending.release()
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
		if s.closed > f.store.Frontier() && !s.pending.empty() {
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
	if s.id == 0 && (s.pending.empty() || s.closed == f.store.Frontier()) {
		f.subscribe(s, view, now)
	}
}

// hasRunDry reports whether feeds have stopped, and their holder has yet to hear that all are used. One that has sent a backlog waits for that.
func (s *source) hasRunDry(now time.Duration) bool {
	return s.consumed > s.reported && s.pending.empty() && now > s.heard+retryPause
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
