package txn

import (
	"maps"
	"time"

	"tidewater/internal/base/quota"
)

// A holder of a log answers the change feed on the thread that replicates commits, and must decode a large commit
// whole, however little of it the reader wants. So a role has few questions under way, and rests after costly answers.

const (
	// maxReadsOfRole is how many calls of one role ask the logs at a time.
	maxReadsOfRole = 2
	// An answer that took up to ordinaryRead, as commitlog.History counts its Work, is free.
	ordinaryRead = 8 << 20
)

// readPace lets a role take about a twentieth of a holder's thread. The burst is such that a reader
// of the largest commits waits for less than its timeout.
var readPace = quota.Rate{Burst: 64 << 20, PerSecond: 32 << 20}

// readQuotas belongs to the gateway's core.
type readQuotas map[string]readQuota

type readQuota struct {
	asking int
	pace   quota.Bucket
}

// begin reports whether a role may ask now. If so, it must call end.
func (r readQuotas) begin(role string, now time.Duration) bool {
	q := r[role]
	if q.asking == maxReadsOfRole || r.paced(role, now) {
		return false
	}
	q.asking++
	r[role] = q
	return true
}

// paced reports whether a role must wait, for having read large commits.
func (r readQuotas) paced(role string, now time.Duration) bool {
	q := r[role]
	return q.pace.Wait(readPace, 0, now) > 0
}

func (r readQuotas) charge(role string, work int, now time.Duration) {
	q := r[role]
	q.pace.Take(readPace, max(work-ordinaryRead, 0), now)
	r[role] = q
}

func (r readQuotas) end(role string, now time.Duration) {
	q := r[role]
	q.asking--
	if r[role] = q; len(r) >= maxIdleRoles {
		maps.DeleteFunc(r, func(_ string, q readQuota) bool { return q.asking == 0 && q.pace.Full(now) })
	}
}
