package session

import "time"

// The waits of a statement's transaction are in package txn. These are a connection's own.
const (
	// freshLoginWait is how long a login waits for a fresh catalog, before it makes do with the site's own.
	freshLoginWait = time.Second
	// terminationGrace is how long a client has to take errTerminated, before its socket is closed.
	terminationGrace = time.Second
	// tentativeAge bounds the age of the snapshot that a statement is tentatively described in.
	tentativeAge = time.Second
	// catchUpTimeout bounds a look at the newest catalog, which is only a hint.
	catchUpTimeout = 500 * time.Millisecond
	// An advisory lock that is free takes lockTrip, a round trip, which a lock_timeout is not meant to count.
	lockTrip = 250 * time.Millisecond
	// shortageMemory is how long a connection remembers that a statement ran short of sequence values.
	shortageMemory = time.Minute
)

// Work that goes on by itself.
const (
	// A step of a build that is refused for overload is tried stepTries times.
	stepPause, stepTries = 100 * time.Millisecond, 100
	// To drop a temporary schema is tried dropTries times, which outlasts a fail-over or an overload.
	dropPause, dropTries = 2 * time.Second, 30
)

// Each step of a build has a statement's whole timeout, since a build may rightly take minutes. But most
// take seconds, and like any statement must be answered within 10 s if the cluster stalls. So while a
// build is young, and has little to lose, it gives up on a stall that is longer than any fail-over's.
var youngBuild, longestFailOver = 10 * time.Second, 3500 * time.Millisecond
