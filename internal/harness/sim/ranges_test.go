package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// Several adjudicators in one site: what each may check by itself, and how they take over from others.

func several(n int) func(*shape) {
	return func(s *shape) { s.nodes, s.tick, s.settings.Adjudicators = [...]int{3, 4, 3}, ms, n }
}

// leader returns the machine that adjudicates a log.
func (s *stage) leader(log int) *machine {
	return s.machine(s.record.epoch().Logs[log].Adjudicator().Node)
}

// lookFor reads whether a claim is there.
func lookFor(row uint8) step { return step{probe, row, 1} }

// readClaims has an adjudicator decide so many reads of another's claims, that it asks for the whole table.
// Its first card is then the one that was written last, and so chooses the coordinator.
func (s *stage) readClaims(coordinator, owner *machine) {
	for range 8 {
		s.commit(coordinator, lookFor(s.card(owner, 1)), credit(s.card(coordinator, 0)))
	}
	s.runFor(10 * ms)
}

func (s *stage) shareClaims(coordinator, owner *machine) {
	s.readClaims(coordinator, owner)
	s.expect(coordinator.process.cores.Adjudicator.Counters.TablesShared.Load() == 1, "it has been granted the table")
}

func TestReadOfAQuietTableNeedsNoOtherOwner(t *testing.T) {
	script(t, func(s *stage) {
		a, b := s.leader(0), s.leader(1)
		s.shareClaims(a, b)
		heal := s.drop(a, only(b), "Packet")
		s.commit(s.east, lookFor(s.card(b, 0)), credit(s.card(a, 0)))
		heal()
		s.commit(s.east, step{claim, s.card(b, 0), 0})
	}, several(2))
}

// A coordinator whose clock is ahead has committed a read under its table intent. The next write must be stamped above that.
func TestWriterOfAQuietTableComesAfterItsReaders(t *testing.T) {
	script(t, func(s *stage) {
		a, b := s.leader(0), s.leader(1)
		s.shareClaims(a, b)
		a.process.board.Clock.Observe(a.process.board.Clock.Now().Add(70 * ms))
		defer s.drop(a, s.machines, "ping", "stamped")()
		read := s.submit(a, request{steps: []step{lookFor(s.card(b, 0)), credit(s.card(a, 0))}})
		s.awaitStamp(read)
		write := s.commit(b, step{claim, s.card(b, 0), 0})
		s.expect(s.gets(read, "").Commit < write.Commit, "the write comes after the read")
	}, several(2))
}

// A transaction has left a table out of its intents, and waits for a third owner. Meanwhile the table is written.
func TestWaiterAsksForWhatATableIntentNoLongerCovers(t *testing.T) {
	script(t, func(s *stage) {
		a, b, c := s.leader(0), s.leader(1), s.leader(2)
		s.shareClaims(a, b)
		heal := s.drop(c, only(a), "Packet")
		read := s.submit(a, request{steps: []step{lookFor(s.card(b, 0)), credit(s.card(a, 0)), credit(s.card(c, 0))}})
		s.runFor(20 * ms)
		s.commit(b, step{claim, s.card(b, 0), 0})
		heal()
		s.expect(s.gets(read, "").Attempts > 1, "it is run again")
	}, several(3))
}

// A row is written after a transaction has read it, and then its table is asked for. That must not hide the write,
// whether it lies in the time that the owners vouch for, or before.
func TestTableIntentHidesNoEarlierWrite(t *testing.T) {
	for _, between := range []time.Duration{0, 1500 * ms} {
		script(t, func(s *stage) {
			a, b := s.leader(0), s.leader(1)
			s.commit(a, credit(s.card(a, 1)))
			read := s.submit(a, request{steps: []step{lookFor(s.card(b, 0)), credit(s.card(a, 1))}, interactive: true, linger: between + time.Second})
			s.within(time.Second, "it has read", func() bool { return read.shown })
			s.commit(b, step{claim, s.card(b, 0), 0})
			s.runFor(between)
			s.readClaims(a, b)
			s.gets(read, pgerr.SerializationFailure)
		}, several(2))
	}
}

// cacheLedger has so many transactions race for the end of a ledger, that its owner makes that a write-through range.
func (s *stage) cacheLedger(owner *machine, card uint8) {
	var race []*operation
	for range 12 {
		race = append(race, s.submit(s.west, request{steps: []step{{book, card, 0}}}))
	}
	for _, op := range race {
		s.gets(op, "")
	}
	s.expect(owner.process.cores.Adjudicator.Counters.CachedRanges.Load() > 0, "the ledger is cached")
}

func TestCachedRangeHasOtherCoordinatorsWrites(t *testing.T) {
	script(t, func(s *stage) {
		a, b := s.leader(0), s.leader(1)
		card := s.card(b, 0)
		s.cacheLedger(b, card)
		s.commit(a, credit(s.card(a, 0)))
		s.awaitStamp(s.submit(a, request{steps: []step{credit(s.card(a, 0)), {book, card, 0}}}))
		s.expect(s.commit(s.east, step{book, card, 0}).Attempts > 1, "it is run again")
	}, several(2))
}

// Another coordinator has committed a line of a cached ledger, and its release is late. A rerun that comes upon that
// ledger only now has no intent on it, and must not believe the cache.
func TestCachedRangeIsNotReadWhileAWriteIsInDoubt(t *testing.T) {
	script(t, func(s *stage) {
		a, b := s.leader(0), s.leader(1)
		var pointer uint8
		for !s.owns(b, pointer) || !s.owns(b, pointer+1) {
			pointer++
		}
		s.cacheLedger(b, pointer+1)
		s.commit(a, credit(s.card(a, 0)))
		s.holdBack(only(b), only(a), "Packet", 40*ms)
		other := s.submit(a, request{steps: []step{credit(s.card(a, 0)), {book, pointer + 1, 0}}})
		s.runFor(15 * ms)
		s.holdBack(only(a), only(b), "Packet", 200*ms)
		s.awaitStamp(other)
		s.awaitStamp(s.submit(b, request{steps: []step{credit(pointer)}}))
		s.expect(s.commit(b, step{trail, pointer, 0}).Attempts > 1, "it is run again")
	}, several(2))
}

// A request has been sent ahead, and has reached no adjudicator. All of the next epoch's get it.
func TestOneOfSeveralTakesACopy(t *testing.T) {
	script(t, func(s *stage) {
		m := s.site(0)[1]
		s.holdBack(only(m), s.machines, "Packet", 2*time.Second)
		op, lost := s.submit(m, request{steps: []step{credit(1)}}), s.leader(2)
		lost.kill()
		s.expect(len(s.stamps(s.gets(op, ""))) == 1, "it is accepted once")
		lost.start()
	}, several(3))
}

// strangerToALog returns one of four adjudicators, and the heir who gets a card when that has gone, but has no copy of its log.
func (s *stage) strangerToALog() (gone, heir *machine, card uint8) {
	old := s.record.epoch()
	for log := range old.Logs {
		others := slices.Delete([]int{0, 1, 2, 3}, log, log+1)
		for card := range uint8(s.cards) {
			key := rowKey(cardTable, card)
			if heir := s.leader(others[3*int(key.Bucket())/keys.Buckets]); !slices.Contains(old.Logs[old.Owners().Of(key)].Nodes(), heir.id) {
				return s.leader(log), heir, card
			}
		}
	}
	panic("every heir has a copy")
}

// A request has committed in a log whose tail its next coordinator cannot get, although that has another log's.
func TestSuccessorNeedsTheTailOfEveryLog(t *testing.T) {
	script(t, func(s *stage) {
		gone, heir, card := s.strangerToALog()
		s.dropAll(s.machines, only(heir), "Tail")
		op, heal := s.hedge(s.site(0)[1], request{steps: []step{credit(card)}})
		s.awaitStamp(op)
		s.runFor(20 * ms)
		gone.process.board.Draining.Store(true)
		s.nextEpoch(time.Second)
		s.expect(s.owns(heir, card), "the heir has the card")
		s.runFor(400 * ms)
		heal()
		s.expect(len(s.stamps(s.gets(op, ""))) == 1, "it is accepted once")
		s.network.hindrances = nil
	}, several(4), func(s *shape) { s.cards = 128 })
}

// A row was last written in the first log, and before that in the second. A successor must take them in that order.
func TestTailsAreMergedByTimestamp(t *testing.T) {
	script(t, func(s *stage) {
		a, b := s.leader(0), s.leader(1)
		row, other := s.card(a, 0), s.card(b, 0)
		s.commit(b, credit(other))
		s.holdBack(only(s.west), s.site(1), "Packet", 2*time.Second)
		late := s.submit(s.west, request{steps: []step{credit(row)}})
		s.awaitStamp(s.submit(b, request{steps: []step{credit(other), credit(row)}}))
		s.commit(a, credit(row))
		b.process.board.Draining.Store(true)
		s.nextEpoch(time.Second)
		s.expect(s.gets(late, "").Attempts > 1, "it is run again")
	}, several(2))
}

// feign has the adjudicators report a load.
func (s *stage) feign(busy, spanning cluster.Share) {
	s.load = func(_ *cluster.Epoch, d *cluster.Deciding) {
		d.Busy, d.Commits, d.Spanning, d.Scattered = busy, 10_000, spanning, spanning
		d.Work = slices.Repeat([]byte{255}, keys.Buckets)
	}
}

func TestRangesFollowTheLoadWithinAGatesWait(t *testing.T) {
	script(t, func(s *stage) {
		s.runFor(3 * time.Second) // The nodes settle.
		excess := s.longestExcess(17*time.Second, nil, func() {
			s.feign(1000, 0)
			s.expect(len(s.nextEpoch(3*time.Second).Logs) == 2, "the range is split")
			s.expect(len(s.nextEpoch(10*time.Second).Logs) == 4, "both are split")
			s.feign(1000, 900)
			s.expect(len(s.nextEpoch(3*time.Second).Logs) == 1, "all are merged")
		})
		s.t.Logf("the longest wait was %v above the floor", excess)
		s.expect(excess <= 190*ms, "no request waits for over 300 ms, but one waited %v above its floor", excess)
		s.expect(s.record.epoch().Number == 4, "traffic that would span stays with one adjudicator")
	}, several(0))
}

func TestRangesStayWhileAFaultIsFresh(t *testing.T) {
	script(t, func(s *stage) {
		lost := s.site(2)[2]
		lost.kill()
		s.feign(1000, 0)
		s.runFor(3 * time.Second)
		s.expect(s.record.epoch().Number == 1, "the range is not split yet")
		s.expect(len(s.nextEpoch(3*time.Second).Logs) == 2, "it is split without the node")
		lost.start()
	}, several(0))
}

func TestLossOfOneOfSeveralPausesForUnderASecond(t *testing.T) {
	for log := range 3 {
		script(t, func(s *stage) {
			lost := s.leader(log)
			excess := s.longestExcess(2*time.Second, only(lost), lost.kill)
			s.t.Logf("the longest wait was %v above the floor", excess)
			s.expect(excess <= time.Second, "commits pause for at most a second, and not %v", excess)
			lost.start()
		}, several(3))
	}
}
