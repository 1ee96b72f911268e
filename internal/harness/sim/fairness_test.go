package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/cpuwait"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// The wait queue refuses, aborts and delays nobody for the sake of clients who have gone, and starves nobody who is slow.

// afterLosing has a client at west lose on card 1 and not try again. Once goOn is called, it does what comes next.
func (s *stage) afterLosing(next func(*client)) (goOn func()) {
	var lost *operation
	going := false
	s.west.process.spawn(func(c *client) {
		for lost = c.send(request{steps: []step{credit(1)}, interactive: true, pause: 200 * ms}); !going; {
			c.sleep(ms)
		}
		next(c)
	})
	s.runFor(300 * ms)
	s.commit(s.central, credit(1))
	s.within(time.Second, "it loses", func() bool { return lost != nil && lost.code() == pgerr.SerializationFailure })
	return func() { going = true }
}

// The connection's next transaction begins like the one that lost, but is about another card.
func TestNoWaitGetsTheRowOfAnEarlierTry(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		s.afterLosing(func(c *client) { c.send(request{steps: []step{credit(2)}, interactive: true, pause: 300 * ms}) })()
		s.runFor(300 * ms)
		s.expect(s.isFree(s.central, 1), "nobody has locked the card")
	})
}

// Here it is the retry, and locks the card while NOWAIT is waiting to see whether it will.
func TestNoWaitIsRefusedTheRowThatARetryLocks(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		s.afterLosing(func(c *client) {
			c.send(request{steps: []step{{kind: get, row: 2}, {kind: lock, row: 1}}, interactive: true, pause: 400 * ms, linger: 3 * time.Second})
		})()
		s.runFor(700 * ms)
		s.expect(!s.isFree(s.central, 1), "the card is locked")
	})
}

// Each try begins by locking another card, and then loses on the same busy one.
func TestRetryThatBeginsElsewhereWins(t *testing.T) {
	t.Parallel()
	for _, linger := range []time.Duration{400 * ms, 2 * time.Second} {
		script(t, func(s *stage) {
			_, _, stop := s.writeAlways()
			tries, won := uint8(0), false
			s.west.process.spawn(func(c *client) {
				for ; !won; tries++ {
					won = c.send(request{steps: []step{{kind: lock, row: 2 + tries}, credit(1)}, interactive: true, linger: linger}).err == nil
				}
			})
			s.within(10*time.Second, "it wins", func() bool { return won })
			s.expect(tries == 3, "that takes three tries, and not %d", tries)
			stop()
		})
	}
}

// A second try begins otherwise, and so loses without a turn. It is told once its turn has come, which is then kept for a third.
func TestTurnThatIsKeptBetweenTriesStopsNoWriter(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		var lost *operation
		second := request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(1)}, interactive: true, pause: 400 * ms}
		s.afterLosing(func(c *client) {
			lost = c.send(second)
			c.sleep(time.Second)
		})()
		s.runFor(600 * ms)
		s.commit(s.central, credit(1))
		s.within(2*time.Second, "it loses again", func() bool { return lost != nil && lost.code() == pgerr.SerializationFailure })
		began := s.now
		s.commit(s.central, credit(1))
		s.expect(s.now-began < 250*ms, "a writer of the card waits for nobody, but took %v", s.now-began)
		s.runFor(time.Second)
	})
}

func TestAnotherStatementIsNotTakenForTheRetry(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		other := request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(2)}, interactive: true, pause: 400 * ms}
		s.afterLosing(func(c *client) { c.send(other) })()
		s.runFor(300 * ms)
		began := s.now
		s.commit(s.central, credit(1))
		s.expect(s.now-began < 200*ms, "a writer of the card waits for nobody, but took %v", s.now-began)
	})
}

// Locks that did not rest have kept a hot card's writers waiting, again and again.
func TestNoWaitGetsAFreeRowWhateverItsDebt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		_, stop := s.loops(8, func(int) request { return request{steps: []step{credit(1)}} })
		refusals := -1
		s.central.process.spawn(func(c *client) {
			count := 0
			for range 8 {
				if !c.tryLock(1, func() { c.sleep(time.Second) }) {
					count++
				}
				c.sleep(50 * ms)
			}
			refusals = count
		})
		s.within(time.Minute, "the client is done", func() bool { return refusals >= 0 })
		stop()
		s.expect(refusals == 0, "it gets the card each time, but was refused %d times", refusals)
	})
}

func TestForUpdateDoesNotRestForWritersWhoHaveGone(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		holder := s.submit(s.central, inTurn(1, 450*ms))
		s.runFor(100 * ms)
		var last *operation
		for range 40 {
			last = s.submit(s.central, request{steps: []step{credit(1)}})
		}
		s.gets(holder, "")
		s.gets(last, "")
		s.runFor(200 * ms)
		for _, limit := range []time.Duration{time.Second, 300 * ms} {
			op := s.gets(s.submit(s.east, inTurn(1, 0)), "")
			s.expect(op.ended-op.began < limit, "it takes under %v, and not %v", limit, op.ended-op.began)
		}
	})
}

// The next transaction locks card 2, whose holder wants card 1.
func TestFirstForUpdateIsNoVictimOfAnEarlierTry(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 250*ms; wait += 80 * ms {
		script(t, func(s *stage) {
			var next *operation
			goOn := s.afterLosing(func(c *client) { next = c.send(inTurn(2, 0)) })
			holder := s.submit(s.central, request{steps: []step{{kind: lock, row: 2}, {kind: lock, row: 1}, credit(2)}, interactive: true, pause: 200 * ms})
			s.runFor(wait)
			goOn()
			s.within(5*time.Second, "the next transaction ends", func() bool { return next != nil })
			s.gets(next, "")
			s.gets(holder, "")
		})
	}
}

// Each client takes 2 s over a card that others write all the time, and goes on to its next transaction when it has won.
func TestSlowTransactionsWinAndLeaveOthersMostOfTheTime(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]step{"plain": {credit(1)}, "report": {{kind: survey}, credit(9)}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				commits, stop := s.loops(1, func(int) request { return request{steps: []step{credit(1)}} })
				s.runFor(5 * time.Second)
				alone, began, wins := *commits, s.now, [3]int{}
				for n, m := range s.machines {
					m.process.spawn(func(c *client) {
						r := request{steps: steps, interactive: true, linger: 2 * time.Second}
						for r.tries = 1; wins[n] < 2; r.tries++ {
							if c.send(r).err == nil {
								wins[n], r.tries = wins[n]+1, 0
							} else if r.tries == 5 {
								c.fail("script", "a fifth try was lost")
							}
						}
					})
				}
				for wins != [3]int{2, 2, 2} {
					op := s.gets(s.submit(s.east, inTurn(1, 0)), "")
					s.expect(op.ended-op.began < 4500*ms, "a quick client waits for one long lease, and not for %v", op.ended-op.began)
					s.runFor(2 * time.Second)
				}
				beside := int(time.Duration(*commits-alone) * 5 * time.Second / (s.now - began))
				stop()
				s.expect(2*beside > alone, "writers keep most of their rate, but had %d of %d", beside, alone)
			})
		})
	}
}

// tryUntilSettled has a client at west repeat a transaction for as long as it gets 40001, and returns its last try.
func (s *stage) tryUntilSettled(r request) (last *operation) {
	s.west.process.spawn(func(c *client) {
		for r.tries = 1; last == nil; r.tries++ {
			if op := c.send(r); op.code() != pgerr.SerializationFailure || r.tries == 5 {
				last = op
			}
		}
	})
	s.within(6*time.Minute, "it has ended or tried five times", func() bool { return last != nil })
	return last
}

// writeAlways has a client at central write card 1 five times a second. It expects each write to commit, or to wait out its lock_timeout of a second.
func (s *stage) writeAlways() (commits, refusals *int, stop func()) {
	commits, refusals = new(int), new(int)
	stopped := false
	s.central.process.spawn(func(c *client) {
		for ; !stopped; c.sleep(130 * ms) {
			began := c.now
			switch op := c.send(request{Options: txn.Options{LockTimeout: time.Second}, steps: []step{credit(1)}}); {
			case op.err == nil:
				*commits++
			case op.code() == pgerr.LockNotAvailable && c.now-began < 2*time.Second:
				*refusals++
			default:
				c.fail("script", "%v is neither committed nor refused in time", op)
			}
		}
	})
	return commits, refusals, func() { stopped = true }
}

func TestVerySlowTransactionWins(t *testing.T) {
	t.Parallel()
	for _, linger := range []time.Duration{6 * time.Second, 30 * time.Second} {
		underBothPlacements(t, func(s *stage) {
			_, _, stop := s.writeAlways()
			s.gets(s.tryUntilSettled(request{steps: takeTurn(1), interactive: true, linger: linger}), "")
			stop()
		})
	}
}

func TestVerySlowClientsLeaveWritersMostOfTheTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		commits, refusals, stop := s.writeAlways()
		wins, done := 0, false
		for _, m := range s.machines {
			m.process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, linger: 10 * time.Second}
				for r.tries = 1; !done; r.tries++ {
					if c.send(r).err == nil {
						wins, r.tries = wins+1, 0
					}
				}
			})
		}
		s.runFor(4 * time.Minute)
		done = true
		stop()
		s.expect(wins >= 3 && *refusals > 0, "the slow win, but did so %d times, and %d writes were refused", wins, *refusals)
		s.expect(*commits > 4*60*5*2/3, "the writer keeps most of its rate, but made %d commits", *commits)
		s.runFor(30 * time.Second)
	}, coarse)
}

// The card's one other writer begins with FOR UPDATE, so no commit ever waits for a lease.
func TestVerySlowClientsLeaveLockersMostOfTheTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		turns, wins, done := 0, 0, false
		s.central.process.spawn(func(c *client) {
			for ; !done; c.sleep(300 * ms) {
				if c.send(request{steps: takeTurn(1), interactive: true}).err == nil {
					turns++
				}
			}
		})
		for i := range 5 {
			s.east.process.spawn(func(c *client) {
				c.sleep(time.Duration(i) * 3 * time.Second)
				r := request{steps: []step{credit(1)}, interactive: true, linger: 15 * time.Second}
				for r.tries = 1; !done; r.tries++ {
					if c.send(r).err == nil {
						wins, r.tries = wins+1, 0
					}
				}
			})
		}
		s.runFor(30 * time.Second)
		usual := turns
		s.runFor(3 * time.Minute)
		done = true
		s.expect(wins >= 2, "the slow win, but did so %d times", wins)
		s.expect(turns-usual > 6*usual*2/3, "it keeps most of its %d turns in 30 s, but had %d in three minutes", usual, turns-usual)
		s.runFor(30 * time.Second)
	}, coarse)
}

// It only reads the card, and so has no right to have its writers refused.
func TestTransactionThatGetsNoLeaseWins(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, refusals, stop := s.writeAlways()
		last := s.tryUntilSettled(request{steps: []step{{kind: get, row: 1}, {kind: claim}}, interactive: true, linger: 6 * time.Second})
		s.expect(last.err == nil || last.code() == pgerr.LimitExceeded, "%v gets what no client retries", last)
		knownbug.Always(t, "transaction-without-a-lease-never-commits", last.err)
		stop()
		s.expect(*refusals == 0, "no write is refused in vain, but %d were", *refusals)
	}, coarse)
}

// It takes over a minute. What the card then owes must not keep out a client that is only a little slow.
func TestTransactionOfMinutesWins(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, _, stop := s.writeAlways()
		s.gets(s.tryUntilSettled(request{steps: []step{credit(1)}, interactive: true, linger: 70 * time.Second}), "")
		s.gets(s.tryUntilSettled(request{steps: []step{credit(1)}, interactive: true, linger: 2 * time.Second}), "")
		stop()
	}, coarse)
}

// Only their gateways can run them, so they take turns at about ten a second.
func TestLineThatIsTooLongRefusesAtOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var ops []*operation
		for range 150 {
			ops = append(ops, s.submit(s.west, request{steps: []step{{kind: get, row: 1}, credit(1)}, local: true}))
		}
		commits := 0
		for _, op := range ops {
			s.within(time.Minute, "it is answered", func() bool { return op.over })
			if op.err == nil {
				commits++
			} else {
				s.expect(op.code() == pgerr.Overloaded && op.ended-op.began < time.Second, "%v is refused at once, if at all", op)
			}
		}
		s.expect(commits >= 25, "those that there is time for commit, but %d did", commits)
	})
}

// burst sends far more transactions that take turns on card 1 than there is time for. It returns an error if any is refused late.
func (s *stage) burst() (late error) {
	var ops []*operation
	for range 150 {
		ops = append(ops, s.submit(s.west, request{steps: []step{{kind: get, row: 1}, credit(1)}, local: true}))
	}
	commits := 0
	for _, op := range ops {
		if s.within(time.Minute, "it is answered", func() bool { return op.over }); op.err == nil {
			commits++
		} else if op.ended-op.began > 2*time.Second {
			late = fmt.Errorf("%s came after %v", op.code(), op.ended-op.began)
		}
	}
	s.expect(commits >= 25, "those that there is time for commit, but %d did", commits)
	return late
}

// The slow client's retry comes when the line has formed, or has the card already.
func TestLineBesideASlowRetryRefusesNobodyLate(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 3200 * ms} {
		script(t, func(s *stage) {
			slow, won := request{steps: []step{credit(1)}, interactive: true, linger: 3 * time.Second}, false
			s.central.process.spawn(func(c *client) {
				for slow.tries = 1; !won; slow.tries++ {
					won = c.send(slow).err == nil
				}
			})
			s.runFor(time.Second)
			s.commit(s.east, credit(1))
			s.runFor(after - time.Second)
			late := s.burst()
			s.expect(late == nil, "each commits or is refused at the door, but %v", late)
			s.within(5*time.Second, "the slow client wins", func() bool { return won })
			s.expect(slow.tries <= 3, "that takes it two tries")
		})
	}
}

// So many writers wait for each turn that the card would have to rest. It does so afterwards, but not for longer than a FOR UPDATE waits.
func TestLineBesideWritersRefusesNobodyLate(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, stop := s.loops(8, func(int) request { return request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(1)}} })
		late := s.burst()
		s.expect(late == nil, "each commits or is refused at the door, but %v", late)
		locks := inTurn(1, 0)
		locks.Fingerprint = 2
		s.gets(s.submit(s.east, locks), "")
		stop()
	})
}

// Three clients lost the card 7 s ago, and come back when the line has formed. They are older than all who are in it.
func TestLineThatSlowsDownRefusesNobodyLate(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.process.spawn(func(c *client) {
				r := request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(1)}, interactive: true, linger: 900 * ms}
				c.send(r)
				c.sleep(7 * time.Second)
				c.send(r)
			})
		}
		s.runFor(300 * ms)
		s.commit(s.east, credit(1))
		s.runFor(5 * time.Second)
		evidence = s.burst()
	})
	if evidence != nil {
		t.Error(evidence)
	}
}

// Two dozen clients are in line for a card. A one-message transaction that only its gateway can run must reserve it too.
func TestOneMessageRetryGoesBeforeALineOfClients(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, stop := s.loops(8, func(int) request { return inTurn(1, 20*ms) })
		s.runFor(4 * time.Second)
		// Admission control would refuse a newcomer to so long a line, if it were of the same class.
		began, other := s.now, txn.Options{Fingerprint: 1}
		op := s.gets(s.submit(s.west, request{Options: other, steps: []step{credit(1)}, local: true}), "")
		s.expect(op.Attempts > 1 && s.now-began < time.Second, "it is tried again, and waits for one reservation, but took %v", s.now-began)
		stop()
	})
}

// West is still heard, but so late that none of its clients could commit within a lease.
func TestClientsOfASlowSiteKeepNoWriterWaiting(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.hinderBoth(hindrance{from: s.site(2), to: s.others(s.site(2)), delay: 800 * ms})
		s.runFor(5 * time.Second)
		stopped, turns := false, 0
		for range 4 {
			s.west.process.spawn(func(c *client) {
				for ; !stopped; turns++ {
					c.send(inTurn(1, 0))
				}
			})
		}
		for turns < 12 {
			began := s.now
			s.commit(s.central, credit(1))
			s.expect(s.now-began < 200*ms, "a writer waits for none of them, but took %v", s.now-began)
		}
		stopped = true
		s.runFor(10 * time.Second)
	})
}

// The node has fewer processors than its neighbours, and so is given no role. But it keeps up with the commits.
func TestRetryWinsAtANodeThatIsSlowerThanItsNeighbours(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.process.board.Supply.Store(uint32(cpuwait.Starved))
		s.within(10*time.Second, "it is found slow", func() bool { return s.adjudicator().process.board.View.Load().Peer(s.west.id).Sluggish })
		s.runFor(2 * time.Second)
		_, _, stop := s.writeAlways()
		tries, won := 0, false
		s.west.process.spawn(func(c *client) {
			for ; !won; tries++ {
				won = c.send(request{steps: []step{credit(1)}, interactive: true, linger: 400 * ms}).err == nil
			}
		})
		s.within(5*time.Second, "it wins", func() bool { return won })
		s.expect(tries == 2, "that takes two tries, and not %d", tries)
		stop()
	}, threeNodes, heavyLoad)
}

// The cards have one adjudicator, which keeps their reservations to itself. A transaction finds a claim taken, and so goes to
// that claim's owner with no word of a card. There the claim has just been freed, and its rerun goes on to the card.
func TestRerunElsewhereSpoilsNoReservation(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, stop := s.loops(2, func(int) request { return inTurn(1, 0) })
		s.runFor(5 * time.Second)
		stop()
		for row := range uint8(6) {
			s.commit(s.central, step{kind: claim, row: row})
			holder := s.submit(s.east, inTurn(1, 450*ms))
			s.runFor(200 * ms)
			s.submit(s.central, request{steps: []step{{kind: free, row: row}}})
			s.runFor(50 * ms)
			late := s.submit(s.west, request{steps: []step{{kind: claim, row: row}, credit(1)}})
			s.gets(holder, "")
			s.gets(late, "")
		}
	}, spread)
}

// The holder is at the farthest site, and the writers beside the adjudicator. The epoch ends at every point of its transaction.
func TestReservationOutlastsAHandOffWithNoFault(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 900*ms; after += 100 * ms {
		script(t, func(s *stage) {
			home, stopped := s.adjudicator(), false
			for _, m := range s.site(1) {
				m.process.spawn(func(c *client) {
					for !stopped {
						c.send(request{steps: []step{credit(1)}})
					}
				})
			}
			s.runFor(time.Second)
			holder := s.submit(s.west, inTurn(1, 400*ms))
			s.runFor(after)
			home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
			s.nextEpoch(5 * time.Second)
			s.gets(holder, "")
			stopped = true
			s.runFor(time.Second)
		}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
	}
}

// Nobody has locked anything before, and the adjudicator goes back to central just as the first client does.
// East's pings take a little longer than its other messages, so central has no recent news of it.
func TestFirstReservationOutlastsAMoveToAnotherSite(t *testing.T) {
	t.Parallel()
	for after := 300 * ms; after < 700*ms; after += 50 * ms {
		script(t, func(s *stage) {
			s.central.kill()
			s.nextEpoch(5 * time.Second)
			s.central.start()
			s.within(20*time.Second, "central is made the standby", func() bool { return s.record.epoch().Standby.Node == s.central.id })
			made, stopped := s.now, false
			for range 4 {
				s.central.process.spawn(func(c *client) {
					for !stopped {
						c.send(request{steps: []step{credit(1)}})
					}
				})
			}
			heal := s.hinder(hindrance{from: only(s.east), to: only(s.central), delay: 150 * ms, only: func(e *transport.Envelope) bool {
				return transport.ClassOf(e.Message) == transport.Probe && s.now > made+250*ms
			}})
			s.runFor(after)
			s.gets(s.submit(s.west, inTurn(1, 400*ms)), "")
			heal()
			s.within(5*time.Second, "the adjudicator moves", func() bool { return s.adjudicator() == s.central })
			stopped = true
			s.runFor(time.Second)
		})
	}
}

// A client locks a card and rolls back at every point of a hand-off. What is passed on for it must not outlast its gateway's word.
func TestReservationThatEndsInAHandOffKeepsNoWriterWaiting(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 500*ms; after += 50 * ms {
		script(t, func(s *stage) {
			home := s.adjudicator()
			over := false
			s.east.process.spawn(func(c *client) { over = c.tryLock(1, func() { c.sleep(300 * ms) }) })
			s.runFor(after)
			home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
			s.nextEpoch(5 * time.Second)
			s.within(5*time.Second, "the holder ends", func() bool { return over })
			began := s.now
			s.commit(s.east, credit(1))
			s.expect(s.now-began < 300*ms, "a writer waits for nobody, but took %v", s.now-began)
		}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
	}
}

// migrateAlways has a client change the cards' definition again and again, with a pause between.
func (s *stage) migrateAlways(pause time.Duration) (changes *int, stop func()) {
	changes = new(int)
	stopped := false
	s.central.process.spawn(func(c *client) {
		for ; !stopped; *changes++ {
			c.send(request{steps: []step{{kind: migrate, arg: 1}}, local: true})
			c.sleep(pause)
		}
	})
	return changes, func() { stopped = true }
}

// A one-message transaction that only reads a card is sent back by each change of its table, until it reserves its
// definitions. Slow clients are in line for the card.
func TestOneMessageRetryAgainstSchemaChangesWaitsForNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		done := false
		for range 4 {
			s.east.process.spawn(func(c *client) {
				for !done {
					c.send(inTurn(1, 400*ms))
				}
			})
		}
		changes, stop := s.migrateAlways(0)
		for range 20 {
			s.commit(s.west, credit(1))
			began := s.now
			s.commit(s.west, step{kind: get, row: 1}, credit(2))
			s.expect(s.now-began < 700*ms, "it takes a few round trips, but took %v", s.now-began)
		}
		done = true
		stop()
		s.expect(*changes > 20, "the migration goes on too, but made %d changes", *changes)
		s.runFor(5 * time.Second)
	})
}

func TestSchemaChangeCostsARequestOneRoundTrip(t *testing.T) {
	t.Parallel()
	for _, level := range []txn.Isolation{txn.Serializable, txn.RepeatableRead} {
		script(t, func(s *stage) {
			began := s.now
			fare := s.submit(s.west, request{Options: txn.Options{Isolation: level}, steps: []step{credit(1)}})
			s.submit(s.central, request{steps: []step{{kind: migrate, arg: 1}}, local: true})
			s.gets(fare, "")
			took := s.now - began
			s.expect(took > 200*ms && took < 300*ms, "it takes two round trips, but took %v", took)
		})
	}
}

// The clients make a line of most of a minute, and schema changes abort their first tries.
func TestFifthTryWinsThroughSchemaChanges(t *testing.T) {
	t.Parallel()
	for _, changes := range []int{1, 2, 1000} {
		script(t, func(s *stage) {
			const clients = 56
			done := 0
			for i := range clients {
				s.machines[i%3].process.spawn(func(c *client) {
					r := request{steps: []step{credit(1)}, interactive: true, pause: 400 * ms}
					for r.tries = 1; c.send(r).err != nil; r.tries++ {
						if r.tries == 5 {
							c.fail("script", "a fifth try was lost to %d changes", changes)
						}
					}
					done++
				})
			}
			s.runFor(300 * ms)
			made, stop := s.migrateAlways(800 * ms)
			s.within(2*time.Minute, "the changes are made", func() bool { return *made >= changes || done == clients })
			stop()
			s.within(2*time.Minute, "all have won", func() bool { return done == clients })
		})
	}
}

// A report that has gone through all the cards, and changes one, must not have every fare refused.
func TestVerySlowClientHasNoWriterRefusedForWhatItOnlyReads(t *testing.T) {
	t.Parallel()
	for _, read := range []step{{kind: get, row: 1}, {kind: survey}} {
		script(t, func(s *stage) {
			_, refusals, stop := s.writeAlways()
			s.tryUntilSettled(request{steps: []step{read, credit(2)}, interactive: true, linger: 10 * time.Second})
			stop()
			s.expect(*refusals == 0, "no write of a card that it only reads is refused, but %d were", *refusals)
		}, coarse)
	}
}

// A rest ends early when its row seems idle, as one does that is written every few seconds.
func TestVerySlowClientsLeaveARareWriterMostOfTheTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		done := false
		for range 2 {
			for _, m := range s.machines {
				m.process.spawn(func(c *client) {
					r := request{steps: []step{credit(1)}, interactive: true, linger: 20 * time.Second}
					for r.tries = 1; !done; r.tries++ {
						if c.send(r).code() != pgerr.SerializationFailure {
							r.tries = 0
						}
					}
				})
			}
		}
		const writes = 60
		refused := 0
		for range writes {
			s.runFor(6 * time.Second)
			op := s.submit(s.central, request{Options: txn.Options{LockTimeout: time.Second}, steps: []step{credit(1)}})
			if s.within(10*time.Second, "it is answered", func() bool { return op.over }); op.err != nil {
				refused++
			}
		}
		done = true
		s.expect(refused < writes/4, "most writes commit, but %d of %d were refused", refused, writes)
		s.runFor(40 * time.Second)
	}, coarse)
}

// A connection has lost twice, and goes on to something else, as one of a pool does.
func TestOnlyARetryGetsALongLease(t *testing.T) {
	t.Parallel()
	slow := func(fingerprint uint64, card uint8) request {
		return request{Options: txn.Options{Fingerprint: fingerprint}, steps: []step{credit(card)}, interactive: true, linger: 10 * time.Second}
	}
	for _, series := range [][]request{{slow(1, 1), slow(1, 1), slow(2, 3)}, {slow(1, 2), slow(1, 1), slow(1, 3)}} {
		script(t, func(s *stage) {
			_, refusals, stop := s.writeAlways()
			s.after(2*time.Second, func() { s.submit(s.east, request{steps: []step{credit(2)}}) })
			over := false
			s.west.process.spawn(func(c *client) {
				for _, r := range series {
					c.send(r)
				}
				over = true
			})
			s.within(time.Minute, "all three have ended", func() bool { return over })
			stop()
			s.expect(*refusals == 0, "no write is refused for a transaction that is over, but %d were", *refusals)
		}, coarse)
	}
}

// A retry has a card reserved and goes quiet, and the adjudicator changes as its lease is about to end.
func TestHandOffGivesAnIdleClientNoSecondLease(t *testing.T) {
	t.Parallel()
	for after := 600 * ms; after < 1500*ms; after += 200 * ms {
		script(t, func(s *stage) {
			home := s.adjudicator()
			s.afterLosing(func(c *client) { c.send(request{steps: []step{credit(1)}, interactive: true, pause: 5 * time.Second}) })()
			s.runFor(300 * ms)
			writer := s.submit(s.east, request{steps: []step{credit(1)}})
			s.runFor(after - 300*ms)
			home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
			s.nextEpoch(5 * time.Second)
			s.gets(writer, "")
			s.expect(writer.ended-writer.began < 2*time.Second, "a writer waits under 2 s, and not %v", writer.ended-writer.began)
		}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
	}
}

// A client uses nearly all of its second, and its commit meets a hand-off at every point.
func TestLateCommitKeepsItsTurnInAHandOff(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 1400*ms; after += 70 * ms {
		script(t, func(s *stage) {
			home, stopped := s.adjudicator(), false
			for _, m := range s.site(1) {
				m.process.spawn(func(c *client) {
					for !stopped {
						c.send(request{steps: []step{credit(1)}})
					}
				})
			}
			s.runFor(200 * ms)
			holder := s.submit(s.west, inTurn(1, 490*ms))
			s.runFor(after)
			home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
			s.nextEpoch(5 * time.Second)
			s.gets(holder, "")
			stopped = true
			s.runFor(time.Second)
		}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
	}
}

// A slow client loses twice, and gives up. Its next transaction locks another card, and is slow too.
func TestSlowClientThatLocksAnotherRowIsNotTakenForTheRetry(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var sent []*operation
		s.west.process.spawn(func(c *client) {
			for _, card := range []uint8{1, 2, 3} {
				r := inTurn(card, 0)
				r.steps, r.linger = append(r.steps, step{kind: get, row: card + 10}), 2500*ms
				sent = append(sent, c.send(r))
			}
		})
		for i, card := range []uint8{1, 2} {
			s.runFor(400 * ms)
			s.commit(s.central, credit(card+10))
			s.within(5*time.Second, "it ends", func() bool { return len(sent) > i })
			s.gets(sent[i], pgerr.SerializationFailure)
		}
		s.runFor(500 * ms)
		began := s.now
		s.commit(s.central, credit(2), credit(12))
		s.expect(s.now-began < 200*ms, "a writer of the last cards waits for nobody, but took %v", s.now-began)
	})
}

// The clients make a line of just under a minute, and each sends its retries in another form than its first try.
func TestRetryThatBeginsOtherwiseOutlastsALongLine(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients = 86
		done, began := 0, s.now
		_, stop := s.loops(2, func(int) request { return request{Options: txn.Options{Fingerprint: 2}, steps: []step{credit(1)}} })
		for i := range clients {
			[]*machine{s.east, s.west}[i%2].process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, pause: 250 * ms}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					if r.Fingerprint = 1; r.tries == 5 && c.now-began < time.Minute {
						c.fail("script", "a fifth try was lost after %v", c.now-began)
					}
					if r.tries == 6 {
						c.fail("script", "a sixth try was lost")
					}
				}
				done++
			})
		}
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
		stop()
	})
}

// Each retry begins otherwise, and sends its write and its COMMIT together. Like any request, that must be answered within 10 s.
func TestWriteAndCommitInOneRequestWaitInLineOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients = 60
		done := 0
		for i := range clients {
			[]*machine{s.east, s.west}[i%2].process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, pause: 300 * ms, commitsAtOnce: true}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					r.Fingerprint = 1
				}
				done++
			})
		}
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
	})
}

// The same clients make a line of 57 to 62 s, by luck, so only a loss within its first minute counts. Their second tries have had only one wait each.
func TestRetryThatBeginsOtherwiseAndCommitsAtOnceWinsInFiveTries(t *testing.T) {
	t.Parallel()
	if evidence := commitAtOnceInALongLine(t, credit(1)); evidence != nil {
		t.Error(evidence)
	}
}

func TestRetryThatReadsOtherwiseAndCommitsAtOnceWinsInFiveTries(t *testing.T) {
	t.Parallel()
	if evidence := commitAtOnceInALongLine(t, step{kind: get, row: 1}, credit(1)); evidence != nil {
		t.Error(evidence)
	}
}

func commitAtOnceInALongLine(t *testing.T, steps ...step) (evidence error) {
	script(t, func(s *stage) {
		const clients = 82
		done, began := 0, s.now
		_, stop := s.loops(2, func(int) request { return request{Options: txn.Options{Fingerprint: 2}, steps: []step{credit(1)}} })
		for i := range clients {
			[]*machine{s.east, s.west}[i%2].process.spawn(func(c *client) {
				r := request{steps: steps, interactive: true, pause: 500 * ms / time.Duration(len(steps)), commitsAtOnce: true}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					if r.Fingerprint = 1; r.tries == 5 && c.now-began < time.Minute {
						evidence = fmt.Errorf("a fifth try was lost after %v", c.now-began)
					}
					if r.tries == 6 {
						c.fail("script", "a sixth try was lost")
					}
				}
				done++
			})
		}
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
		stop()
	})
	return evidence
}

// The youngest client is the quickest. So its second try may have its turn before the line has formed, and passes that on without a wait.
func TestYoungestRetryThatBeginsOtherwiseWinsInFiveTries(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		const clients = 86
		done, began := 0, s.now
		_, stop := s.loops(2, func(int) request { return request{Options: txn.Options{Fingerprint: 2}, steps: []step{credit(1)}} })
		retry := func(m *machine, pause time.Duration) {
			m.process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, pause: pause}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					if r.Fingerprint = 1; r.tries == 5 && c.now-began < time.Minute {
						evidence = fmt.Errorf("a fifth try was lost after %v", c.now-began)
					}
					if r.tries == 6 {
						c.fail("script", "a sixth try was lost")
					}
				}
				done++
			})
		}
		for i := range clients - 1 {
			retry([]*machine{s.east, s.west}[i%2], 250*ms)
		}
		s.runFor(5 * ms)
		retry(s.east, 240*ms)
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
		stop()
	})
	if evidence != nil {
		t.Error(evidence)
	}
}
