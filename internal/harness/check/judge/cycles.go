package judge

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/harness/check/history"
)

// Each transaction is two events, its snapshot and its commit. The history is right exactly if the
// events can be put in one line that agrees with every read, so a cycle among them is an anomaly.
// One graph serves both levels: a serializable writer only adds heldRead edges, which make its
// reads true at its commit, so that the order of commits is a serial order.
func snapshotOf(id history.TxnID) vertex { return vertex(2 * id) }
func commitOf(id history.TxnID) vertex   { return vertex(2*id + 1) }

// checkCycles reports one cycle, under the weakest promise that it breaks.
func (j *judge) checkCycles() {
	events := 2 * len(j.fates)
	edges, vertices := j.addRealTime(j.dependencies(), events)
	cycle := findCycle(vertices, edges)
	if cycle == nil {
		return
	}
	promise := history.Serializability
	edges = slices.DeleteFunc(edges, func(e edge) bool { return e.why == heldRead || e.why == realTime })
	if weaker := findCycle(vertices, edges); weaker != nil {
		promise, cycle = history.SnapshotIsolation, weaker
	}
	j.broke(promise, "no order explains this cycle:%s", j.describe(cycle, vertex(events)))
}

func findCycle(vertices int, edges []edge) []edge {
	g := newGraph(vertices, edges)
	closing, found := g.onCycle()
	if !found {
		return nil
	}
	// The first vertex may be a mere bystander of the anomaly, so try a few of its neighbours too.
	best := g.shortCycle(closing.from)
	tries := 0
	for _, e := range best {
		if e.why != missedWrite && e.why != heldRead {
			continue
		}
		if other := g.shortCycle(e.from); steps(other) < steps(best) {
			best = other
		}
		if tries++; tries == 4 {
			break
		}
	}
	return best
}

func steps(cycle []edge) (n int) {
	for _, e := range cycle {
		if e.why != realTime {
			n++
		}
	}
	return n
}

func (j *judge) dependencies() []edge {
	var edges []edge
	for t := range j.txns {
		edges = append(edges, edge{snapshotOf(t.ID), commitOf(t.ID), ownCommit})
		for _, w := range t.Writes {
			if v := j.version(w.Key, t.ID); v > 1 {
				edges = append(edges, edge{commitOf(j.writers(w.Key)[v-2]), snapshotOf(t.ID), overwrote})
			}
		}
		for _, r := range t.Reads {
			if writer := j.seen(r); writer != 0 {
				edges = append(edges, edge{commitOf(writer), snapshotOf(t.ID), sawWrite})
			}
			if writer := j.missed(t, r); writer != 0 {
				edges = append(edges, edge{snapshotOf(t.ID), commitOf(writer), missedWrite})
				if j.validated(t, r) {
					edges = append(edges, edge{commitOf(t.ID), commitOf(writer), heldRead})
				}
			}
		}
	}
	return edges
}

// addRealTime orders events by the checker's clock. An edge for every pair would be quadratic, so it
// adds a chain of vertices after the events', one for each instant when a transaction began.
func (j *judge) addRealTime(edges []edge, events int) (all []edge, vertices int) {
	var begins []history.Time
	for t := range j.txns {
		begins = append(begins, t.Begin)
	}
	slices.Sort(begins)
	begins = slices.Compact(begins)
	for i := 1; i < len(begins); i++ {
		edges = append(edges, edge{vertex(events + i - 1), vertex(events + i), realTime})
	}
	over := func(event vertex, at history.Time) {
		if at == history.Never {
			return
		}
		if i, _ := slices.BinarySearch(begins, at+1); i < len(begins) {
			edges = append(edges, edge{event, vertex(events + i), realTime})
		}
	}
	for t := range j.txns {
		if t.Level == history.Stale {
			continue
		}
		i, _ := slices.BinarySearch(begins, t.Begin)
		edges = append(edges, edge{vertex(events + i), snapshotOf(t.ID), realTime})
		if t.Replays && j.fates[t.ID].appends > 0 { // A replay takes a new snapshot as late as its COMMIT.
			over(snapshotOf(t.ID), j.fates[t.ID].acked)
		} else {
			over(snapshotOf(t.ID), max(t.Snapshot, t.Moved))
		}
		if j.fates[t.ID].appends > 0 {
			over(commitOf(t.ID), j.fates[t.ID].acked)
		}
	}
	return edges, events + len(begins)
}

func (j *judge) describe(cycle []edge, events vertex) string {
	verbs := map[reason]string{
		ownCommit:   "comes before",
		sawWrite:    "was seen by",
		overwrote:   "was overwritten from",
		missedWrite: "did not see",
		heldRead:    "depends on a read that was overwritten by",
		realTime:    "was over before the request for",
	}
	var text strings.Builder
	for _, e := range cycle {
		if e.from < events {
			event := [2]string{"snapshot", "commit"}[e.from%2]
			fmt.Fprintf(&text, "\n  the %s of %v %s", event, j.txn(history.TxnID(e.from/2)), verbs[e.why])
		}
	}
	return text.String() + " the first"
}
