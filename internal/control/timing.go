package control

import "time"

// When a role moves.
const (
	// Beats go to the other voters at home every beatEvery, and to those of the other sites every farBeatEvery.
	beatEvery, farBeatEvery = 10 * time.Millisecond, 40 * time.Millisecond
	// The adjudicator is taken for lost after gapFactor times the longest gap that is expected between its beats, and leastSilence at least.
	// A false alarm costs about a round trip, so to wait for longer than mostSilence cannot pay.
	leastSilence, mostSilence, gapFactor = 3 * beatEvery, 12 * beatEvery, 2
	// Under a heavy load, busy cores and full queues make gaps of over 50 ms without warning, and a false alarm also leaves a backlog.
	// So the least is then loadedSilence, and mostSilence for the backlogTime after a hand-off, by when clients must be on target again.
	loadedSilence, backlogTime = 6 * beatEvery, 2 * time.Second
	// A home of several machines is taken for lost likewise, once none of them has been heard for a time within these bounds.
	leastSiteSilence, siteSilence = 3 * farBeatEvery, 2*pingEvery + pingEvery/2
	// A delay is expected again for freshPeriods, or for as long as recurringPeriods of the last delayPeriods have had one like it.
	delayPeriod                                  = 2 * time.Second
	freshPeriods, recurringPeriods, delayPeriods = 3, 4, 60
	// A node that is heard again within falseAlarm had only stalled.
	falseAlarm = time.Second

	// The core runs every wakeEvery at least. Its node has stalled if it has not for stallGap, or if no neighbour is within nearTrip.
	wakeEvery, stallGap, nearTrip = 20 * time.Millisecond, 45 * time.Millisecond, 25 * time.Millisecond
	hiccupGap                     = (wakeEvery + stallGap) / 2
	// A straggler has stalled in stragglerStalls of the recentPeriods. A calm node has had hiccups in calmHiccups of the last 64 at most.
	stallPeriod                                 = 100 * time.Millisecond
	recentPeriods, stragglerStalls, calmHiccups = 10, 5, 4
	// A disk is clearly better than one that has been slow for clearFactor times as long, over about the last diskMemory.
	clearFactor, diskMemory = 4, 2 * settleTime
	// A node is sluggish once its debt is the price of a move. Under a heavy load that is more than one bad second runs up, and leaves a second of the three in which
	// clients must be on target again. Under spread most commits wait for its grants, and a false alarm costs only a retreat.
	priceOfLoadedMove, priceOfLightMove, priceOfRetreat = 1500 * time.Millisecond, time.Second, 500 * time.Millisecond

	// A link counts as faltering for falterMemory after it was last seen to, and a site as congested once both of its links have for congestedAfter.
	falterMemory, congestedAfter = deadAfter, 2 * pingEvery
	// It holds commits up if no frontier is within congestedLag, while no node's work waits busyDelay for a processor.
	// It is then avoided for congestionMemory.
	congestedLag, busyDelay = 5 * pingEvery, 20 * time.Millisecond
	congestionMemory        = 6 * settleTime
	// A node that has not run for starvedAfter says so for longer than the pings that it missed are remembered.
	starvedAfter, starveMemory = pingEvery + lookEvery, 2 * falterMemory

	// A node that has just started, woken or been cut off sees only part of the cluster, and would
	// take the rest for dead. It leaves the epoch alone for this long.
	holdOff = 1200 * time.Millisecond
	// Each member of the council gives those before it this long to act, if they are alive, up to maxTurns of them.
	turnLength, maxTurns = 1500 * time.Millisecond, 4
	// The timeouts of a member that keeps losing elections double, up to maxBackOff. It gives way to others for twice
	// that, which is still well within the minute in which a cluster must recover.
	maxDoublings, maxBackOff = 6, 12 * time.Second
	// A member with a slow disk is given slowElection more, which is the four saves of an election and a decision.
	slowElection = 4 * turnLength
	// A site's nodes are lost, or heard again, within newsSpread of each other. To act on the first of
	// them would hand its role to one that is about to follow it. So while commits go on, a revision
	// waits until there has been no such news for that long, or for maxNews.
	newsSpread = 3 * pingEvery
	maxNews    = 2 * time.Second
	// Members of the council that have restarted wait this long for the last of them, before they do without it.
	awaitWitnessFor = 3 * time.Second
	// If no frontier has moved for this long, for no reason that is known, a new epoch is tried. Where commits need
	// slow disks or links, that would only make void the entries that are about to become durable.
	stallLimit, slowStallLimit = 8 * time.Second, 32 * time.Second
	// A seal that takes this long, and four round trips, is given up if the adjudicators can go on.
	sealLimit  = 3 * time.Second
	sealResend = 150 * time.Millisecond

	// A node is given an adjudicator that others could have only after it has been well this long.
	// If the epoch ends in any case, briefSettleTime will do, which saves a second pause soon after.
	settleTime, briefSettleTime = 5 * time.Second, time.Second
	// The adjudicators move to a site that has been better by moveGain, summed over the sites' waits,
	// for moveAfter at most. Halfway through that, a node of the site is made the standby.
	moveGain  = 15 * time.Millisecond
	moveAfter = 2 * time.Second
	// Under a heavy load they first wait until the site is warm, for LongestWarming at most. 60 million rows take three minutes.
	LongestWarming = 10 * time.Minute
	// A hand-off that can wait does so until the epoch is this old, or one client would sit out both pauses.
	leastLife = 1500 * time.Millisecond

	// A cluster is busy for busyMemory after it has made busyCommits a second. A quieter one needs few connections, however long commits take.
	busyCommits, busyMemory = 200, 30 * time.Second
	// Its load is heavy for as long after heavyCommits a second, which is a tenth of what a cold adjudicator has carried on eight cores.
	heavyCommits = 5000

	// A site that is away loses its votes in the end, so that the other two can get over the restart of a
	// whole site without it. Until then it keeps them, so that it can stand in for either at once, unless
	// its voters are known to have ended: new processes could not. Where a single restart is enough to
	// need the third site, it is given up sooner.
	demoteAfter, demoteSoonAfter = 30 * time.Second, 6 * time.Second
	// A disk that filled before a site ended is in doubt, and a ping has left to say so, diskNews after that site was given up.
	// The doubt is settled within diskVerdict, unless the disk is late only now and then.
	diskNews    = pingEvery - goneAfter + probeEvery + slowSync + 2*lookEvery + pingEvery
	diskVerdict = 2 * stuckAfter

	// A gap of leap between two epochs may not have been real time: all clocks may have been set ahead.
	leap = time.Minute
)
