package sim

import (
	"sort"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/txn"
)

// A read under max_staleness is judged by true time, which no node knows. Readers with a fixed bound would
// seldom ask just when a node misjudges its snapshot's age. So each node has a reader that knows what the
// node lacks, and asks for a bound that its snapshot misses, often by a hair.

// ack is the moment at which a client was told of a commit that was newer than all acknowledged before.
type ack struct {
	at     time.Duration
	commit clock.Timestamp
}

func (r *record) noteAck(op *operation) {
	if op.Commit != 0 && (len(r.acks) == 0 || op.Commit > r.acks[len(r.acks)-1].commit) {
		r.acks = append(r.acks, ack{op.ended, op.Commit})
	}
}

// age returns for how long a snapshot has lacked an acknowledged commit.
func (w *world) age(snapshot clock.Timestamp) time.Duration {
	acks := w.record.acks
	if i := sort.Search(len(acks), func(i int) bool { return acks[i].commit > snapshot }); i < len(acks) {
		return w.now - acks[i].at
	}
	return 0
}

// readStale tempts its node to serve a snapshot that is too old. It does not wait for a fresh one.
func (c *client) readStale() {
	for ; !c.resting; c.sleep(c.between(20*ms, 200*ms)) {
		if most := c.age(c.frontier) - 1; most > 0 {
			c.reach("a stale read was sent to a node that had to refuse it")
			c.send(request{
				steps: []step{{kind: get, row: uint8(c.rand.IntN(c.cards))}}, interactive: true, timeout: 10 * ms,
				Options: txn.Options{ReadOnly: true, MaxStaleness: oneOf(c.rand, most, most, min(most, time.Second))},
			})
		}
	}
}

// misleadClocks has the cluster run for a while with all clocks wrong alike, and then sets them right.
// Timestamps keep the error until all nodes restart, and for good if they are ahead.
func (w *world) misleadClocks() {
	w.reach("all clocks had been wrong alike")
	w.runFor(w.between(0, time.Second))
	w.tracef("the clocks, which were off by %v, are set right", w.misled)
	for _, m := range w.machines {
		m.setClock(w.between(-w.skew, w.skew), 0)
	}
}

// checkStaleness: a read under max_staleness has every commit that was known for longer than that before
// it began. That holds whatever the wall clocks say.
func (j *judge) checkStaleness() {
	known, ended := j.known(), j.record.ended
	for _, op := range ended {
		if op.Start == 0 || op.MaxStaleness == 0 {
			continue
		}
		j.reach("a stale read was judged")
		if i := sort.Search(len(ended), func(i int) bool { return known[i+1] > op.Start }); i < len(ended) {
			if age := op.began - ended[i].ended; age > op.MaxStaleness {
				j.fail("staleness", "%v allows %v, and lacks the commit at %s, which had been known for %v", op, op.MaxStaleness, stamp(known[i+1]), age)
			}
		}
	}
}
