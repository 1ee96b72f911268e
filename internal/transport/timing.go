package transport

import "time"

// Connections.
const (
	redialPause = 50 * time.Millisecond
	dialTimeout = time.Second
	// A connection that has not got through for this long is replaced. TCP would go on trying, but
	// at ever longer intervals, and so would find out late that a cut has healed.
	giveUpAfter      = 5 * time.Second
	handshakeTimeout = 2 * giveUpAfter
	watchEvery       = giveUpAfter / 5
	// unknownTrip is the round trip to expect of a peer that has not been reached.
	unknownTrip = time.Second
	// A socket stays set up for loss for tolerateLossFor after the last.
	tolerateLossFor = time.Minute
	// A large frame that is still arriving is reported every trickleEvery, so that its sender does not seem silent.
	trickleEvery = 100 * time.Millisecond
)

// Traffic that can wait.
const (
	// A stream that can wait slows down when its own packets queue. But a router that shares a link fairly among
	// machines gives each a queue of its own, and a copy would then take half while commits wait. So nodes also tell
	// their site how long their commits queue, and above crowdedAt all that can wait gives way.
	crowdedAt = 25 * time.Millisecond
	// preloadLife is as long as a request waits for anything, so a preload that is older has no more use.
	preloadLife = 10 * time.Second
)

// Streams.
const (
	ackDelay = 20 * time.Millisecond
	// minResend is added to two round trips. A link loses nothing while a connection lasts, so packets
	// go missing only when a link breaks or a route changes, and waiting costs little.
	minResend = 250 * time.Millisecond
	maxResend = 8 * minResend
	// On a link that is full a packet is only waiting, and a second copy would make it wait longer.
	narrowResend = 5 * time.Second
)
