package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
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
