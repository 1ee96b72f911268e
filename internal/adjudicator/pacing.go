package adjudicator

import "time"

// To run a schema change again takes about 60 ns for each byte of the catalog, while all others wait.
// So that a crowd of them has a quarter of the time at most, each is charged four times that, and the
// next waits while more than maxDebt is owed.
const (
	debtPerByte = 240 * time.Nanosecond
	maxDebt     = 2 * sweepEvery
)

// pacing is the account of the time that reruns of schema changes have taken.
type pacing struct {
	// paidAt is when the debt will be gone.
	paidAt time.Duration
	// Until lineUntil some are waiting, whom no newcomer may pass.
	lineUntil time.Duration
}

// pace either charges for a schema change's rerun, or sets it to wait for the next sweep and reports true.
// One whose rerun has already had to fetch more keys goes on.
func (t *term) pace(x *txn) bool {
	p, now := &t.pacing, t.env.Now()
	owing := p.paidAt > now+maxDebt
	wouldPass := !x.paced && now < p.lineUntil
	if x.extensions == 0 && (owing || wouldPass) {
		if owing {
			p.lineUntil = now + 2*sweepEvery
		}
		t.letGo(x)
		x.paced, x.resumeAt = true, now
		return true
	}
	p.paidAt = max(p.paidAt, now)
	for i := range x.items {
		p.paidAt += time.Duration(len(x.items[i].value)) * debtPerByte
	}
	return false
}
