package config

import (
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Load reads and checks the cluster file at path. Its error lists all that is wrong with the file.
func Load(path string) (Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Cluster{}, fmt.Errorf("cannot read the cluster file: %w", err)
	}
	c, err := Parse(string(text))
	if err != nil {
		return Cluster{}, fmt.Errorf("bad cluster file %s:\n  %s", path, strings.ReplaceAll(err.Error(), "\n", "\n  "))
	}
	return c, nil
}

// Parse reads and checks the text of a cluster file.
func Parse(text string) (Cluster, error) {
	c := Defaults()
	meta, err := toml.Decode(text, &c)
	if err != nil {
		return Cluster{}, errors.New(strings.TrimPrefix(err.Error(), "toml: "))
	}
	var problems []error
	for _, key := range meta.Undecoded() {
		problems = append(problems, fmt.Errorf("there is no setting %q; check its spelling, and that the cluster's settings come before the first [[node]]", key.String()))
	}
	if err := errors.Join(append(problems, c.Validate())...); err != nil {
		return Cluster{}, err
	}
	return c, nil
}

// Save writes c as a cluster file.
func (c Cluster) Save(path string) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Sites returns the names of the sites, in the order in which the file first gives them.
func (c Cluster) Sites() []string {
	var sites []string
	for _, n := range c.Nodes {
		if !slices.Contains(sites, n.Site) {
			sites = append(sites, n.Site)
		}
	}
	return sites
}

// Node returns the entry of the node with the given name.
func (c Cluster) Node(name string) (Node, error) {
	var names []string
	for _, n := range c.Nodes {
		if n.Name == name {
			return n, nil
		}
		names = append(names, n.Name)
	}
	return Node{}, fmt.Errorf("the cluster file has no node %q; its nodes are %s", name, strings.Join(names, ", "))
}

// Hosts returns the names and addresses by which the cluster file knows the node.
func (n Node) Hosts() []string {
	var hosts []string
	for _, address := range []string{n.SQL, n.HTTP, n.Peer} {
		if host, _, _ := net.SplitHostPort(address); !isWildcard(host) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// isWildcard reports whether host stands for all of a machine's addresses.
func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// Names go into certificates, file names and metric labels, so they keep to what suits them all.
var validName = regexp.MustCompile(`^[a-zA-Z0-9]([a-zA-Z0-9._-]{0,61}[a-zA-Z0-9])?$`)

// Validate returns all that is wrong with c, a line for each.
func (c Cluster) Validate() error {
	var problems []error
	bad := func(format string, args ...any) { problems = append(problems, fmt.Errorf(format, args...)) }
	checkName := func(what, name string) {
		if name == "" {
			bad("%s is missing", what)
		} else if !validName.MatchString(name) {
			bad("%s is %q; use up to 63 letters and digits, with '-', '_' or '.' between them", what, name)
		}
	}
	// A bare number in the file means nanoseconds, which nobody intends.
	checkDuration := func(key string, d time.Duration) {
		if d < time.Second {
			bad(`%s is %v; give at least a second, in quotes and with its unit, like "30s" or "6h"`, key, d)
		}
	}
	checkCount := func(key string, n int) {
		if n < 1 {
			bad("%s is %d; give at least 1", key, n)
		}
	}

	checkName("the cluster's name", c.Name)
	if c.Placement != "auto" && c.Placement != "spread" {
		bad(`placement is %q; give "auto" or "spread"`, c.Placement)
	}
	if !slices.Contains([]string{"home", "everywhere", "nowhere"}, c.SecondCopies) {
		bad(`second_copies is %q; give "home", "everywhere" or "nowhere"`, c.SecondCopies)
	}
	checkCount("adjudicators", c.Adjudicators)
	checkDuration("repair_after", c.RepairAfter)
	checkDuration("history_age", c.HistoryAge)
	checkCount("history_mib", c.HistoryMiB)
	checkDuration("name_age", c.NameAge)
	if c.CacheMiB != 0 {
		checkCount("cache_mib", c.CacheMiB)
	}
	if most := 512 << 10; c.RowMemoryMiB < 0 || c.RowMemoryMiB > most {
		bad("row_memory_mib is %d; give at most %d, or 0 for up to a quarter of the machine's memory", c.RowMemoryMiB, most)
	}

	names, addresses := map[string]bool{}, map[string]string{}
	for i, n := range c.Nodes {
		who := "node " + n.Name
		if n.Name == "" {
			who = fmt.Sprintf("[[node]] number %d", i+1)
		} else if names[n.Name] {
			bad("two nodes are called %s; give each its own name", n.Name)
		}
		names[n.Name] = true
		checkName("the name of "+who, n.Name)
		checkName("the site of "+who, n.Site)
		for _, a := range []struct{ key, address string }{{"peer", n.Peer}, {"sql", n.SQL}, {"http", n.HTTP}} {
			what := fmt.Sprintf("the %s address of %s", a.key, who)
			host, port, err := net.SplitHostPort(a.address)
			number, _ := strconv.Atoi(port)
			switch {
			case a.address == "":
				bad("%s is missing", what)
			case err != nil || number < 1 || number > 65535:
				bad("%s is %q; give host:port, with a port from 1 to 65535", what, a.address)
			case isWildcard(host) && a.key == "peer":
				bad("%s is %q; give a host that the other nodes can dial", what, a.address)
			case !isWildcard(host) && addresses[a.address] != "":
				bad("%s is %s, and so is %s; give each its own", what, a.address, addresses[a.address])
			}
			addresses[a.address] = what
		}
	}
	if sites := c.Sites(); len(sites) != 3 {
		bad("a cluster has exactly 3 sites, but these nodes are in %d: %q", len(sites), sites)
	}
	return errors.Join(problems...)
}
