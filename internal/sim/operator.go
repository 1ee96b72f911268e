package sim

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
	"tidewater/internal/control"
	"tidewater/internal/pgerr"
	"tidewater/internal/status"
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
	if w.chance(0.65) {
		w.loseAndAbandon()
	} else {
		w.replaceDisks()
	}
	w.endFaults()
}

// beginHarmlessFaults has faults strike that lose nothing that was synced.
func (w *world) beginHarmlessFaults() {
	w.beginFaults()
	w.nemesis.faults = slices.Clone(allFaults[:5])
}

// ask posts an operator's request about a member to a node.
func (w *world) ask(at *machine, change control.Change, subject *machine) {
	at.process.loops[actor.Control].Post(actor.Control, &control.Wish{Change: change, Member: cluster.Member{ID: subject.id, Site: siteNames[subject.site]}})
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
	site, other, _ := w.drawSites()
	lost := w.site(site)
	if len(w.site(other)) >= 3 && w.chance(0.4) {
		lost = append(w.partOf(site), oneOf(w.rand, w.site(other)...))
	}
	left := w.others(lost)
	w.beginHarmlessFaults()
	w.runFor(w.between(0, w.length))
	w.tracef("FAULT %v stay away", lost)
	for _, m := range lost {
		m.losePower()
		m.away = true
	}
	w.strikeWith(allFaults[1], oneOf(w.rand, left, w.site(other), w.drawTarget(), nil))
	w.runFor(max(w.nemesis.end-w.now, 0))
	w.endPassingFaults()
	w.runFor(4 * time.Second)

	var awaits *status.Awaits
	serve := func() bool { return !slices.ContainsFunc(left, func(m *machine) bool { return !m.serving() }) }
	if !w.poll(left, func(_ *machine, r *status.Report) bool {
		awaits = r.Awaits
		return awaits != nil || serve() && r.Health != status.Unavailable
	}) {
		w.fail("operator", "without %v the rest neither serve nor say for whom they wait", lost)
	}
	switch {
	case awaits == nil:
	case awaits.Abandonable && !awaits.Quorum:
		w.abandonAll(lost, serve)
	case len(lost) == len(w.site(site)) && lost[len(lost)-1].site == site:
		w.fail("operator", "only one site is lost, and the cluster cannot be made to go on: %+v", awaits)
	}
	w.bringBack(lost)
}

func (w *world) abandonAll(lost []*machine, restServe func() bool) {
	w.reach("an operator abandoned nodes")
	refused := false
	if !w.poll(w.others(lost), func(at *machine, r *status.Report) bool {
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
}

// bringBack starts machines on their old disks, and empties those that were abandoned once they have been refused.
func (w *world) bringBack(machines []*machine) {
	for _, m := range machines {
		m.away = false
		m.start()
	}
	w.runFor(3 * time.Second)
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return w.record.epoch().Member(m.id).Generation == 0 })
	for _, m := range machines {
		if m.serving() {
			w.fail("operator", "%s was abandoned, and serves from its old disk", m)
		}
		m.kill()
		m.disk = newDisk()
	}
}

// replaceDisks removes nodes among faults, and empties sites whenever the cluster is healthy. All history must outlast that.
func (w *world) replaceDisks() {
	for range 4 {
		w.beginHarmlessFaults()
		site, done := w.rand.IntN(len(siteNames)), false
		members := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.away })
		doomed := slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return m.site != site })
		w.after(w.length, func() {
			if !done {
				w.endPassingFaults()
			}
		})
		if len(doomed) > 1 && w.chance(0.7) {
			w.removeAndDestroy(oneOf(w.rand, doomed...), members)
		} else {
			w.runFor(w.between(0, w.length))
			w.emptyOnceHealthy(doomed, members)
		}
		done = true
		w.endPassingFaults()
	}
	if w.settings.HistoryAge >= time.Hour {
		w.expectAllHistory()
	}
}

func (w *world) removeAndDestroy(leaver *machine, members []*machine) {
	w.reach("an operator removed a node and destroyed its disk")
	if !w.poll(slices.DeleteFunc(members, func(m *machine) bool { return m == leaver }), func(at *machine, r *status.Report) bool {
		w.ask(at, control.Remove, leaver)
		return r.Member(leaver.id) == nil
	}) {
		w.fail("operator", "%s is not removed", leaver)
	}
	leaver.kill()
	leaver.disk, leaver.away = newDisk(), true
}

func (w *world) emptyOnceHealthy(site, members []*machine) {
	w.reach("an operator emptied a site of a healthy cluster")
	if !w.poll(members, func(_ *machine, r *status.Report) bool { return r.Health == status.Healthy }) {
		w.fail("operator", "the cluster does not become healthy")
	}
	for _, m := range site {
		m.kill()
		m.disk = newDisk()
		m.start()
	}
	w.runFor(3 * time.Second) // Until the others have noticed, they go on saying healthy.
}

// expectAllHistory reads the change feed from its beginning.
func (w *world) expectAllHistory() {
	var reader *machine
	members := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.away })
	if !w.poll(members, func(m *machine, r *status.Report) bool { reader = m; return r.Health == status.Healthy }) {
		w.fail("operator", "the cluster does not become healthy")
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
