package control

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// CheckInvariants returns an error if the revision that this node has adopted is one that no plan should
// make. The simulator calls it after each Flush.
func (c *Control) CheckInvariants() error {
	e := c.epoch
	if e.Number == 0 || c.adopted != c.env.Now() { // A revision never changes, so once is enough.
		return nil
	}
	for _, check := range [...]func(*cluster.Epoch) error{checkLogs, checkCouncil, checkPast} {
		if err := check(e); err != nil {
			return fmt.Errorf("revision %d %w", e.Revision, err)
		}
	}
	return nil
}

func checkLogs(e *cluster.Epoch) error {
	var owned keys.Set
	for id, log := range e.Logs {
		if !owned.Intersect(log.Buckets).Empty() {
			return errors.New("gives a bucket to two adjudicators")
		}
		owned = owned.Union(log.Buckets)
		if mostInOneSite(e, log.Voters) == len(log.Voters) {
			return fmt.Errorf("has all voters of log %d in one site", id)
		}
		if slices.ContainsFunc(log.Voters, func(v cluster.Process) bool { return !slices.Contains(log.Holders, v.Node) }) {
			return fmt.Errorf("has a voter of log %d that is not among its holders", id)
		}
	}
	if owned != keys.All {
		return errors.New("gives a bucket to no adjudicator")
	}
	if e.Standby.Node != "" && !slices.Contains(e.Logs[0].Voters[1:], e.Standby) {
		return errors.New("has a standby that is no voter")
	}
	return nil
}

func checkCouncil(e *cluster.Epoch) error {
	if 2*mostInOneSite(e, e.Council) > len(e.Council) {
		return errors.New("has a council in which one site can decide alone")
	}
	return nil
}

// checkPast: the epochs follow each other without a gap [R7].
func checkPast(e *cluster.Epoch) error {
	if ending := e.Ending; ending != nil && (ending.Number != e.Last().Number || ending.Revision != e.Revision) {
		return errors.New("keeps the cut of another epoch open than the last")
	}
	number, start := e.Number, e.Start
	for _, past := range slices.Backward(e.Past) {
		if past.Number != number-1 || past.Cut != start {
			return fmt.Errorf("has an epoch %d that does not begin at the cut of the one before", number)
		}
		if past.Cut < past.Start {
			return fmt.Errorf("cuts epoch %d below its start", past.Number)
		}
		number, start = past.Number, past.Start
	}
	return nil
}

func mostInOneSite(e *cluster.Epoch, processes []cluster.Process) (most int) {
	for _, p := range processes {
		count := 0
		for _, other := range processes {
			if e.SiteOf(other.Node) == e.SiteOf(p.Node) {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}
