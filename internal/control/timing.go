package control

import "time"

// Liveness. Most durations here are counted in pings.
const (
	pingEvery = 100 * time.Millisecond
	// A peer that has not been heard for quietAfter is avoided, and a relay is tried. After deadAfter
	// it is given up. The gap is time enough for a relayed ping to arrive.
	quietAfter = 7 * pingEvery / 2
	deadAfter  = quietAfter + 4*pingEvery
	// If nobody else hears it either, there is no relay to wait for.
	unheardAfter = quietAfter + 2*pingEvery
	// A peer whose machine refuses connections is given up after goneAfter.
	goneAfter = quietAfter - pingEvery
	// If this core has not run for so long, the silence was its own.
	ownPause = 3 * pingEvery
	// An echo older than this says too little about the link as it is.
	maxHeld = 10 * pingEvery
	// A ping that took longer sat out a cut. It would make the peer's clock seem seconds off.
	maxTrip = 8 * time.Second
	// Messages go through the third site if that saves detourGain. Less is not worth its bandwidth, or the reordering at each change.
	detourGain = 100 * time.Millisecond
	// farRoundTrip is more than any healthy link takes.
	farRoundTrip = time.Second
	// Among relays that are within relayGain of each other the first is kept, since a change reorders messages.
	relayGain = 10 * time.Millisecond
	// A node has caught up when its frontier is within caughtUp of the present, plus a round trip.
	caughtUp = time.Second
	// lookEvery is how often the view is made anew, and the epoch is reviewed.
	lookEvery = pingEvery / 2
	// complainEvery is how often an error that needs an operator is logged again.
	complainEvery = 10 * time.Second
)

// When a role moves.
const (
	// The adjudicator's node sends the other voters of its site a heartbeat this often.
	heartbeatEvery = 10 * time.Millisecond
	// They take it for lost after twice the longest gap that they have lately seen between heartbeats, within
	// these bounds. The gaps that they remember are halved every gapHalfLife.
	leastSilence, mostSilence = 5 * heartbeatEvery, quietAfter
	gapHalfLife               = time.Minute

	// An adjudicator that is heard again within falseAlarm had only stalled, and the next is given longer.
	falseAlarm = time.Second
	// A home of several machines is taken for lost once none of them has been heard for siteSilence.
	siteSilence = 2*pingEvery + pingEvery/2
	// A node stays a straggler for stragglerMemory after its neighbours have last accused it. For stragglerRecord
	// it is the last choice for a standby.
	stragglerMemory, stragglerRecord = 5 * pingEvery, 10 * time.Minute

	// Home is choked once its links have kept the frontier chokedLag behind for chokedAfter, while no node's work waited
	// busyDelay for a processor. It is then avoided for chokeMemory at least.
	chokedLag, chokedAfter = 5 * pingEvery, 2 * pingEvery
	// A link counts as faltering for falterMemory after it was last seen to.
	falterMemory = deadAfter
	busyDelay    = 20 * time.Millisecond
	chokeMemory  = 6 * settleTime
	// News from other sites takes up to chokedNews to get into a choked one.
	chokedNews = 2 * deadAfter
	// Meanwhile the next home is left only if the links of the first have been well for chokeRecovery.
	chokeRecovery = 2 * briefSettleTime

	// A node that has just started, woken or been cut off sees only part of the cluster, and would
	// take the rest for dead. It leaves the epoch alone for this long.
	holdOff = 12 * pingEvery
	// Each member of the council gives those before it this long to act, if they are alive, up to maxStaggerSteps of them.
	staggerStep, maxStaggerSteps = 2 * deadAfter, 4
	// A site's nodes are lost, or heard again, within newsSpread of each other. To act on the first of
	// them would hand its role to one that is about to follow it. So while commits go on, a revision
	// waits until there has been no such news for that long, or for maxNews.
	newsSpread = 3 * pingEvery
	maxNews    = 2 * time.Second
	// Members of the council that have restarted wait this long for the last of them, before they do without it.
	awaitWitnessFor = 3 * time.Second
	// If no frontier has moved for this long, for no reason that is known, a new epoch is tried.
	stallLimit = 8 * time.Second
	// councilResend is how often a message of the council that has had no effect is sent again.
	councilResend = 3 * lookEvery
	// A seal that takes this long, and four round trips, is given up if the adjudicators can go on.
	sealLimit  = 3 * farRoundTrip
	sealResend = councilResend
	// A cut is put no further ahead than mostGrace. If no frontier has reached it cutLimit and two round trips after the decision, it is lowered.
	mostGrace, cutLimit = 2 * pingEvery, unheardAfter

	// A node is given an adjudicator that others could have only after it has been well this long.
	// If the epoch ends in any case, briefSettleTime will do, which saves a second pause soon after.
	settleTime, briefSettleTime = 5 * time.Second, time.Second
	// The adjudicators move to a site that has been better by moveGain, summed over the sites' waits,
	// for moveAfter at most. Halfway through that, a node of the site is made the standby.
	moveGain  = 15 * time.Millisecond
	moveAfter = 2 * time.Second
	// Ranges are changed to suit the load only when there has been no news of a fault for this long.
	calmTime = 2 * leastLife
	// A hand-off that can wait does so until the epoch is this old, or one client would sit out both pauses.
	leastLife = 1500 * time.Millisecond

	// A site that is away loses its votes in the end, so that the other two can get over the restart of a
	// whole site without it. Until then it keeps them, so that it can stand in for either at once, unless
	// its voters are known to have ended: new processes could not. Where a single restart is enough to
	// need the third site, it is given up sooner.
	demoteAfter, demoteSoonAfter = 30 * time.Second, 6 * time.Second

	// A site that is no longer home keeps its second copies this long, since the adjudicators mostly come back.
	keepCopiesFor = 10 * time.Minute

	// A gap of leap between two epochs may not have been real time: all clocks may have been set ahead.
	leap = time.Minute
	// A membership change that has not been granted within pendingChangeLife is forgotten.
	pendingChangeLife = 30 * time.Second
	// unlinked is the round trip of two sites that have no direct link.
	unlinked = time.Minute
)

// Clocks.
const (
	// ClockBound is how far apart two healthy clocks can be. One that is 130 ms off is at least 90 ms from
	// any healthy one. The threshold lies between, and leaves 5 ms either way for measuring.
	ClockBound = 80 * time.Millisecond
	threshold  = 85 * time.Millisecond
	// When all clocks are stepped together, each disagrees with the others' last pings for a moment.
	fenceAfter = 5 * pingEvery
	// A node that starts takes no commits until the other sites' clocks have agreed with its own for
	// vouchAfter, or else for probation. By then it has been fenced if its own is the wrong one.
	vouchAfter, probation = 2 * pingEvery, 3 * fenceAfter
	// When no peer knows the time, a node that starts waits awaitClocksFor to hear all clocks. It waits
	// awaitWitnessesFor while those that agree could all be among the third that may be wrong.
	awaitClocksFor, awaitWitnessesFor = 2 * time.Second, 10 * time.Second
)

// Disks.
const (
	probeEvery = 2 * pingEvery
	// A disk is slow after slowProbes syncs in a row that took over slowSync, or fewer that take
	// stuckAfter in all. It is well again after as many that were quick.
	slowSync   = 60 * time.Millisecond
	stuckAfter = 3 * probeEvery
)
