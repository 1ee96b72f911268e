package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// withWorkers is withLines, on a cluster for which so few rows make a large table.
func (s *stage) withWorkers() (east, central, west *terminal) {
	east, central, west = s.withLines()
	for _, m := range s.machines {
		m.process.cores.Gateway.Sizes.WholeWrites = 16
	}
	return east, central, west
}

// An entry that is missing or stale changes one of the sums.
const entriesOfCodesAreRight = "SELECT (SELECT count(*) || ' ' || sum(code) FROM stops WHERE code > -1000000) = (SELECT count(*) || ' ' || sum(code) FROM stops WHERE code + 0 > -1000000)"

func TestWorkersBuildBesideWritersAndHandOffs(t *testing.T) {
	t.Parallel()
	for i, build := range []string{"CREATE INDEX ON stops (code)", "CREATE UNIQUE INDEX ON stops (code)", "REINDEX TABLE stops"} {
		for step := range 5 {
			t.Run(fmt.Sprint(build, " ", step), func(t *testing.T) {
				script(t, func(s *stage) {
					east, central, west := s.withWorkers()
					if i == 2 {
						east.run("CREATE INDEX ON stops (code); CREATE INDEX ON stops (line)")
					}
					_, stop := s.keepWriting(central, west)
					before, sweeper := s.piecesAccepted(), s.connect(s.central)
					sweeper.start(func() { // It changes rows of every batch, which then has stale entries.
						for n := range 25 {
							sweeper.conn.say(sql(fmt.Sprintf("UPDATE stops SET code = -id WHERE id IN (%d, %[1]d + 25, %[1]d + 50, %[1]d + 75)", 201+n)))
						}
					})
					if east.send(build); step > 0 {
						s.runFor(time.Duration(250+step*110+i*30) * ms)
						s.handOff()
					}
					east.gets("")
					stop()
					sweeper.await()
					s.expect(s.piecesAccepted() > before, "the batches go in pieces")
					s.expect(east.run(entriesOfCodesAreRight) == "t", "the index has each row's entry, and no other")
				}, withSQL)
			})
		}
	}
}

func TestNoMomentLetsADuplicatePastTheWorkers(t *testing.T) {
	t.Parallel()
	for step := range 10 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			script(t, func(s *stage) {
				east, central, _ := s.withWorkers()
				east.send("CREATE UNIQUE INDEX ON stops (code)")
				s.runFor(time.Duration(step*130) * ms)
				central.send(fmt.Sprintf("UPDATE stops SET code = %d WHERE id = %d", 40+step, 60+step*20))
				built, broken := east.await().last.err == nil, central.await().last.err == nil
				s.expect(built != broken, "one of the two commits, not %v and %v", east.last, central.last)
			}, withSQL)
		})
	}
}

func TestWorkersFindADuplicateBetweenTheirShares(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, _ := s.withWorkers()
		for id := 30; id < 300; id += 53 {
			east.run("UPDATE stops SET code = id + (id = %d)::int", id)
			east.send("CREATE UNIQUE INDEX ON stops (code)").gets(pgerr.UniqueViolation)
		}
	}, withSQL)
}

func TestCancelledWorkersLeaveNoBuild(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, _ := s.withWorkers()
		for timeout := 350; timeout < 700; timeout += 70 {
			east.aside(fmt.Sprint("SET statement_timeout = ", timeout))
			east.aside("CREATE UNIQUE INDEX ON stops (code)")
			east.aside("RESET statement_timeout")
			s.expect(east.aside("SELECT count(*) FROM tidewater.builds()").value() == "0", "nothing is left after %d ms", timeout)
		}
	}, withSQL)
}

// The writer has rows in the batches of all workers, and several of those commit before it does.
func TestLargeWriterLosesToNoBatch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		east.run("INSERT INTO stops SELECT i, 1, i, 0, 'x' FROM generate_series(301, 4000) i")
		west.run("SELECT count(*) FROM stops")
		s.west.process.cores.Gateway.Sizes.WholeWrites, s.central.process.cores.Gateway.Sizes.WholeWrites = 16, 16
		before := s.piecesAccepted()
		west.send("CREATE INDEX ON stops (code)")
		s.within(5*time.Second, "the workers have begun", func() bool { return s.piecesAccepted() > before })
		central.run("BEGIN; UPDATE stops SET code = -id WHERE id > 1000")
		s.runFor(150 * ms)
		central.run("COMMIT")
		west.gets("")
		s.expect(east.run(entriesOfCodesAreRight) == "t", "the index has each row's entry, and no other")
	}, withSQL)
}

// The writer finds its old entry absent, and commits at any later moment of the build. In one message, it is run again at the adjudicator.
func TestNoSuspectComesAfterTheRepairs(t *testing.T) {
	t.Parallel()
	for step := range 24 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			script(t, func(s *stage) {
				east, central, west := s.withWorkers()
				before := s.piecesAccepted()
				west.send("CREATE INDEX ON stops (code)")
				s.within(5*time.Second, "the workers have begun", func() bool { return s.piecesAccepted() > before })
				const update = "UPDATE stops SET code = -id WHERE id = 250"
				if delay := time.Duration(step/2*50) * ms; step%2 == 0 {
					central.run("BEGIN; " + update)
					s.runFor(delay)
					central.send("COMMIT").await()
				} else {
					s.holdBack(only(s.east), s.machines, "Packet", delay)
					east.run(update)
				}
				west.gets("")
				s.expect(west.run(entriesOfCodesAreRight) == "t", "the index has each row's entry, and no other")
			}, withSQL)
		})
	}
}

func TestFeedFetchesNoPiecesOfABuild(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, _ := s.withWorkers()
		after, asked := s.east.process.frontier, 0
		east.run("CREATE INDEX ON stops (code)")
		s.west.kill()
		s.restartSite(s.central.site) // The log of a past epoch is pushed to nobody.
		s.runFor(45 * time.Second)
		defer s.dropAll(s.machines, only(s.west), "pastEntries")()
		s.wipe(s.west)
		s.within(30*time.Second, "all serve", s.allServe)
		s.hinder(hindrance{from: only(s.west), to: s.machines, only: func(e *transport.Envelope) bool {
			if ask, is := e.Message.(*commitlog.AskHistory); is && asked >= 0 {
				asked++
				s.expect(ask.Only != keys.PieceTable, "no pieces are asked for")
			}
			return false
		}})
		west := s.connect(s.west)
		shown := west.aside(fmt.Sprintf("SELECT count(*) FROM tidewater.changes(%d, 100)", after)).value()
		s.expect(shown == "0" && asked > 0, "the feed shows %s rows, after %d questions to other sites", shown, asked)
		asked = -1
	}, withSQL)
}

// Each row that is inserted during the build has its mark before a batch comes to it.
func TestRowsThatWritersHaveMarkedCostNoBatch(t *testing.T) {
	t.Parallel()
	commitsOfABuild := func(marked bool) (commits uint64) {
		script(t, func(s *stage) {
			east, central, _ := s.withWorkers()
			east.run("INSERT INTO stops SELECT i, 1, i, 0, 'x' FROM generate_series(301, 2000) i")
			const insert = "INSERT INTO stops SELECT i, 1, i, 0, 'x' FROM generate_series(2001, 2100) i"
			if !marked {
				central.run(insert)
			}
			s.runFor(time.Second)
			counter, before := &s.east.process.cores.Gateway.Counters.Commits, s.east.process.cores.Gateway.Counters.Commits.Load()
			began := s.now
			east.send("CREATE UNIQUE INDEX ON stops (code)")
			if marked {
				s.within(time.Second, "the build is announced", func() bool { return counter.Load() > before })
				central.run(insert)
			}
			east.gets("")
			commits = counter.Load() - before
			t.Log(marked, commits, s.now-began)
			s.expect(east.run(entriesOfCodesAreRight) == "t", "the index has each row's entry, and no other")
		}, withSQL)
		return commits
	}
	if alone, beside := commitsOfABuild(false), commitsOfABuild(true); beside > 2*alone {
		t.Errorf("the build takes %d commits beside an insertion, and %d alone", beside, alone)
	}
}
