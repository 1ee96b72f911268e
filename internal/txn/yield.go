package txn

import (
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/pacer"
	"tidewater/internal/base/sched"
)

// Bulk work backs off while commits are late, or a site or a store is behind. For its writes the window sees to that. Its reads
// commit nothing that could be timed, so they go by the age of the frontier, which grows with the waits of all commits.

const (
	// The reads look every yieldRows, which is a few milliseconds of work. The first freeRows of a session never rest.
	yieldRows, freeRows = 4096, 64 << 10
	// For yieldFor after a bad sign, they rest for restFactor times as long as they have worked, up to longestRest at a time.
	yieldFor, restFactor, longestRest = time.Second, 7, 40 * time.Millisecond
	// An idle cluster's frontier moves only when a gateway asks, so its age varies by as much again as pacer.MaxQueueing.
	maxFrontierDelay = 2 * pacer.MaxQueueing
)

// readPacer paces the reads of a session's surveys, builds and backups. It only schedules.
type readPacer struct {
	rows                 int
	lateness             cluster.Lateness
	resumed, yieldsUntil time.Duration
}

// rest returns how long to rest, given the frontier's age and whether anybody is behind.
func (p *readPacer) rest(now, age time.Duration, behind bool) time.Duration {
	if late := p.lateness.Note(age, now) > maxFrontierDelay; late || behind {
		p.yieldsUntil = now + yieldFor
	}
	rest := min(restFactor*(now-p.resumed), longestRest)
	if now >= p.yieldsUntil || p.rows <= freeRows {
		rest = 0
	}
	p.resumed = now + rest
	return rest
}

// yield comes before each row of a bulk read.
func (s *session) yield() {
	if s.pacer.rows++; s.pacer.rows%yieldRows == 0 {
		s.restIfLate()
	}
}

func (s *session) restIfLate() {
	frontier := s.g.frontier()
	if rest := s.pacer.rest(s.g.env.Now(), s.g.Now().Sub(frontier), anyIsBehind(s.g.board.View.Load(), frontier)); rest > 0 {
		governor.Pause(s.ctx)
		sched.Sleep(s.ctx, s.g.Env(), rest)
	}
}
