package workload

import (
	"sync"
	"time"
)

// A class is a set of requests whose waits are reported together.
type class int

const (
	// classRequests holds all open-loop requests but the reads. The next two are parts of it.
	classRequests class = iota
	classFleet
	classChasing
	classReads
	classRecent
	classStorm
	// classQueued is not of whole waits, but of the part before a request was first sent.
	classQueued
	classCount
)

// siteFigures is what one process measured at one site, after the warm-up.
type siteFigures struct {
	Waits [classCount]histogram
	// Commits counts the open-loop requests that were answered in the measured time. Waits go by when they were due.
	Commits  int64
	Declined int64
	// Moved counts the requests that this site served for a lost one.
	Moved                   int64
	Attempts, StormAttempts Attempts
	// Hedged counts the requests that had a second copy, those of the warm-up too.
	Hedged int64
	// StormCommits holds each storm client's count of commits.
	StormCommits []int64
	// Errors goes by SQLSTATE, and includes the warm-up.
	Errors map[string]ErrorCount
	// Seconds goes by when requests were settled, and includes the warm-up.
	Seconds []secondFigures
}

type secondFigures struct {
	Requests                     histogram
	Reads, StormCommits, Refused int64
	// Pause is the longest wait, less what was excused.
	Pause time.Duration
}

func (s *secondFigures) merge(other secondFigures) {
	s.Requests.merge(other.Requests)
	s.Reads += other.Reads
	s.StormCommits += other.StormCommits
	s.Refused += other.Refused
	s.Pause = max(s.Pause, other.Pause)
}

// take empties s, and returns what it held.
func (s *secondFigures) take() secondFigures {
	taken := *s
	taken.Requests = s.Requests.take()
	*s = secondFigures{Requests: s.Requests}
	return taken
}

// secondCounts is all that makes a Second, in a form that can be added up over processes.
type secondCounts struct {
	Sites [siteCount]secondFigures
	Loads []secondFigures
}

func (c *secondCounts) merge(other secondCounts) {
	mergeSeconds(c.Sites[:], other.Sites[:])
	c.Loads = mergeSeconds(c.Loads, other.Loads)
}

func mergeSeconds(into, more []secondFigures) []secondFigures {
	for i, second := range more {
		if i == len(into) {
			into = append(into, secondFigures{})
		}
		into[i].merge(second)
	}
	return into
}

// A tally takes the outcome of every request that is settled at one site.
type tally struct {
	plan     *Plan
	measured *window

	mu      sync.Mutex
	figures siteFigures
	second  secondFigures
	// longest holds, for each node, the longest wait of a request that ended there, less what was excused.
	longest []time.Duration
	ledger  *bookkeeper
}

// add settles an open-loop request.
func (t *tally) add(r *request, answer int64, succeeded bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ledger.add(r, answer, succeeded, now)
	t.measure(r, answer, succeeded, now)
}

// book and addHedged are the halves of add, for a request that is booked for each copy and measured once.
func (t *tally) book(r *request, answer int64, succeeded bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ledger.add(r, answer, succeeded, now)
}

func (t *tally) addHedged(r *request, answer int64, succeeded bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.figures.Hedged++
	t.measure(r, answer, succeeded, now)
}

func (t *tally) measure(r *request, answer int64, succeeded bool, now time.Duration) {
	wait, f := now-r.due, &t.figures
	if !r.op.reads() {
		t.second.Requests.add(wait, succeeded)
	} else if succeeded {
		t.second.Reads++
	}
	if succeeded && !r.op.reads() && t.measured.holds(now) {
		f.Commits++
	}
	if r.due < t.plan.Warmup {
		return
	}

	if r.tries > 0 {
		f.Waits[classQueued].add(r.sent-r.due, true)
		t.longest[r.node] = max(t.longest[r.node], wait-r.excused)
		t.second.Pause = max(t.second.Pause, wait-r.excused)
	}
	if r.moved {
		f.Moved++
	}
	if r.op == opRecent {
		f.Waits[classRecent].add(wait, succeeded)
	}
	if r.op.reads() {
		f.Waits[classReads].add(wait, succeeded)
		return
	}
	f.Waits[classRequests].add(wait, succeeded)
	if t.plan.Workload == Peak && (r.card <= fleetCards || r.op == opTransfer && r.other <= fleetCards) {
		f.Waits[classFleet].add(wait, succeeded)
	}
	if r.chasing {
		f.Waits[classChasing].add(wait, succeeded)
	}
	if succeeded && r.op.movesMoney() && answer == declined {
		f.Declined++
	}
}

// addStorm settles a storm's top-up. The loop is closed, so it is measured if it ends within the
// measured time. One that ends later adds no commit, but its attempts and failure still count.
func (t *tally) addStorm(r *request, balance int64, succeeded bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ledger.add(r, balance, succeeded, now)
	if succeeded {
		t.second.StormCommits++
	}
	if now < t.plan.Warmup {
		return
	}
	t.figures.StormAttempts.add(int64(r.tries))
	if !succeeded || t.measured.holds(now) {
		t.figures.Waits[classStorm].add(now-r.due, succeeded)
	}
}

func (t *tally) addStormClient(commits int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.figures.StormCommits = append(t.figures.StormCommits, commits)
}

func (t *tally) addAttempts(attempts int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.figures.Attempts.add(attempts)
}

func (t *tally) addError(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	countError(err, t.figures.Errors, &t.second)
}

func countError(err error, counts map[string]ErrorCount, second *secondFigures) {
	state := sqlState(err)
	switch state {
	case "":
		state = "connection"
	case overloaded:
		second.Refused++
	}
	e := counts[state]
	e.Count++
	if e.First == "" {
		e.First = err.Error()
	}
	counts[state] = e
}

// endSecond files the current second, and returns it.
func (t *tally) endSecond() secondFigures {
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := t.second.take()
	t.figures.Seconds = append(t.figures.Seconds, ended)
	return ended
}
