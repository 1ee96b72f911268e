package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
)

// An adjudicator that has been replaced goes on for a while, at timestamps that its successor gives out again. It keeps its table of rows.
// The run's own checks hold that table against the logs, and each call against the model.

const coldCards = 200

func manyCards(s *shape) {
	s.cards, s.rows.SweptKeys = coldCards, 1
}

func creditAll(from, to uint8) (steps []step) {
	for card := from; card < to; card++ {
		steps = append(steps, credit(card))
	}
	return steps
}

// inPieces has a node commit all but the smallest transactions in pieces.
func inPieces(m *machine) *machine {
	m.process.cores.Gateway.Sizes.WholeWrites = 3
	return m
}

// holdUntil keeps from a machine the messages that a test picks.
func (s *stage) holdUntil(until time.Duration, m *machine, picks func(*transport.Envelope) bool) (heal func()) {
	return s.hinder(hindrance{from: s.machines, to: only(m), until: until, only: picks})
}

func isStoresAnswer(e *transport.Envelope) bool {
	return e.Part == actor.Adjudicator && nameOf(e.Message) == "getReply"
}

// Calls read cold rows and absent keys, and both kinds of commit write them, before, during and after the adjudicator's absence.
func TestAdjudicatorThatReturnsServesNoOldRow(t *testing.T) {
	t.Parallel()
	kept := 0
	for seed := range uint64(12) {
		violation, trace := performSeed(t, seed, func(s *stage) {
			old, west := s.adjudicator(), inPieces(s.caller(s.west))
			inPieces(s.east)
			drops := old.counters().Rows.Dropped.Load()
			void := s.submit(west, request{steps: creditAll(100, 160), interactive: true})
			s.runFor(time.Duration(seed) * 30 * ms)
			// The last requests reach it seconds late, and before the news that it has been replaced.
			late := s.now + 3500*ms
			isLate := func(e *transport.Envelope) bool { return e.To == old.id && e.Part == actor.Adjudicator }
			s.holdUntil(late, old, isLate)
			heal := s.hinderBoth(hindrance{from: only(old), to: s.others(only(old)), loss: 1, only: func(e *transport.Envelope) bool { return !isLate(e) }})
			for card := range uint8(40) {
				s.submitCall(west, step{kind: get, row: card}, step{kind: probe, row: card, arg: 1}, credit(coldCards-1))
			}
			s.within(3*time.Second, "it is replaced", func() bool { return s.adjudicator() != old })
			large := creditAll(0, 40)
			for row := range uint8(40) {
				large = append(large, step{kind: claim, row: row})
			}
			s.commit(s.east, large...)
			for range 2 {
				s.commit(s.west, creditAll(100, 160)...)
			}
			s.expect(s.now < late, "all that is acknowledged before then")
			s.runFor(late + 100*ms - s.now)
			heal()
			s.within(time.Minute, "it has its role again", func() bool { return s.adjudicator() == old && s.allServe() && void.over })
			for card := range uint8(40) {
				s.gets(s.submitCall(s.west, credit(card), credit(100+card), step{kind: probe, row: card, arg: 1}), "")
			}
			if old.counters().Rows.Dropped.Load() == drops {
				kept++
			}
		}, manyCards)
		if violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed, violation, trace)
		}
	}
	if kept < 6 {
		t.Errorf("only %d tables were kept, so this shows little", kept)
	}
}

func TestAnswerFromBeforeADoubtFillsNoTable(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		lone, key := s.caller(s.adjudicator()), rowKey(cardTable, 1)
		doubt := func() {
			lone.process.loops[actor.Control].Post(actor.Adjudicator, &verify.Outvoted{Boot: lone.process.board.Self.Boot, At: cluster.Never})
			s.runFor(50 * ms)
		}
		doubt()
		answers := 0
		heal := s.holdUntil(s.now+200*ms, lone, func(e *transport.Envelope) bool {
			if isStoresAnswer(e) {
				answers++
			}
			return isStoresAnswer(e)
		})
		op := s.submitCall(lone, credit(1))
		s.within(100*ms, "a store has answered", func() bool { return answers > 0 })
		doubt()
		heal()
		heal = s.holdUntil(s.now+400*ms, lone, isStoresAnswer)
		s.runFor(250 * ms)
		_, _, known := lone.process.cores.Adjudicator.Believes(key)
		s.expect(!known, "that answer is not kept")
		s.gets(op, "")
		heal()
	}, fourNodes)
}

func TestFilterThatALargeCommitHasCostIsMadeAgain(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		lone := s.caller(s.adjudicator())
		load := s.beginLarge(s.west, request{steps: []step{{kind: claim, row: 250}, {kind: ballast}}})
		s.probeClaims(lone, 0, 12)
		s.expect(!load.over && lone.counters().Rows.Filters.Load() > 0, "a filter is begun during the large commit")
		s.gets(load, "")
		s.probeClaims(lone, 12, 30)
		s.runFor(time.Second)
		s.expect(s.probeClaims(lone, 30, 50) == 0, "new keys read no store")
	}, coarse)
}
