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
	return table != keys.SchemaTable && table != keys.CatalogTable && !t.owners.Unsplit(table)
}

// evadesReservations reports whether a rerun has come to write a table whose reservations only home knows. Its gateway
// would have sent it there, had the first attempt touched that table, and will do so with the next.
func (t *term) evadesReservations(writes []keys.Write) bool {
	return !t.isHome() && slices.ContainsFunc(writes, func(w keys.Write) bool { return t.owners.Unsplit(w.Key.Table()) })
}

func (t *term) sendCopies(r *lockRequest) {
	t.lastCopy++
	r.number, r.awaiting, t.copied[t.lastCopy] = t.lastCopy, len(t.peers)-1, r
	t.broadcast(copyRecord, &copyRequest{r.number, r.Client, r.kind == WaitInQueue, r.snapshot, r.Locks})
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
		r.reply.MinTS = max(r.reply.MinTS, m.minTS)
		if r.awaiting--; r.awaiting == 0 {
			t.startLease(r)
		}
	}
}

func (t *term) takeCopy(home *transport.Stream, m *copyRequest) {
	r := &lockRequest{from: home, snapshot: m.snapshot, number: m.number}
	r.Client, r.Locks, r.Subject, t.copied[m.number] = m.client, m.locks, r, r
	if t.adopt(r.Locks); m.waits {
		t.queue.Copy(&r.Request, t.env.Now())
	} else {
		t.queue.Seize(&r.Request, t.env.Now())
	}
}
