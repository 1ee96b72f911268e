package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// withDays makes a table with a partition and a default one, and a table that could be attached. Each has so many rows.
func (s *stage) withDays(rows int) (east, central, west *terminal) {
	east, central, west = s.atEachSite()
	east.run("CREATE TABLE trips (day int, id int, PRIMARY KEY (id, day)) PARTITION BY LIST (day); CREATE TABLE day1 PARTITION OF trips FOR VALUES IN (1); " +
		"CREATE TABLE rest PARTITION OF trips DEFAULT; CREATE TABLE day2 (LIKE trips); CREATE TABLE claims (id int, day int, PRIMARY KEY (id, day))")
	east.run("INSERT INTO trips SELECT d, i FROM generate_series(1, %d) i, unnest('{1,9}'::int[]) d", rows)
	east.run("ALTER TABLE day2 ADD PRIMARY KEY (id, day)")
	east.run("INSERT INTO day2 SELECT 2, i FROM generate_series(1, %d) i", rows)
	s.runFor(time.Second) // Every store gets the tables.
	return east, central, west
}

// partitionRace is a change of the partitions, and a write that depends on it.
type partitionRace struct {
	name, change, write string
	// refused is what the change gets if the write comes first, and late what the write gets if it comes second.
	refused, late pgerr.Code
}

const (
	createDay = "CREATE TABLE day3 PARTITION OF trips FOR VALUES IN (3)"
	attachDay = "ALTER TABLE trips ATTACH PARTITION day2 FOR VALUES IN (2)"
	detachDay = "ALTER TABLE trips DETACH PARTITION day1"
	// misplacedTrips counts the rows that a read of their own day does not find, and the claims that have no trip.
	misplacedTrips = "SELECT (SELECT count(*) FROM trips) - (SELECT sum((SELECT count(*) FROM trips WHERE day = d)) FROM generate_series(1, 9) d) + " +
		"(SELECT count(*) FROM claims c WHERE NOT EXISTS (SELECT FROM trips WHERE id = c.id AND day = c.day))"
)

var partitionRaces = []partitionRace{
	{"beside the default", createDay, "INSERT INTO trips VALUES (3, 0)", "23514", ""},
	{"into the default", createDay, "INSERT INTO rest VALUES (3, 0)", "23514", "23514"},
	{"moved", createDay, "UPDATE trips SET day = 3 WHERE day = 9 AND id = 1", "23514", ""},
	{"attached beside the default", attachDay, "INSERT INTO trips VALUES (2, 0)", "23514", ""},
	{"into the attached", attachDay, "INSERT INTO day2 VALUES (5, 0)", "23514", "23514"},
	{"detached", detachDay, "INSERT INTO trips VALUES (1, 0)", "", ""},
	{"dropped", "DROP TABLE day1", "INSERT INTO trips VALUES (1, 0)", "", ""},
	{"referenced", detachDay, "INSERT INTO claims VALUES (1, 1)", "23503", "23503"},
}

// eachPartitionRace plays with tables that a change reads whole, and with ones that it surveys.
func eachPartitionRace(t *testing.T, steps int, play func(s *stage, race partitionRace, step int, changer, writer *terminal)) {
	for _, race := range partitionRaces {
		for step := range steps {
			t.Run(fmt.Sprint(race.name, " ", step), func(t *testing.T) {
				script(t, func(s *stage) {
					east, central, west := s.withDays(3 + 297*(step%2))
					if race.name == "referenced" {
						east.run("ALTER TABLE claims ADD FOREIGN KEY (id, day) REFERENCES trips")
					}
					play(s, race, step, west, central)
					s.expect(east.run(misplacedTrips) == "0", "every row is in the partition that its key names")
				}, withSQL)
			})
		}
	}
}

func TestChangeOfPartitionsSeesTheRowsThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	eachPartitionRace(t, 1, func(s *stage, race partitionRace, _ int, changer, writer *terminal) {
		changer.run("BEGIN; %s", race.change)
		writer.run("%s", race.write)
		changer.send("COMMIT").gets(race.refused)
	})
}

func TestRowThatWasRoutedByOldBoundsDoesNotCommit(t *testing.T) {
	t.Parallel()
	eachPartitionRace(t, 2, func(s *stage, race partitionRace, step int, changer, writer *terminal) {
		writer.run("%s; %s", []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[step], race.write)
		changer.run("%s", race.change)
		writer.send("COMMIT").gets(pgerr.SerializationFailure)
		writer.send(race.write).gets(race.late)
	})
}

// The model judges where each row has gone, by the definitions at its commit.
func TestNoMomentPutsARowInTheWrongPartition(t *testing.T) {
	t.Parallel()
	eachPartitionRace(t, 6, func(s *stage, race partitionRace, step int, changer, writer *terminal) {
		changer.send(race.change)
		s.runFor(time.Duration(step*25) * time.Millisecond)
		if writer.send(race.write); step%3 == 2 {
			s.handOff()
		}
		if changer.await().last.err != nil {
			changer.gets(race.refused)
			writer.gets("")
		} else if race.late != "" {
			writer.gets(race.late)
		} else {
			writer.gets("")
		}
	})
}

func TestScanDoesNotCommitPastANewPartition(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, reader, changer := s.withDays(3)
		reader.run("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO claims SELECT count(*), 0 FROM trips WHERE day BETWEEN 1 AND 2")
		changer.run(attachDay)
		reader.send("COMMIT").gets(pgerr.SerializationFailure)
	}, withSQL)
}

func TestWritesAreNotSentBackWhenOtherPartitionsComeAndGo(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		writer, _, changer := s.withDays(3)
		writer.run("BEGIN; INSERT INTO trips VALUES (1, 0); DELETE FROM trips WHERE day = 1 AND id = 1")
		for _, change := range []string{createDay, attachDay, "ALTER TABLE trips DETACH PARTITION day2", "DROP TABLE day3"} {
			changer.run("%s", change)
		}
		writer.run("COMMIT")
	}, withSQL)
}

// The wait moves the snapshot past the change before any row has been routed.
func TestStatementThatWaitedForALockIsNotRoutedByOldBounds(t *testing.T) {
	t.Parallel()
	const write = "INSERT INTO trips SELECT day, id FROM (SELECT * FROM claims WHERE id = 0 AND day = 1 FOR UPDATE) c"
	for _, begin := range []string{"SELECT 1", "BEGIN"} {
		script(t, func(s *stage) {
			holder, writer, changer := s.withDays(3)
			holder.run("INSERT INTO claims VALUES (0, 1)")
			holder.run("BEGIN; SELECT 1 FROM claims WHERE id = 0 AND day = 1 FOR UPDATE")
			writer.run("%s", begin)
			writer.send(write + "; COMMIT")
			s.runFor(300 * time.Millisecond)
			changer.run(detachDay)
			s.expect(writer.waiting(), "the writer waits for the lock")
			holder.run("COMMIT")
			writer.await()
			s.expect(holder.run("SELECT count(*) FROM day1 WHERE id = 0") == "0", "the detached table has got no row")
		}, withSQL)
	}
}
