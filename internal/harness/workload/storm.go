package workload

import (
	"math/rand/v2"
)

// stormSeqs is where a storm's request numbers begin, above the schedule's.
const stormSeqs = 1 << 31

var stormOps = []op{opBegin, opRead, opLock, opSetBalance, opAddEntry, opCommit, opRollback}

// storm tops up fleet cards in interactive transactions, back to back, until the run stops sending.
func (c *client) storm() {
	random := rand.New(rand.NewPCG(c.Seed, mix(uint64(1+c.number*siteCount+c.site))))
	commits := int64(0)
	for c.reconnect() && c.sending() {
		now := c.clock.now()
		r := request{
			op: opTopUp, site: uint8(c.site), seq: stormSeqs + c.stormSeq.Add(1), due: now, sent: now,
			card: uint32(1 + random.Int64N(c.StormCards)), amount: topUpAmount(random), node: c.conn.node.index,
		}
		balance, ok := c.topUp(&r)
		now = c.clock.now()
		c.tallies[c.site].addStorm(&r, balance, ok, now)
		if ok && now >= c.Warmup {
			commits++
		}
		if c.conn != nil {
			c.goHome()
		}
	}
	c.tallies[c.site].addStormClient(commits)
	c.unsettled.Add(-1)
}

// topUp tries until the top-up commits, fails for good, or is left in doubt. Without a stored
// function it is not idempotent, so it is never repeated after that.
func (c *client) topUp(r *request) (balance int64, ok bool) {
	for c.reconnect() && c.clock.now()-r.due <= c.GiveUp {
		r.tries++
		balance, err := c.stage(r)
		if err == nil {
			if _, err = c.conn.call(opCommit); err == nil {
				return balance, true
			}
			if inDoubt(err) {
				r.doubts++
			}
		}
		if c.conn.inTransaction {
			if _, err := c.conn.call(opRollback); err != nil {
				c.conn.close()
			}
		}
		if !c.recover(err) || r.doubts > 0 {
			break
		}
	}
	return 0, false
}

// stage runs the transaction up to its COMMIT, and returns the balance that it wrote.
func (c *client) stage(r *request) (int64, error) {
	card, amount := int64(r.card), int64(r.amount)
	if _, err := c.conn.call(opBegin); err != nil {
		return 0, err
	}
	read := opRead
	if c.StormForUpdate {
		read = opLock
	}
	balance, err := c.conn.call(read, card)
	if err != nil {
		return 0, err
	}
	balance += amount
	if _, err := c.conn.call(opSetBalance, card, balance); err != nil {
		return 0, err
	}
	_, err = c.conn.call(opAddEntry, card, requestID(c.Aging.tagAt(c.tag, r.due), r.seq), amount, balance)
	return balance, err
}
