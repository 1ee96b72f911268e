package node

import "time"

// A busy gateway's batches.
const (
	// A request that needs the stores takes two short batches: its reads leave in one, and it is submitted
	// in the next. If the stores answer within quickReads, one long batch does both, and is no slower.
	shortBatch = 3 * time.Millisecond
	longBatch  = 2 * shortBatch
	quickReads = shortBatch - 500*time.Microsecond
	// stragglers is how long a batch waits for the calls of the sessions that it has woken.
	stragglers = time.Millisecond
	// After a step of up to briefStep, its goroutine goes on to the next core's.
	briefStep = stragglers / 2
	// kernelSlack is how late the kernel may wake a thread.
	kernelSlack = stragglers / 4
	// timerSlack is how late a core may be flushed rather than have its timer set again.
	timerSlack = 50 * time.Microsecond
)

// Stopping and starting.
const (
	// drainLimit is how long requests in flight get to finish, and handOffLimit how long the others
	// get to take over this node's roles.
	drainLimit   = 2500 * time.Millisecond
	handOffLimit = 1500 * time.Millisecond
	// noticeTime is enough for all nodes to hear some news of this one, and to act on it.
	noticeTime = 300 * time.Millisecond
	// drainPoll is how often a draining node looks whether it still has a role.
	drainPoll = 10 * time.Millisecond
	// connectEvery is how often the node opens any connection to a member that is missing.
	connectEvery = time.Second
	// closeLimit is how long a node that is ending waits for its files to close.
	closeLimit = 1500 * time.Millisecond
	// restartPause keeps a disk that fails every time from making the node spin.
	restartPause = 500 * time.Millisecond
	// fullPause is the time between tries, while the disk has no room or the process no file descriptor.
	fullPause = 100 * time.Millisecond
)

// Watching.
const (
	// tendHeapEvery is how often the node looks how fast its heap grows.
	tendHeapEvery = 250 * time.Millisecond
	watchEvery    = 100 * time.Millisecond
	// stuckAfter leaves time for the largest transaction. If that cost its adjudicator the role, it would
	// do the same to the next, and never commit.
	stuckAfter         = 3 * time.Second
	tuneCollectorEvery = time.Second
	// The history is written notesPerSample times a second, and the figures are posted once.
	notesPerSample = 4
	noteEvery      = time.Second / notesPerSample
	// passwordPeriod is how often the password file is read, and folderPeriod how often the data folder is measured.
	passwordPeriod = time.Second
	folderPeriod   = 10 * time.Second
	// The temporary tables of a node that has been away for abandonedAfter are dropped. That is twice as long as a
	// transaction can last, and its clients have hardly stayed connected meanwhile.
	abandonedAfter = 10 * time.Minute
	janitorPeriod  = abandonedAfter / 60
	// tablesPeriod is how long the console's sizes of tables are good for.
	tablesPeriod = 20 * time.Second
)

// threadWorth is the time of reruns for which an adjudicator wakes another thread.
const threadWorth = 100 * time.Microsecond

// longStep is how long an adjudicator works on a backlog before it looks for the replies that its reruns wait for.
const longStep = 4 * time.Millisecond

// An HTTP client that sends nothing must not keep its socket.
const httpHeaderTimeout, httpIdleTimeout = 10 * time.Second, 2 * time.Minute
