package control

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// placement is what a node remembers between plans: how the epoch and the links have fared, and what operators have asked for.
type placement struct {
	*common
	detector *failureDetector
	epochWatch
	congestionWatch
	// busyUntil is until when the cluster counts as busy, and loadedUntil as heavily loaded.
	busyUntil, loadedUntil time.Duration
	// usualDiskTrouble is the diskTrouble that two thirds of the nodes have reached.
	usualDiskTrouble time.Duration
	changes          []pendingChange
	// lastJoined is the last revision that may have added a member or taken back a drain, and lastDrained the last that may have begun one.
	lastJoined, lastDrained cluster.Revision
	finalizing              finalizing
	pendingSites            pendingSites
	// crampedUntil is when each site may try again to keep second copies.
	crampedUntil map[cluster.Site]time.Duration
}

func newPlacement(shared *common, detector *failureDetector, now time.Duration) *placement {
	return &placement{
		common: shared, detector: detector, epochWatch: epochWatch{began: now, moved: now}, crampedUntil: map[cluster.Site]time.Duration{},
		congestionWatch: congestionWatch{faltered: map[siteLink]time.Duration{}, avoided: map[cluster.Site]time.Duration{}},
	}
}

// epochWatch is what a member of the council notes across the revisions of one epoch.
type epochWatch struct {
	// began is when this node learned of the epoch.
	began time.Duration
	// betterSince is since when another site has been a better home for the adjudicators, or 0.
	betterSince time.Duration
	// coldSince is since when the move to that site has waited for it to be warm, or 0.
	coldSince time.Duration
	// displaced is the standby that has lost its place, and may claim it back until displacedUntil.
	displaced      cluster.Process
	displacedUntil time.Duration
	// lastStandby was the one before the present one, until lastStandbyLeft.
	lastStandby     cluster.Process
	lastStandbyLeft time.Duration
	// proven says that the first adjudicator has been well for settleTime of it.
	proven bool
	// highest is the highest frontier that any node has reported, and moved when it last rose.
	highest clock.Timestamp
	moved   time.Duration
}

// isLoaded reports whether the load is so heavy that a needless hand-off, or a cold successor, would cost far more than a pause.
func (p *placement) isLoaded(now time.Duration) bool { return now < p.loadedUntil }

// hasBacklog reports whether the adjudicator is likely to be working off what came during the hand-off.
func (p *placement) hasBacklog(now time.Duration) bool {
	return p.isLoaded(now) && p.epoch.Number > 1 && now < p.began+backlogTime
}

// leastSilence returns for how long the adjudicator's beats must be missed, however punctual they have been.
func (p *placement) leastSilence(now time.Duration) time.Duration {
	switch {
	case p.hasBacklog(now):
		return mostSilence
	case p.isLoaded(now):
		return loadedSilence
	}
	return leastSilence
}

// stalled notes how far the frontiers are, and reports whether none has moved for too long.
func (p *placement) stalled(view *cluster.View, now time.Duration) bool {
	for _, peer := range view.Peers {
		if frontier := peer.Status.Store.Frontier; peer.Alive && frontier > p.highest {
			p.highest, p.moved = frontier, now
		}
	}
	if p.commitsAreSlow(view) {
		return now > p.moved+slowStallLimit
	}
	return now > p.moved+stallLimit
}
