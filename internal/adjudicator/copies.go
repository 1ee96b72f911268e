package adjudicator

import (
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// Where there are several adjudicators, home copies each reservation that it grants to the others, and answers its
// client once all have it in force. Every coordinator then keeps its own commits from spoiling one, so intents play no
// part in it. Copies arrive everywhere in the order granted, and so cannot wait for each other in a cycle.

// decidedElsewhere reports whether gateways may send a write of what is locked to another adjudicator than home.
func (t *term) decidedElsewhere(l lock.Lock) bool {
	table := l.Table()
	return table != keys.SchemaTable && table != keys.CatalogTable && !t.owners.Gathered(table)
}

// leavesToHome reports whether a rerun has come to write or lock a gathered table, whose reservations only home knows.
func (t *term) leavesToHome(writes []keys.Write, locked []lock.Lock) bool {
	return !t.isHome() && (slices.ContainsFunc(writes, func(w keys.Write) bool { return t.owners.Gathered(w.Key.Table()) }) ||
		slices.ContainsFunc(locked, func(l lock.Lock) bool { return t.owners.Gathered(l.Table()) }))
}

func (t *term) sendCopies(r *lockRequest) {
	t.lastCopy++
	r.number, r.awaiting, t.copied[t.lastCopy] = t.lastCopy, len(t.peers)-1, r
	t.broadcast(copyRecord, &copyRequest{r.number, r.Client, r.kind == WaitInLine && !r.announced, r.Explicit, r.Lease, r.snapshot, r.Locks})
}

// copyAgain follows a narrowing of a lock. The new copies come before the end of the old, so that no commit gets in between.
func (t *term) copyAgain(r *lockRequest) {
	if old := r.number; t.copied[old] != nil {
		delete(t.copied, old)
		t.sendCopies(r)
		t.broadcast(endCopyRecord, &copyNote{number: old})
	}
}

func (t *term) endCopies(r *lockRequest) {
	if t.isHome() && t.copied[r.number] != nil {
		delete(t.copied, r.number)
		t.broadcast(endCopyRecord, &copyNote{number: r.number})
	}
}

func (t *term) broadcast(kind record, m wire.Value) {
	for _, peer := range t.peers {
		if peer != nil {
			write(peer, kind, m)
		}
	}
}

func (t *term) receiveAboutCopy(peer cluster.LogID, kind record, c *wire.Codec) {
	if kind == copyRecord {
		var m copyRequest
		if m.Fields(c); c.Err() == nil {
			t.takeCopy(t.peers[peer], &m)
		}
		return
	}
	var m copyNote
	c.Require(kind == copiedRecord || kind == endCopyRecord)
	m.Fields(c)
	switch r := t.copied[m.number]; {
	case r == nil || c.Err() != nil:
	case kind == endCopyRecord:
		delete(t.copied, m.number)
		t.queue.Cancel(r.Client, t.env.Now(), func(other *reservation.Request) bool { return other == &r.Request })
	default:
		r.reply.Floor, r.reply.LastHolder = max(r.reply.Floor, m.floor), max(r.reply.LastHolder, m.lastHolder)
		if r.awaiting--; r.awaiting == 0 && !r.announced {
			t.announceGrant(r)
		}
	}
}

func (t *term) takeCopy(home *transport.Stream, m *copyRequest) {
	r := &lockRequest{from: home, snapshot: m.snapshot, number: m.number}
	r.Client, r.Locks, r.Lease, r.Subject, t.copied[m.number] = m.client, m.locks, m.lease, r, r
	r.Explicit = m.explicit
	if t.adopt(r.Locks); m.waits {
		t.queue.Copy(&r.Request, t.env.Now())
	} else {
		t.queue.Seize(&r.Request, t.env.Now())
	}
}
