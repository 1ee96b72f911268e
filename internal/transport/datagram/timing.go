package datagram

import "time"

// Rate control.
const (
	// shortQueue is more than jitter explains.
	shortQueue = 20 * time.Millisecond
	// longQueue is more than a stall of either machine explains, and more than most routers hold.
	longQueue = 300 * time.Millisecond
	// A round trip that has not been matched for baseMemory, or at most twice that, is of another path too.
	baseMemory = 10 * time.Second
	// maxTrust is the longest for which light loss is taken for congestion, without proof.
	maxTrust = time.Minute
	// lossMemory is the time in which a loss fades from the estimate.
	lossMemory = 3 * time.Second
	// What the last round has measured is out of date after roundMemory.
	roundMemory = time.Second
	// A trial of heavy loss leaves every stream on the link several rounds in which to slow down.
	trialLength = 2 * time.Second
	// A wrong verdict overflows a link for about a second, so what speaks against one is remembered for far longer.
	afterCleanSpell, afterWrongVerdict = 3 * trialLength, 10 * trialLength
)

// Acknowledgements.
const (
	// A packet that arrives ackEvery after the last acknowledgement is answered at once. So a busy stream
	// needs no timer, and ackWithin is only for its last packets.
	ackEvery, ackWithin = 20 * time.Millisecond, 30 * time.Millisecond
	never               = time.Duration(1<<63 - 1)
	// A round is what was sent in roundLength, once leastAcks have told of it. Fewer could all be of one stall.
	roundLength, leastAcks = 60 * time.Millisecond, 3
)

// Falling back on the connection.
const (
	// Probes come at doubling intervals between these.
	firstProbe, lastProbe = 25 * time.Millisecond, time.Second
	// A round trip and sizeProof after a segment was overtaken, it has been sent again, and so have two large probes.
	sizeProof = 4 * firstProbe
	// Until the connection alone has worked for settleAfter, the stream may be starting, or its link healing.
	settleAfter = 3 * time.Second
)

// Parity and repair.
const (
	// A group ends with the first write after groupAge, or else by a timer at groupLimit. One group for
	// each write would repair sooner, but would double the packets of a stream of small messages.
	groupAge, groupLimit = 3 * time.Millisecond, 6 * time.Millisecond
	// A segment is lost once one that was sent lateAfter later has arrived. That leaves time for its parity, and
	// for reordering.
	lateAfter = 30 * time.Millisecond
	// On a full link silence is to be expected, and a second copy of all by the connection would add to it.
	fullSilence = 5 * time.Second
	// One acknowledgement adds at most maxRise to the round trip. It may have waited out a pause of this process,
	// and an idle stream has no others to put that right.
	maxRise = time.Second
)

// Giving way to commits.
const (
	// Commits take seconds to recover from being slowed. So a stream that may have done that to them keeps to
	// half of the rate that did it for restrainedFor, and does not try the limit again every few seconds.
	restrainedFor = 3 * time.Minute
)
