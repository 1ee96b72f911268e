package adjudicator

import "time"

// Allowances of work, which is counted and not timed, are in budget.go, batch.go and pacing.go.

// The log.
const (
	// entryEvery is the least time between log entries. Each costs a sync at every voter, and some thirty messages.
	entryEvery = 4 * time.Millisecond
	// While other logs are in use, a log with no commits is closed every entryEvery times the
	// number of logs, up to slowestClose. Otherwise it is closed only to show that it is alive.
	slowestClose = 8 * time.Millisecond
	idleClose    = 50 * time.Millisecond
	// Another log counts as in use for activeFor after its adjudicator has said so.
	activeFor    = time.Second
	stampedEvery = activeFor / 4
)

// Waiting.
const (
	// Deadlines are looked at every sweepEvery.
	sweepEvery = 20 * time.Millisecond
	// maxUsualRTT keeps one very slow link from setting the pace.
	maxUsualRTT = 200 * time.Millisecond
	// contentionWindow is how long a queue counts towards calling its table contended.
	contentionWindow = 10 * maxUsualRTT
	// MaxLease is the longest that a client may need. Those who wait meanwhile can still be answered in time.
	MaxLease = 6 * time.Second
	// A gateway lags if it is not known to have what this node had laggingAfter ago. In health that news takes up to
	// a round trip, and the time between two pings.
	laggingAfter = 5 * maxUsualRTT / 2
	// The locks of a gateway's clients are dropped when it has been away for abandonAfter.
	abandonAfter = 2 * time.Second
)

// Passing reservations on in a hand-off.
const (
	// The last home hears of the epoch up to a round trip after the others, and its message takes half of one.
	passOnTimeout = maxUsualRTT + maxUsualRTT/2
	// A reservation that was passed on lasts until its gateway's word can have come, through home to the others.
	passedOnLease = 2 * maxUsualRTT
	// An adjudicator tells the others that it is in use for reservations until reservingFor after the last request.
	reservingFor = time.Minute
)

// Reads of stores.
const (
	fetchTimeout = 3 * time.Second
	// A span that a request has brought is fetched anew once it is this far behind the frontier.
	refetchAfter = 300 * time.Millisecond
	// To find where a span stops being empty costs a site over a millisecond, or very little within one bucket.
	wideProbeEvery, narrowProbeEvery = 5 * time.Millisecond, 250 * time.Microsecond
)

// Several adjudicators.
const (
	// A table must not have been written for tableQuietFor to be asked for whole, and is not asked for again for as long after it was lost.
	tableQuietFor = time.Second
	// A table intent that no read has needed for tableIdleFor is released.
	tableIdleFor = 10 * tableQuietFor
	// tailTimeout is how long a new adjudicator waits for other nodes' tails. To start a request again would cost more.
	tailTimeout = maxUsualRTT / 2
)
