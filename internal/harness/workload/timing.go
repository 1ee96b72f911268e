package workload

import "time"

// The rules of measurement.
const (
	GateTime     = 300 * time.Millisecond
	TargetMargin = 40 * time.Millisecond
	// DefaultPatience and DefaultGiveUp are those of a Plan.
	DefaultPatience = 2 * time.Second
	DefaultGiveUp   = 30 * time.Second
	// DefaultHedge is that of a rough run.
	DefaultHedge = 200 * time.Millisecond
	// LongestWork is the longest that a node works on a request, and so the Quiesce that is always enough.
	LongestWork               = 10 * time.Second
	maxWarmup                 = 10 * time.Second
	NetworkDelay              = 60 * time.Millisecond
	StutterStop, StutterEvery = 50 * time.Millisecond, 150 * time.Millisecond
	SyncDelay                 = 200 * time.Millisecond
	clockStep                 = 5 * time.Second
	// DefaultTroubleEvery is the rules' minute.
	DefaultTroubleEvery = time.Minute
	chaseWithin         = 5 * time.Millisecond
)

// A run.
const (
	// clockError is how far a generator's wall clock may be from true time.
	clockError = 100 * time.Millisecond
	// backlog is how much of the traffic a site's queue can hold. A request that finds it full fails.
	backlog = 20 * time.Second
	// interruptGrace is how long an interrupted run waits for its last answers.
	interruptGrace = 3 * time.Second
	scrapeInterval = time.Second
)

// How clients find out that a node is lost, or is back.
const (
	watchInterval = 50 * time.Millisecond
	probeInterval = 250 * time.Millisecond
	returnLimit   = 5 * time.Second
	readyInterval = 100 * time.Millisecond
	readyTimeout  = 200 * time.Millisecond
	// readyAgain is how long a node must have been ready to be used again, so that one that falters is left alone.
	readyAgain = time.Second
	// Idle clients take requests in turn. If a node's all came back at once they would stay side by side in that line,
	// and it would get its whole site's traffic in bursts.
	rejoinWithin = time.Second
	// hedgeInterval is how often late requests are looked for, which spares every request a timer.
	hedgeInterval = 10 * time.Millisecond
	// overtaken is how much younger a request another node must have answered. In a pause of the whole cluster
	// none has, and second copies would only add to the backlog.
	overtaken = 50 * time.Millisecond
	// refusedPause is the mean pause after a refusal.
	refusedPause = 50 * time.Millisecond
)

// Loading and auditing.
const (
	connectTimeout = 15 * time.Second
	// statementTimeout bounds one try of a load or a scan, so that a hung node is left.
	statementTimeout = 2 * time.Minute
	// retryFor is how long a session keeps trying after its first failure.
	retryFor = time.Minute
)
