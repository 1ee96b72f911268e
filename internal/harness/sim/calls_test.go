package sim

import (
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/txn"
)

// Calls, and the table of rows on which they run.

func (m *machine) counters() *adjudicator.Counters { return &m.process.cores.Adjudicator.Counters }

// caller returns a machine whose gateway has heard that the adjudicator takes calls.
func (s *stage) caller(m *machine) *machine {
	s.commit(m, step{kind: blind})
	return m
}

func (s *stage) submitCall(m *machine, steps ...step) *operation {
	return s.submit(m, request{steps: steps, call: true})
}

// typedCall expects a call to be committed by its routine, and returns how many reads of stores that took.
func (s *stage) typedCall(m *machine, steps ...step) uint64 {
	counters := s.adjudicator().counters()
	calls, fetches := counters.TypedCalls.Load(), counters.Fetches.Load()
	op := s.gets(s.submitCall(m, steps...), "")
	s.expect(counters.TypedCalls.Load() == calls+1, "%v is a typed call", op)
	return counters.Fetches.Load() - fetches
}

func TestCallFetchesItsRowsOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.expect(s.typedCall(m, credit(1), credit(2), credit(3)) == 1, "all its rows come in one read")
		s.expect(s.typedCall(m, credit(3), credit(1)) == 0, "the rows stay in memory")
		s.commit(s.west, credit(1))
		s.expect(s.typedCall(m, credit(1)) == 0, "a request's write is seen there")
	})
}

func TestRequestIsCheckedAgainstCalls(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.central)
		op := s.submit(s.west, request{steps: []step{credit(1)}, interactive: true, linger: 500 * ms})
		s.within(time.Second, "it has read", func() bool { return op.shown })
		s.typedCall(m, credit(1))
		s.gets(op, pgerr.SerializationFailure)
	})
}

func TestCallSeesASchemaChange(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.typedCall(m, credit(1))
		s.commit(s.west, step{kind: migrate})
		s.typedCall(m, credit(1))
	})
}

func TestCallWaitsForALock(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.typedCall(m, credit(1), credit(2))
		holder := s.submit(s.west, request{steps: []step{{kind: lock, row: 1}, credit(1)}, interactive: true, linger: 700 * ms})
		s.within(time.Second, "the row is locked", func() bool { return holder.shown })
		writer, locker := s.submitCall(m, credit(1)), s.submitCall(m, step{kind: lock, row: 1}, credit(3))
		s.typedCall(m, credit(2), step{kind: get, row: 1})
		s.expect(!holder.over, "a call that only reads the row does not wait")
		released := s.gets(holder, "").Commit
		s.expect(s.gets(writer, "").Commit > released && s.gets(locker, "").Commit > released, "the others commit after the holder")
	})
}

func TestNamedCallCommitsOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, named := s.caller(s.east), request{steps: []step{credit(1)}, call: true, Options: txn.Options{Name: "fare"}}
		s.gets(s.submit(m, named), "")
		s.expect(s.adjudicator().counters().TypedCalls.Load() == 1, "it is a typed call")
		s.gets(s.submit(m, named), pgerr.UniqueViolation)
	})
}

// The stores' answer is from before a write, of which the table has lost its record by then.
func TestFetchThatIsOvertakenByAWrite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, home := s.caller(s.east), s.adjudicator()
		var all []step
		for card := range uint8(s.cards) {
			all = append(all, credit(card))
		}
		s.holdBack(s.machines, only(home), "getReply", 500*ms)
		op := s.submitCall(m, step{kind: probe, row: s.cardAwayFrom(home), arg: 1}, step{kind: blind})
		s.within(time.Second, "it misses", func() bool { return home.counters().Fetches.Load() > 0 })
		s.awaitStamp(s.submit(m, request{steps: []step{{kind: claim, row: s.cardAwayFrom(home)}}}))
		for range 20 {
			s.submit(m, request{steps: []step{{kind: blind}}})
		}
		s.gets(op, "")
		s.expect(home.counters().Rows.Evicted.Load() > 0, "rows were evicted meanwhile")
		s.gets(s.submitCall(m, all...), "")
	}, fourNodes, leastRows)
}

// cardAwayFrom returns a card that a machine does not store.
func (s *stage) cardAwayFrom(m *machine) (card uint8) {
	for s.record.epoch().Member(m.id).Stores.Has(rowKey(cardTable, card).Bucket()) {
		card++
	}
	return card
}

func leastRows(s *shape) {
	s.rows = adjudicator.RowLimits{Bytes: 1, PageRows: 2, SampleOneIn: 1, SweptKeys: 16 << 10}
}
func smallPages(s *shape) {
	s.rows = adjudicator.RowLimits{Bytes: 1 << 20, PageRows: 2, SampleOneIn: 1, SweptKeys: 16 << 10}
}

// probeClaims asks about each claim in a range by a call of its own, and returns how many reads of stores that took.
func (s *stage) probeClaims(m *machine, from, to uint8) (fetches uint64) {
	for row := from; row < to; row++ {
		fetches += s.typedCall(m, step{kind: probe, row: row, arg: 1}, credit(1))
	}
	return fetches
}

// Every other claim is from before any process that now runs. The adjudicator comes to know them all from a few misses,
// and so do both of its heirs.
func TestRestartedClusterAndItsHeirsWarmThemselves(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var claims []step
		for row := uint8(0); row < 100; row += 2 {
			claims = append(claims, step{kind: claim, row: row})
		}
		s.commit(s.east, claims...)
		for _, m := range s.machines {
			m.kill()
		}
		s.startAll()
		s.within(20*time.Second, "all serve again", s.allServe)
		s.runFor(5 * time.Second)
		m := s.caller(s.west)
		s.expect(s.probeClaims(m, 0, 24) >= 16, "the first claims miss")
		s.runFor(15 * time.Second)
		s.expect(s.probeClaims(m, 24, 40) == 0, "the adjudicator knows the others")

		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		s.expect(s.probeClaims(m, 40, 80) == 0, "the standby knows them")

		s.runFor(15 * time.Second)
		for _, home := range s.site(s.adjudicator().site) {
			home.kill()
		}
		s.nextEpoch(5 * time.Second)
		s.expect(s.probeClaims(m, 80, 100) == 0, "the heir at another site knows them")
		s.startAll()
	}, fourNodes, smallPages)
}

// A call is stamped, and its adjudicator is cut off before anybody else has it. It lives on, and must forget that write.
func TestDeposedAdjudicatorForgetsItsVoidWrites(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m, old := s.caller(s.east), s.adjudicator()
		s.typedCall(m, credit(1), credit(2))
		s.drop(old, s.machines, replication)
		op := s.submitCall(m, credit(1))
		s.awaitStamp(op)
		heal := s.isolate(old)
		s.nextEpoch(2 * time.Second)
		s.expect(len(s.stamps(s.gets(op, ""))) == 2, "the successor runs it anew")
		heal()
		s.network.hindrances = nil
		believes := func(card uint8) bool {
			_, _, known := old.process.cores.Adjudicator.Believes(rowKey(cardTable, card))
			return known
		}
		s.within(2*time.Second, "it forgets the void write", func() bool { return !believes(1) })
		s.expect(believes(2), "it keeps its other rows")
	}, fourNodes)
}

// The standby has an entry on its disk that no other site has.
func TestHeirTakesInNothingThatMayBecomeVoid(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, standby := s.site(1), s.machine(s.record.epoch().Standby.Node)
		s.dropAll(home, s.others(home), replication)
		s.awaitStamp(s.submit(standby, request{steps: []step{credit(1)}}))
		s.runFor(150 * ms)
		row, _, _ := standby.process.cores.Adjudicator.Believes(rowKey(cardTable, 1))
		s.expect(row.Value == nil, "the standby's table lacks the write")
		s.network.hindrances = nil
	}, fourNodes)
}

func TestCallThatWasSentAheadCommitsOnce(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Second} { // The standby's tail has its commit, or does not reach back to it.
		script(t, func(s *stage) {
			op, heal := s.hedge(s.caller(s.spare(1)), request{steps: []step{credit(1)}, call: true})
			s.runFor(100*ms + wait)
			old := s.adjudicator()
			s.expect(old.counters().TypedCalls.Load() == 1, "it is a typed call")
			old.kill()
			s.nextEpoch(time.Second)
			s.runFor(200 * ms)
			heal()
			s.expect(len(s.stamps(s.gets(op, ""))) == 1, "it is accepted once")
			old.start()
		}, fourNodes)
	}
}

func TestHeirsRowsCanBeWalked(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		at := s.commit(s.east, credit(1), credit(2)).Commit
		s.commit(s.east, credit(2))
		s.runFor(200 * ms)
		var found []keys.Key
		standby := s.machine(s.record.epoch().Standby.Node).process
		standby.loops[actor.Control].Post(actor.Adjudicator, &adjudicator.Walk{Epoch: 1, At: at, Done: func(rows []recent.Row, _ int) {
			for _, row := range rows {
				if string(row.Value) != string(s.record.valueInLog(row.Key, 1, at)) {
					s.fail("rows", "the walk gives %x for %x", row.Value, row.Key)
				}
				found = append(found, row.Key)
			}
		}})
		s.runFor(10 * ms)
		s.expect(len(found) == 1, "it meets the one row that has not been written since, and not %x", found)
	}, fourNodes)
}
