package drill

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/status"
)

const (
	gate = workload.GateTime
	// ownLimit is for the clients of a lost node, who follow the recipe.
	ownLimit = 600 * time.Millisecond
	// A fault stays in force for some seconds more than the clients may be off target.
	lossLasts, slownessLasts = 4 * time.Second, 6 * time.Second
)

// The rows of the table.
var (
	nodeLost        = &Row{Number: 1, Throughout: true, Own: ownLimit, Everyone: true}
	adjudicatorLost = &Row{Number: 2, Longest: gate, Again: 2 * time.Second, Own: ownLimit, Everyone: true}
	nodeSlow        = &Row{Number: 3, Longest: 450 * time.Millisecond, Again: 3 * time.Second, Own: ownLimit, Everyone: true}
	orderlyChange   = &Row{Number: 4, Longest: gate}
	nodeReturns     = &Row{Number: 4, Longest: gate, Everyone: true}
	remoteSiteLost  = &Row{Number: 5, Longest: gate}
	homeLost        = &Row{Number: 6, Longest: 800 * time.Millisecond, Again: 3 * time.Second, Own: 2 * time.Second}
	twoFaults       = &Row{Number: 7, Longest: 3 * time.Second}
	noFault         = &Row{Number: 8, Steady: true}
)

// A scenario is one case of a row. Whatever its script leaves in force is undone afterwards.
type scenario struct {
	row    *Row
	name   string
	script func(t *trial, name string)
}

type loss struct {
	name string
	lose func(*trial, string)
}

var losses = []loss{{"kill", (*trial).kill}, {"pause", (*trial).pause}, {"cut", (*trial).cut}}

func allScenarios() (all []scenario) {
	add := func(row *Row, script func(*trial, string), format string, args ...any) {
		all = append(all, scenario{row, fmt.Sprintf(format, args...), script})
	}
	for _, l := range losses {
		for _, r := range []role{store, voter, standby, council} {
			add(nodeLost, loseNode(nodeLost, r, l), "%s-%s", l.name, r)
		}
		add(adjudicatorLost, loseNode(adjudicatorLost, adjudicator, l), "%s-%s", l.name, adjudicator)
		add(remoteSiteLost, loseSite(remoteSiteLost, (*trial).remoteSite, l), "%s-remote-site", l.name)
		add(homeLost, loseSite(homeLost, func(t *trial) string { return homeOf(t.status()) }, l), "%s-home-site", l.name)
	}
	for _, kind := range []workload.TroubleKind{workload.SlowNetwork, workload.Stutter, workload.SlowDisk} {
		for _, r := range []role{store, voter, adjudicator} {
			add(nodeSlow, slowNode(r, kind), "%s-%s", kind, r)
		}
	}
	add(orderlyChange, repair, "repair")
	add(orderlyChange, drainAndJoin, "drain")
	for _, r := range []role{voter, adjudicator} {
		add(orderlyChange, restart(r), "restart-%s", r)
	}
	add(twoFaults, siteAndNode(false), "site-away-node-dies")
	add(twoFaults, siteAndNode(true), "site-away-node-restarts")
	add(twoFaults, moveCut, "cut-moves")
	slices.SortStableFunc(all, func(a, b scenario) int { return a.row.Number - b.row.Number })
	return all
}

// comeBack ends a fault. What that does to the others belongs to another row.
func (t *trial) comeBack(row *Row, name string, targets ...string) {
	t.watch(row, "after "+name, targets...)
	t.lift()
}

func loseNode(row *Row, r role, l loss) func(*trial, string) {
	return func(t *trial, name string) {
		target := t.node(r)
		t.watch(row, name, target)
		l.lose(t, target)
		t.wait(lossLasts)
		t.comeBack(nodeReturns, name, target)
	}
}

func loseSite(row *Row, choose func(*trial) string, l loss) func(*trial, string) {
	return func(t *trial, name string) {
		site := choose(t)
		t.watch(row, name, site)
		l.lose(t, site)
		t.wait(row.Again + lossLasts)
		t.comeBack(orderlyChange, name, site)
	}
}

func slowNode(r role, kind workload.TroubleKind) func(*trial, string) {
	return func(t *trial, name string) {
		target := t.node(r)
		t.watch(nodeSlow, name, target)
		t.inflict(workload.Trouble{Kind: kind, Target: target})
		t.wait(slownessLasts)
		t.comeBack(nodeReturns, name, target)
	}
}

// repair keeps a node away until the others have its rows, and brings it back with an empty disk.
func repair(t *trial, name string) {
	target := t.node(voter)
	t.watch(nodeLost, "kill-voter", target)
	t.kill(target)
	t.wait(lossLasts)
	t.watch(orderlyChange, name, target)
	t.await("repair", 0, func(r *status.Report) bool {
		return !slices.ContainsFunc(r.Nodes, func(n status.Node) bool {
			return n.BucketsOnDisk < n.BucketsAssigned || n.Name == cluster.NodeID(target) && n.BucketsAssigned > 0
		})
	})
	t.do(func() error { return os.RemoveAll(t.lab.Select(target)[0].Data) }, nil)
	t.watch(orderlyChange, "join-empty", target)
	t.lift()
	t.await("share of the rows for "+target, 0, func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == cluster.NodeID(target) && n.BucketsAssigned > 0 })
	})
}

func drainAndJoin(t *trial, name string) {
	target := t.node([]role{voter, voter, voter, adjudicator}[t.number%4])
	t.watch(orderlyChange, name, target)
	t.do(func() error {
		client, err := t.lab.Admin(t.lab.Select(target)[0])
		if err != nil {
			return err
		}
		file, err := config.Load(t.lab.ClusterFile())
		if err != nil {
			return err
		}
		entry, err := file.Node(target)
		if err = errors.Join(err, client.Drain(t.ctx, target, io.Discard)); err != nil {
			return err
		}
		t.watch(orderlyChange, "join", target)
		return errors.Join(t.err, client.Add(t.ctx, entry, io.Discard))
	}, nil)
}

// restart is one step of a rolling restart.
func restart(r role) func(*trial, string) {
	return func(t *trial, name string) {
		target := t.node(r)
		t.watch(orderlyChange, name, target)
		t.do(on(target, t.lab.Drain), on(target, t.lab.Start))
	}
}

// gaps are the times between two faults, from trial to trial. They fall on both sides of the cluster's timeouts.
var gaps = []time.Duration{0, 2 * time.Second, 500 * time.Millisecond, 7 * time.Second, 100 * time.Millisecond, 4 * time.Second,
	time.Second, 35 * time.Second, 15 * time.Second, time.Minute}

// twoFaultsLast is long enough to tell that commits did not go on in time.
const twoFaultsLast = 5 * time.Second

// alsoStrike adds a second fault's target to the trial's first part.
func (t *trial) alsoStrike(target string, gap time.Duration) {
	p := t.parts[0]
	p.Targets, p.Gap, t.away = append(p.Targets, target), gap, append(t.away, target)
}

func siteAndNode(restarts bool) func(*trial, string) {
	return func(t *trial, name string) {
		site, gap := lab.Sites[(t.number+2)%len(lab.Sites)], gaps[t.number%len(gaps)]
		// The node is the adjudicator in every other trial, if there is one outside the site by then.
		target := t.lab.Select(t.siteBut(site, t.number/2))[t.number/2%len(t.lab.Select(site))].Name
		t.watch(twoFaults, name, site)
		losses[t.number/2%len(losses)].lose(t, site)
		t.wait(gap)
		if nodes := holders(t.status(), adjudicator); t.number%2 == 1 && len(nodes) > 0 && string(nodes[0].Site) != site {
			target = string(nodes[0].Name)
		}
		t.alsoStrike(target, gap)
		t.kill(target)
		if restarts {
			t.do(on(target, t.lab.Start), nil)
		}
		t.wait(twoFaultsLast)
		t.watch(nil, "after "+name, site, target)
	}
}

func moveCut(t *trial, name string) {
	first := lab.Sites[t.number%len(lab.Sites)]
	second := t.siteBut(first, t.number/len(lab.Sites))
	lasts := min(max(gaps[(t.number+3)%len(gaps)], time.Second), 28*time.Second)
	t.watch(twoFaults, name, first)
	t.alsoStrike(second, lasts)
	t.cut(first)
	t.wait(lasts)
	t.lift()
	t.wait(time.Duration(t.number%2) * 500 * time.Millisecond)
	t.cut(second)
	t.wait(twoFaultsLast)
	t.watch(nil, "after "+name, first, second)
}
