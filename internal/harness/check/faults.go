package check

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The longest that the rest of the cluster may pause when it loses a node or a site.
const (
	nodePauseLimit = 2 * time.Second
	sitePauseLimit = 3 * time.Second
)

// longAbsence outlasts the repairAfter of the check's own lab, so that a lost node's whole share is taken over.
const repairAfter, longAbsence = 30 * time.Second, 35 * time.Second

// faultKind is one kind of episode. Whatever its script leaves in force is undone afterwards.
type faultKind struct {
	name   string
	script func(*episode)
}

var faultKinds = []faultKind{
	{"kill-node", loseNode(kill)},
	{"kill-site", loseSite(kill)},
	{"pause-node", loseNode((*episode).pause)},
	{"pause-site", loseSite((*episode).pause)},
	{"cut-node", loseNode(isolate)},
	{"cut-site", loseSite(isolate)},
	{"cut-link", cutLink},
	{"cut-one-way", cutOneWay},
	{"slow-link", slowLink},
	{"slow-node", slowNode},
	{"stutter-node", stutterNode},
	{"packet-loss", losePackets},
	{"loss-bursts", losePacketsInBursts},
	{"heavy-loss", loseMostPackets},
	{"reordering", reorderPackets},
	{"duplication", duplicatePackets},
	{"no-datagrams", blockDatagrams},
	{"slow-disk", slowDisk},
	{"full-disk", fullDisk},
	{"clock-skew", handOffAcrossSkew},
	{"clock-offset", offsetClock},
	{"clock-step", stepClock},
	{"clock-drift", driftClock},
	{"clock-boot", bootWithWrongClock},
	{"power-loss", losePower},
	{"empty-disk", emptyDisk},
	{"old-disk", oldDisk},
	{"old-disk-alone", oldDiskAlone},
	{"torn-file", damageFile(tear)},
	{"corrupt-file", damageFile(corrupt)},
	{"second-fault", secondFault},
	{"restart-alone", restartWithSiteGone},
	{"site-then-node", loseNodeWithSiteGone},
	{"cut-moves", moveCut},
	{"node-away", loseNode(stayAway)},
	{"site-away", loseSite(stayAway)},
	{adjudicatorAway, sendAdjudicatorAway},
}

// FaultKinds returns the names that Options.Faults accepts, beside "all", "aimed" and "none".
func FaultKinds() []string {
	var names []string
	for _, kind := range slices.Concat(faultKinds, aimedFaults) {
		names = append(names, kind.name)
	}
	return names
}

func chooseFaults(names []string) ([]faultKind, error) {
	var kinds []faultKind
	for _, name := range names {
		switch i := slices.Index(FaultKinds(), name); {
		case i >= 0:
			kinds = append(kinds, slices.Concat(faultKinds, aimedFaults)[i])
		case name == "all":
			kinds = append(kinds, faultKinds...)
		case name == "aimed":
			kinds = append(kinds, aimedFaults...)
		case name != "none":
			return nil, fmt.Errorf("there is no fault %q; choose all, aimed, none, or from %s", name, strings.Join(FaultKinds(), ", "))
		}
	}
	return kinds, nil
}

func kill(e *episode, target string)    { e.kill(target) }
func isolate(e *episode, target string) { e.isolate(target) }

func stayAway(e *episode, target string) {
	e.kill(target)
	e.wait(longAbsence)
}

// loseNode holds the rest of the cluster to a node's limit, even if that node is all of its site.
func loseNode(lose func(*episode, string)) func(*episode) {
	return func(e *episode) {
		e.fault.PauseLimit = nodePauseLimit
		lose(e, e.node("all"))
		e.keep()
	}
}

func loseSite(lose func(*episode, string)) func(*episode) {
	return func(e *episode) {
		e.fault.PauseLimit = sitePauseLimit
		lose(e, e.site())
		e.keep()
	}
}

// cutLink parts two sites that both still reach the third. Either may be left out; the third may not.
func cutLink(e *episode) {
	a, b, _ := e.sites()
	e.excuse(a, b)
	e.impair("cut", a, b)
	e.keep()
}

func cutOneWay(e *episode) {
	a, b, c := e.sites()
	switch e.rng.IntN(3) {
	case 0: // it hears, but is not heard
		e.isolate(e.partOf(a), "--one-way")
	case 1: // it is heard, but does not hear
		e.excuse(a)
		e.fault.Isolated = e.lab.names(a)
		e.impair("cut", b, a, "--one-way")
		e.impair("cut", c, a, "--one-way")
	default:
		e.excuse(a, b)
		e.impair("cut", a, b, "--one-way")
	}
	e.keep()
}

func slowLink(e *episode) {
	a, b, _ := e.sites()
	ends := oneOf(e.rng, []string{a, b}, []string{e.partOf(a)})
	e.excuse(ends...)
	slowness := oneOf(e.rng, "--mbit=1", "--mbit=5", fmt.Sprint("--delay=", e.between(100*time.Millisecond, time.Second)), "--delay=2s")
	e.impair(slices.Concat([]string{"slow"}, ends, []string{slowness})...)
	e.keep()
}

// slowNode delays all that one node sends. That makes its clock seem wrong, so it may be fenced.
func slowNode(e *episode) {
	target := e.node("all")
	e.excuse(target)
	e.impair("slow", target, "--one-way", oneOf(e.rng, "--delay=60ms", "--delay=60ms", "--delay=300ms"))
	e.keep()
}

// stutterNode stops a node for 50 ms in every 150, which excuses not even that one.
func stutterNode(e *episode) {
	e.do("stutter", e.node("all"), fmt.Sprint("--for=", e.between(e.hold/3, e.hold)))
}

// disturb impairs one link between sites, all of a site's, or all between nodes.
func (e *episode) disturb(flags ...string) {
	a, b, _ := e.sites()
	e.impair(slices.Concat([]string{"slow"}, oneOf(e.rng, []string{a, b}, []string{a}, []string{"all"}), flags)...)
	e.keep()
}

// Ordinary noise excuses nobody: no client may get an error by it.

func losePackets(e *episode) { e.disturb(oneOf(e.rng, "--loss=0.1", "--loss=1", "--loss=2")) }

func losePacketsInBursts(e *episode) {
	e.disturb(oneOf(e.rng, "--loss=0.1", "--loss=1"), oneOf(e.rng, "--burst=3", "--burst=10", "--burst=30"))
}

func reorderPackets(e *episode) {
	e.disturb("--loss=0.1", oneOf(e.rng, "--reorder=1", "--reorder=10", "--reorder=50"))
}

func duplicatePackets(e *episode) {
	e.disturb("--loss=0.1", "--reorder=1", oneOf(e.rng, "--duplicate=1", "--duplicate=100"))
}

func blockDatagrams(e *episode) { e.disturb(oneOf(e.rng, "--max-datagram=1", "--max-datagram=1000")) }

// loseMostPackets leaves one link somewhere between working and cut, which is held to the promises of a cut.
func loseMostPackets(e *episode) {
	a, b, _ := e.sites()
	e.excuse(a, b)
	e.impair("slow", a, b, oneOf(e.rng, "--loss=20", "--loss=50", "--loss=90"))
	e.keep()
}

func slowDisk(e *episode) {
	target := e.partOf(e.site())
	e.excuse(target)
	e.impair("disk", target, oneOf(e.rng, "--delay=50ms", "--delay=200ms", "--delay=2s"))
	e.keep()
}

func fullDisk(e *episode) {
	target := e.partOf(e.site())
	e.excuse(target)
	e.impair("disk", target, "--full")
	e.keep()
}

// handOffAcrossSkew puts one site at one end of the bound and the rest at the other, then kills it,
// so that its work passes to clocks nearly 80 ms away. None of them may be fenced.
func handOffAcrossSkew(e *episode) {
	site, edge := e.site(), oneOf(e.rng, -39*time.Millisecond, 39*time.Millisecond)
	e.do("clock", "all", offsetFlag(-edge), "--drift-ppm=0")
	e.do("clock", site, offsetFlag(edge))
	e.wait(e.hold / 3)
	e.kill(site)
	e.keep()
}

func (e *episode) eitherSign(d time.Duration) time.Duration { return oneOf(e.rng, d, -d) }

// magnitude draws a time from least to a day, evenly over the orders of magnitude.
func (e *episode) magnitude(least time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(24*time.Hour/least), e.rng.Float64())).Round(time.Millisecond)
}

// offsetClock makes at most a third of the clocks wrong by more than 130 ms, so they must be fenced.
func offsetClock(e *episode) {
	target := e.partOf(e.site())
	e.fault.Fenced = e.lab.names(target)
	e.spoilClock(target, offsetFlag(e.eitherSign(oneOf(e.rng, 135*time.Millisecond, e.magnitude(135*time.Millisecond)))))
	e.keep()
}

func stepClock(e *episode) {
	target, step := oneOf(e.rng, e.node("all"), e.site(), "all"), e.magnitude(time.Millisecond)
	if target != "all" && step > 170*time.Millisecond { // 130 ms off, even from the far end of the bound
		e.fault.Fenced = e.lab.names(target)
	}
	e.spoilClock(target, fmt.Sprint("--step=", e.eitherSign(step)))
	e.keep()
}

func driftClock(e *episode) {
	target := oneOf(e.rng, e.node("all"), e.site(), "all")
	e.spoilClock(target, fmt.Sprint("--drift-ppm=", oneOf(e.rng, -200000, -30000, -500, 500, 30000, 200000)))
	e.keep()
}

func bootWithWrongClock(e *episode) {
	target := oneOf(e.rng, e.node("all"), e.site(), "all")
	e.kill(target)
	e.spoilClock(target, offsetFlag(e.eitherSign(e.magnitude(135*time.Millisecond))))
	e.start(target)
	if target != "all" {
		e.fault.Fenced = e.lab.names(target)
	}
	e.keep()
}

func losePower(e *episode) {
	e.kill("all", "--lose-unsynced")
	e.wait(e.between(0, time.Second))
}

// secondFault strikes again while the cluster is still failing over, so a majority may be lost.
func secondFault(e *episode) {
	a, b, _ := e.sites()
	e.excuse("all")
	powerOff := func(e *episode, target string) { e.kill(target, "--lose-unsynced") }
	oneOf(e.rng, kill, powerOff, isolate, (*episode).pause)(e, e.partOf(a))
	e.wait(e.between(100*time.Millisecond, 2*time.Second))
	oneOf(e.rng, kill, powerOff, isolate, (*episode).pause)(e, e.partOf(b))
	e.keep()
}

// restartWithSiteGone restarts part of one site while another is away. The two must recover alone.
func restartWithSiteGone(e *episode) {
	gone, b, c := e.sites()
	e.kill(gone)
	e.keep()
	e.excuse("all")
	target := e.partOf(b)
	e.kill(target, "--lose-unsynced")
	e.start(target)
	e.await(b, c)
}

// loseNodeWithSiteGone has one node die or restart at any time after another site has gone. Commits must go on.
func loseNodeWithSiteGone(e *episode) {
	gone, b, _ := e.sites()
	if len(e.lab.within(b)) < 3 {
		e.excuse("all") // The contract promises this of three nodes a site.
	}
	oneOf(e.rng, kill, (*episode).pause, func(e *episode, site string) { e.excuse(site); e.impair("cut", site) })(e, gone)
	e.wait(e.between(0, oneOf(e.rng, 0, time.Second, 3*time.Second, 10*time.Second, 5*e.hold)))
	target := e.node(b)
	e.kill(target, oneOf(e.rng, nil, []string{"--lose-unsynced"})...)
	if e.rng.IntN(2) == 0 {
		e.start(target)
	}
	e.keep()
}

// moveCut lets one site back in just as another is cut off. The third must go on with the first.
func moveCut(e *episode) {
	first, second, _ := e.sites()
	e.excuse(first)
	e.impair("cut", first)
	e.wait(e.between(0, min(oneOf(e.rng, e.hold/3, e.hold, 2*e.hold), 29*time.Second)))
	e.do("heal")
	e.wait(e.between(0, oneOf(e.rng, 0, time.Second)))
	e.isolate(second)
	e.keep()
}
