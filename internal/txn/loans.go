package txn

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// Several adjudicators take no pieces, so a request may need far more than its node's part of the disks' room. It then borrows from the
// gateway of the first adjudicator's node. A loan is never given back: it counts until the disks' reports must show the request.
// So a lost message or node leaves nothing behind.

const (
	// Large requests have one part in unlentPart of their node's room without asking. The rest of all nodes' is there to be lent.
	unlentPart  = 4
	loanTimeout = time.Second
)

func init() {
	transport.Register[loanRequest](85, transport.Normal)
	transport.Register[loanReply](86, transport.Normal)
}

type loanRequest struct {
	id uint64
	diskNeed
}

type loanReply struct {
	id      uint64
	granted bool
}

func (m *loanRequest) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Int(c, &m.bytes)
	wire.Bool(c, &m.frees)
	c.Require(m.bytes >= 0)
}

func (m *loanReply) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.id)
	wire.Bool(c, &m.granted)
}

type loanCall struct {
	loanRequest
	parker  Parker
	until   time.Duration
	granted bool
}

// loans is the part of the gateway's core that borrows and lends.
type loans struct {
	asked []*loanCall
	lent  cluster.Ledger
}

func lendable(disk *cluster.Shortage) int64 {
	return disk.RoomForWork() - disk.RoomForWork()/unlentPart
}

func (s *session) borrowDisk(need diskNeed) (granted bool, _ error) {
	call := &loanCall{loanRequest: loanRequest{diskNeed: need}, parker: s.parker}
	if err := s.call(call); err != nil {
		return false, err
	}
	return call.granted, nil
}

func (g *Gateway) handleLoan(from cluster.NodeID, message any) {
	l, now := &g.loans, g.env.Now()
	switch m := message.(type) {
	case *loanCall:
		m.id, m.until, l.asked = g.env.Rand().Uint64(), now+loanTimeout, append(l.asked, m)
		if len(g.epoch.Logs) > 0 {
			g.env.Send(g.epoch.Logs[0].Adjudicator().Node, actor.Gateway, new(m.loanRequest))
		}
	case *loanRequest:
		disk := g.board.View.Load().Tightest()
		g.env.Send(from, actor.Gateway, &loanReply{m.id, l.lend(m.diskNeed, &disk, now)})
	case *loanReply:
		l.end(m.granted, func(call *loanCall) bool { return call.id == m.id })
	}
}

func (l *loans) lend(need diskNeed, disk *cluster.Shortage, now time.Duration) bool {
	if need.bytes > l.lent.Left(lendable(disk), now)+need.extra(disk) {
		return false
	}
	sent := now + time.Duration(need.bytes/2/slowestRate)*time.Second
	l.lent.Hold(need.bytes)
	l.lent.Release(need.bytes, need.bytes, lendable(disk), sent)
	return true
}

func (l *loans) expire(now time.Duration) {
	l.end(false, func(call *loanCall) bool { return call.until <= now })
}

func (l *loans) end(granted bool, is func(*loanCall) bool) {
	l.asked = slices.DeleteFunc(l.asked, func(call *loanCall) bool {
		if !is(call) {
			return false
		}
		call.granted = granted
		call.parker.Unpark()
		return true
	})
}
