package txn

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// maxPins bounds the list, which travels in every ping. It has room for one role that begins a
// transaction every second, and keeps each for as long as it may.
const maxPins = 512

// publishPins tells the stores which snapshots must stay readable beyond the usual few seconds.
func (g *Gateway) publishPins() {
	byRole, frontier := map[string][]int64{}, g.frontier()
	g.mu.Lock()
	for _, s := range g.sessions {
		for _, pin := range [...]int64{s.pin.Load(), s.checkPin.Load(), s.keptPin.Load()} {
			if at, role := clock.Timestamp(pin), *s.pinnedBy.Load(); at != 0 && needsPin(role, frontier.Sub(at)) {
				byRole[role] = append(byRole[role], cluster.PinOf(at))
			}
		}
	}
	g.mu.Unlock()
	pins := rankPins(byRole)
	g.board.Pins.Store(&pins)
}

// needsPin limits only the snapshots of clients, who have roles. A backup has none, and takes as long as it takes.
func needsPin(role string, age time.Duration) bool {
	return pinEvery < age && (age < maxPinned || role == "")
}

// rankPins numbers each role's seconds from its newest, and keeps the best rank of each second.
func rankPins(byRole map[string][]int64) cluster.Pins {
	pins := cluster.Pins{}
	for _, seconds := range byRole {
		slices.Sort(seconds)
		seconds = slices.Compact(seconds)
		for i, second := range seconds {
			pins = append(pins, cluster.Pin{Second: second, Rank: len(seconds) - 1 - i})
		}
	}
	bySecond := func(a, b cluster.Pin) int {
		return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Rank, b.Rank))
	}
	slices.SortFunc(pins, bySecond)
	pins = slices.CompactFunc(pins, func(a, b cluster.Pin) bool { return a.Second == b.Second })
	if len(pins) > maxPins {
		slices.SortStableFunc(pins, func(a, b cluster.Pin) int { return cmp.Compare(a.Rank, b.Rank) })
		pins = pins[:maxPins]
		slices.SortFunc(pins, bySecond)
	}
	return pins
}

// noteRole lets the core see whose snapshot the session is about to pin.
func (s *session) noteRole() {
	if last := s.pinnedBy.Load(); last == nil || *last != s.opts.Role {
		role := s.opts.Role
		s.pinnedBy.Store(&role)
	}
}
