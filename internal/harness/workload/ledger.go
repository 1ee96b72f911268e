package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// declined is what tap, top_up and transfer answer when they move nothing.
const declined = -1

// requestID joins a process's tag to a request's number. The tag lets the audit tell a run's entries
// from those of earlier runs.
func requestID(tag, seq uint32) int64 { return int64(tag)<<32 | int64(seq) }

func newTag() uint32 { return 1 + rand.Uint32N(1<<31-1) }

func tagOf(request int64) uint32 { return uint32(request >> 32) }

// An entry is a row of the entries table, or what a request expects that row to be.
type entry struct {
	Card, Request int64
	// Op is the kind, or opCount for a kind or a key that no request has.
	Op                                 op
	Amount, Counterparty, BalanceAfter int64
}

// terms is the entry without what the database decides: the new balance, and a tap's price, which
// depends on the card's rides.
func (e entry) terms() entry {
	e.BalanceAfter = 0
	if e.Op == opTap {
		e.Amount = 0
	}
	return e
}

// hash covers all that the client of an acknowledged request knows of its entry.
func (e entry) hash() uint64 {
	h := mix(uint64(e.Request))
	for _, field := range [...]int64{e.Card, int64(e.Op), e.terms().Amount, e.Counterparty, e.BalanceAfter} {
		h = mix(h ^ uint64(field))
	}
	return h
}

// A sum stands for a multiset, in a form that can be added up in any order.
type sum struct {
	Count int64
	Hash  uint64
}

func (s *sum) add(other sum) {
	s.Count += other.Count
	s.Hash += other.Hash
}

// perCard stands for n of something on one card.
func perCard(card, n int64) sum { return sum{n, uint64(n) * (mix(uint64(card)) | 1)} }

// spanSums is what requests should have added to a span of cards.
type spanSums struct {
	Entries, Inspections sum
	// DoubtedInspections counts the tries that may have added one more.
	DoubtedInspections int64
}

func (s *spanSums) add(other spanSums) {
	s.Entries.add(other.Entries)
	s.Inspections.add(other.Inspections)
	s.DoubtedInspections += other.DoubtedInspections
}

// A stretch is the time for which a request ran, in milliseconds from its record's start.
type stretch struct{ Start, Length int32 }

// A move is an acknowledged request that moved money to or from a sampled card. Its entry tells the
// rest.
type move struct {
	Seq uint32
	Ran stretch
}

// A claim is what an answer says of a card's balance.
type claim uint8

const (
	balanceIs claim = iota
	balanceBelow
	balanceAtLeast
	// belowFare is balanceBelow, except that the value is halved on a tenth ride.
	belowFare
)

// A sighting is a read, a decline or an inspection of a sampled card.
type sighting struct {
	Card  uint32
	Claim claim
	Value int64
	Ran   stretch
}

// A doubt is a request that may or may not have an entry.
type doubt struct {
	Terms entry
	Start int32
}

// A ledger is what the audit needs to know of one process's requests.
type ledger struct {
	Spans     []spanSums
	Moves     []move
	Sightings []sighting
	Doubts    []doubt
	Listings  []listing
}

func (l *ledger) merge(other *ledger) {
	if l.Spans == nil {
		l.Spans = make([]spanSums, len(other.Spans))
	}
	for i, s := range other.Spans {
		l.Spans[i].add(s)
	}
	l.Moves = append(l.Moves, other.Moves...)
	l.Sightings = append(l.Sightings, other.Sightings...)
	l.Doubts = append(l.Doubts, other.Doubts...)
	l.Listings = append(l.Listings, other.Listings...)
}

// A bookkeeper writes a ledger.
type bookkeeper struct {
	ledger
	aging  Aging
	data   Dataset
	spans  spans
	tag    uint32
	sample int64
}

func newBookkeeper(p *Plan, data Dataset, tag uint32, share float64) *bookkeeper {
	b := &bookkeeper{aging: p.Aging, data: data, spans: data.spans(), tag: tag, sample: p.Sample}
	b.Spans = make([]spanSums, b.spans.count())
	// Growing a large slice would hold up the site's clients.
	expected := int(p.requests() * share / float64(p.Sample))
	b.Moves, b.Sightings = make([]move, 0, expected), make([]sighting, 0, expected/3)
	return b
}

func (b *bookkeeper) sampled(card uint32) bool { return int64(card)%b.sample == 0 }

// add books a settled request.
func (b *bookkeeper) add(r *request, answer int64, succeeded bool, now time.Duration) {
	ran := stretchOf(r.sent, now)
	sight := func(c claim, value int64) {
		if succeeded && b.sampled(r.card) {
			b.Sightings = append(b.Sightings, sighting{r.card, c, value, ran})
		}
	}
	card := int64(r.card)
	span := &b.Spans[b.spans.of(card)]

	switch {
	case r.op == opRead:
		sight(balanceIs, answer)
	case r.op == opInspect:
		span.DoubtedInspections += int64(r.doubts)
		if succeeded {
			span.Inspections.add(perCard(card, 1))
		}
		if answer == 0 {
			sight(balanceBelow, fullPrice(int64(r.other)))
		} else {
			sight(balanceAtLeast, fullPrice(int64(r.other)))
		}
	case !r.op.movesMoney():
	case succeeded && answer != declined:
		span.Entries.add(sum{1, b.entryOf(r, answer).hash()})
		if b.sampled(r.card) || r.op == opTransfer && b.sampled(r.other) {
			b.Moves = append(b.Moves, move{r.seq, ran})
		}
	default:
		if r.doubts > 0 {
			b.Doubts = append(b.Doubts, doubt{b.entryOf(r, 0), ran.Start})
		}
		switch r.op {
		case opTap:
			sight(belowFare, fullPrice(int64(r.other)))
		case opTransfer:
			sight(balanceBelow, int64(r.amount))
		case opTopUp:
			sight(balanceBelow, 0) // no balance explains a declined top-up
		}
	}
}

func (b *bookkeeper) entryOf(r *request, balance int64) entry {
	e := entry{
		Card: int64(r.card), Request: requestID(b.aging.tagAt(b.tag, r.due), r.seq), Op: r.op,
		Amount: int64(r.amount), Counterparty: int64(r.other), BalanceAfter: balance,
	}
	switch r.op {
	case opTap:
		e.Counterparty = b.data.gateAccount(e.Counterparty)
	case opTransfer:
		e.Amount = -e.Amount
	}
	return e
}

// An opening is the state in which earlier runs left a span of cards.
type opening struct {
	// Gains is of the balances, less what the cards were loaded with.
	Gains, Inspections sum
}

// readOpenings reads this process's share of the spans, so that a split run reads each once.
func readOpenings(ctx context.Context, o *RunOptions, spans spans) (map[int]opening, error) {
	var mine []int
	for i := range spans.count() {
		if o.sends(i%siteCount) && i/siteCount%o.Parts == o.Part {
			mine = append(mine, i)
		}
	}
	found := make([]opening, len(mine))
	err := inParallel(ctx, source{urls: o.ownURLs()}, DefaultScans, len(mine), func(ctx context.Context, s *session, i int) error {
		// Cards that are as they were loaded add nothing to the sums.
		sql := fmt.Sprintf("SELECT id, balance, inspections FROM cards WHERE %s"+
			" AND (id <= %d OR inspections <> 0 OR balance <> 100 + id * 7919 %% 5000)", spans.where("id", mine[i]), fleetCards)
		return s.query(ctx, sql, func() { found[i] = opening{} }, func(row [][]byte) {
			id := integer(row[0])
			found[i].Gains.add(perCard(id, integer(row[1])-openingBalance(id)))
			found[i].Inspections.add(perCard(id, integer(row[2])))
		})
	})
	openings := map[int]opening{}
	for i, span := range mine {
		openings[span] = found[i]
	}
	return openings, err
}
