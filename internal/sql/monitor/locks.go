package monitor

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
)

// A connection tells of its own advisory and table locks. Of row locks only the adjudicator knows enough,
// since the gateway of a call has not seen which rows it writes.

// Claim is an advisory or table lock that a connection holds, or waits for.
type Claim struct {
	advisory.Claim
	// Waited is 0 if it is held.
	Waited time.Duration
}

// Fields implements wire.Value.
func (l *Claim) Fields(c *wire.Codec) {
	wire.Int(c, &l.Database)
	wire.Int(c, &l.Space)
	wire.Int(c, &l.ID)
	wire.Int(c, &l.Mode)
	wire.Int(c, &l.Waited)
	c.Require(l.Mode >= advisory.AccessShare && l.Mode <= advisory.AccessExclusive)
}

// Want says that the connection waits for a lock, until EndWant.
func (c *Connection) Want(claim advisory.Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted, c.wantedAt = claim, Now()
}

// EndWant ends that wait.
func (c *Connection) EndWant(granted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wantedAt = 0; granted {
		if c.held == nil {
			c.held = map[advisory.Claim]bool{}
		}
		c.held[c.wanted] = true
	}
}

// Keep forgets all other locks.
func (c *Connection) Keep(keep func(advisory.Claim) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if maps.DeleteFunc(c.held, func(claim advisory.Claim, _ bool) bool { return !keep(claim) }); len(c.held) == 0 {
		c.held = nil
	}
}

// describeClaims needs c.mu.
func (c *Connection) describeClaims(a *Activity, at time.Duration) {
	for claim := range c.held {
		a.Claims = append(a.Claims, Claim{Claim: claim})
	}
	if c.wantedAt == 0 {
		return
	}
	a.Claims, a.Wait = append(a.Claims, Claim{c.wanted, max(at-c.wantedAt, 1)}), AdvisoryLockWait
	if c.wanted.Space == advisory.Relation {
		a.Wait = TableLockWait
	}
}

func (m *Monitor) describeRowLocks(a *answer) {
	if m.opts.RowLocks != nil {
		ctx, cancel := context.WithTimeout(context.Background(), coreTimeout)
		defer cancel()
		locks, ok := m.opts.RowLocks(ctx)
		a.rowLocks, a.partial = locks, !ok
	}
}

type claimant struct {
	Claim
	id uint32
}

// joinLocks gives each connection its row locks, and makes the indexes for Blockers.
func (c *Connections) joinLocks(answers []*answer) {
	c.claims, c.byTicket = map[advisory.Name][]claimant{}, make(map[reservation.Client]*Activity, len(c.List))
	for i := range c.List {
		a := &c.List[i]
		c.byTicket[a.Ticket] = a
		for _, claim := range a.Claims {
			c.claims[claim.Name] = append(c.claims[claim.Name], claimant{claim, a.ID})
		}
	}
	for _, answer := range answers {
		for _, l := range answer.rowLocks {
			// The two nodes have answered at different moments, and a release takes a while to arrive.
			a := c.byTicket[l.Client]
			if a == nil || a.State == Idle || !l.Granted && a.State != Active {
				continue
			}
			if a.RowLocks = append(a.RowLocks, l); !l.Granted {
				a.Wait = RowLockWait
			}
		}
	}
}

// Blockers returns the ids of the connections that one waits for, in order.
func (c *Connections) Blockers(id uint32) []uint32 {
	ids := []uint32{}
	for _, waiter := range c.withID(id) {
		for _, l := range waiter.RowLocks {
			for _, ticket := range l.BlockedBy {
				if holder := c.byTicket[ticket]; holder != nil {
					ids = append(ids, holder.ID)
				}
			}
		}
		for _, wanted := range waiter.Claims {
			if wanted.Waited == 0 {
				continue
			}
			for _, other := range c.claims[wanted.Name] {
				if ahead := other.Waited == 0 || other.Waited > wanted.Waited; ahead && other.id != id && other.Mode.Excludes(wanted.Mode) {
					ids = append(ids, other.id)
				}
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
