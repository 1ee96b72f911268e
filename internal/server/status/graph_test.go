package status

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/cluster"
)

func TestNodesInTouchReachEachOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		view, share := &cluster.View{Peers: make([]cluster.Peer, 1+random.IntN(12))}, random.Float64()
		var nodes []int
		for i := range view.Peers {
			status := new(cluster.Status)
			for j := range view.Peers {
				status.Links = append(status.Links, cluster.Link{Node: cluster.NodeID(fmt.Sprint(j)), Direct: i == j || random.Float64() < share})
			}
			if view.Peers[i].Node, view.Peers[i].Status = status.Links[i].Node, status; random.IntN(5) > 0 {
				nodes = append(nodes, i)
			}
		}
		linked := func(a, b int) bool {
			return view.Peers[a].Status.Links[b].Direct && view.Peers[b].Status.Links[a].Direct
		}
		split := func(group []int) bool {
			return slices.ContainsFunc(group, func(a int) bool {
				return slices.ContainsFunc(group, func(b int) bool {
					return !slices.ContainsFunc(nodes, func(via int) bool { return linked(a, via) && linked(via, b) })
				})
			})
		}
		if group := newLinkGraph(view).inTouch(nodes); split(group) || split(nodes) == slices.Equal(group, nodes) || len(group) < min(len(nodes), 1) {
			t.Fatalf("of %v, %v are said to be in touch", nodes, group)
		}
	}
}
