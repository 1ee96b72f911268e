package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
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
