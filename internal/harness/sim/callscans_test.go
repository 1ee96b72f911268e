package sim

import (
	"testing"
	"time"
)

func historyOf(card uint8) step { return step{kind: history, row: card} }
func postTo(card uint8) step    { return step{kind: post, row: card} }

func TestCallFetchesASpanOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.commit(s.west, postTo(1))
		s.typedCall(m, credit(2))
		s.expect(s.typedCall(m, historyOf(1), credit(2)) == 1, "the span is fetched")
		s.commit(s.west, postTo(1))
		s.typedCall(m, postTo(1), historyOf(1))
		s.expect(s.typedCall(m, historyOf(1), credit(2)) == 0, "it stays in memory, with the rows that were added")
	}, smallPages)
}

func TestFetchedSpanThatIsOvertakenByAnInsert(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, home := s.caller(s.west), s.adjudicator()
		card := s.cardAwayFrom(home)
		s.typedCall(m, credit(card+1))
		s.holdBack(s.machines, only(home), "getReply", 500*ms)
		fetches := home.counters().Fetches.Load()
		op := s.submitCall(m, historyOf(card), credit(card+1))
		s.within(time.Second, "it misses", func() bool { return home.counters().Fetches.Load() > fetches })
		insert := s.submit(m, request{steps: []step{postTo(card)}})
		s.expect(s.gets(insert, "").Commit < s.gets(op, "").Commit, "the insert comes first")
	}, fourNodes, smallPages)
}

func TestEmptySpansAreLearntByTheAdjudicatorAndItsHeirs(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.west)
		s.commit(m, postTo(2))
		scan := func(from, to uint8) (fetches uint64) {
			for card := from; card < to; card++ {
				fetches += s.typedCall(m, historyOf(card), credit(1))
			}
			return fetches
		}
		s.expect(scan(100, 124) >= 8, "the first spans miss")
		s.runFor(5 * time.Second)
		s.expect(scan(124, 160) == 0, "the adjudicator knows that others are empty")
		s.runFor(5 * time.Second)
		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		s.typedCall(m, credit(1))
		s.expect(scan(160, 170) == 0, "so does the standby")
		s.commit(m, postTo(3))
		s.expect(scan(2, 4) == 2, "but not of those that have rows")
		s.startAll()
	}, fourNodes, smallPages)
}

func TestCallsTakeFromTheHeadOfAQueue(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, next := s.caller(s.east), step{kind: take, arg: 2}
		s.commit(m, next)
		for range 8 {
			s.typedCall(m, next)
		}
		s.expect(s.adjudicator().counters().CachedRanges.Load() == 1, "the head is fetched once")
	}, smallPages)
}

// Each post inserts the entry that its card's number names, and raises that number.
func TestCallsWhoseKeysRiseDoNotEachWaitForAFetch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, home := s.caller(s.west), s.adjudicator()
		card := s.cardAwayFrom(home)
		s.holdBack(s.machines, only(home), "getReply", 200*ms)
		var ops []*operation
		for range entriesPerCard {
			ops = append(ops, s.submitCall(m, postTo(card)))
		}
		for _, op := range ops {
			s.gets(op, "")
		}
		fetches := home.counters().Fetches.Load()
		s.expect(fetches == entriesPerCard+1, "each takes a fetch, and all but the first share one more, which is not %d", fetches)
		for range 30 {
			s.commit(m, step{kind: blind})
		}
		for range entriesPerCard {
			s.gets(s.submitCall(m, postTo(card)), "") // Their entries have been evicted.
		}
	}, fourNodes, leastRows)
}
