package conflict

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/recent"
)

// A busy adjudicator remembers over 100 MB a second. To clear that memory, take its page faults and copy it as it grows would
// cost as much as to fill it. So each generation is planned from the last one's rate, and another thread gets it ready.

const (
	// A generation is closed after generationAge, or when it has the bytes that were planned, but at least smallGeneration.
	generationAge                    = 500 * time.Millisecond
	smallGeneration, largeGeneration = 2 << 20, 24 << 20
	// One burst makes the next generation at most maxGrowth times as large.
	maxGrowth = 8
	// Writes are remembered for RememberFor, or for less if they pass rememberBytes.
	RememberFor   = 8 * time.Second
	rememberBytes = 256 << 20
)

type generation struct {
	writes *recent.Writes
	// newest is the highest timestamp in this and all earlier generations.
	newest  clock.Timestamp
	opened  time.Duration
	planned int
	// adopted says that it began as one large commit, which tells nothing of the rate.
	adopted bool
}

// progress is 1 when it is time to close the generation.
func (g *generation) progress(now time.Duration) float64 {
	return max(float64(now-g.opened)/float64(generationAge), float64(g.writes.Size())/float64(max(g.planned, smallGeneration)))
}

// plan returns a function that makes the generation after this one, and is safe for any goroutine.
func (g *generation) plan(now time.Duration) func() *generation {
	size, growth := float64(g.writes.Size()), 1.0
	if !g.adopted {
		growth = min(float64(generationAge)/float64(now-g.opened+1), maxGrowth)
	}
	growth = min(growth, largeGeneration/size)
	planned, count := int(size*growth), int(float64(g.writes.Keys())*growth)
	return func() *generation {
		// It goes on filling until the next call of Age.
		return &generation{writes: recent.WithRoom(planned+planned/4, count+count/4), planned: planned}
	}
}

// Prepare returns work for another goroutine and what to call after it, or nil if there is no need. It only saves time.
func (h *History) Prepare(now time.Duration) (work, done func()) {
	open := &h.generations[len(h.generations)-1]
	if h.next != nil || h.preparing || open.writes.Size() < smallGeneration/2 || open.progress(now) < 0.5 {
		return nil, nil
	}
	var next *generation
	build := open.plan(now)
	h.preparing = true
	return func() { next = build(); next.writes.Touch() }, func() { h.next, h.preparing = next, false }
}

// Age starts a new generation when it is time, and forgets old ones up to the frontier.
func (h *History) Age(now time.Duration, frontier clock.Timestamp) {
	last := &h.generations[len(h.generations)-1]
	if last.writes.Size() == 0 || last.progress(now) < 1 {
		return
	}
	if h.next == nil {
		h.next = last.plan(now)()
	}
	h.next.newest, h.next.opened = last.newest, now
	h.generations, h.next = append(h.generations, *h.next), nil
	h.forget(now, frontier)
}

func (h *History) forget(now time.Duration, frontier clock.Timestamp) {
	size := 0
	for _, g := range h.generations {
		size += g.writes.Size()
	}
	for len(h.generations) > 2 && h.generations[0].newest <= frontier {
		if size <= rememberBytes && now <= h.generations[1].opened+RememberFor {
			break
		}
		oldest := h.generations[0]
		for partition, newest := range oldest.writes.Partitions() {
			h.forgotten[partition] = max(h.forgotten[partition], newest)
		}
		h.horizon, size = oldest.newest, size-oldest.writes.Size()
		h.generations = slices.Delete(h.generations, 0, 1)
	}
}
