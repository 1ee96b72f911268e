package notify

import "time"

const (
	// pollEvery is how often the hub looks for new notifications.
	pollEvery = 5 * time.Millisecond
	// A listener that is to catch up looks at the frontier every catchUpPause, for up to catchUpTimeout.
	catchUpPause, catchUpTimeout = pollEvery / 5, 500 * time.Millisecond
)
