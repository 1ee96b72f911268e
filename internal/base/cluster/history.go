package cluster

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// HistoryState says whether a node has what is left of the logs that it is to hold.
type HistoryState uint8

const (
	// HistoryUnchecked is that of a node which had all under an earlier revision, and has yet to look again.
	HistoryUnchecked HistoryState = iota
	// HistoryLacking says that another holder may have entries that this one has not.
	HistoryLacking
	// HistoryWhole says that none has.
	HistoryWhole
)

// Stretch says that a node has on disk all commits of a log in (After, Through].
type Stretch struct {
	Epoch          EpochNumber
	Log            LogID
	After, Through clock.Timestamp
}

// Fields implements wire.Value.
func (s *Stretch) Fields(c *wire.Codec) {
	wire.Int(c, &s.Epoch)
	wire.Int(c, &s.Log)
	wire.Fixed(c, &s.After)
	wire.Fixed(c, &s.Through)
}

// ReplayFrom returns how far back the logs would be needed, if only the best store of each bucket
// within reach were brought up to date.
func (v *View) ReplayFrom() clock.Timestamp {
	from := Never
	for bucket := range keys.All.Each() {
		best, held := clock.Timestamp(0), false
		for i := range v.Peers {
			if store := &v.Peers[i].Status.Store; v.Peers[i].Alive && store.Durable.Has(bucket) {
				best, held = max(best, store.Flushed), true
			}
		}
		if held {
			from = min(from, best)
		}
	}
	return from
}

// Recoverable returns the buckets that the disks of some peers could bring up to date by themselves: a store has
// them as of some time, and the logs go on from there to their end.
func (v *View) Recoverable(counts func(*Peer) bool) (buckets keys.Set) {
	var stretches []Stretch
	for i := range v.Peers {
		if counts(&v.Peers[i]) {
			stretches = append(stretches, v.Peers[i].Status.Logged...)
		}
	}
	from := v.Epoch.unbrokenFrom(stretches)
	for i := range v.Peers {
		if counts(&v.Peers[i]) {
			buckets = buckets.Union(v.Peers[i].Status.Store.DurableThrough(from))
		}
	}
	return buckets
}

// Reaches reports whether a frontier has got to a goal in the epoch, or some stretches of the logs could take it there.
// If it errs, since a node lists only some of its stretches, it comes right as the frontier moves.
func (e *Epoch) Reaches(goal, frontier clock.Timestamp, stretches []Stretch) bool {
	if frontier >= goal {
		return true
	}
	current := e.Current()
	current.Cut = goal
	return coveredFrom(append(slices.Clip(e.Past), current), stretches) <= frontier
}

// unbrokenFrom returns the earliest timestamp from which the stretches cover every log without a gap.
func (e *Epoch) unbrokenFrom(stretches []Stretch) clock.Timestamp {
	current := e.Current()
	for id := range e.Logs {
		end := e.Start
		for _, s := range stretches {
			if s.Epoch == e.Number && int(s.Log) == id {
				end = max(end, s.Through)
			}
		}
		current.Cut = min(current.Cut, end)
	}
	return coveredFrom(append(slices.Clip(e.Past), current), stretches)
}

// coveredFrom is unbrokenFrom for epochs that have their cuts.
func coveredFrom(epochs []Past, stretches []Stretch) (from clock.Timestamp) {
	for _, past := range slices.Backward(epochs) {
		from = past.Start
		for id := range past.Holders {
			from = max(from, reachBack(stretches, past.Number, LogID(id), past.Cut))
		}
		if from > past.Start {
			break
		}
	}
	return from
}

// reachBack returns how far back from a timestamp the stretches cover one log.
func reachBack(stretches []Stretch, epoch EpochNumber, log LogID, at clock.Timestamp) clock.Timestamp {
	for {
		i := slices.IndexFunc(stretches, func(s Stretch) bool { return s.Epoch == epoch && s.Log == log && s.After < at && at <= s.Through })
		if i < 0 {
			return at
		}
		at = stretches[i].After
	}
}
