package sim

import (
	"slices"
	"time"

	"tidewater/internal/server/status"
)

// A run that heals everything before it asks for progress cannot find a cluster that waits for a fault to
// end. In the runs of this file the faults stay, and commits are required wherever the contract promises them.

// lastingLimit is the contract's time for a recovery without an operator.
const lastingLimit = time.Minute

// anySite stands for whichever site can commit.
const anySite = -1

// lastingStories each put faults in force, and return the sites at which clients must commit all the same.
var lastingStories = []struct {
	name string
	tell func(*world) (sites []int)
}{
	{"nodes restart beside an ailing site", (*world).restartBesideAilingSite},
	{"a site is lost beside a slow one", (*world).loseSiteBesideSlowOne},
	{"a node fails while a site is away", (*world).failNodeWhileSiteIsAway},
	{"a node does not come back from a power loss", (*world).loseNodeInPowerLoss},
	{"faults pass beside a slow site", (*world).stormBesideSlowSite},
	{"the status is taken at its word", (*world).loseWhatStatusCanSpare},
}

func (w *world) lastingStory() {
	w.startAll()
	if !w.runUntil(recoveryLimit, w.allServe) {
		w.fail("progress", "the cluster was not founded")
	}
	w.runFor(w.between(time.Second, 7*time.Second))
	story := oneOf(w.rand, lastingStories...)
	w.tracef("STORY %s", story.name)
	w.reach("story: " + story.name)
	if idle := w.awaitCommits(story.tell(w)); idle != "" {
		w.fail("lasting", "%s, and %s commits nothing for %v", story.name, idle, lastingLimit)
	}
	w.endFaults()
}

// awaitCommits waits until a client of each site has committed, or returns one at which none does.
func (w *world) awaitCommits(sites []int) (idle string) {
	sites = slices.Clone(sites)
	meets := func(m *machine) func(int) bool {
		return func(site int) bool { return site == m.site || site == anySite }
	}
	asking, over := map[*process]bool{}, false
	w.runUntil(lastingLimit, func() bool {
		for _, m := range w.machines {
			if p := m.process; p != nil && !asking[p] && slices.ContainsFunc(sites, meets(m)) {
				asking[p] = true
				p.spawn(func(c *client) {
					for !over && c.send(request{steps: []step{{kind: blind, row: uint8(c.index)}}}).err != nil {
						c.sleep(200 * ms)
					}
					sites = slices.DeleteFunc(sites, meets(m))
				})
			}
		}
		return len(sites) == 0
	})
	switch over = true; {
	case len(sites) == 0:
		return ""
	case sites[0] == anySite:
		return "the cluster"
	}
	return string(siteNames[sites[0]])
}

// keep leaves a fault in force until endFaults.
func (w *world) keep(name string, target []*machine, undo func()) {
	w.tracef("FAULT %s on %v, which stays", name, target)
	w.nemesis.kept = append(w.nemesis.kept, undo)
}

func (w *world) slowLinks(target []*machine) {
	delay := w.between(100*ms, 2*time.Second)
	w.keep("links slower by "+delay.String(), target, w.hinderBoth(hindrance{from: target, to: w.others(target), delay: delay}))
}

func (w *world) slowDisks(target []*machine) {
	delay := w.between(70*ms, 1200*ms)
	w.keep("disks slower by "+delay.String(), target, each(func(m *machine) { m.slowSync = delay }, func(m *machine) { m.slowSync = 0 })(w, target, 0))
}

func (w *world) fillDisks(target []*machine) {
	w.keep("full disks", target, each(func(m *machine) { m.full = true }, func(m *machine) { m.full = false })(w, target, 0))
}

func (w *world) cutLinks(from, to []*machine) {
	w.tracef("the cut is towards %v", to)
	w.keep("cut", from, w.hinderBoth(hindrance{from: from, to: to, loss: 1}))
}

// lose takes machines away, in one of the ways in which that can happen.
func (w *world) lose(target []*machine) {
	switch w.rand.IntN(3) {
	case 0:
		w.keep("power loss", target, each((*machine).losePower, (*machine).start)(w, target, 0))
	case 1:
		w.keep("pause", target, each((*machine).pause, (*machine).resume)(w, target, 0))
	default:
		w.cutLinks(target, w.others(target))
	}
}

func (w *world) restart(target []*machine) {
	start := each((*machine).losePower, (*machine).start)(w, target, 0)
	w.runFor(w.spread(10*ms, 10*time.Second))
	start()
	w.runFor(300 * ms)
}

// drawSites returns the three sites, in any order.
func (w *world) drawSites() (a, b, c int) {
	order := w.rand.Perm(len(siteNames))
	return order[0], order[1], order[2]
}

// partOf returns a site's machines, or one of them.
func (w *world) partOf(site int) []*machine {
	return oneOf(w.rand, w.site(site), []*machine{oneOf(w.rand, w.site(site)...)})
}

// awaitNotice lets enough time pass for the cluster to know of a fault.
func (w *world) awaitNotice() { w.runFor(w.between(5*time.Second, 12*time.Second)) }

func (w *world) restartBesideAilingSite() []int {
	ailing, restarted, third := w.drawSites()
	oneOf(w.rand, w.slowLinks, w.slowDisks, w.fillDisks)(w.site(ailing))
	w.awaitNotice()
	w.restart(w.partOf(restarted))
	return []int{restarted, third}
}

func (w *world) loseSiteBesideSlowOne() []int {
	slow, lost, third := w.drawSites()
	if w.chance(0.2) {
		w.slowDisks(w.machines)
	} else {
		oneOf(w.rand, w.slowLinks, w.slowDisks)(w.site(slow))
	}
	w.awaitNotice()
	w.lose(w.site(lost))
	return []int{third}
}

func (w *world) failNodeWhileSiteIsAway() []int {
	away, struck, third := w.drawSites()
	w.lose(w.site(away))
	if slices.Min(w.nodes[:]) >= 3 {
		w.runFor(w.spread(ms, 40*time.Second))
		oneOf(w.rand, w.lose, w.restart)([]*machine{oneOf(w.rand, w.site(struck)...)})
	}
	return []int{struck, third}
}

// The machines come back at any time, and some do not stay. All but one are there in the end, if there are nine seats.
func (w *world) loseNodeInPowerLoss() []int {
	nineSeats := slices.Min(w.nodes[:]) >= 3
	if w.chance(0.2) {
		w.slowDisks(w.machines)
	}
	for _, m := range w.machines {
		m.losePower()
	}
	late := []*machine{oneOf(w.rand, w.machines...), oneOf(w.rand, w.machines...)}
	for _, m := range w.others(late[:1+w.rand.IntN(2)]) {
		w.after(w.spread(ms, time.Second), m.start)
	}
	for range w.rand.IntN(5) {
		w.runFor(w.between(0, 6*time.Second))
		m := oneOf(w.rand, late...)
		m.start()
		witness := oneOf(w.rand, w.others(late)...)
		w.runUntil(w.between(0, 4*time.Second), func() bool {
			return witness.process != nil && witness.process.board.View.Load().Peer(m.id).Alive
		})
		w.runFor(w.spread(ms, 300*ms))
		m.kill()
	}
	w.runFor(w.between(2*time.Second, 4*time.Second))
	if !nineSeats {
		late = nil
	}
	for _, m := range w.others(late[:min(len(late), 1)]) {
		m.start()
	}
	return []int{0, 1, 2}
}

func (w *world) stormBesideSlowSite() []int {
	slow, a, b := w.drawSites()
	w.beginFaults()
	w.nemesis.faults = slices.Clone(allFaults[:5])
	oneOf(w.rand, w.slowLinks, w.slowDisks)(w.site(slow))
	w.runFor(w.length)
	w.endPassingFaults()
	return []int{a, b}
}

// Some links are cut and some disks are full. Then a site or a node is lost, if the status says that commits would go on.
func (w *world) loseWhatStatusCanSpare() []int {
	for range 1 + w.rand.IntN(3) {
		a, b, _ := w.drawSites()
		switch w.rand.IntN(5) {
		case 0, 1:
			w.cutLinks(w.partOf(a), w.partOf(b))
		case 2, 3:
			w.fillDisks(w.partOf(a))
		default:
			w.lose(w.partOf(a))
		}
	}
	w.awaitNotice()
	asked := oneOf(w.rand, w.machines...)
	if asked.process == nil || asked.process.paused {
		return nil
	}
	verdict := status.New("sim", asked.process.board.View.Load()).Verdict
	w.tracef("%s says: %s %s", asked.id, verdict.Summary, verdict.Survives)
	switch {
	case verdict.SurvivesSite:
		w.lose(w.partOf(w.rand.IntN(len(siteNames))))
	case verdict.SurvivesNode:
		w.lose([]*machine{oneOf(w.rand, w.machines...)})
	default:
		return nil
	}
	w.reach("the status said that a loss would be survived")
	return []int{anySite}
}
