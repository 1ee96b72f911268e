package drill

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/harness/lab"
	"tidewater/internal/server/status"
)

// A role is what a trial's target is chosen by. A node may have several.
type role string

const (
	adjudicator role = "adjudicator"
	// standby is the voter at home that would take over.
	standby role = "standby"
	voter   role = "voter"
	council role = "council"
	// store is a node that does not vote. Every node stores rows.
	store role = "store"
)

// holders returns the nodes that have a role, and no greater one.
func holders(r *status.Report, wanted role) (nodes []status.Node) {
	for _, n := range r.Nodes {
		has := func(r role) bool { return slices.Contains(n.Roles, string(r)) }
		var holds bool
		switch {
		case has(adjudicator):
			holds = wanted == adjudicator
		case wanted == standby:
			holds = len(r.Ranges) == 1 && len(r.Ranges[0].Voters) > 1 && r.Ranges[0].Voters[1] == n.Name
		case wanted == store:
			holds = !votes(n)
		default:
			holds = has(wanted)
		}
		if holds {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func votes(n status.Node) bool { return slices.Contains(n.Roles, string(voter)) }

// homeOf returns the site of the first adjudicator.
func homeOf(r *status.Report) string {
	if nodes := holders(r, adjudicator); len(nodes) > 0 {
		return string(nodes[0].Site)
	}
	return ""
}

// node picks a holder of a role. From trial to trial it goes through the sites, and then through their nodes.
func (t *trial) node(wanted role) string {
	all := holders(t.status(), wanted)
	if len(all) == 0 {
		t.err = errors.Join(t.err, fmt.Errorf("no node is a %s; the drill needs 4 nodes a site, under auto", wanted))
		return ""
	}
	if nonVoters := slices.DeleteFunc(slices.Clone(all), votes); wanted == council && len(nonVoters) > 0 && t.number%2 == 0 {
		all = nonVoters // Most members vote too, and have been tried as voters.
	}
	site := lab.Sites[t.number%len(lab.Sites)]
	here := slices.DeleteFunc(slices.Clone(all), func(n status.Node) bool { return string(n.Site) != site })
	if len(here) == 0 {
		here = all
	}
	return string(here[t.number/len(lab.Sites)%len(here)].Name)
}

// remoteSite picks a site without adjudicators.
func (t *trial) remoteSite() string {
	return t.siteBut(homeOf(t.status()), t.number)
}

func (t *trial) siteBut(not string, choice int) string {
	others := slices.DeleteFunc(slices.Clone(lab.Sites), func(site string) bool { return site == not })
	return others[choice%len(others)]
}
