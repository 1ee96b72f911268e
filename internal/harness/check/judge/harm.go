package judge

import (
	"slices"
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// HarmLimit is the p99 that other clients may see beside a hostile one, on the lab's default links.
	HarmLimit = 300 * time.Millisecond
	// memoryLimit is what one node may have resident under any one attack.
	memoryLimit = 4 << 30
)

// Waits sums up what some requests waited.
type Waits struct {
	Count    int
	P99, Max time.Duration
}

func summarize(waits []time.Duration) Waits {
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	return Waits{len(waits), waits[(len(waits)*99+99)/100-1], waits[len(waits)-1]}
}

// Bystanders returns the waits, during an attack, of the other clients' requests that have no honest rival:
// probes, reads in one message, and whatever failed outside a transaction.
func Bystanders(h *history.History, a *history.Attack) Waits { return waitsDuring(h, a, isBystander) }

// Contenders is Bystanders for the other one-message transactions, which meet on hot rows. Interactive ones
// are not timed, since they wait for each other's turns for seconds with no attack at all.
func Contenders(h *history.History, a *history.Attack) Waits {
	return waitsDuring(h, a, func(t *history.Txn) bool { return isOneMessage(t) && !isBystander(t) })
}

// isOneMessage leaves out one that waits for its turn among clients who keep their locks for seconds on purpose.
func isOneMessage(t *history.Txn) bool {
	return t.Form != history.Interactive && t.Form != history.Schema && (t.Lock == nil || t.Lock.Policy != history.Waits)
}

func isBystander(t *history.Txn) bool {
	return t.Form == history.Probe || isOneMessage(t) && !t.MayConflict
}

// waitsDuring counts a request that was refused, or lost its node, as waiting until the attack's end and
// at least for HarmLimit. A node that turns everyone away has not protected them.
func waitsDuring(h *history.History, a *history.Attack, counts func(*history.Txn) bool) Waits {
	var waits []time.Duration
	for i := range h.Txns {
		switch t := &h.Txns[i]; {
		case t.End < a.Begin || t.Begin > a.End || !counts(t):
		case wasTurnedAway(t):
			waits = append(waits, max(a.End-t.Begin, t.Slowest, HarmLimit))
		default:
			waits = append(waits, t.Slowest)
		}
	}
	return summarize(waits)
}

func wasTurnedAway(t *history.Txn) bool {
	return !t.Invited && slices.Contains([]string{"53000", "53300", "57P03", "40003", history.Broken, history.NoAnswer}, t.Code)
}

// checkHarm judges each attack by itself, so that many harmless ones cannot hide one that is not.
func (j *judge) checkHarm() {
	for i := range j.h.Attacks {
		a := &j.h.Attacks[i]
		switch waits := Bystanders(j.h, a); {
		case waits.Count == 0:
			j.brokeBySlowness(history.NoHarm, "no other client was answered during the attack %s", a.Name)
		case waits.P99 >= HarmLimit:
			j.brokeBySlowness(history.NoHarm, "during the attack %s the others' p99 was %s, in %d requests; the limit is %v",
				a.Name, history.Format(waits.P99), waits.Count, HarmLimit)
		}
		if waits := Contenders(j.h, a); waits.P99 >= HarmLimit {
			j.brokeBySlowness(history.NoHarm, "during the attack %s the p99 on hot rows was %s, in %d requests; the limit is %v",
				a.Name, history.Format(waits.P99), waits.Count, HarmLimit)
		}
		if a.Nodes.PeakMemory > memoryLimit {
			j.broke(history.Limits, "the attack %s took a node to %d MiB; the limit is %d", a.Name, a.Nodes.PeakMemory>>20, memoryLimit>>20)
		}
		if a.Nodes.OutOfFiles {
			j.broke(history.Limits, "the attack %s left a node with no files", a.Name)
		}
		if a.Nodes.Ended {
			j.broke(history.Limits, "a node was gone during the attack %s", a.Name)
		}
		if a.MustBeRefused && history.Refusals(a.Answers) == 0 {
			j.broke(history.Limits, "the attack %s was never given 54000 or 53000, but %v", a.Name, a.Answers)
		}
		if internal := a.Answers["XX000"]; internal > 0 {
			j.broke(history.Limits, "the attack %s met an internal error %d times", a.Name, internal)
		}
	}
}
