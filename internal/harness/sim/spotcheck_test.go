package sim

import (
	"cmp"
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

func withSpotChecks(s *shape) { s.spotChecks = true }

// The wrong row is put in a store and not in the table of rows, since a wrong commit would fail the run. A spot check cannot tell the two apart.
func TestSpotCheckFindsThatAnAdjudicatorAndAStoreDisagree(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{"in the answer": inspectCard, "in the row": "UPDATE cards SET inspections = inspections + 1 WHERE id = $1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				east, counters, rows := s.connect(s.east), countersOf(s.east), &s.adjudicator().counters().Rows
				lastWrite := func() []byte {
					east.call(text, 1).gets("")
					writes := s.record.accepted[len(s.record.accepted)-1].Writes
					return writes[slices.IndexFunc(writes, isRow)].Key
				}
				lastWrite()
				key := lastWrite()
				s.runFor(nextLayer)
				old := s.east.onDisk(key)
				lastWrite()
				s.runFor(nextLayer)
				s.expect(counters.SpotChecks.Load() > 0 && counters.WrongCommits.Load() == 0, "right commits pass")

				s.east.tamper(key, old)
				s.runFor(2 * nextLayer)
				dropped := rows.Dropped.Load()
				lastWrite()
				s.within(time.Second, "the commit differs", func() bool { return counters.WrongCommits.Load() == 1 })
				s.within(time.Second, "the table of rows is dropped", func() bool { return rows.Dropped.Load() > dropped })
			}, withSQL, withCalls, withSpotChecks, tampered)
		})
	}
}

func TestSpotChecksLeaveOutOnlyWhatMayRightlyDiffer(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, counters := s.connect(s.east), countersOf(s.east)
		east.run("CREATE SEQUENCE numbers; CREATE TABLE draws (id int PRIMARY KEY, drawn_value text)")
		s.runFor(time.Second)
		for i, value := range []string{"random()", "gen_random_uuid()", "clock_timestamp()"} {
			checked, skipped := counters.SpotChecks.Load(), counters.SpotsSkipped.Load()
			for j := range 3 {
				east.call("INSERT INTO draws VALUES ($1, "+value+"::text)", 3*i+j).gets("")
			}
			s.runFor(time.Second)
			s.expect(counters.SpotChecks.Load() == checked && counters.SpotsSkipped.Load() > skipped, "a commit with %s is not judged", value)
		}
		checked := counters.SpotChecks.Load()
		for id := range 3 {
			east.call("INSERT INTO draws VALUES ($1, nextval('numbers')::text) RETURNING drawn_value", 100+id).gets("")
		}
		east.call("INSERT INTO draws VALUES ($1, nextval('numbers')::text) RETURNING drawn_value", 100).gets(pgerr.UniqueViolation) // Only its counter is written.
		s.runFor(time.Second)
		s.expect(counters.SpotChecks.Load() > checked && counters.WrongCommits.Load() == 0, "a call draws from a counter, and so is judged")
	}, withSQL, withCalls, withSpotChecks)
}

// askewSQL stands for a plain way that gives another answer than the usual one: always the same, or a new one each time.
type askewSQL struct {
	txn.PlainSQL
	// runs is nil if the answers are all the same. usual, if not nil, stands in for the way with shortcuts.
	runs  *byte
	usual txn.PlainSQL
}

func (a askewSQL) Repeat(tx txn.Tx, program, buf []byte) ([]byte, bool, error) {
	answer, commit, err := a.PlainSQL.Repeat(tx, program, buf)
	if err == nil {
		if answer[len(answer)-1]++; a.runs != nil {
			*a.runs++
			answer[len(answer)-1] += *a.runs
		}
	}
	return answer, commit, err
}

func (a askewSQL) WithShortcuts() txn.PlainSQL { return cmp.Or(a.usual, a.PlainSQL.WithShortcuts()) }

// checkOneCall has east check one call, and returns how many alarms that raises.
func (s *stage) checkOneCall(plain txn.PlainSQL) (alarms uint64) {
	east, counters := s.inLoop(s.connect(s.east), inspectCard, 1).repeat(inspectCard, 1), countersOf(s.east)
	s.east.process.launch(func(*client) { s.east.process.cores.Gateway.SpotCheck(context.Background(), plain, math.MaxInt32) })
	s.runFor(time.Second)
	east.call(inspectCard, 1).gets("")
	s.within(time.Second, "the call is checked", func() bool { return counters.SpotChecks.Load()+counters.SpotsSkipped.Load() == 1 })
	s.runFor(2 * time.Second)
	return counters.WrongCommits.Load()
}

func (s *stage) tablesDropped() (count uint64) {
	for _, m := range s.machines {
		count += m.counters().Rows.Dropped.Load()
	}
	return count
}

func TestDifferenceThatNoRowExplainsEmptiesNoTable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		runs   *byte
		alarms uint64
	}{"the two ways differ": {nil, 1}, "each run differs": {new(byte), 0}} {
		script(t, func(s *stage) {
			before := s.tablesDropped()
			alarms := s.checkOneCall(askewSQL{PlainSQL: s.east.process.sql.NewPlainSQL(), runs: test.runs})
			s.expect(alarms == test.alarms, "if %s, there are %d alarms, and not %d", name, test.alarms, alarms)
			s.expect(s.tablesDropped() == before, "if %s, the tables of rows stay", name)
		}, withSQL, tampered)
	}
}

func TestTrueAlarmEmptiesEveryTableOfRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		before := map[*machine]uint64{s.adjudicator(): s.adjudicator().counters().Rows.Dropped.Load()}
		for _, keeper := range s.east.process.board.View.Load().Epoch.Keepers() {
			before[s.machine(keeper.Node)] = s.machine(keeper.Node).counters().Rows.Dropped.Load()
		}
		s.expect(len(before) == 4, "four nodes have tables")
		heal, engine := s.drop(s.east, s.site(1), "Outvoted"), s.east.process.sql
		s.expect(s.checkOneCall(askewSQL{PlainSQL: engine.NewPlainSQL(), usual: askewSQL{PlainSQL: engine.NewPlainSQL()}}) == 1, "the commit differs")
		heal()
		s.runFor(5 * time.Second)
		for m, dropped := range before {
			s.expect(m.counters().Rows.Dropped.Load() == dropped+1, "%s drops its table once", m.id)
		}
	}, withSQL, fourNodes, tampered)
}

func TestPlanThatIsShownBesideAWriteRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east := s.connect(s.east)
		for range 6 {
			east.start(func() {
				east.conn.request(prepared, sql(inspectCard, 99), sql("EXPLAIN VERBOSE "+readInspections, 1))
			}).await()
		}
		s.runFor(time.Second)
		s.expect(countersOf(s.east).WrongCommits.Load() == 0, "no commit differs")
	}, withSQL, withSpotChecks)
}

func TestSpotChecksJudgeSettingsAndPatterns(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, counters := s.connect(s.east), countersOf(s.east)
		for _, condition := range []string{"current_setting('app.tenant', true) IS NULL", "inspections::text ~ '[0-9]'"} {
			s.runFor(time.Second)
			checked := counters.SpotChecks.Load()
			east.repeat("UPDATE cards SET inspections = inspections + 1 WHERE id = $1 AND "+condition, 1)
			s.runFor(time.Second)
			s.expect(counters.SpotChecks.Load() > checked, "a commit with %s is judged", condition)
		}
	}, withSQL, withSpotChecks)
}
