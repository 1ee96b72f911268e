package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// What conflicts with what, and who is made to wait.

func slowly(steps ...step) request { return request{steps: steps, interactive: true, pause: 600 * ms} }

// Of the cards, sift(1) wants those whose number is 2 or 5.
func TestOnlyAWriteThatMeetsAPredicateConflicts(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		sifter := func() *operation {
			op := s.submit(s.east, slowly(step{kind: sift, arg: 1}, step{kind: claim, row: uint8(len(s.record.operations))}))
			s.runFor(200 * ms)
			return op
		}
		for _, code := range []pgerr.Code{"", pgerr.SerializationFailure, pgerr.SerializationFailure, ""} {
			op := sifter()
			s.commit(s.west, credit(7)) // It goes to 1, 2, 3 and 4.
			s.gets(op, code)
			s.runFor(2 * time.Second)
		}
	})
}

// A rerun comes upon a card that its first attempt did not write, while a predicate on the cards is reserved.
func TestRerunDoesNotWaitForAPredicateThatItMisses(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.central, credit(7), step{add, 10, 8})
		lost, done := false, false
		s.central.process.spawn(func(c *client) {
			lost = c.send(slowly(step{kind: sift, arg: 1}, step{kind: claim})).code() == pgerr.SerializationFailure
			c.sleep(time.Second)
			done = true
		})
		s.runFor(900 * ms)
		s.commit(s.central, credit(7))
		s.within(2*time.Second, "the sifter has lost", func() bool { return lost })
		began, follower := s.now, s.submit(s.west, request{steps: []step{{kind: follow, row: 10}}})
		s.commit(s.central, credit(10))
		s.expect(s.gets(follower, "").Attempts > 1 && s.now-began < 200*ms, "the rerun is prompt, but it took %v", s.now-began)
		s.within(2*time.Second, "the sifter has gone", func() bool { return done })
	})
}

// A card comes to match and ceases to. Its owner must report both versions, wherever the coordinator is.
func TestRowThatPassesThroughAPredicateConflicts(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for i, owner := range s.machines {
			card := s.card(owner, 0)
			s.commit(s.west, credit(card))
			op := s.submit(s.east, request{steps: []step{{kind: sift, arg: 1}, {kind: claim, row: uint8(i)}}, interactive: true, pause: time.Second})
			s.runFor(1300 * ms)
			s.commit(s.west, credit(card))
			s.commit(s.west, credit(card))
			s.gets(op, pgerr.SerializationFailure)
			s.runFor(2 * time.Second)
		}
	}, spread)
}

func TestOnlyAChangeOfItsOwnDefinitionsConflicts(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		onCards, onClaims := s.submit(s.east, slowly(credit(1))), s.submit(s.west, slowly(step{kind: claim}))
		s.runFor(200 * ms)
		s.commit(s.central, step{kind: migrate, row: 1, arg: 1})
		s.gets(onCards, "")
		s.gets(onClaims, pgerr.SerializationFailure)
	}, spread)
}

// Cards that different sites adjudicate are all wanted at once.
func TestContendedTableIsGathered(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	script(t, func(s *stage) {
		cards := []uint8{s.card(s.east, 0), s.card(s.central, 0), s.card(s.west, 0)}
		burst := func() time.Duration {
			var ops []*operation
			for i := range 60 {
				ops = append(ops, s.submit(s.machines[i%3], request{steps: []step{credit(cards[i%3]), credit(cards[(i+1)%3])}}))
			}
			start := s.now
			for _, op := range ops {
				s.gets(op, "")
			}
			return s.now - start
		}
		burst()
		s.within(time.Second, "the cards are gathered", func() bool { return s.record.epoch().Owners().Gathered(cardTable) })
		s.expect(s.owns(s.central, cards[0]) && !s.record.epoch().Owners().Gathered(keys.NameTable), "central has them, and no other table")
		s.runFor(time.Second)
		took := burst()
		s.expect(took < 250*ms, "they no longer queue, but they took %v", took)

		s.runFor(cluster.GatherFor / 2)
		burst()
		s.runFor(cluster.GatherFor * 2 / 3)
		for _, m := range s.machines {
			m.losePower()
		}
		s.startAll()
		s.expect(s.nextEpoch(10*time.Second).Owners().Gathered(cardTable), "they stay gathered through a restart")
	}, spread)
}

// A client that has conflicted waits in line, and then its node is cut off. Nothing of its is in doubt.
func TestClientInLineIsNotLeftInDoubt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		r := request{steps: []step{credit(1)}, interactive: true, pause: 100 * ms}
		for range 20 {
			s.east.process.spawn(func(c *client) { c.transact(r) })
		}
		s.runFor(50 * ms)
		var first, retry *operation
		s.west.process.spawn(func(c *client) { first = c.send(r); retry = c.send(r) })
		s.runFor(2 * time.Second)
		s.gets(first, pgerr.SerializationFailure)
		s.expect(retry == nil, "its retry is still in line")
		defer s.isolate(s.west)()
		s.within(10*time.Second, "the retry ends", func() bool { return retry != nil })
		s.gets(retry, pgerr.CannotServe)
	})
}

// A client loses three times, and is slow to come back for its turn. Only its card is kept for it.
func TestSchemaChangeDoesNotWaitForAReservation(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		losses, done := 0, false
		s.central.process.spawn(func(c *client) {
			for losses < 3 {
				s.submit(s.east, request{steps: []step{credit(1)}})
				if c.send(request{steps: []step{credit(1)}, interactive: true, pause: 1500 * ms, tries: losses + 1}).code() == pgerr.SerializationFailure {
					losses++
				}
			}
			c.sleep(2 * time.Second)
			done = true
		})
		s.within(time.Minute, "it has lost three times", func() bool { return losses == 3 })
		began := s.now
		s.gets(s.submit(s.central, request{steps: []step{{kind: migrate, arg: 1}}, local: true}), "")
		s.expect(s.now-began < 500*ms, "the change is prompt, but it took %v", s.now-began)
		s.within(time.Minute, "the client has gone", func() bool { return done })
	})
}

// Clients of one card always have a reservation among them. A change of the definition that they use
// must not wait for a moment without one.
func TestSchemaChangeIsPromptAmongContendingClients(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		done := false
		for i := range 12 {
			s.machines[i%3].process.spawn(func(c *client) {
				for !done {
					c.transact(request{steps: []step{credit(uint8(i % 4))}, interactive: true, pause: 400 * ms})
				}
			})
		}
		for range 4 {
			s.runFor(10 * time.Second)
			began := s.now
			s.gets(s.submit(s.central, request{steps: []step{{kind: migrate, arg: 1}}, local: true}), "")
			s.expect(s.now-began < 500*ms, "it is prompt, but it took %v", s.now-began)
		}
		done = true
	})
}

// One-message writers never leave the card alone, and a client sleeps between its tries for longer than
// any reservation lasts.
func TestClientThatBacksOffStillWins(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		won := false
		for _, m := range s.machines {
			m.process.spawn(func(c *client) {
				for !won {
					c.send(request{steps: []step{credit(1)}})
				}
			})
		}
		s.west.process.spawn(func(c *client) {
			r := request{steps: []step{credit(1)}, interactive: true, pause: 400 * ms}
			for r.tries = 1; c.send(r).err != nil; r.tries++ {
				if c.sleep(2 * time.Second); r.tries == 5 {
					c.fail("script", "a fifth try was lost")
				}
			}
			won = true
		})
		s.within(time.Minute, "it has won", func() bool { return won })
	})
}

// The line for one card is 45 s long, which is more than four statements may wait.
func TestFifthTryWinsInALongLine(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients = 50
		done := 0
		for i := range clients {
			s.machines[i%3].process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, pause: 400 * ms}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					if r.tries == 5 {
						c.fail("script", "a fifth try was lost")
					}
				}
				done++
			})
		}
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
	})
}

// As a site's links turn slow, its nodes and the others give each other up one by one, and then find
// each other again. None of that is a reason to pause the other two sites.
func TestSiteThatTurnsSlowEndsNoEpoch(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(5) {
		script(t, func(s *stage) {
			s.runFor(5*time.Second + phase*20*ms)
			number := s.record.epoch().Number
			s.hinderBoth(hindrance{from: s.site(0), to: s.others(s.site(0)), delay: 2 * time.Second})
			s.runFor(10 * time.Second)
			s.expect(s.record.epoch().Number == number, "the epoch goes on, but %s", s.record.epoch().Reason)
		}, twoNodes)
	}
}
