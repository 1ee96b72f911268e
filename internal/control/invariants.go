package control

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Invariants implements actor.Checked.
func (c *Control) Invariants() func() error {
	var (
		epoch   = new(cluster.Epoch)
		encoded []byte
		seat    *council
		state   councilState
	)
	return func() error {
		if c.epoch != epoch {
			if encoded != nil && !slices.Equal(encoded, wire.Append(nil, epoch)) {
				return fmt.Errorf("revision %d was changed after it was made", epoch.Revision)
			}
			if err := errors.Join(checkEpoch(c.epoch), checkSuccessor(epoch, c.epoch)); err != nil {
				return fmt.Errorf("revision %d %w", c.epoch.Revision, err)
			}
			epoch, encoded = c.epoch, wire.Append(nil, c.epoch)
		}
		if c.council == nil {
			return nil
		}
		before, sameSeat := state, seat == c.council
		switch seat, state = c.council, c.council.state; {
		case !slices.Equal(seat.members, epoch.Council) || seat.members[seat.self-1].Node != c.board.Self.Node:
			return fmt.Errorf("it has seat %d among %v, and the council is %v", seat.self, seat.members, epoch.Council)
		case sameSeat && state.term < before.term:
			return fmt.Errorf("its term in the council has fallen from %d to %d", before.term, state.term)
		case sameSeat && state.term == before.term && before.vote != 0 && state.vote != before.vote:
			return fmt.Errorf("it has voted for both %d and %d in term %d", before.vote, state.vote, state.term)
		}
		return nil
	}
}

// checkEpoch asserts what cluster.Epoch says of its fields.
func checkEpoch(e *cluster.Epoch) error {
	if e.Number == 0 {
		return nil
	}
	for _, site := range e.Quorum(e.Council) {
		if 2*len(site) > len(e.Council) {
			return fmt.Errorf("gives one site a majority of the council %v", e.Council)
		}
	}
	var owned keys.Set
	for id := range e.Logs {
		log := &e.Logs[id]
		q := e.Quorum(log.Voters)
		if len(q) < 2 || slices.ContainsFunc(q, func(site []cluster.Process) bool { return len(site)%2 == 0 }) {
			return fmt.Errorf("gives log %d the voters %v, which must be odd in each of two sites or more", id, q)
		}
		if !slices.Equal(slices.Concat(q...), log.Voters) {
			return fmt.Errorf("does not list the voters of log %d site by site: %v", id, log.Voters)
		}
		if !owned.Intersect(log.Buckets).Empty() {
			return fmt.Errorf("gives log %d buckets that another has", id)
		}
		owned = owned.Union(log.Buckets)
	}
	switch {
	case owned != keys.All:
		return errors.New("leaves some buckets without a log")
	case int(e.Home) >= len(e.Logs) || !slices.IsSorted(e.Gathered):
		return fmt.Errorf("gathers the tables %v at log %d", e.Gathered, e.Home)
	case e.Checkpoint < e.Start:
		return fmt.Errorf("has its checkpoint %d below its start %d", e.Checkpoint, e.Start)
	}
	number, start := e.Number, e.Start
	for _, past := range slices.Backward(e.Past) {
		if past.Number != number-1 || past.Cut != start || past.Cut < past.Start {
			return fmt.Errorf("has epoch %d from %d to %d before epoch %d from %d", past.Number, past.Start, past.Cut, number, start)
		}
		number, start = past.Number, past.Start
	}
	for i := range e.Members {
		if m := &e.Members[i]; m.Second.Intersect(m.Stores) != m.Second {
			return fmt.Errorf("gives %s second copies that it does not store", m.ID)
		}
	}
	return nil
}

// checkSuccessor compares two revisions that a node has had in turn. An operator's word begins a generation, and overrules these.
func checkSuccessor(old, e *cluster.Epoch) error {
	switch {
	case old.Number == 0 || e.Generation != old.Generation:
		return nil
	case e.Cluster != old.Cluster:
		return errors.New("is of another cluster")
	case e.Number < old.Number || e.Number == old.Number && e.Revision <= old.Revision: // Two sites that lose their disks give revisions out again.
		return fmt.Errorf("of epoch %d follows revision %d of epoch %d", e.Number, old.Revision, old.Number)
	case e.Number > old.Number && e.Start < old.Checkpoint:
		return fmt.Errorf("cuts epoch %d at %d, below its checkpoint %d", old.Number, e.Start, old.Checkpoint)
	case e.Number > old.Number:
		return nil
	}
	sameLog := func(a, b cluster.Log) bool { return a.Adjudicator() == b.Adjudicator() && a.Buckets == b.Buckets }
	if e.Start != old.Start || e.Checkpoint < old.Checkpoint || !slices.EqualFunc(e.Logs, old.Logs, sameLog) {
		return fmt.Errorf("changes the start, the logs or the adjudicators of epoch %d, or lowers its checkpoint", e.Number)
	}
	return nil
}
