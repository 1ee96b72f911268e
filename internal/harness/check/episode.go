package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/check/history"
)

// recoveryLimit is how long the cluster has to serve again once a fault has ended.
const recoveryLimit = 60 * time.Second

// errStalled ends the faults of a run: after it, another could not be told from the last.
var errStalled = errors.New("the cluster did not recover")

// nemesis injects one fault after another.
type nemesis struct {
	lab *lab
	rec *recorder
	// run is for an episode that brings its own clients.
	run  *run
	rng  *rand.Rand
	hold time.Duration
	// corruptedSite is where a file was first damaged. A node may find that out much later, so from
	// then on no other site loses data.
	corruptedSite string
}

// episode is one fault in progress. Its methods are the words in which faults.go tells each kind.
// After the first error they do nothing, except that finish still undoes what was done.
type episode struct {
	*nemesis
	ctx   context.Context
	fault history.Fault
	down  []string // targets to start again
	undo  [][]string
	err   error
}

// inject runs one episode and records it.
func (n *nemesis) inject(ctx context.Context, kind faultKind) (history.Fault, error) {
	e := &episode{nemesis: n, ctx: ctx, fault: history.Fault{
		Kind: kind.name, Begin: n.rec.now(), Applied: history.Never, Lifted: history.Never, Recovered: history.Never,
	}}
	kind.script(e)
	e.fault.PauseLimit = cmp.Or(e.fault.PauseLimit, e.limitByTargets())
	e.finish()
	n.rec.update(func(h *history.History) { h.Faults = append(h.Faults, e.fault) })
	return e.fault, e.err
}

// limitByTargets holds a fault to the pause of a node's loss, or of a site's if it struck more. One that excuses
// every node leaves nobody to hold to it.
func (e *episode) limitByTargets() time.Duration {
	struckSite := func(site string) bool { return e.fault.Excuses(e.lab.names(site)...) }
	switch {
	case struckSite("all"):
		return 0
	case slices.ContainsFunc(e.lab.sites, struckSite):
		return sitePauseLimit
	}
	return nodePauseLimit
}

// do runs a lab command.
func (e *episode) do(args ...string) {
	e.act(strings.Join(args, " "), func() error { return e.lab.command(args...) })
}

// act records and takes one step, unless an earlier one has failed.
func (e *episode) act(description string, action func() error) {
	if e.err == nil {
		e.fault.Commands = append(e.fault.Commands, description)
		e.err = action()
	}
}

// later leaves a lab command for finish to run.
func (e *episode) later(args ...string) {
	if !slices.ContainsFunc(e.undo, func(other []string) bool { return slices.Equal(args, other) }) {
		e.undo = append(e.undo, args)
	}
}

// excuse lets the targets' clients get errors during the episode. All others may see only a pause.
func (e *episode) excuse(targets ...string) {
	e.fault.Excused = append(e.fault.Excused, e.lab.names(targets...)...)
}

func (e *episode) kill(target string, flags ...string) {
	e.excuse(target)
	e.do(append([]string{"kill", target}, flags...)...)
	e.down = append(e.down, target)
}

func (e *episode) start(target string) {
	e.do("start", target)
	if e.err == nil {
		e.down = slices.DeleteFunc(e.down, func(other string) bool { return other == target })
	}
	for _, n := range e.lab.within(target) {
		n.incarnation.Add(1)
	}
}

func (e *episode) pause(target string) {
	e.excuse(target)
	e.fault.Frozen = append(e.fault.Frozen, e.lab.names(target)...)
	e.do("pause", target)
	e.later("resume", target)
}

// impair runs a command that `lab heal` undoes.
func (e *episode) impair(args ...string) {
	e.do(args...)
	e.later("heal")
}

// isolate keeps target from getting any answer from another site, until the episode is lifted.
func (e *episode) isolate(target string, flags ...string) {
	e.excuse(target)
	e.fault.Isolated = append(e.fault.Isolated, e.lab.names(target)...)
	e.impair(append([]string{"cut", target}, flags...)...)
}

// spoilClock takes target's clocks out of bounds, and later brings each back to somewhere within them.
func (e *episode) spoilClock(target, flag string) {
	e.fault.BadClocks, e.fault.AllClocksBad = true, target == "all"
	e.excuse(target)
	e.do("clock", target, flag)
	for _, name := range e.lab.names(target) {
		e.later("clock", name, offsetFlag(e.between(-35*time.Millisecond, 35*time.Millisecond)), "--drift-ppm=0")
	}
}

func offsetFlag(offset time.Duration) string { return fmt.Sprintf("--offset=%v", offset) }

func (e *episode) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(e.rng.Int64N(int64(most-least)+1))).Round(time.Millisecond)
}

func (e *episode) wait(d time.Duration) {
	if e.err == nil {
		sleep(e.ctx, d)
	}
}

// keep leaves the fault in force for a while: at times for longer than a request may wait.
func (e *episode) keep() {
	e.fault.Applied = e.rec.now()
	e.wait(e.between(e.hold/3, e.hold))
	if e.fault.AllClocksBad && e.err == nil {
		// A small step or a slow drift may have left them all within their bound.
		table, err := e.lab.output("clock", "all")
		e.fault.AllClocksBad, e.err = showsWrongClock(table), err
	}
	e.fault.Lifted = e.rec.now()
}

// await waits until each of the targets' nodes has committed a probe that began after now.
func (e *episode) await(targets ...string) {
	since := e.rec.now()
	for e.err == nil {
		var silent []string
		for _, target := range targets {
			for _, n := range e.lab.within(target) {
				if history.Time(n.served.Load()) < since {
					silent = append(silent, n.Name)
				}
			}
		}
		switch {
		case len(silent) == 0:
			return
		case e.rec.now()-since > recoveryLimit:
			e.rec.notice(history.Recovery, "%s (%s): from %s, nothing committed at %s for %v",
				e.fault.Kind, strings.Join(e.fault.Commands, "; "), history.Format(since), strings.Join(silent, ", "), recoveryLimit)
			e.err = errStalled
		case !sleep(e.ctx, probeGap):
			e.err = e.ctx.Err()
		}
	}
}

// lift undoes the fault, and waits for every node to serve.
func (e *episode) lift() {
	failure := e.err
	for _, args := range e.undo {
		e.err = nil
		e.do(args...)
		failure = errors.Join(failure, e.err)
	}
	for _, target := range slices.Clone(e.down) {
		e.err = nil
		e.start(target)
		failure = errors.Join(failure, e.err)
	}
	e.undo, e.err = nil, failure
	e.await("all")
}

func (e *episode) finish() {
	if e.lift(); e.err == nil {
		e.fault.Recovered = e.rec.now()
	}
}

// sites returns the three sites in a random order.
func (e *episode) sites() (a, b, c string) {
	order := e.rng.Perm(3)
	return e.lab.sites[order[0]], e.lab.sites[order[1]], e.lab.sites[order[2]]
}

func (e *episode) site() string { return oneOf(e.rng, e.lab.sites...) }

func (e *episode) node(site string) string { return oneOf(e.rng, e.lab.within(site)...).Name }

// partOf returns site, or one of its nodes.
func (e *episode) partOf(site string) string { return oneOf(e.rng, site, e.node(site)) }

// others returns the two sites that are not site.
func (e *episode) others(site string) []string {
	return slices.DeleteFunc(slices.Clone(e.lab.sites), func(other string) bool { return other == site })
}

// expendableSite returns a site that may lose data now.
func (e *episode) expendableSite() string {
	if e.corruptedSite != "" {
		return e.corruptedSite
	}
	return e.site()
}
