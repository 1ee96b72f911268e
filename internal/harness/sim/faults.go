package sim

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/control"
)

// nemesis is the state of the fault phase.
type nemesis struct {
	// faults are the kinds that this run uses. It is nil outside the phase.
	faults []fault
	end    time.Duration
	// ambush is the chance that a step of a hand-off sets off a fault.
	ambush float64
	// undo ends the faults that are in force, and kept those of them that would never end by themselves.
	undo, kept []func()
	// damaged are the machines whose disks have lost synced data, and that have not served since.
	// Invariant: they are in one site.
	damaged []*machine
	// destroyed says that some disk has lost synced data in this run, and rotten that some log has bad entries.
	destroyed, rotten bool
	// largeCommits counts those that have been sent.
	largeCommits int
	backups      [maxMachines]*disk
}

// fault strikes some machines, for about so long, and returns what ends it.
type fault struct {
	name   string
	strike func(w *world, target []*machine, lasts time.Duration) (undo func())
}

var allFaults = []fault{
	{"kill", each((*machine).kill, (*machine).start)},
	{"power loss", each((*machine).losePower, (*machine).start)},
	{"pause", each((*machine).pause, (*machine).resume)},
	{"busy core", busyCore},
	{"cut", onLinks(func(*world, time.Duration) hindrance { return hindrance{loss: 1} })},
	{"stalled link", onLinks(func(w *world, lasts time.Duration) hindrance { return hindrance{until: w.now + lasts} })},
	{"slow link", onLinks(func(w *world, _ time.Duration) hindrance { return hindrance{delay: w.spread(20*ms, 2*time.Second)} })},
	{"unruly link", onLinks(func(w *world, _ time.Duration) hindrance {
		return hindrance{loss: oneOf(w.rand, 0, 0.02, 0.3), copies: oneOf(w.rand, 0, 0.2), jitter: w.spread(ms, 2*time.Second)}
	})},
	{"wrong clock", wrongClock},
	{"slow disk", each(func(m *machine) { m.slowSync = m.spread(20*ms, time.Second) }, func(m *machine) { m.slowSync = 0 })},
	{"stuck disk", stuckDisk},
	{"failed sync", each(func(m *machine) { m.disk.failing = m.rand }, func(m *machine) { m.disk.failing = nil })},
	emptyDisk(),
	{"old disk", damage(func(m *machine) { m.kill(); m.disk = m.nemesis.backups[m.index].copy() })},
	{"torn file", damage(func(m *machine) { m.kill(); m.tracef("%s is torn", m.disk.damage(m.rand, true)) })},
	{"corrupt file", damage(func(m *machine) {
		m.tracef("%s is corrupt", m.disk.damage(m.rand, false))
		m.kill()
	})},
	{"corrupt store", damage(func(m *machine) { m.disk.engine.corrupt = true })},
	{"orderly stop", each(drain, (*machine).start)},
	{"change of members", changeMembers},
	{"leap of time", leapOfTime},
	{"bad blocks", badBlocks},
	{"bad entries", badEntries},
	{"large commit", largeCommit},
}

func emptyDisk() fault {
	return fault{"empty disk", damage(func(m *machine) { m.kill(); m.disk = newDisk() })}
}

// beginFaults picks the run's kinds of fault, and has them strike until endFaults.
func (w *world) beginFaults() {
	share := oneOf(w.rand, 0.15, 0.4, 1)
	w.nemesis.faults = []fault{oneOf(w.rand, allFaults[:5]...)}
	for _, f := range allFaults {
		if w.chance(share) {
			w.nemesis.faults = append(w.nemesis.faults, f)
		}
	}
	w.nemesis.end, w.nemesis.ambush = w.now+w.length, oneOf(w.rand, 0, 0.05, 0.25)
	for _, m := range w.machines {
		w.nemesis.backups[m.index] = m.disk.copy()
	}
	var again func()
	again = func() {
		if w.nemesis.faults != nil {
			w.strike(w.drawTarget())
			w.after(w.between(0, 2*w.gap), again)
		}
	}
	w.after(w.between(0, w.gap), again)
}

func (w *world) endFaults() {
	for _, undo := range w.nemesis.kept {
		undo()
	}
	w.endPassingFaults()
}

func (w *world) endPassingFaults() {
	w.tracef("the faults end")
	w.nemesis.faults = nil
	for _, undo := range w.nemesis.undo {
		undo()
	}
	for _, m := range w.machines {
		m.start()
	}
}

// ambush may strike just as a machine takes a step in a hand-off, since random times seldom do.
func (w *world) ambush(m *machine) {
	if w.nemesis.faults != nil && w.chance(w.nemesis.ambush) {
		w.after(w.spread(ms/10, 200*ms), func() {
			w.strike(oneOf(w.rand, []*machine{m}, w.site(m.site), w.drawTarget()))
		})
	}
}

// ambushOffer mostly strikes the proposer, or a site, in the round trip for which its offer is neither decided nor void.
func (w *world) ambushOffer(proposer *machine) {
	for w.nemesis.faults != nil && w.nemesis.ambush > 0 && w.chance(0.6) {
		w.after(w.between(0, 100*ms), func() {
			w.strike(oneOf(w.rand, []*machine{proposer}, w.site(proposer.site), w.site(w.rand.IntN(len(siteNames)))))
		})
	}
}

// tempt may take a machine at its word, as it first serves after losing data, and empty another site.
func (w *world) tempt(m *machine) {
	if slices.Contains(w.nemesis.damaged, m) && w.chance(0.5) {
		w.after(w.spread(ms/10, 100*ms), func() { w.strikeWith(emptyDisk(), w.site((m.site+1+w.rand.IntN(2))%len(siteNames))) })
	}
}

func (w *world) strike(target []*machine) {
	if w.nemesis.faults != nil {
		w.strikeWith(oneOf(w.rand, w.nemesis.faults...), target)
	}
}

func (w *world) strikeWith(f fault, target []*machine) {
	n := &w.nemesis
	if n.faults == nil {
		return
	}
	if m := oneOf(w.rand, w.machines...); w.chance(0.3) {
		n.backups[m.index] = m.disk.copy()
	}
	lasts := oneOf(w.rand, w.spread(10*ms, time.Second), w.between(time.Second, max(w.length/2, 3*time.Second)))
	lasts = min(lasts, max(n.end-w.now, 0)) // A story may end its faults a little late.
	w.tracef("FAULT %s on %v for %v", f.name, target, lasts)
	w.reach("fault: " + f.name)
	end := f.strike(w, target, lasts)
	undo := func() {
		if end != nil {
			w.tracef("END %s on %v", f.name, target)
			end()
			end = nil
		}
	}
	n.undo = append(n.undo, undo)
	w.after(lasts, undo)
}

func (m *machine) String() string { return string(m.id) }

func (w *world) drawTarget() []*machine {
	m := oneOf(w.rand, w.machines...)
	if e := w.record.epoch(); e.Number > 0 && w.chance(0.4) {
		m = w.machine(oneOf(w.rand, oneOf(w.rand, e.Logs...).Voters[0], oneOf(w.rand, e.Logs[0].Voters...), e.Council[0]).Node)
	}
	switch kind := w.rand.IntN(10); {
	case kind < 6:
		return []*machine{m}
	case kind < 9:
		return w.site(m.site)
	}
	return slices.Clone(w.machines)
}

func (w *world) others(target []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(target, m) })
}

// each makes a fault out of what it does to one machine. They recover one by one.
func each(do, undo func(*machine)) func(*world, []*machine, time.Duration) func() {
	return func(w *world, target []*machine, _ time.Duration) func() {
		for _, m := range target {
			do(m)
		}
		return func() {
			for _, m := range target {
				w.after(w.spread(ms, 300*ms), func() { undo(m) })
			}
		}
	}
}

// drain has a process give notice, and stop when the others may have taken over its roles.
func drain(m *machine) {
	if p := m.process; p != nil {
		p.board.Draining.Store(true)
		p.later(m.between(300*ms, 1500*ms), func() {
			m.kill()
			m.after(m.spread(ms, time.Second), m.start)
		})
	}
}

// largeCommit is no fault, but is mostly met by one on its way. A run has few, since they are costly.
func largeCommit(w *world, target []*machine, _ time.Duration) func() {
	const most = 2
	if p := target[0].process; p != nil && w.nemesis.largeCommits < most {
		w.nemesis.largeCommits++
		p.spawn(func(c *client) {
			if c.sql != nil && c.connect().commitBallast() || c.sql == nil && c.send(request{steps: []step{{kind: ballast}, {kind: sign}}}).err == nil {
				c.reach("a large commit was acknowledged")
			}
		})
		w.after(w.spread(ms, 300*ms), func() { w.strike(w.drawTarget()) })
	}
	return nil
}

func busyCore(w *world, target []*machine, lasts time.Duration) func() {
	part := actor.Part(w.rand.IntN(int(actor.Parts)))
	for _, m := range target {
		m.stall(part, lasts)
	}
	return nil
}

func (m *machine) stall(part actor.Part, lasts time.Duration) {
	if p := m.process; p != nil {
		p.loops[part].busyUntil, p.stalled = m.now+lasts, max(p.stalled, m.now+lasts)
	}
}

func stuckDisk(w *world, target []*machine, lasts time.Duration) func() {
	for _, m := range target {
		m.stuckUntil = w.now + lasts
	}
	return nil
}

// onLinks hinders the target's links to all others, to one site or to one node, one way or both.
func onLinks(draw func(*world, time.Duration) hindrance) func(*world, []*machine, time.Duration) func() {
	return func(w *world, target []*machine, lasts time.Duration) func() {
		h, other := draw(w, lasts), oneOf(w.rand, w.machines...)
		h.from, h.to = target, oneOf(w.rand, w.others(target), w.others(target), w.site(other.site), []*machine{other})
		if len(h.to) == 0 {
			h.to = target
		}
		if w.chance(0.5) {
			h.from, h.to = h.to, h.from
		}
		both := w.chance(0.6)
		w.tracef("from %v to %v, both ways %v: loss %v, delay %v, jitter %v", h.from, h.to, both, h.loss, h.delay, h.jitter)
		if both {
			return w.hinderBoth(h)
		}
		return w.hinder(h)
	}
}

// wrongClock steps clocks or makes them drift, and sometimes has the nodes start with them.
func wrongClock(w *world, target []*machine, _ time.Duration) func() {
	sign := oneOf[time.Duration](w.rand, -1, 1)
	step, drift, boot := sign*w.spread(ms, 24*time.Hour), oneOf(w.rand, 0, 0, 0.2*float64(sign)), w.chance(0.3)
	w.tracef("step %v, drift %v", step, drift)
	for _, m := range target {
		m.setClock(m.clockError()+step, drift)
		if boot && m.process != nil {
			m.kill()
			m.start()
		}
	}
	return func() {
		for _, m := range target {
			m.setClock(w.between(-w.skew, w.skew), 0)
		}
	}
}

// leapOfTime restarts all other nodes with their clocks hours ahead, which takes the cluster's time there.
// The target sleeps through that, with its transactions open.
func leapOfTime(w *world, target []*machine, _ time.Duration) func() {
	sleeper, leap := target[0], oneOf(w.rand, w.spread(time.Minute, 24*time.Hour), w.between(25*time.Hour, 100*time.Hour))
	w.tracef("by %v, while %s sleeps", leap, sleeper)
	sleeper.pause()
	for _, m := range w.others(target[:1]) {
		m.kill()
		m.setClock(m.clockError()+leap, 0)
		m.start()
	}
	return func() {
		for _, m := range w.machines {
			m.setClock(w.between(-w.skew, w.skew), 0)
		}
		sleeper.resume()
	}
}

// sleepThroughLeap begins a run with a leap that surely takes hold. Long transactions are open across it, and
// their rows are then left alone for a while, since any newer write would show the conflict that a store has forgotten.
func (w *world) sleepThroughLeap() {
	w.reach("a node slept through a leap of time")
	sleeper, steps := oneOf(w.rand, w.machines...), w.steps
	for i := 0; i < 8 && sleeper.process != nil; i++ {
		sleeper.process.spawn(func(c *client) {
			c.sleep(c.between(0, 2*time.Second))
			r := c.drawRequest()
			c.send(request{steps: r.steps, interactive: true, linger: c.between(5*time.Second, 20*time.Second)})
		})
	}
	w.runFor(w.between(2*time.Second, 5*time.Second))
	w.steps = []stepKind{get, post}
	wake := leapOfTime(w, []*machine{sleeper}, 0)
	w.runFor(w.between(3*time.Second, 8*time.Second))
	wake()
	w.runFor(w.between(0, 12*time.Second))
	w.steps = steps
}

// damage loses synced data. The promises allow that in one site, until that site serves again.
func damage(do func(*machine)) func(*world, []*machine, time.Duration) func() {
	return func(w *world, target []*machine, lasts time.Duration) func() {
		n := &w.nemesis
		if n.rotten || slices.ContainsFunc(w.machines, (*machine).hasBadBlocks) {
			return nil
		}
		n.destroyed = true
		n.damaged = slices.DeleteFunc(n.damaged, (*machine).whole)
		site := target[0].site
		if len(n.damaged) > 0 {
			site = n.damaged[0].site
		}
		target = slices.DeleteFunc(slices.Clone(target), func(m *machine) bool { return m.site != site })
		n.damaged = append(n.damaged, target...)
		return each(do, (*machine).start)(w, target, lasts)
	}
}

// whole reports whether the machine serves, and has no rows to rebuild that it lost while it did.
func (m *machine) whole() bool {
	return m.process != nil && m.process.served && !m.disk.engine.corrupt && (!m.disk.engine.renewed || m.siteHasAllRows())
}

func (m *machine) siteHasAllRows() bool {
	var held keys.Set
	for _, mate := range m.world.site(m.site) {
		if mate.process != nil {
			held = held.Union(mate.process.board.Store.Load().Durable)
		}
	}
	return held == keys.All
}

// changeMembers asks some node to add, drain or remove one.
func changeMembers(w *world, target []*machine, _ time.Duration) func() {
	subject, change := target[0], oneOf(w.rand, control.Add, control.Drain, control.Remove)
	if change == control.Add && len(w.machines) < maxMachines && w.record.epoch().Number > 0 && w.chance(0.5) {
		subject = w.addMachine(subject.site)
		w.nemesis.backups[subject.index] = newDisk()
		subject.start()
	}
	if p := oneOf(w.rand, w.machines...).process; p != nil {
		w.tracef("%s is asked for change %d to %s", p.id, change, subject.id)
		request := &control.MembershipChange{Kind: change, Member: cluster.Member{ID: subject.id, Site: siteNames[subject.site]}}
		p.loops[actor.Control].Post(actor.Control, request)
	}
	return nil
}
