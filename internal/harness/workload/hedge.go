package workload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file and ready.go are the recipe that docs/use/errors.md gives for the loss of a client's own node.

const (
	// hedgeInterval is how often late requests are looked for, which spares every request a timer.
	hedgeInterval = 10 * time.Millisecond
	// overtaken is how much younger a request another node must have answered. In a pause of the whole cluster
	// none has, and second copies would only add to the backlog.
	overtaken = 50 * time.Millisecond
)

// A flight is the request that a client has sent and not had answered.
type flight struct {
	// since is when it was sent, or 0 if there is none that may still be hedged.
	since   atomic.Int64
	mu      sync.Mutex
	request request
}

func (f *flight) begin(r request, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.request = r
	f.since.Store(int64(now))
}

// end reports whether a second copy was sent meanwhile.
func (f *flight) end() (hedged bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.since.Store(0)
	return f.request.hedged
}

// A hedge is what the two copies of a request share.
type hedge struct {
	unsettled int
	answered  bool
	// moved says that a copy was told of moving money, and was given balance.
	moved   bool
	balance int64
	doubts  uint16
}

// book returns what the ledger is to have of a copy that has ended. The copies of a read or an inspection are
// requests of their own. Those that move money have one entry between them, so it is booked once if they agree on
// it, and is in doubt only if neither was told of it.
func (h *hedge) book(q request, answer int64, succeeded bool) (_ request, isNews bool) {
	if !q.op.movesMoney() {
		return q, true
	}
	h.doubts, q.doubts = h.doubts+q.doubts, 0
	if succeeded && answer != declined {
		isNews = !h.moved || answer != h.balance
		h.moved, h.balance = true, answer
		return q, isNews
	}
	if h.unsettled == 0 && !h.moved {
		q.doubts = h.doubts
	}
	return q, true
}

// hedges holds the requests that have a second copy, by their numbers.
type hedges struct {
	mu    sync.Mutex
	bySeq map[uint32]*hedge
}

func (s *hedges) add(seq uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySeq == nil {
		s.bySeq = map[uint32]*hedge{}
	}
	s.bySeq[seq] = &hedge{unsettled: 2}
}

func (s *hedges) answered(seq uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bySeq[seq].answered
}

// settle books a copy, and reports whether it ends the client's wait: the first answer does, or the last failure.
func (s *hedges) settle(t *tally, q request, answer int64, succeeded bool, now time.Duration) (endsWait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.bySeq[q.seq]
	if h.unsettled--; h.unsettled == 0 {
		delete(s.bySeq, q.seq)
	}
	if booked, isNews := h.book(q, answer, succeeded); isNews {
		t.book(&booked, answer, succeeded, now)
	}
	endsWait = !h.answered && (succeeded || h.unsettled == 0)
	h.answered = h.answered || succeeded
	return endsWait
}

// hedgeLate sends a second copy of each request that is late at its node.
func (r *run) hedgeLate() {
	budgets := make([]hedgeBudget, len(r.roster.bySite))
	for sleep(r.ctx, hedgeInterval) {
		for site, nodes := range r.roster.bySite {
			r.hedgeSite(nodes, r.openLoop[site], &budgets[site])
		}
	}
}

func (r *run) hedgeSite(nodes []*node, clients []*client, budget *hedgeBudget) {
	budget.earn(nodes)
	behind, newest := laggards(nodes)
	if len(behind) == 0 {
		return
	}
	// A node that is avoided gets nothing new, so its copies are bounded without the budget. They must not wait for it: the node
	// may never answer, and the backlog that its loss leaves at the others can have used the budget up.
	avoided := slices.DeleteFunc(slices.Clone(behind), func(n *node) bool { return !r.roster.avoids(n) })
	sentBy := min(r.clock.now()-r.Hedge, newest-overtaken)
	for _, c := range clients {
		if !c.flight.sentBy(sentBy) || r.hedge(&c.flight, sentBy, avoided) {
			continue
		}
		if budget.owed < len(clients)/len(nodes) && r.hedge(&c.flight, sentBy, behind) {
			budget.owed++
		}
	}
}

// shuns reports whether a request is a second copy that must wait for a connection to another node than n. It
// is the last copy, so beside the first it would wait until that node is given up.
func (r *roster) shuns(q *request, n *node) bool {
	return q.isCopy && q.original == n.index && slices.ContainsFunc(r.bySite[n.site], func(other *node) bool { return other != n && other.usable() })
}

// A hedgeBudget lets a site copy all that one node can have in flight, and then one request for each answersPerCopy.
type hedgeBudget struct {
	// owed counts the copies that answers have yet to pay for, and earned all that they could have paid for.
	owed, earned int
}

const answersPerCopy = 50

func (b *hedgeBudget) earn(nodes []*node) {
	answers := 0
	for _, n := range nodes {
		answers += int(n.answers.Load())
	}
	earned := answers / answersPerCopy
	b.owed, b.earned = max(b.owed-(earned-b.earned), 0), earned
}

// laggards returns those of a site's nodes that another has overtaken, and when the youngest request that any has answered was sent.
// In a backlog of the whole cluster some requests overtake others at every node. Copies of those would keep the backlog from draining.
func laggards(nodes []*node) (behind []*node, newest time.Duration) {
	for _, n := range nodes {
		newest = max(newest, time.Duration(n.newestAnswered.Load()))
	}
	for _, n := range nodes {
		if time.Duration(n.newestAnswered.Load()) <= newest-overtaken {
			behind = append(behind, n)
		}
	}
	return behind, newest
}

func (f *flight) sentBy(t time.Duration) bool {
	since := time.Duration(f.since.Load())
	return since != 0 && since <= t
}

func (r *run) hedge(f *flight, sentBy time.Duration, behind []*node) (sent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.sentBy(sentBy) || !slices.ContainsFunc(behind, func(n *node) bool { return n.index == f.request.node }) {
		return false
	}
	f.since.Store(0)
	f.request.hedged = true
	second := f.request
	second.doubts, second.isCopy, second.original = 0, true, second.node
	r.hedges.add(second.seq)
	r.unsettled.Add(1)
	r.enqueue(second)
	return true
}
