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
	// slowTrip is longer than a round trip between healthy sites.
	slowTrip = 400 * time.Millisecond
	// jitterDoubt is more than a healthy link casts on an offset.
	jitterDoubt = 5 * time.Millisecond
	// When all clocks are stepped together, each disagrees with the others' last pings for a moment.
	fenceAfter = 500 * time.Millisecond
	// A node that starts takes no commits until the other sites' clocks have agreed with its own for
	// vouchAfter, or else for probation. By then it has been fenced if its own is the wrong one.
	vouchAfter, probation = 2 * pingEvery, 3 * fenceAfter
	// When no peer knows the time, a node that starts waits awaitClocksFor to hear all clocks. It waits
	// awaitWitnessesFor while those that agree could all be among the third that may be wrong, and then only guesses.
	awaitClocksFor, awaitWitnessesFor = 2 * time.Second, 10 * time.Second
)

// clockKeeper steers the cluster's time, and fences this node if its wall clock is wrong.
type clockKeeper struct {
	*common
	source clock.Source
	// wall is the wall clock when the view was last made.
	wall clock.Timestamp
	// doubted is when some clock at another site last seemed too far from this one, or none was known.
	doubted time.Duration
	// guessesTime is as in cluster.Status. The time is then set anew whenever more clocks are heard.
	guessesTime bool
	// knowsTimeOfDay says that over a third of the wall clocks have been heard to agree.
	knowsTimeOfDay bool
	// timeOfDayAtZero is the time of day as last set, less the monotonic clock.
	timeOfDayAtZero clock.Timestamp
	// fenced says what is wrong with the clock, if anything is.
	fenced string
	// suspectSince is since when the others' clocks have been against ours, and awaitingClocksSince
	// since when any clock at another site has been known.
	suspectSince, awaitingClocksSince time.Duration
}

// wallOffset returns how far the peer's wall clock is ahead of ours, and by how much that may be wrong.
func (p *peer) wallOffset(wall clock.Timestamp, now time.Duration) (offset, doubt time.Duration, ok bool) {
	estimate, ok := p.clock.Estimate(now)
	if !ok || !p.heardWithin(deadAfter, now) {
		return 0, 0, false
	}
	return p.last.wall.Add(now + estimate.Offset - p.last.mono).Sub(wall), estimate.Doubt, true
}

// tend sets and steers the cluster's time, and judges this node's wall clock.
//
// The cluster's time follows the median of all wall clocks. Every node works out the same median, so
// adjudicators agree to about a millisecond, and skew holds no frontier back. A third of the clocks
// can be wrong without moving it out of bounds.
func (k *clockKeeper) tend(peers map[cluster.NodeID]*peer, hasServed bool, now, elapsed time.Duration) {
	k.wall = k.source.Wall().Add(now - k.env.Now())
	self, members := k.epoch.SiteOf(k.board.Self.Node), len(k.epoch.Members)
	offsets, sites := []time.Duration{0}, []cluster.Site{self}
	var clusterTimes []clock.Timestamp
	var detours []clock.Detour
	// These are the wall clocks and the cluster's times by which this node's time is steered.
	own := k.board.Clock.Now()
	wallPulls, steadyPulls := []clock.Timestamp{k.wall}, []clock.Timestamp{own}
	// against has the offsets of the peers that are too far from our wall clock, and witnesses their sites.
	var against []time.Duration
	var witnesses []cluster.Site
	var longestTrip time.Duration
	for i := range k.epoch.Members {
		member := &k.epoch.Members[i]
		p := peers[member.ID]
		if p == nil {
			continue
		}
		offset, doubt, ok := p.wallOffset(k.wall, now)
		if !ok {
			continue
		}
		estimate, _ := p.clock.Estimate(now)
		theirs := k.wallOf(own, offset, estimate.RTT)
		offsets, sites = append(offsets, theirs.Sub(k.wall)), appendNew(sites, member.Site)
		longestTrip = max(longestTrip, estimate.RTT)
		wallPulls = append(wallPulls, pull(own, theirs, estimate.LastingDoubt))
		if p.last.steady != 0 && !p.last.status.GuessesTime {
			steady := theirs + p.last.steady - p.last.wall
			clusterTimes, steadyPulls = append(clusterTimes, steady), append(steadyPulls, pull(own, steady, estimate.LastingDoubt))
		}
		if p.last.detour != (clock.Detour{}) {
			detours = append(detours, p.last.detour)
		}
		if member.Site != self && offset.Abs() > threshold {
			k.doubted = now
		}
		if offset.Abs() > threshold+doubt {
			against = append(against, offset)
			if member.Site != self {
				witnesses = appendNew(witnesses, member.Site)
			}
		}
	}

	if hasServed || k.epoch.Names(func(p cluster.Process) bool { return p == k.board.Self }) {
		k.guessesTime = false // It may have been used.
	}
	switch target := k.wall.Add(median(offsets)); {
	case len(sites) < 2:
		k.awaitingClocksSince, k.doubted = now, now
	case k.board.Clock.Now() != 0 && !k.guessesTime:
		k.board.Clock.Slew(median(wallPulls), median(steadyPulls), elapsed)
	case len(clusterTimes) > 0:
		k.board.Clock.Set(median(clusterTimes))
		k.guessesTime = false
	case len(offsets) >= members || k.guessesTime || now > k.awaitingClocksSince+clockWait(offsets, members):
		k.board.Clock.Set(target)
		k.guessesTime = len(offsets) < members && !overAThirdAgree(offsets, members)
	}
	k.tendTimeOfDay(offsets, members, longestTrip, now)
	k.board.Clock.Observe(max(k.epoch.Start, k.board.Store.Load().Frontier))
	k.board.Clock.AgreeOnDetour(detours)

	k.judgeClock(against, len(witnesses), now)
}

// wallOf returns what a peer's wall clock is taken to say. An offset supposes that both ways take as long, and may be wrong
// by half its round trip. Over a link that is slow, that is more than healthy clocks differ by, so this node's own is the better guess.
func (k *clockKeeper) wallOf(own clock.Timestamp, offset, trip time.Duration) clock.Timestamp {
	if trip/2 <= threshold || offset.Abs() <= threshold || offset.Abs() >= trip/2+ClockBound {
		return k.wall.Add(offset)
	}
	// A wall clock that has left the cluster's time is no better guess. The offset is believed as far as that time bears it out.
	if apart := own.Sub(k.wall); own != 0 && apart.Abs() > ClockBound {
		return k.wall.Add(median([]time.Duration{0, apart, offset}))
	}
	return k.wall
}

// pull returns the time nearest to our own that a reading allows. So a link that has become slow one way leads no node's time astray.
// The doubt that jitter casts is ignored, since nodes should agree more closely than that.
func pull(own, reading clock.Timestamp, doubt time.Duration) clock.Timestamp {
	if doubt < jitterDoubt {
		return reading
	}
	return min(max(own, reading.Add(-doubt)), reading.Add(doubt))
}

// tendTimeOfDay goes by the last clocks that were too many to be all wrong. An offset is wrong by up to half
// of its round trip, so it makes no change that a slow ping could account for.
func (k *clockKeeper) tendTimeOfDay(offsets []time.Duration, members int, longestTrip, now time.Duration) {
	heard := k.wall.Add(median(offsets))
	switch change := heard.Sub(k.timeOfDayAtZero.Add(now)).Abs(); {
	case k.knowsTimeOfDay && longestTrip > slowTrip && change < longestTrip/2+ClockBound:
	case overAThirdAgree(offsets, members):
		k.board.Clock.SetTimeOfDay(heard)
		k.knowsTimeOfDay, k.timeOfDayAtZero = true, heard.Add(-now)
	case k.knowsTimeOfDay:
	case k.board.Clock.Now() == 0:
		// A request that arrives now waits for the node to serve, and is refused if this clock then proves wrong.
		k.board.Clock.SetTimeOfDay(k.wall)
	default:
		k.board.Clock.ForgetTimeOfDay()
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
func (k *clockKeeper) judgeClock(against []time.Duration, witnesses int, now time.Duration) {
	wasFenced := k.fenced != ""
	k.fenced = ""
	// If at most a third of the clocks are wrong, only a wrong one is against more than a third [R11].
	if 3*len(against) <= len(k.epoch.Members) || witnesses < len(k.epoch.Sites())-1 {
		k.suspectSince = now
	} else if now >= k.suspectSince+fenceAfter {
		off, direction := median(against), "behind"
		if off < 0 {
			direction = "ahead of"
		}
		k.fenced = fmt.Sprintf("its clock is %v %s both other sites (bound %v), so check its time service", off.Abs().Round(time.Millisecond), direction, ClockBound)
	}
	if fenced := k.fenced != ""; fenced && !wasFenced {
		k.env.Logger().Warn("this node takes no commits: " + k.fenced)
	} else if wasFenced && !fenced {
		k.env.Logger().Info("this node's clock is back within bounds")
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
