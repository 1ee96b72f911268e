package control

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	// ClockBound is how far apart two healthy clocks can be. One that is 130 ms off is at least 90 ms from
	// any healthy one. The threshold lies between, and leaves 5 ms either way for measuring.
	ClockBound = 80 * time.Millisecond
	threshold  = 85 * time.Millisecond
	// When all clocks are stepped together, each disagrees with the others' last pings for a moment.
	fenceAfter = 500 * time.Millisecond
	// A node that starts takes no commits until the other sites' clocks have agreed with its own for
	// vouchAfter, or else for probation. By then it has been fenced if its own is the wrong one.
	vouchAfter, probation = 2 * pingEvery, 3 * fenceAfter
	// When no peer knows the time, a node that starts waits awaitClocksFor to hear all clocks. It waits
	// awaitWitnessesFor while those that agree could all be among the third that may be wrong, and then only guesses.
	awaitClocksFor, awaitWitnessesFor = 2 * time.Second, 10 * time.Second
)

// wallOffset returns how far a peer's wall clock is ahead of ours, and by how much that may be wrong.
func (c *Control) wallOffset(p *peer, now time.Duration) (offset, doubt time.Duration, ok bool) {
	estimate, ok := p.clock.Estimate(now)
	if !ok || !p.heardWithin(deadAfter, now) {
		return 0, 0, false
	}
	return p.last.wall.Add(now + estimate.Offset - p.last.mono).Sub(c.wall), estimate.Doubt, true
}

// tendClock sets and steers the cluster's time, and judges this node's wall clock.
//
// The cluster's time follows the median of all wall clocks. Every node works out the same median, so
// adjudicators agree to about a millisecond, and skew holds no frontier back. A third of the clocks
// can be wrong without moving it out of bounds.
func (c *Control) tendClock(now, elapsed time.Duration) {
	self, members := c.epoch.SiteOf(c.board.Self.Node), len(c.epoch.Members)
	offsets, sites := []time.Duration{0}, []cluster.Site{self}
	var clusterTimes []clock.Timestamp
	// against has the offsets of the peers that are too far from our wall clock, and witnesses their sites.
	var against []time.Duration
	var witnesses []cluster.Site
	for i := range c.epoch.Members {
		member := &c.epoch.Members[i]
		p := c.peers[member.ID]
		if p == nil {
			continue
		}
		offset, doubt, ok := c.wallOffset(p, now)
		if !ok {
			continue
		}
		offsets, sites = append(offsets, offset), appendNew(sites, member.Site)
		if p.last.steady != 0 && !p.last.status.GuessesTime {
			clusterTimes = append(clusterTimes, c.wall.Add(offset)+p.last.steady-p.last.wall)
		}
		if member.Site != self && offset.Abs() > threshold {
			c.doubted = now
		}
		if offset.Abs() > threshold+doubt {
			against = append(against, offset)
			if member.Site != self {
				witnesses = appendNew(witnesses, member.Site)
			}
		}
	}

	if c.everJoined || c.epoch.Names(func(p cluster.Process) bool { return p == c.board.Self }) {
		c.guessesTime = false // It may have been used.
	}
	switch target := c.wall.Add(median(offsets)); {
	case len(sites) < 2:
		c.awaitingClocksSince, c.doubted = now, now
	case c.board.Clock.Now() != 0 && !c.guessesTime:
		c.board.Clock.Slew(target, median(append(clusterTimes, c.board.Clock.Now())), elapsed)
	case len(clusterTimes) > 0:
		c.board.Clock.Set(median(clusterTimes))
		c.guessesTime = false
	case len(offsets) >= members || c.guessesTime || now > c.awaitingClocksSince+clockWait(offsets, members):
		c.board.Clock.Set(target)
		c.guessesTime = len(offsets) < members && !overAThirdAgree(offsets, members)
	}
	c.tendTimeOfDay(offsets, members)
	c.board.Clock.Observe(max(c.epoch.Start, c.board.Store.Load().Frontier))

	c.judgeClock(against, len(witnesses), now)
}

// tendTimeOfDay goes by the last clocks that were too many to be all wrong.
func (c *Control) tendTimeOfDay(offsets []time.Duration, members int) {
	switch {
	case overAThirdAgree(offsets, members):
		c.board.Clock.SetTimeOfDay(c.wall.Add(median(offsets)))
		c.knowsTimeOfDay = true
	case c.knowsTimeOfDay:
	case c.board.Clock.Now() == 0:
		// A request that arrives now waits for the node to serve, and is refused if this clock then proves wrong.
		c.board.Clock.SetTimeOfDay(c.wall)
	default:
		c.board.Clock.ForgetTimeOfDay()
	}
}

// clockWait returns how long to wait for more clocks than these, before their median is taken for the time.
func clockWait(offsets []time.Duration, members int) time.Duration {
	if overAThirdAgree(offsets, members) {
		return awaitClocksFor
	}
	return awaitWitnessesFor
}

// overAThirdAgree reports whether more clocks are near the median of these than may be wrong.
func overAThirdAgree(offsets []time.Duration, members int) bool {
	middle, agreeing := median(offsets), 0
	for _, offset := range offsets {
		if (offset - middle).Abs() < time.Second {
			agreeing++
		}
	}
	return 3*agreeing > members
}

// judgeClock fences this node, or lifts the fence. It is given the offsets of the clocks that are too far
// from ours, and the number of other sites that they are in.
func (c *Control) judgeClock(against []time.Duration, witnesses int, now time.Duration) {
	wasFenced := c.fenced != ""
	c.fenced = ""
	// If at most a third of the clocks are wrong, only a wrong one is against more than a third [R11].
	if 3*len(against) <= len(c.epoch.Members) || witnesses < len(c.epoch.Sites())-1 {
		c.suspectSince = now
	} else if now >= c.suspectSince+fenceAfter {
		off, direction := median(against), "behind"
		if off < 0 {
			direction = "ahead of"
		}
		c.fenced = fmt.Sprintf("its clock is %v %s both other sites (bound %v), so check its time service", off.Abs().Round(time.Millisecond), direction, ClockBound)
	}
	if fenced := c.fenced != ""; fenced && !wasFenced {
		c.env.Logger().Warn("this node takes no commits: " + c.fenced)
	} else if wasFenced && !fenced {
		c.env.Logger().Info("this node's clock is back within bounds")
	}
}

func median[T ~int64](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// appendNew appends the values that the list does not have yet.
func appendNew[T comparable](list []T, values ...T) []T {
	for _, v := range values {
		if !slices.Contains(list, v) {
			list = append(list, v)
		}
	}
	return list
}
