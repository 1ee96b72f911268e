package cluster

import "time"

// Lateness tells background work how late a site's commits are. It goes by the age of the frontier, which grows with the waits of all of them.
type Lateness struct {
	// usual is about the least age lately.
	usual, notedAt time.Duration
}

// Note takes the frontier's age, and returns by how much that is above the usual.
func (l *Lateness) Note(age, now time.Duration) time.Duration {
	// A new placement, or a step of the clock, may change the usual age for good.
	const forgetting, life = 256, 5 * time.Second
	if l.usual += (age - l.usual) / forgetting; age < l.usual || l.notedAt == 0 || now > l.notedAt+life {
		l.usual = age
	}
	l.notedAt = now
	return age - l.usual
}
