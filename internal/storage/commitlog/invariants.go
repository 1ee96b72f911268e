package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// Invariants implements actor.Checked.
func (l *Logs) Invariants() func() error {
	seen := map[*replica]*standing{}
	return func() error {
		current := 0
		for i, r := range l.replicas {
			if i > 0 && l.replicas[i-1].name.compare(r.name) >= 0 {
				return fmt.Errorf("log %v comes after log %v", r.name, l.replicas[i-1].name)
			}
			if r.current {
				current++
			}
			if seen[r] == nil {
				seen[r] = new(standing)
			}
			if err := errors.Join(r.checkRuns(), l.checkRole(r), r.checkVotes(seen[r])); err != nil {
				return fmt.Errorf("log %v %w", r.name, err)
			}
		}
		if current != len(l.current) {
			return fmt.Errorf("%d logs are current, and %d are listed as that", current, len(l.current))
		}
		return nil
	}
}

func (r *replica) checkRuns() error {
	if len(r.runs) == 0 {
		return errors.New("has no run")
	}
	for i, f := range r.runs {
		switch {
		case i > 0 && f.next() < r.runs[i-1].next():
			return fmt.Errorf("has a run that ends at %d after one that ends at %d", f.next(), r.runs[i-1].next())
		case i > 0 && r.current && f.after > r.durable && r.hasGapBefore(f):
			return fmt.Errorf("has a gap up to %d, and is durable only through %d", f.after, r.durable)
		case len(f.places) > 0 && (len(f.segments) == 0 || f.segments[0].first > f.first):
			return fmt.Errorf("has entry %d in no segment", f.first)
		case len(f.cache) > len(f.places) && len(f.places) > 0 && f.cache[len(f.cache)-1].Closed() > f.closed():
			return errors.New("has an entry in its cache that is not on disk")
		case f.cacheSize != sizeOfAll(f.cache):
			return fmt.Errorf("counts %d bytes in a cache of %d", f.cacheSize, sizeOfAll(f.cache))
		}
	}
	if r.pendingBytes != sizeOfAll(r.pending) {
		return fmt.Errorf("counts %d bytes pending, of %d", r.pendingBytes, sizeOfAll(r.pending))
	}
	closed := r.synced()
	for _, entry := range r.pending {
		if entry.Closed() < closed {
			return fmt.Errorf("has an entry closed at %d after one closed at %d", entry.Closed(), closed)
		}
		closed = entry.Closed()
	}
	return nil
}

// hasGapBefore is false of a second copy, which lies within another run.
func (r *replica) hasGapBefore(f *run) bool {
	return f.first > firstIndex && !slices.ContainsFunc(r.runs, func(g *run) bool { return g.first < f.first && f.first <= g.next() })
}

func sizeOfAll(entries []Entry) (size int) {
	for _, entry := range entries {
		size += len(entry)
	}
	return size
}

// checkRole: only the very process that the epoch names votes, under the newest revision [R5].
func (l *Logs) checkRole(r *replica) error {
	switch {
	case r.current && r.name.Epoch != l.epoch.Number:
		return fmt.Errorf("is current in epoch %d", l.epoch.Number)
	case r.voter == nil:
		return nil
	case !r.current || !slices.Contains(l.epoch.Logs[r.name.Log].Voters, l.board.Self):
		return fmt.Errorf("has a voter that revision %d does not name", l.epoch.Revision)
	case r.voter.revision != l.epoch.Revision:
		return fmt.Errorf("votes under revision %d in revision %d", r.voter.revision, l.epoch.Revision)
	case r.voter.voted > max(l.epoch.Start, l.watermarkOf(r.name)):
		return fmt.Errorf("has voted for %d, which the watermark on disk does not cover", r.voter.voted)
	}
	return nil
}

// standing is what a replica had at the last check. None of it may fall.
type standing struct {
	durable, voted, home, away clock.Timestamp
	// sealed is the revision to whose council a seal had been promised, or 0.
	sealed cluster.Revision
}

func (r *replica) checkVotes(seen *standing) error {
	before, v := *seen, r.voter
	if *seen = (standing{durable: r.durable}); r.durable < before.durable {
		return fmt.Errorf("was durable through %d, and is now through %d", before.durable, r.durable)
	}
	if v == nil {
		return nil
	}
	if seen.voted, seen.home, seen.away = v.voted, v.home, v.away; r.seal != nil {
		seen.sealed = r.seal.revision
	}
	switch {
	case v.voted < before.voted || v.home < before.home || v.away < before.away:
		return fmt.Errorf("has taken votes back, from %+v to %+v", before, *seen)
	case v.voted > r.synced():
		return fmt.Errorf("has voted for %d, and synced %d", v.voted, r.synced())
	case before.sealed == v.revision && r.seal == nil:
		return fmt.Errorf("has lost its seal within revision %d", v.revision)
	case r.seal != nil && v.voted > r.seal.end:
		return fmt.Errorf("has voted for %d, beyond its seal at %d", v.voted, r.seal.end)
	}
	return nil
}

// Stretches returns what the runs have, in the order in which they begin, for a checker.
func (l *Logs) Stretches() (stretches []cluster.Stretch) {
	for _, r := range l.replicas {
		for _, run := range r.runs {
			if len(run.places) > 0 {
				stretches = append(stretches, cluster.Stretch{Epoch: r.name.Epoch, Log: r.name.Log, After: run.after, Through: run.closed()})
			}
		}
	}
	slices.SortStableFunc(stretches, func(a, b cluster.Stretch) int { return cmp.Compare(a.After, b.After) })
	return stretches
}

// Damage tells a checker of a log for which a seal could have to wait. It is for a process that has just begun.
func (l *Logs) Damage() error {
	for _, r := range l.replicas {
		lost := slices.ContainsFunc(r.lostEnds, func(e lostEnd) bool { return e.through > r.synced() })
		if r.name.Epoch >= l.watermark.synced.epoch && (lost || r.beyond() != 0) {
			return fmt.Errorf("log %v counts as damaged after %d: it has the lost ends %v, and entries up to %d", r.name, r.synced(), r.lostEnds, r.beyond())
		}
	}
	return nil
}

// HeaderOffset returns where in a segment's file the header lies, which the entries follow. It is for a checker that looks at a disk.
func HeaderOffset(file []byte) int { return int(layoutOf(file).base()) + markSize }

// WholeRecords returns how many of the first bytes are those of whole records.
func WholeRecords(data []byte) int {
	rest := data
	for {
		_, next, ok := nextRecord(rest)
		if !ok {
			return len(data) - len(rest)
		}
		rest = next
	}
}
