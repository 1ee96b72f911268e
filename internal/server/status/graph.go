package status

import (
	"math/big"
	"slices"

	"tidewater/internal/base/cluster"
)

// linkGraph has a set of bits for each peer of a view, by its place there: itself, and the peers with which it has a direct link both ways.
type linkGraph []big.Int

func newLinkGraph(view *cluster.View) linkGraph {
	places := make(map[cluster.NodeID]int, len(view.Peers))
	for i := range view.Peers {
		places[view.Peers[i].Node] = i
	}
	g := make(linkGraph, len(view.Peers))
	for i := range g {
		g[i].SetBit(&g[i], i, 1)
		for _, link := range view.Peers[i].Status.Links {
			if j, member := places[link.Node]; member && link.Direct {
				g[i].SetBit(&g[i], j, 1)
			}
		}
	}
	for i := range g {
		for j := range g {
			if g[j].Bit(i) == 0 {
				g[i].SetBit(&g[i], j, 0)
			}
		}
	}
	return g
}

// inTouch returns nodes of which each reaches each other, directly or through one of the given nodes. It drops
// the worst connected until that holds, so it may find fewer than there are.
func (g linkGraph) inTouch(nodes []int) []int {
	var relays, shared big.Int
	for _, i := range nodes {
		relays.SetBit(&relays, i, 1)
	}
	// Mostly some node is linked to all.
	if slices.ContainsFunc(nodes, func(i int) bool { return shared.AndNot(&relays, &g[i]).Sign() == 0 }) {
		return nodes
	}
	misses := func(a, b int) bool { return shared.And(shared.And(&g[a], &g[b]), &relays).Sign() == 0 }
	missed := make([]int, len(g))
	count := func(a, change int) {
		for _, b := range nodes {
			if misses(a, b) {
				missed[b] += change
			}
		}
	}
	for _, a := range nodes {
		count(a, 1)
	}
	group := slices.Clone(nodes)
	for len(group) > 0 {
		worst := slices.MaxFunc(group, func(a, b int) int { return missed[a] - missed[b] })
		if missed[worst] == 0 {
			break
		}
		count(worst, -1)
		group = slices.DeleteFunc(group, func(a int) bool { return a == worst })
	}
	return group
}
