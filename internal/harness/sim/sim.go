// Package sim runs whole clusters from a seed, with the production cores and nothing else real.
//
// One goroutine and one queue of events stand in for the scheduler, the network, the clocks and the
// disks, so a seed replays a run exactly. A run strikes the cluster with faults while clients work,
// heals it, waits until every node commits again, and then checks the record against each promise.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"tidewater/internal/base/keys"
)

// recoveryLimit is how long a cluster may take to serve everywhere once the faults have ended.
const recoveryLimit = 30 * time.Second

// Violation is a broken promise.
type Violation struct {
	// Check is the name of the check that found it.
	Check, Detail string
}

func (v *Violation) Error() string { return v.Check + ": " + v.Detail }

// Result is what came of one seed.
type Result struct {
	Seed uint64
	// Violation is nil if the run was clean.
	Violation *Violation
	Simulated time.Duration
	// Reached counts the times that each rare path was taken.
	Reached map[string]int
	// Digest is a hash of all messages and their times. Two runs of one seed have the same.
	Digest uint64
}

// Trace says what a run is to tell as it goes.
type Trace struct {
	// To, if not nil, gets the faults, the nodes' logs and the transactions.
	To io.Writer
	// Messages adds every message between nodes.
	Messages bool
}

// Run runs one seed. The clients of every fourth speak SQL, and every third is crossed.
func Run(seed uint64, trace Trace) Result { return Batch{}.RunSeed(seed, trace) }

func run(seed uint64, trace Trace, draw func(*rand.Rand) shape, story func(*world)) Result {
	random := rand.New(rand.NewPCG(seed, 0x7469646577617465))
	s := draw(random)
	w := newWorld(s, random)
	w.trace, w.verbose = trace.To, trace.Messages
	w.tracef("seed %d: %v", seed, w.shape)
	w.play(func() { story(w) })
	return Result{Seed: seed, Violation: w.violation, Simulated: w.now, Reached: w.reached, Digest: w.digest.Sum64()}
}

func (w *world) randomStory() {
	// A few runs are struck while the cluster is being founded.
	w.startAll()
	if (w.calm || w.crossed || w.chance(0.95)) && !w.runUntil(recoveryLimit, w.allServe) {
		w.fail("progress", "the cluster was not founded")
	}
	if w.calm {
		w.runCalmly()
		return
	}
	if w.crossed {
		w.crossedStory()
		return
	}
	if w.misled != 0 {
		w.misleadClocks()
	}
	if w.leaps {
		w.sleepThroughLeap()
	}
	if cheap := w.tick >= 20*ms && w.think >= 150*ms; cheap && w.allServe() && w.chance(0.08) {
		w.keepNodesAway()
	}
	w.sufferFaults()
}

func (w *world) sufferFaults() {
	w.beginFaults()
	w.runFor(w.length)
	w.endFaults()
}

func (w *world) startAll() {
	for _, m := range w.machines {
		w.after(w.between(0, 50*ms), m.start)
	}
}

// play runs a story, which must leave no fault in force, and then has the cluster show that it has
// recovered and kept every promise.
func (w *world) play(story func()) {
	defer func() {
		if failure := recover(); failure != nil {
			w.fail("panic", "%v\n%s", failure, debug.Stack())
		}
		for _, m := range w.machines {
			m.kill()
		}
	}()
	story()
	healed := w.now
	w.unblock(recoveryLimit / 2)
	stalled := w.checkProgress()
	if w.now > healed+recoveryLimit/2 {
		w.reach("recovery took over half its limit")
	}
	// A broken promise is the better clue, and is often why the cluster is stuck.
	w.judge()
	if stalled != "" {
		w.fail("progress", "%s, %v after the faults had ended", stalled, recoveryLimit)
	}
	w.countEpochs()
	w.countCommits()
}

func (w *world) allServe() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.serving() })
}

// checkProgress waits until every site has all rows, and each member has then committed a write and
// read all of them, and has nothing reserved. It returns what was still missing at the limit, or "".
func (w *world) checkProgress() (missing string) {
	begun, done := map[*process]bool{}, map[*process]bool{}
	began := w.now
	w.runUntil(recoveryLimit, func() bool {
		if w.now >= began+recoveryLimit/2 {
			w.hurry(lockersHurry)
		}
		if missing = w.incomplete(); missing != "" {
			return false
		}
		w.resting = true
		for _, member := range w.record.epoch().Members {
			p := w.machine(member.ID).process
			if !begun[p] {
				begun[p] = true
				p.spawn(func(c *client) {
					succeeds := c.commitAndRead
					if c.sql != nil {
						succeeds = c.connect().commitAndRead
					}
					for !succeeds() {
						c.sleep(100 * ms)
					}
					done[p] = true
				})
			}
			if !done[p] {
				missing = fmt.Sprintf("%s has not committed and read", p.id)
			}
		}
		if missing != "" {
			return false
		}
		w.hurry(allHurry)
		missing = w.unbalanced()
		return missing == ""
	})
	return missing
}

// unbalanced names a member that has memory or disk reserved, if there is one.
func (w *world) unbalanced() string {
	for _, member := range w.record.epoch().Members {
		p := w.machine(member.ID).process
		if err := p.cores.Gateway.Balance(); err != nil && !p.hasCrawler() {
			return fmt.Sprintf("at %s, %v", member.ID, err)
		}
	}
	return ""
}

func (c *client) commitAndRead() bool {
	return c.send(request{steps: []step{{add, uint8(c.index), 3}}}).err == nil &&
		c.send(request{steps: []step{{kind: audit}}, interactive: true}).err == nil
}

// incomplete names a member that does not serve or lacks some of its rows, if there is one.
func (w *world) incomplete() string {
	epoch := w.record.epoch()
	if epoch.Number == 0 {
		return "there is no epoch"
	}
	var held [len(siteNames)]keys.Set
	for _, member := range epoch.Members {
		m := w.machine(member.ID)
		if !m.serving() {
			return string(m.id) + " does not serve"
		}
		held[m.site] = held[m.site].Union(m.process.board.Store.Load().Complete.Intersect(member.Stores))
	}
	for site, buckets := range held {
		if buckets != keys.All {
			return "site " + string(siteNames[site]) + " lacks rows"
		}
	}
	return ""
}
