package exec

import (
	"iter"
	"slices"

	"tidewater/internal/sql/fail"
)

// suspendedBytes is for the stack and the page of an OpenQuery.
const suspendedBytes = 64 << 10

// OpenQuery is the query of a function's cursor: a coroutine that shares its owner's Run.
//
// It stops only between two rows of its result, where none of its functions is under way. Its frames and the memory
// of its operators are then taken off the Run. Only its owner resumes it, between two of its own statements, so they
// are put back just where they were, and the query's Marks stay right.
type OpenQuery struct {
	owner *Frame
	// base is the Run as it is between the owner's statements, and number counts the query among all that the Run has opened.
	base   Mark
	number int
	// resume is nil once the query has ended, however it did.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// frames and charged are what it has while it is suspended.
	frames  []*Frame
	charged int
	// retained is what the owner keeps for it until it is closed.
	retained int
	// stack is the part of that which is for the stack of its calls.
	stack  int
	closed bool
}

// OpenQuery starts a query, and returns when that suspends itself. The function must see to CloseQueries.
func (f *Frame) OpenQuery(run func(q *OpenQuery)) *OpenQuery {
	q := &OpenQuery{owner: f, base: f.Mark(), number: f.queriesOpened}
	q.resume, q.stop = iter.Pull(func(yield func(struct{}) bool) {
		q.yield = yield
		run(q)
	})
	f.queries, f.queriesOpened = append(f.queries, q), f.queriesOpened+1
	q.Retain(suspendedBytes)
	q.Resume()
	return q
}

// Suspend is for the query itself. It reports whether more rows are wanted.
func (q *OpenQuery) Suspend() bool { return q.yield(struct{}{}) }

// Retain counts bytes until the query is closed.
func (q *OpenQuery) Retain(bytes int) {
	q.retained += bytes
	q.owner.Retain(bytes)
}

// Retained returns those bytes.
func (q *OpenQuery) Retained() int { return q.retained }

// Resume runs the query until it suspends itself again, or ends.
func (q *OpenQuery) Resume() {
	if q.resume == nil {
		return
	}
	r, resume := q.owner.Run, q.resume
	q.attach()
	q.resume = nil // It stays so if an error is raised.
	var suspended bool
	stack := r.stackGrownBy(q.owner, func() { _, suspended = resume() })
	if !suspended {
		return
	}
	q.resume, q.frames, q.charged = resume, slices.Clone(r.frames[q.base.depth:r.depth]), r.memory.charged-q.base.memory
	r.frames = slices.Delete(r.frames, q.base.depth, r.depth)
	r.depth, r.memory.charged = q.base.depth, q.base.memory
	more := max(stack-q.stack, 0)
	q.stack += more
	q.Retain(q.charged + more)
}

func (q *OpenQuery) attach() {
	r := q.owner.Run
	if r.depth != q.base.depth {
		panic("exec: a query may go on only between its owner's statements")
	}
	q.retained, q.owner.resultBytes = q.retained-q.charged, q.owner.resultBytes-q.charged
	r.frames = slices.Insert(r.frames, r.depth, q.frames...)
	r.depth, r.memory.charged = r.depth+len(q.frames), q.base.memory+q.charged
	q.frames, q.charged = nil, 0
}

// Closed reports whether the query has been closed, which an exception handler may have done.
func (q *OpenQuery) Closed() bool { return q.closed }

// Close ends the query as a LIMIT would. It raises only errors of the Tx.
func (q *OpenQuery) Close() {
	q.close()
	fail.If(q.owner.TxErr)
}

func (q *OpenQuery) close() {
	if q.closed {
		return
	}
	r := q.owner.Run
	r.Unwind(q.base) // An error may be on its way out of the owner.
	if q.resume != nil {
		q.attach()
		_ = fail.Try(q.stop) // Only an error of the Tx matters, and TxErr has that.
		r.Unwind(q.base)
	}
	q.owner.resultBytes -= q.retained
	q.closed, q.resume = true, nil
	r.queries = slices.DeleteFunc(r.queries, func(open *OpenQuery) bool { return open == q })
}

// QueriesOpened returns a point for CloseQueries.
func (r *Run) QueriesOpened() int { return r.queriesOpened }

// CloseQueries closes those that have been opened since a point.
func (r *Run) CloseQueries(since int) {
	for len(r.queries) > 0 && r.queries[len(r.queries)-1].number >= since {
		r.queries[len(r.queries)-1].close()
	}
}
