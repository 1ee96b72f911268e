package adjudicator

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Postponed calls and reruns wait in one queue. The client that has had the least time goes next, and of its flows the one that
// has had the least. So neither more jobs, nor longer ones, nor more kinds of them get a client more time.
//
// A job is charged after its run. A guess beforehand would be far too high whenever the thread has just been kept waiting.
// All of this only schedules. See journal/fair-turns.md.

// A flowID names some jobs of a client that wait in the order of their arrival.
type flowID struct {
	// client is as in a Result, and class as in a Request.
	client, class uint16
	// stopped reruns will most likely be stopped again, and so keep nobody else of their class waiting.
	stopped bool
}

// A flow is a node of the queue's tree, and exists while it has jobs. The root's parts are the clients, and theirs have the jobs.
type flow struct {
	id     flowID
	parent *flow
	parts  []*flow
	// had is the time charged to it, by any thread. front is what the part that was last served had had until then.
	had   atomic.Int64
	front int64
	// again has the jobs that have waited before, and go first.
	again, jobs []job
}

// postponement is a job's part in the queue. It is zero until the job has had to wait.
type postponement struct {
	flow  *flow
	since time.Duration
}

func (j job) postponement() *postponement {
	if j.call != nil {
		return &j.call.postponed
	}
	return &j.txn.cost.postponed
}

// part returns one, which it may have to add. A new one has saved nothing up, and begins a little behind the front, so
// that a stream of new ones cannot starve the others.
func (f *flow) part(id flowID) *flow {
	if i := slices.IndexFunc(f.parts, func(p *flow) bool { return p.id == id }); i >= 0 {
		return f.parts[i]
	}
	p := &flow{id: id, parent: f}
	p.had.Store(f.front + int64(turnWork))
	f.parts = append(f.parts, p)
	return p
}

// serve returns the part whose turn it is.
func (f *flow) serve() *flow {
	p := slices.MinFunc(f.parts, func(a, b *flow) int { return cmp.Compare(a.had.Load(), b.had.Load()) })
	f.front = max(f.front, p.had.Load())
	return p
}

// charge does nothing for a nil flow.
func (f *flow) charge(cost time.Duration) {
	for ; f != nil; f = f.parent {
		f.had.Add(int64(cost))
	}
}

// next returns the list that has the flow's next job.
func (f *flow) next() *[]job {
	if len(f.again) > 0 {
		return &f.again
	}
	return &f.jobs
}

// fairQueue is ready for use as its zero value.
type fairQueue struct {
	root flow
	// jobs counts all, and calls those that are calls.
	jobs, calls int
}

func (q *fairQueue) add(j job, id flowID, now time.Duration) {
	f, p := q.root.part(flowID{client: id.client}).part(id), j.postponement()
	if p.flow != nil {
		f.again = append(f.again, j)
	} else {
		f.jobs = append(f.jobs, j)
	}
	if *p, q.jobs = (postponement{f, now}), q.jobs+1; j.call != nil {
		q.calls++
	}
}

// take removes the next job, of which there must be one.
func (q *fairQueue) take() job {
	f := q.root.serve().serve()
	j := takeFirst(f.next())
	for ; f.parent != nil && len(f.parts)+len(*f.next()) == 0; f = f.parent {
		f.parent.parts = slices.DeleteFunc(f.parent.parts, func(p *flow) bool { return p == f })
	}
	if q.jobs--; j.call != nil {
		q.calls--
	}
	return j
}

// prompt counts the jobs of those flows in which none has been waiting since before some time.
func (q *fairQueue) prompt(since time.Duration) (count int) {
	late := func(jobs []job) bool { return len(jobs) > 0 && jobs[0].postponement().since < since }
	for _, client := range q.root.parts {
		for _, f := range client.parts {
			if !late(f.again) && !late(f.jobs) {
				count += len(f.again) + len(f.jobs)
			}
		}
	}
	return count
}
