package backup

import "time"

const (
	// A step of a restore is repeated for retryFor, which outlasts a fail-over or a node's restart.
	retryFor, retryPause = time.Minute, 250 * time.Millisecond
	// stallLimit is how long a client may leave a backup unread, while stores keep its snapshot.
	stallLimit = time.Minute
	// silenceLimit is how long a backup may bring nothing before its node is asked whether it lives, and how
	// long the node then has to answer. Silence alone proves nothing: at a low rate, batches are minutes apart.
	silenceLimit = 10 * time.Second

	// tailPause is how long a node lets commits gather, once it has sent an archiver all that there are.
	tailPause = 50 * time.Millisecond
	// tailStall is the archiver's silenceLimit, and how long a node's frontier may stand before it is left for another.
	// It is short, since under load the logs may keep only a minute.
	tailStall = 2 * time.Second
	// DefaultEvery is how much time one file of an archive covers, and so about how much the archive lags.
	DefaultEvery          = 10 * time.Second
	leastEvery, mostEvery = 2 * tailPause, 10 * time.Minute
)
