package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"tidewater/internal/base/config"
	"tidewater/internal/base/ports"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/lab/fault"
)

// Options describe a new lab. Begin with Defaults.
type Options struct {
	NodesPerSite int
	// RTT is in milliseconds: east to central, central to west, east to west.
	RTT []float64
	// Skew is the bound within which clocks that are left alone are wrong.
	Skew time.Duration
	// Seed decides how each clock is wrong. 0 draws one.
	Seed uint64
	// Cores confines all nodes together to that many cores, unless it is 0.
	Cores int
	// Secure turns on TLS everywhere, and a password.
	Secure bool
	// Shortcuts says which of the commit path's the nodes take.
	Shortcuts shortcut.Modes
	// FewSpotChecks has the nodes run no more commits again than they would in production. It is for measuring their cost.
	FewSpotChecks bool
	// Cluster holds the settings of the cluster file. The lab fills in its name and its nodes.
	Cluster config.Cluster

	Launch
}

// Defaults returns the options of `tidewater lab up`.
func Defaults() Options {
	cluster := config.Defaults()
	cluster.CacheMiB = 512 // The nodes share one machine's memory.
	return Options{NodesPerSite: 3, RTT: []float64{70, 110, 150}, Skew: 40 * time.Millisecond, Cluster: cluster}
}

func (o Options) validate() error {
	if most := fault.MaxNodes / len(Sites); o.NodesPerSite < 1 || o.NodesPerSite > most {
		return fmt.Errorf("a lab has 1 to %d nodes a site, not %d", most, o.NodesPerSite)
	}
	if len(o.RTT) != len(linkEnds) || !(min(o.RTT[0], o.RTT[1], o.RTT[2]) >= 0) {
		return fmt.Errorf("the round trips are %v; give three, in milliseconds, like 70,110,150", o.RTT)
	}
	if o.Skew < 0 {
		return fmt.Errorf("the skew is %v; it bounds the error either way, so give 0 or more", o.Skew)
	}
	if o.Cores < 0 {
		return fmt.Errorf("cannot confine the nodes to %d cores; give 0 to use all", o.Cores)
	}
	return nil
}

// create writes a lab's files. It writes lab.json last, so a folder holds a whole lab or none.
func create(dir string, o Options) error {
	l := &Lab{dir: dir, Seed: o.Seed, RTT: [3]float64(o.RTT), Cores: o.Cores, Shortcuts: o.Shortcuts, FewSpotChecks: o.FewSpotChecks}
	if l.Seed == 0 {
		l.Seed = 1 + rand.Uint64N(1e9)
	}
	cluster := o.Cluster
	cluster.Name, cluster.Nodes = fmt.Sprintf("lab-%08x", rand.Uint32()), nil
	addresses, err := ports.Reserve(dir, 3*len(Sites)*o.NodesPerSite)
	if err != nil {
		return err
	}
	for _, site := range Sites {
		for i := range o.NodesPerSite {
			n := config.Node{Name: fmt.Sprintf("%s-%d", site, i+1), Site: site, SQL: addresses[0], HTTP: addresses[1], Peer: addresses[2]}
			addresses = addresses[3:]
			cluster.Nodes = append(cluster.Nodes, n)
		}
	}
	if err := cluster.Validate(); err != nil {
		return err
	}
	if err := cluster.Save(l.path(clusterFile)); err != nil {
		return err
	}

	if o.Secure {
		if err := l.secure(cluster); err != nil {
			return err
		}
	}
	for _, n := range cluster.Nodes {
		sql, http := l.urls(n)
		l.Nodes = append(l.Nodes, Node{
			Name: n.Name, Site: n.Site, SQL: sql, HTTP: http,
			Data: l.path(n.Name, "data"), PIDFile: l.path(n.Name, "pid"), Log: l.path(n.Name, "log"),
		})
	}

	if l.board, err = fault.OpenBoard(l.path(boardFile)); err != nil {
		return err
	}
	if err := errors.Join(l.layLinks(), l.skewClocks(o.Skew), l.board.Close()); err != nil {
		return err
	}

	text, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(l.path(labFile+".new"), append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(l.path(labFile+".new"), l.path(labFile))
}

// layLinks gives each direction between two sites half of their round trip.
func (l *Lab) layLinks() error {
	for i, ends := range linkEnds {
		there, back, err := l.paths(ends[0], ends[1])
		if err != nil {
			return err
		}
		if err := l.board.SetDistance(append(there, back...), milliseconds(l.RTT[i]/2)); err != nil {
			return err
		}
	}
	return nil
}

// skewClocks uses nearly all of the bound, since a draw that happened to be kind would test nothing:
// one site is well behind, one well ahead, and one anywhere between.
func (l *Lab) skewClocks(skew time.Duration) error {
	const site, node, wander = 0.8, 0.1, 0.09 // shares of skew, in all under 1
	random := rand.New(rand.NewPCG(l.Seed, 0))
	within := func(bound float64) float64 { return bound * (2*random.Float64() - 1) }
	shares := []float64{-site, within(site / 2), site}
	random.Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	for i := range l.Nodes {
		share := shares[i*len(Sites)/len(l.Nodes)] + within(node)
		err := l.board.SetClock(i, fault.ClockError{
			Offset: time.Duration(share * float64(skew)),
			Wander: time.Duration(wander * float64(skew)),
			Phase:  within(math.Pi),
		})
		if err != nil {
			return err
		}
	}
	return nil
}
