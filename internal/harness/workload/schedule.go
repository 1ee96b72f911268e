package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/harness/workload/app"
)

// An op is a kind of request. It also numbers the request's prepared statement.
type op uint8

const (
	opTap op = iota
	opTopUp
	opTransfer
	opInspect
	opRead
	opRecent
	opDraw
	// Statements that are not requests in themselves.
	opAttempts
	opBegin
	opLock
	opSetBalance
	opAddEntry
	opCommit
	opRollback
	opCount
)

func (o op) movesMoney() bool { return o <= opTransfer }

func (o op) reads() bool { return o == opRead || o == opRecent }

// A request holds no pointers, so that a long queue of them costs the collector nothing.
type request struct {
	// due and sent are times since the run's start. sent is that of the first try.
	due, sent time.Duration
	// excused is the part of its wait that it spent on nodes that were down or cut off, which is no pause.
	excused time.Duration
	// seq is unique in a process. With the record's tag it makes the request id.
	seq  uint32
	card uint32
	// other is a gate, a clearing account or the receiving card.
	other  uint32
	amount uint16
	// tries counts how often the request was sent, and doubts how many of those may have committed
	// unseen.
	tries, doubts uint16
	// node is the one to which it was last sent, and first the one to which it first was.
	node, first uint16
	op          op
	site        uint8
	chasing     bool
	// moved says that the request left a lost site, which was origin.
	moved  bool
	origin uint8
	// hedged is set in both copies of a request. The second isCopy of the one that went to the node original.
	hedged, isCopy bool
	original       uint16
}

const (
	zipfExponent = 0.8
	fleetShare   = 0.05
	chasedShare  = 0.1
	chaseWithin  = 5 * time.Millisecond
)

var opShares = [...]float64{opTap: 0.80, opTopUp: 0.12, opTransfer: 0.03, opInspect: 0.05, opRead: readShare}

// A schedule yields one part's requests for all sites, in the order in which they are due. It
// depends only on the plan and the part, so processes that each send one site's requests agree on
// which top-ups are chased, and when, without talking.
type schedule struct {
	plan      Plan
	data      Dataset
	contended bool
	rand      *rand.Rand
	// choices and their weights give the site and op of an arrival.
	choices      []request
	weights      app.Weights
	gates, fleet app.Weights
	// arrival is the time of the next Poisson arrival, in nanoseconds.
	arrival float64
	// chasers are the chasing taps that are not due yet, earliest first.
	chasers []request
	seq     uint32
}

func newSchedule(p Plan, data Dataset, part int) *schedule {
	s := &schedule{plan: p, data: data, contended: p.Workload == Peak, rand: rand.New(rand.NewPCG(p.Seed, uint64(part)))}
	if s.contended {
		s.gates, s.fleet = app.Zipf(data.Gates/siteCount, zipfExponent), app.Zipf(fleetCards, zipfExponent)
	}
	offer := func(site int, o op, weight float64) {
		s.choices = append(s.choices, request{site: uint8(site), op: o})
		s.weights = s.weights.With(weight)
	}
	for site, siteShare := range siteShares {
		if p.Workload == HotRow {
			offer(site, opDraw, siteShare)
			continue
		}
		for o, share := range opShares {
			if op(o) == opRead {
				share = p.reads()
			}
			weight := siteShare * share
			if op(o) == opTap && s.contended {
				// Half of the taps that chase the other sites' top-ups land here, as part of the 80%.
				weight -= (1 - siteShare) * opShares[opTopUp] * chasedShare / 2
			}
			offer(site, op(o), weight)
		}
	}
	s.drawArrival()
	return s
}

func (s *schedule) drawArrival() {
	rate := s.plan.rateAt(time.Duration(s.arrival)) * s.weights.Total()
	s.arrival += s.rand.ExpFloat64() * (float64(time.Second) * float64(s.plan.Parts) / rate)
}

func (s *schedule) next() (r request) {
	if len(s.chasers) > 0 && s.chasers[0].due <= time.Duration(s.arrival) {
		r = s.chasers[0]
		s.chasers = slices.Delete(s.chasers, 0, 1)
	} else {
		r = s.arrive()
	}
	s.seq++
	r.seq = s.seq
	return r
}

func (s *schedule) arrive() request {
	r := s.choices[s.weights.Draw(s.rand)]
	r.due, r.card = time.Duration(s.arrival), s.card()
	s.drawArrival()
	switch r.op {
	case opTap, opInspect:
		r.other = s.gate(r.site)
	case opRead:
		if s.plan.Aged() && s.rand.Float64() < recentShare {
			r.op = opRecent
		}
	case opTopUp:
		r.other = uint32(s.data.FareAccounts + 1 + s.rand.Int64N(s.data.ClearingAccounts))
		r.amount = topUpAmount(s.rand)
		if s.contended && s.rand.Float64() < chasedShare {
			s.chase(r)
		}
	case opTransfer:
		for r.other = s.card(); r.other == r.card; {
			r.other = s.card()
		}
		r.amount = uint16(1 + s.rand.IntN(500))
	}
	return r
}

func topUpAmount(r *rand.Rand) uint16 { return uint16(500 + r.IntN(4501)) }

func (s *schedule) chase(topUp request) {
	site := (topUp.site + 1 + uint8(s.rand.IntN(2))) % siteCount
	due := topUp.due + time.Duration(s.rand.Int64N(int64(chaseWithin)))
	i, _ := slices.BinarySearchFunc(s.chasers, due, func(r request, due time.Duration) int { return cmp.Compare(r.due, due) })
	s.chasers = slices.Insert(s.chasers, i,
		request{op: opTap, site: site, due: due, card: topUp.card, other: s.gate(site), chasing: true})
}

func (s *schedule) card() uint32 {
	switch {
	case !s.contended:
		return uint32(1 + s.rand.Int64N(s.data.Cards))
	case s.rand.Float64() < fleetShare:
		return uint32(1 + s.fleet.Draw(s.rand))
	}
	return uint32(fleetCards + 1 + s.rand.Int64N(s.data.Cards-fleetCards))
}

func (s *schedule) gate(site uint8) uint32 {
	first, end := 1+s.data.Gates*int64(site)/siteCount, 1+s.data.Gates*int64(site+1)/siteCount
	if s.contended {
		return uint32(first + s.gates.Draw(s.rand))
	}
	return uint32(first + s.rand.Int64N(end-first))
}
