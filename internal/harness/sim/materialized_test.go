package sim

import (
	"testing"
	"time"
)

func TestRefreshSucceedsBesideWriters(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		east.run("CREATE MATERIALIZED VIEW busy AS SELECT line, sum(visits) FROM stops GROUP BY line; CREATE UNIQUE INDEX ON busy (line)")
		longest, stop := s.keepWriting(central, west)
		for _, how := range []string{"", "CONCURRENTLY"} {
			east.run("BEGIN ISOLATION LEVEL SERIALIZABLE; REFRESH MATERIALIZED VIEW %s busy", how)
			s.runFor(2 * time.Second)
			east.run("COMMIT")
		}
		stop()
		s.expect(*longest < 700*time.Millisecond, "no writer waits for more than a few round trips, but one took %v", *longest)
	}, withSQL)
}

// Each would add a row that the other lacks, and the view would have what its query never gave.
func TestTwoRefreshesLeaveNoMixture(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE open (id int PRIMARY KEY); CREATE MATERIALIZED VIEW was_open AS TABLE open; CREATE UNIQUE INDEX ON was_open (id)")
		east.run("INSERT INTO open VALUES (1)")
		east.run("BEGIN ISOLATION LEVEL REPEATABLE READ; REFRESH MATERIALIZED VIEW CONCURRENTLY was_open")
		west.run("UPDATE open SET id = 2; REFRESH MATERIALIZED VIEW CONCURRENTLY was_open")
		east.send("COMMIT")
		east.gets("40001")
		s.expect(east.run("SELECT sum(id) FROM was_open") == "2", "the view has the rows of one refresh")
	}, withSQL)
}

// The later refresh finds what the view has already, so a concurrent one writes no row.
func TestOlderRefreshNeverOverwritesANewerOne(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"SERIALIZABLE", "REPEATABLE READ"} {
		for _, how := range [][2]string{{"", ""}, {"", "CONCURRENTLY"}, {"CONCURRENTLY", ""}, {"CONCURRENTLY", "CONCURRENTLY"}} {
			script(t, func(s *stage) {
				east, west := s.connect(s.east), s.connect(s.west)
				east.run("CREATE TABLE open (id int PRIMARY KEY); CREATE MATERIALIZED VIEW was_open AS TABLE open; CREATE UNIQUE INDEX ON was_open (id)")
				east.run("INSERT INTO open VALUES (1)")
				east.run("BEGIN ISOLATION LEVEL %s; REFRESH MATERIALIZED VIEW %s was_open", level, how[0])
				west.run("DELETE FROM open")
				west.run("REFRESH MATERIALIZED VIEW %s was_open", how[1])
				east.send("COMMIT").gets("40001")
				s.expect(east.run("SELECT count(*) FROM was_open") == "0", "the view has the rows of the newer refresh")
			}, withSQL)
		}
	}
}

func TestRefreshesOfSeveralViewsSucceedBesideWriters(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		east.run("CREATE MATERIALIZED VIEW busy AS SELECT line, sum(visits) FROM stops GROUP BY line; CREATE UNIQUE INDEX ON busy (line)")
		east.run("CREATE MATERIALIZED VIEW old AS SELECT max(sum), count(*) FROM busy, lines WITH NO DATA; ALTER MATERIALIZED VIEW old RENAME TO top")
		_, stop := s.keepWriting(central, west)
		east.run("BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY busy; REFRESH MATERIALIZED VIEW top")
		s.runFor(time.Second)
		east.run("COMMIT")
		stop()
	}, withSQL)
}
