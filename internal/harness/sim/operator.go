package sim

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

// In the runs of this file an operator follows the runbook among faults, and destroys each disk as soon as the
// cluster says that it can be spared. No fault damages a disk, so whatever is lost was lost by the cluster's word.

// operatorLimit is how long an operator waits for a step.
const operatorLimit = 90 * time.Second

func (w *world) operatorStory() {
	w.startAll()
	if !w.runUntil(recoveryLimit, w.allServe) {
		w.fail("progress", "the cluster was not founded")
	}
	w.runFor(w.between(time.Second, 4*time.Second))
	for range 1 + w.rand.IntN(4) {
		oneOf(w.rand, w.loseAndAbandon, w.loseAndAbandon, w.replaceNode, w.emptySite)()
		if w.violation != nil {
			return
		}
	}
	// An abandonment may cost history, and says so.
	if w.settings.HistoryAge >= time.Hour && w.record.epoch().Generation == 0 {
		w.expectAllHistory()
	}
}

// members returns those of the machines that have not been removed.
func (w *world) members(machines []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return w.record.epoch().Member(m.id) == nil })
}

// awaitHealthy returns a machine whose status says healthy.
func (w *world) awaitHealthy() (witness *machine) {
	if !w.poll(w.members(w.machines), func(m *machine, r *status.Report) bool { witness = m; return r.Health == status.Healthy }) {
		w.fail("operator", "the cluster does not become healthy")
	}
	return witness
}

// beginHarmlessFaults has faults strike that lose nothing that was synced. They end by themselves, or when end is called.
func (w *world) beginHarmlessFaults() (end func()) {
	w.beginFaults()
	w.nemesis.faults = slices.Clone(allFaults[:5])
	end = sync.OnceFunc(w.endPassingFaults)
	w.after(w.length, end)
	return end
}

// ask posts an operator's request about a member to a node.
func (w *world) ask(at *machine, change control.ChangeKind, subject *machine) {
	at.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: change, Member: cluster.Member{ID: subject.id, Site: siteNames[subject.site]}})
}

func (m *machine) report() *status.Report { return status.New("sim", m.process.board.View.Load()) }

// poll looks at the status of one of some machines every half second, as the commands do, until done or the limit.
func (w *world) poll(machines []*machine, done func(*machine, *status.Report) bool) bool {
	for end := w.now + operatorLimit; w.now < end && w.violation == nil; w.runFor(500 * ms) {
		if m := oneOf(w.rand, machines...); m.process != nil && !m.process.paused && done(m, m.report()) {
			return true
		}
	}
	return false
}

// loseAndAbandon has some machines stay away, at any moment among other faults. The rest must go on, or say for whom
// they wait. If the status says that nothing would be lost, those are abandoned, and their disks must then be refused.
func (w *world) loseAndAbandon() {
	w.awaitHealthy() // No disk is still being filled, which the operator is about to vouch for.
	site, other, _ := w.drawSites()
	lost, beside := w.members(w.site(site)), w.members(w.site(other))
	oneSite := len(beside) < 3 || w.chance(0.6)
	if !oneSite {
		lost = append(oneOf(w.rand, lost, lost[:1]), oneOf(w.rand, beside...))
	}
	left, generation := w.members(w.others(lost)), w.record.epoch().Generation
	w.beginHarmlessFaults()
	w.runFor(w.between(0, w.length))
	w.tracef("FAULT %v stay away", lost)
	for _, m := range lost {
		m.losePower()
		m.away = true
	}
	w.strikeWith(allFaults[1], oneOf(w.rand, left, beside, w.drawTarget(), nil))
	w.runFor(max(w.nemesis.end-w.now, 0) + 4*time.Second)

	var awaits *status.Awaits
	serve := func() bool { return !slices.ContainsFunc(left, func(m *machine) bool { return !m.serving() }) }
	if !w.poll(left, func(_ *machine, r *status.Report) bool {
		awaits = r.Awaits
		return awaits != nil || serve() && r.Health != status.Unavailable
	}) {
		w.fail("operator", "without %v the rest neither serve nor say for whom they wait", lost)
	}
	goesOn := awaits == nil || awaits.Abandonable && !awaits.Quorum && w.abandonAll(lost, serve)
	if !goesOn && oneSite {
		w.fail("operator", "only one site is lost, and the cluster cannot be made to go on: %+v", awaits)
	}
	w.bringBack(lost, generation)
}

// abandonAll does what the command does, and reports false if that has to give up.
func (w *world) abandonAll(lost []*machine, restServe func() bool) bool {
	w.reach("an operator abandoned nodes")
	refused := false
	if !w.poll(w.members(w.others(lost)), func(at *machine, r *status.Report) bool {
		unmarked := slices.DeleteFunc(slices.Clone(lost), func(m *machine) bool { return r.Member(m.id).State == status.Abandoned })
		// An earlier proposal may have been decided first, and have given the absent nodes more say.
		if refused = len(unmarked) > 0 && r.Awaits != nil && (r.Awaits.Quorum || !r.Awaits.Abandonable); refused {
			return true
		}
		for _, m := range unmarked {
			w.ask(at, control.Abandon, m)
		}
		return len(unmarked) == 0 && restServe()
	}) {
		w.fail("operator", "the cluster does not go on without %v", lost)
	}
	if refused {
		w.reach("an abandonment was called off")
		w.runFor(35 * time.Second) // The requests lapse.
	}
	return !refused
}

// bringBack starts machines on their old disks, and empties those that were abandoned after a generation.
func (w *world) bringBack(machines []*machine, generation uint64) {
	for _, m := range machines {
		m.away = false
		m.start()
	}
	w.runFor(3 * time.Second)
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return w.record.epoch().Member(m.id).Generation <= generation })
	for _, m := range machines {
		if m.serving() {
			w.fail("operator", "%s was abandoned, and serves from its old disk", m)
		}
		m.kill()
		m.disk = newDisk()
	}
	w.startAll()
	w.runFor(time.Second)
}

// replaceNode removes a node among faults, having added another if need be, and destroys its disk.
func (w *world) replaceNode() {
	site := w.rand.IntN(len(siteNames))
	leaver := oneOf(w.rand, w.members(w.site(site))...)
	if alone := len(w.members(w.site(site))) == 1; alone && len(w.machines) == maxMachines {
		return
	} else if len(w.machines) < maxMachines && (alone || w.chance(0.5)) {
		heir := w.addMachine(site)
		w.settings.Nodes = append(slices.Clip(w.settings.Nodes), heir.entry())
		heir.start()
		w.change(control.Add, heir, func(n *status.Node) bool { return n != nil && n.Up })
	}
	defer w.beginHarmlessFaults()()
	w.reach("an operator removed a node and destroyed its disk")
	if w.chance(0.3) {
		leaver.kill()
		leaver.away = true
	}
	w.change(control.Remove, leaver, func(n *status.Node) bool { return n == nil })
	leaver.kill()
	leaver.disk, leaver.away = newDisk(), true
}

// change repeats a request until the status shows it done.
func (w *world) change(change control.ChangeKind, subject *machine, done func(*status.Node) bool) {
	last := new(status.Report)
	if !w.poll(w.members(w.others([]*machine{subject})), func(at *machine, r *status.Report) bool {
		w.ask(at, change, subject)
		if last = r; r.Awaits != nil && subject.away {
			subject.away = false // Other faults have made the cluster wait for it.
			subject.start()
		}
		return r.Revision == w.record.epoch().Revision && done(r.Member(subject.id))
	}) {
		w.fail("operator", "change %d to %s does not end: %s %q", change, subject, last.Summary, last.Problems)
	}
}

// emptySite empties all disks of a site among faults, as soon as the cluster is healthy.
func (w *world) emptySite() {
	defer w.beginHarmlessFaults()()
	w.runFor(w.between(0, w.length))
	w.awaitHealthy()
	w.reach("an operator emptied a site of a healthy cluster")
	for _, m := range w.site(w.rand.IntN(len(siteNames))) {
		m.kill()
		m.disk = newDisk()
		m.start()
	}
	w.runFor(3 * time.Second) // Until the others have noticed, they go on saying healthy.
}

// expectAllHistory reads the change feed from its beginning.
func (w *world) expectAllHistory() {
	reader := w.awaitHealthy()
	if w.violation != nil {
		return
	}
	var last *operation
	reader.process.spawn(func(c *client) {
		for end := w.record.epoch().Start; last == nil; {
			op := c.followChanges()
			if op.code() == pgerr.SnapshotTooOld || op.err == nil && (len(op.changes.commits) == 0 || c.followed > end) {
				last = op
			}
		}
	})
	if !w.runUntil(10*operatorLimit, func() bool { return last != nil }) || last.err != nil {
		w.fail("operator", "history is lost: %v", last)
	}
}
