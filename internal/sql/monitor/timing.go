package monitor

import "time"

const (
	// answerTimeout is how long a node that still answers pings may take over a question. One that
	// does not is given up with its pings, which is looked for at every livenessPeriod.
	answerTimeout  = 2 * time.Second
	livenessPeriod = answerTimeout / 40

	// restPerByte follows a survey, and keeps a node's surveys of one kind to 2 MB a second, however often
	// its clients ask. But none waits for longer than longestRest.
	restPerByte = time.Second / 2e6
	longestRest = answerTimeout

	// restPerMeasuring keeps the measuring of tables to a third of one processor.
	restPerMeasuring = 2

	// pictureLife is how long a request goes by one list of connections, so that a loop which waits for a lock to show ends.
	pictureLife = time.Second
	// coreTimeout is how long a node waits for its adjudicator, before it answers without the row locks.
	coreTimeout = answerTimeout / 4
	// leastRest follows every survey of several nodes, since each takes some of the adjudicator's time.
	leastRest = 20 * time.Millisecond
)

// origin makes readings of the monotonic clock into durations, which cost half as much as a time.Now.
var origin = time.Now()

// Now returns the time by which connections are followed.
func Now() time.Duration { return time.Since(origin) }
