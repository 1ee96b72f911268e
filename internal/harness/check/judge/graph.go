package judge

import "slices"

type vertex int32

// reason says why one event must come before another.
type reason uint8

const (
	ownCommit   reason = iota // a transaction's snapshot precedes its commit
	sawWrite                  // a commit precedes a snapshot that holds it
	overwrote                 // a row's writer commits before the next writer's snapshot
	missedWrite               // a snapshot precedes a commit that it lacks
	heldRead                  // a validated read still holds at commit, so that commit precedes the overwrite
	realTime                  // one ended before the other began
)

type edge struct {
	from, to vertex
	why      reason
}

// graph is a directed graph in two flat slices, since a long run has tens of millions of edges.
type graph struct {
	edges []edge  // sorted by from
	first []int32 // v's edges are edges[first[v]:first[v+1]]
}

func newGraph(vertices int, edges []edge) *graph {
	g := &graph{edges: make([]edge, len(edges)), first: make([]int32, vertices+1)}
	for _, e := range edges {
		g.first[e.from+1]++
	}
	for v := range vertices {
		g.first[v+1] += g.first[v]
	}
	next := slices.Clone(g.first)
	for _, e := range edges {
		g.edges[next[e.from]] = e
		next[e.from]++
	}
	return g
}

// onCycle returns the edge that closes some cycle, by a depth-first search with its own stack.
func (g *graph) onCycle() (edge, bool) {
	const unseen, open, done = 0, 1, 2
	state := make([]uint8, len(g.first)-1)
	next := slices.Clone(g.first)
	var stack []vertex
	for root := range state {
		if state[root] != unseen {
			continue
		}
		state[root], stack = open, append(stack, vertex(root))
		for len(stack) > 0 {
			v := stack[len(stack)-1]
			if next[v] == g.first[v+1] {
				state[v], stack = done, stack[:len(stack)-1]
				continue
			}
			e := g.edges[next[v]]
			next[v]++
			switch state[e.to] {
			case open:
				return e, true
			case unseen:
				state[e.to], stack = open, append(stack, e.to)
			}
		}
	}
	return edge{}, false
}

// shortCycle returns a cycle through start, which must be on one. It has the fewest edges other
// than realTime, since any run of those reads as a single step.
func (g *graph) shortCycle(start vertex) []edge {
	reachedBy := map[vertex]edge{}
	layer := []vertex{start}
	for {
		var costly []edge
		for i := 0; i < len(layer); i++ {
			for _, e := range g.edges[g.first[layer[i]]:g.first[layer[i]+1]] {
				if e.why != realTime {
					costly = append(costly, e)
				} else if _, ok := reachedBy[e.to]; !ok {
					reachedBy[e.to], layer = e, append(layer, e.to)
				}
			}
		}
		layer = layer[:0]
		for _, e := range costly {
			if _, ok := reachedBy[e.to]; !ok {
				reachedBy[e.to], layer = e, append(layer, e.to)
			}
		}
		if last, ok := reachedBy[start]; ok {
			cycle := []edge{last}
			for last.from != start {
				last = reachedBy[last.from]
				cycle = append(cycle, last)
			}
			slices.Reverse(cycle)
			return cycle
		}
	}
}
