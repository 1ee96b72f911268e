package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A transaction needs an intent at each adjudicator that owns some of its keys and does not decide it.
// The coordinator asks for it, the owner answers with a grant once nothing is in its way, and the coordinator
// ends it with a release. In between, the owner may send a wound to ask for it back.

// concerns reports whether another owner must hold a key, and learn of a write to it.
func (t *term) concerns(owner cluster.LogID, key keys.Key, written bool) bool {
	if key.Table() == keys.SchemaTable {
		return written // [R9]
	}
	return t.owners.Of(key) == owner
}

// maxUsualRTT keeps one very slow link from setting the pace.
const maxUsualRTT = 200 * time.Millisecond

// roundTrip returns the round trip to the farthest other owner.
func (t *term) roundTrip() (rtt time.Duration) {
	for _, peer := range t.peers {
		if peer != nil {
			rtt = max(rtt, t.board.View.Load().Peer(peer.Peer().Node).RTT)
		}
	}
	return min(rtt, maxUsualRTT)
}

// askOwners sends each other owner its share of the transaction's keys and spans.
func (t *term) askOwners(x *txn) {
	x.current, x.awaiting = true, 0
	if len(t.peers) == 1 {
		return
	}
	x.round++
	share := &t.share
	share.rank, share.round, share.rerunnable = x.rank, x.round, x.rerunnable
	share.keepsStart = x.start != 0
	// A schema change need only retain the version here to keep the next one back.
	share.pooled = x.rerunnable && (!x.retains || x.altersSchema())
	for id, peer := range t.peers {
		owner := cluster.LogID(id)
		if peer == nil {
			continue
		}
		share.items, share.spans = share.items[:0], share.spans[:0]
		for i := range x.items {
			if item := &x.items[i]; !item.unchecked && t.concerns(owner, item.key, item.exclusive) {
				share.items = append(share.items, x.items[i])
			}
		}
		for _, s := range x.spans {
			if !t.owners.Share(owner, s.Span).Empty() {
				share.spans = append(share.spans, s)
			}
		}
		switch i := slices.Index(x.asked, owner); {
		case len(share.items)+len(share.spans) > 0:
			write(peer, intentRecord, &intentRequest{share})
			x.awaiting++
			if i < 0 {
				x.asked = append(x.asked, owner)
			}
		case i >= 0:
			write(peer, releaseRecord, &release{id: x.id})
			x.asked = slices.Delete(x.asked, i, i+1)
		}
	}
	if cap(share.items) > smallTxn {
		share.items = nil
	}
}

// releaseOwners ends the transaction's intents, and gives each owner its share of the writes.
func (t *term) releaseOwners(x *txn, ts clock.Timestamp, writes []keys.Write) {
	for _, owner := range x.asked {
		m := &t.release
		m.id, m.timestamp, m.writes = x.id, ts, m.writes[:0]
		for _, w := range writes {
			if t.concerns(owner, w.Key, true) {
				m.writes = append(m.writes, w)
			}
		}
		write(t.peers[owner], releaseRecord, m)
	}
	x.asked = nil
}

func (t *term) fromPeer(peer cluster.LogID, kind record, c *wire.Codec) {
	switch kind {
	case intentRecord:
		m := intentRequest{&intent{rank: rank{coordinator: peer}}}
		m.Fields(c)
		if c.Err() == nil {
			t.takeIntent(m.intent)
		}
	case releaseRecord:
		t.release.Fields(c)
		if c.Err() == nil {
			t.takeRelease(peer, &t.release)
		}
	case grantRecord:
		var m grant
		m.Fields(c)
		if x := t.undecided[m.id]; c.Err() == nil && x != nil && x.round == m.round {
			t.takeGrant(x, &m)
		}
	case woundRecord:
		var m wound
		m.Fields(c)
		if x := t.undecided[m.id]; x != nil && x.round == m.round {
			t.wound(x)
		}
	default:
		t.receiveAboutCopy(peer, kind, c)
	}
}

func (t *term) takeIntent(c *intent) {
	for i := range c.items {
		c.items[i].hash, c.items[i].own = c.items[i].key.Hash(), true
	}
	for i := range c.spans {
		c.spans[i].own = t.owners.Share(t.log, c.spans[i].Span)
	}
	// The new intent gets the first try at the keys that the one it replaces gives up.
	t.schedule(c)
	t.dropIntent(c.coordinator, c.id)
	t.foreignIntents[rank{coordinator: c.coordinator, id: c.id}] = c
}

func (t *term) dropIntent(coordinator cluster.LogID, id uint64) {
	if old := t.foreignIntents[rank{coordinator: coordinator, id: id}]; old != nil {
		delete(t.foreignIntents, rank{coordinator: coordinator, id: id})
		t.withdraw(old)
		old.state = ended
	}
}

// tryGrant grants another coordinator's intent, and tells it what has changed, unless it must wait.
func (t *term) tryGrant(c *intent) {
	if obstacle, blocked := t.intents.obstacle(c); blocked {
		t.park(c, obstacle)
		return
	}
	t.intents.enter(c, granted, c.allLocks())
	m := grant{id: c.id, round: c.round, floor: t.last}
	for i := range c.items {
		item := &c.items[i]
		switch newest, verdict := t.history.CheckKey(item.key, item.hash, item.asOf, item.used); {
		case verdict == conflict.TooOld:
			m.tooOld = true
		case verdict == conflict.Conflict, c.rerunnable && newest.Key != nil:
			m.newer = append(m.newer, newest)
		}
	}
	for i := range c.spans {
		span := &c.spans[i]
		m.tooOld = m.tooOld || !t.history.CoversAll(span.own, span.Span.Table, span.asOf)
	}
	versions, complete := t.newerInSpans(c)
	m.newer = append(m.newer, versions...)
	m.changed = len(m.newer) > 0 || !complete
	if !complete || !c.rerunnable && len(c.spans) == 0 || len(m.newer) > maxNewerRows {
		m.newer = nil
	}
	write(t.peers[c.coordinator], grantRecord, &m)
}

// takeGrant brings the transaction up to date with what an owner has reported.
func (t *term) takeGrant(x *txn, m *grant) {
	x.floor, x.tooOld = max(x.floor, m.floor), x.tooOld || m.tooOld
	if m.changed && len(m.newer) == 0 {
		x.attempt = aborted
		x.stopReruns()
	}
	x.updateItems(m.newer)
	x.updateSpans(m.newer)
	if x.awaiting--; x.awaiting == 0 {
		t.schedule(&x.intent)
	}
}

func (t *term) takeRelease(coordinator cluster.LogID, m *release) {
	// Whoever writes a key that this transaction read or wrote is now stamped above it [R2].
	t.last = max(t.last, m.timestamp)
	for _, w := range m.writes {
		t.history.Add(w, m.timestamp)
	}
	t.dropIntent(coordinator, m.id)
	if cap(m.writes) > smallTxn {
		m.writes = nil
	}
}
