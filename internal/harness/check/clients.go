package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// attemptsInLine is how often a client retries after 40001: as often as the contract may need.
	attemptsInLine = 5
	// probesPerKey moves a probe on to other rows, and so to other adjudicators.
	probesPerKey = 8
	probeGap     = 20 * time.Millisecond
)

// work sends random transactions until ctx ends.
func (r *run) work(ctx context.Context, c *client) {
	for ctx.Err() == nil {
		p, nameable := drawPlan(c.rng, r.keys, r.options.Hot)
		inLine := !p.roams
		for try := 1; try <= attemptsInLine && ctx.Err() == nil; try++ {
			p.conflicts = try - 1
			t := r.tryOnce(c, p, nameable)
			if t == nil {
				break
			}
			if inLine = inLine && t.End-t.Begin < time.Second; inLine && p.form == history.Interactive {
				t.Attempt = try
			}
			if t.Code == "57P03" || t.Code == "53000" {
				sleep(ctx, backOff)
			}
			if t.Code != "40001" {
				break
			}
		}
	}
}

// tryOnce runs p, perhaps under a name, and perhaps with one of the ways in which a client can come
// to doubt its fate without any fault: a timeout, a hang-up, or a question that races the commit.
func (r *run) tryOnce(c *client, p plan, nameable bool) *history.Txn {
	if nameable && c.rng.IntN(3) == 0 {
		p.name = fmt.Sprintf("%s-%d", r.nonce, r.names.Add(1))
	}
	brief := time.Duration(10+c.rng.IntN(250)) * time.Millisecond
	switch chance := c.rng.IntN(40); {
	case chance == 0 && p.form != history.Interactive && p.mayConflict:
		p.timeout = brief
	case chance < 3 && p.name != "":
		p.hangUp = brief
	case chance < 6 && p.name != "":
		p.nameSpent = true
		r.doubt(p.name)
	}
	t := c.run(p)
	if t != nil && p.name != "" && (t.Result == history.Unknown || c.rng.IntN(16) == 0) {
		r.doubt(p.name)
	}
	return t
}

// doubt queues a name for tidewater.outcome. If too many wait, the final rows settle it instead.
func (r *run) doubt(name string) {
	select {
	case r.doubts <- name:
	default:
	}
}

// resolve asks about doubted names. Half the time it then tries to commit under the name again,
// which must fail whatever the answer was, and has another node asked.
func (r *run) resolve(ctx context.Context, c *client) {
	for {
		var name string
		select {
		case <-ctx.Done():
			return
		case name = <-r.doubts:
		}
		begin := r.rec.now()
		rows, err := c.query("outcome", fmt.Sprintf("SELECT committed, commit_ts FROM tidewater.outcome('%s')", name))
		if err != nil {
			r.doubt(name)
			continue
		}
		if len(rows) != 1 || len(rows[0]) != 2 || rows[0][0] == nil {
			r.rec.notice(history.Names, "%s gave the outcome of %q as %q", c.node.Name, name, rows)
			continue
		}
		answer := history.OutcomeAnswer{Name: name, Node: c.node.Name, Begin: begin, End: r.rec.now(),
			Committed: string(rows[0][0]) == "t", CommitTS: number(rows[0][1])}
		r.rec.update(func(h *history.History) { h.Outcomes = append(h.Outcomes, answer) })

		if c.rng.IntN(2) == 0 {
			key := r.keys.pick(c.rng, 0)
			c.run(plan{form: history.Function, level: history.Serializable, mayConflict: true, name: name, nameSpent: true,
				steps: []step{func(a *attempt) statement { return a.call(key) }}})
			r.doubt(name)
		}
	}
}

// probe commits to rows of its own, one transaction after another. Having no rivals, it waits only
// for the cluster, so it measures pauses and tells when its node serves again.
func (r *run) probe(ctx context.Context, c *client) {
	var keys [3]history.Key
	for i := 0; sleep(ctx, probeGap); i++ {
		if i%probesPerKey == 0 {
			keys = [3]history.Key{r.keys.private(), r.keys.private(), r.keys.private()}
		}
		t := c.run(plan{form: history.Probe, level: history.Serializable, mayConflict: true,
			steps: []step{func(a *attempt) statement { return a.callThree(keys[0], keys[1], keys[2]) }}})
		switch {
		case t == nil:
		case t.Result == history.OK:
			c.node.served.Store(int64(t.Begin))
		default:
			sleep(ctx, backOff)
		}
	}
}

// newClient returns a client whose choices follow from the run's seed and the order of these calls.
func (r *run) newClient(n *node) *client {
	return &client{conn: conn{rec: r.rec, node: n}, keys: r.keys, rng: rand.New(rand.NewPCG(r.rng.Uint64(), 0))}
}
