package monitor

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// maxAnswering bounds one node's questions that another works on. Any more get no answer.
const maxAnswering = 2 * int(senders) * maxSignals

// semaphore serves those who wait in order.
type semaphore chan struct{}

func (s semaphore) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s semaphore) free() { <-s }

// questions are those that are under way, in both directions.
type questions struct {
	mu        sync.Mutex
	open      map[uint64]chan *answer
	answering map[cluster.NodeID]int
}

// Handle takes a message from another node, and reports whether it was a Monitor's. It does not block.
func (m *Monitor) Handle(from cluster.NodeID, message any) bool {
	switch message := message.(type) {
	case *question:
		if m.questions.admit(from) {
			go func() {
				defer m.questions.release(from)
				m.opts.Send(from, m.answer(message))
			}()
		}
	case *answer:
		if asker := m.questions.close(message.number); asker != nil {
			asker <- message
		}
	default:
		return false
	}
	return true
}

func (q *questions) admit(from cluster.NodeID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.answering[from] >= maxAnswering {
		return false
	}
	q.answering[from]++
	return true
}

func (q *questions) release(from cluster.NodeID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.answering[from]--
}

// expect numbers a question at random, so that no answer to an earlier process of this node passes for its own.
func (q *questions) expect() (uint64, chan *answer) {
	number, answered := rand.Uint64(), make(chan *answer, 1)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[number] = answered
	return number, answered
}

// close returns nil if the question is not open.
func (q *questions) close(number uint64) chan *answer {
	q.mu.Lock()
	defer q.mu.Unlock()
	answered := q.open[number]
	delete(q.open, number)
	return answered
}

func (m *Monitor) answer(q *question) *answer {
	a := &answer{number: q.number}
	switch q.topic {
	case listConnections:
		a.connections = m.describeConnections(q.process)
		m.describeRowLocks(a)
	case signalConnection:
		m.deliverSignal(q.process, q.key.User, q.signal)
	case listStatements:
		m.statements.describe(a)
	case resetStatements:
		m.statements.reset(q.key)
	case measureTables:
		a.sizes = m.measure(q.tables, q.buckets)
	}
	return a
}

// ask returns a node's answer, or nil if it gives none.
func (m *Monitor) ask(ctx context.Context, node cluster.NodeID, q question) *answer {
	if node == m.self() {
		return m.answer(&q)
	}
	alive := func() bool { return m.opts.Board.View.Load().Peer(node).Alive }
	if !alive() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var answered chan *answer
	q.number, answered = m.questions.expect()
	defer m.questions.close(q.number)
	m.opts.Send(node, &q)
	for liveness := time.Tick(livenessPeriod); alive(); {
		select {
		case a := <-answered:
			return a
		case <-ctx.Done():
			return nil
		case <-liveness:
		}
	}
	return nil
}

// Coverage says how a picture of the cluster was taken.
type Coverage struct {
	// At is when the nodes were asked. Missing are those that did not answer.
	At      time.Time
	Missing []cluster.NodeID
}

// survey is the answers of all nodes to one question.
type survey struct {
	Coverage
	// nodes are those that answered, and answers are theirs.
	nodes   []cluster.NodeID
	answers []*answer
}

func (m *Monitor) askAll(ctx context.Context, q question) *survey {
	s, members := &survey{Coverage: Coverage{At: time.Now()}}, m.members()
	answers := make([]*answer, len(members))
	var asking sync.WaitGroup
	for i, node := range members {
		asking.Go(func() { answers[i] = m.ask(ctx, node, q) })
	}
	asking.Wait()
	for i, a := range answers {
		if a == nil || a.partial {
			s.Missing = append(s.Missing, members[i])
		}
		if a != nil {
			s.nodes, s.answers = append(s.nodes, members[i]), append(s.answers, a)
		}
	}
	return s
}

// bytes returns about how much a survey has brought from other nodes.
func (s *survey) bytes(self cluster.NodeID) (sum int) {
	for i, a := range s.answers {
		if s.nodes[i] != self {
			sum += len(wire.Append(nil, a))
		}
	}
	return sum
}

// sharedSurvey runs one survey at a time, for all who have asked since the last one began. So each sees the
// cluster as it was after it asked, and the cost to the cluster does not grow with their number.
type sharedSurvey struct {
	mu   sync.Mutex
	next *round
	// running is held during a survey, and the rest that follows it.
	running sync.Mutex
}

type round struct {
	done   chan struct{}
	result any
}

// share has digest make the result, which all get and none may change.
func share[T any](ctx context.Context, m *Monitor, shared *sharedSurvey, about topic, digest func(*survey) *T) (*T, error) {
	shared.mu.Lock()
	r := shared.next
	if r == nil {
		r = &round{done: make(chan struct{})}
		shared.next = r
		go func() {
			shared.running.Lock()
			defer shared.running.Unlock()
			shared.mu.Lock()
			shared.next = nil
			shared.mu.Unlock()
			s := m.askAll(context.Background(), question{topic: about})
			r.result = digest(s)
			close(r.done)
			if bytes := s.bytes(m.self()); bytes > 0 {
				time.Sleep(min(leastRest+time.Duration(bytes)*restPerByte, longestRest))
			}
		}()
	}
	shared.mu.Unlock()
	select {
	case <-r.done:
		return r.result.(*T), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
