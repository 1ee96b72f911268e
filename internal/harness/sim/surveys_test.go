package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// withLines makes 300 stops, each on one of the first 9 of 10 lines. That is too many rows to be run again beside an adjudicator.
func (s *stage) withLines() (east, central, west *terminal) {
	east, central, west = s.atEachSite()
	east.run("CREATE TABLE lines (id int PRIMARY KEY, name text)")
	east.run("CREATE TABLE stops (id int PRIMARY KEY, line int, code int, visits int, note text)")
	east.run("CREATE TABLE migrations (version int)")
	east.run("INSERT INTO lines SELECT i, 'x' FROM generate_series(1, 10) i")
	east.run("INSERT INTO stops SELECT i, 1 + i %% 9, i, 0, 'x' FROM generate_series(1, 300) i")
	s.runFor(time.Second) // Every store gets the tables.
	return east, central, west
}

// constraintRace is a constraint, a write that breaks it, and a query that counts the rows which do.
type constraintRace struct {
	name, alter, breaks, count string
	code                       pgerr.Code
}

const (
	duplicateCodes = "SELECT count(code) - count(DISTINCT code) FROM stops"
	orphans        = "SELECT count(*) FROM stops WHERE line NOT IN (SELECT id FROM lines)"
	addParent      = "ADD FOREIGN KEY (line) REFERENCES lines"
)

var constraintRaces = []constraintRace{
	{"not null", "ALTER code SET NOT NULL", "UPDATE stops SET code = NULL WHERE id = 5", "SELECT count(*) FROM stops WHERE code IS NULL", "23502"},
	{"check", "ADD CHECK (visits + code > 0)", "INSERT INTO stops VALUES (900, 1, -900, 0)", "SELECT count(*) FROM stops WHERE code < 0", "23514"},
	{"whole row", "ADD CHECK (stops IS NOT NULL)", "UPDATE stops SET note = NULL WHERE id = 5", "SELECT count(*) FROM stops WHERE note IS NULL", "23514"},
	{"new column", "ADD least int DEFAULT 0 CHECK (visits >= least)", "UPDATE stops SET visits = -1 WHERE id = 5", "SELECT count(*) FROM stops WHERE visits < 0", "23514"},
	{"child", addParent, "UPDATE stops SET line = 99 WHERE id = 5", orphans, "23503"},
	{"parent", addParent, "DELETE FROM lines WHERE id = 3", orphans, "23503"},
	{"narrowed parent", "DROP note; ALTER TABLE lines DROP name; ALTER TABLE stops " + addParent, "DELETE FROM lines WHERE id = 3", orphans, "23503"},
	{"narrowed afterwards", "ADD UNIQUE (code); ALTER TABLE stops DROP line", "UPDATE stops SET code = 6 WHERE id = 5", duplicateCodes, "23505"},
	{"rewritten parent", "ALTER note TYPE varchar(9); ALTER TABLE lines ALTER name TYPE varchar(9); ALTER TABLE stops " + addParent, "DELETE FROM lines WHERE id = 3", orphans, "23503"},
	{"unique", "ADD UNIQUE (code)", "UPDATE stops SET code = 6 WHERE id = 5", duplicateCodes, "23505"},
	{"deferrable", "ADD UNIQUE (code) DEFERRABLE", "UPDATE stops SET code = 6 WHERE id = 5", duplicateCodes, "23505"},
	{"primary key", "DROP CONSTRAINT stops_pkey, ADD PRIMARY KEY (code)", "UPDATE stops SET code = 6 WHERE id = 5", duplicateCodes, "23505"},
}

func eachRace(t *testing.T, play func(s *stage, race constraintRace)) {
	t.Parallel()
	for _, race := range constraintRaces {
		t.Run(race.name, func(t *testing.T) { script(t, func(s *stage) { play(s, race) }, withSQL) })
	}
}

const definitionOfStops = "SELECT (SELECT count(*) FROM pg_constraint WHERE conrelid = 'stops'::regclass) || ' ' || " +
	"(SELECT count(*) || ' ' || count(*) FILTER (WHERE attnotnull) FROM pg_attribute WHERE attrelid = 'stops'::regclass)"

func TestRowThatBreaksANewConstraintMeanwhileFailsItsCommit(t *testing.T) {
	eachRace(t, func(s *stage, race constraintRace) {
		east, _, west := s.withLines()
		before := west.aside(definitionOfStops).value()
		east.run("BEGIN; ALTER TABLE stops %s", race.alter)
		west.run("%s", race.breaks)
		east.send("COMMIT").gets(race.code)
		s.expect(west.aside(definitionOfStops).value() == before, "nothing is left of the constraint")
	})
}

func TestWriterThatBeganBeforeAConstraintCannotBreakIt(t *testing.T) {
	eachRace(t, func(s *stage, race constraintRace) {
		east, _, west := s.withLines()
		west.run("BEGIN; %s", race.breaks)
		east.run("BEGIN; ALTER TABLE stops %s", race.alter)
		east.run("COMMIT")
		west.send("COMMIT").gets(pgerr.SerializationFailure)
	})
}

// The write is sent at one moment after another of the commit, with and without a hand-off in the midst of that.
func TestNoMomentLetsARowPastANewConstraint(t *testing.T) {
	t.Parallel()
	for i, race := range constraintRaces {
		for step := range 6 {
			delay, handsOff := time.Duration(step*45+i*5)*time.Millisecond, (step+i)%3 == 0
			t.Run(fmt.Sprint(race.name, " ", delay), func(t *testing.T) {
				script(t, func(s *stage) {
					east, central, west := s.withLines()
					if step%2 == 0 {
						west.run("BEGIN; ALTER TABLE stops %s", race.alter)
						west.send("COMMIT")
					} else {
						west.send("BEGIN; ALTER TABLE stops " + race.alter + "; COMMIT")
					}
					s.runFor(delay)
					if central.send(race.breaks); handsOff {
						s.handOff()
					}
					altered, broken := west.await().last.err == nil, central.await().last.err == nil
					s.expect(altered != broken || handsOff && !altered, "one of the two commits, not %v and %v", west.last, central.last)
					s.expect(!altered || east.run("%s", race.count) == "0", "no row breaks the constraint")
				}, withSQL)
			})
		}
	}
}

// keepWriting has two sites write stops and lines in every way that keeps to the constraints, and returns their longest wait so far.
func (s *stage) keepWriting(writers ...*terminal) (longest *time.Duration, stop func()) {
	longest, stopped := new(time.Duration), false
	for site, t := range writers {
		t.start(func() {
			for n := 1000 * (site + 1); !stopped; n++ {
				id := 1 + n%100 + 100*site
				for _, write := range []string{
					fmt.Sprintf("UPDATE stops SET visits = visits + 1, code = %d, line = 1 + %d %% 9 WHERE id = %d", 10000+n, n, id),
					fmt.Sprintf("INSERT INTO stops (id, line, code, visits) VALUES (%d, 2, %[1]d, 0), (-%[1]d, 2, 20000 + %[1]d, 0)", n),
					fmt.Sprintf("DELETE FROM stops WHERE id = %d", n),
					fmt.Sprintf("INSERT INTO lines VALUES (%d)", n),
					fmt.Sprintf("DELETE FROM lines WHERE id = %d", n),
				} {
					began := s.now
					got := t.conn.say(sql(write))
					s.expect(got.err == nil, "%s succeeds, and does not get %v", write, got)
					*longest = max(*longest, s.now-began)
				}
			}
		})
	}
	return longest, func() {
		stopped = true
		for _, t := range writers {
			t.await()
		}
	}
}

func TestSchemaChangesSucceedBesideWritersAndHoldNoneUp(t *testing.T) {
	t.Parallel()
	for _, change := range []string{
		"ALTER TABLE stops ALTER code SET NOT NULL",
		"ALTER TABLE stops ADD CHECK (visits + code > 0)",
		"ALTER TABLE stops ADD CHECK (visits + code > 0); SELECT pg_sleep(1); SELECT 1 FROM lines WHERE id = 1 FOR UPDATE",
		"ALTER TABLE stops " + addParent,
		"CREATE INDEX ON stops (line); ALTER TABLE stops " + addParent,
		"ALTER TABLE stops ADD CONSTRAINT k CHECK (visits >= 0) NOT VALID; ALTER TABLE stops VALIDATE CONSTRAINT k",
		"ALTER TABLE stops ADD UNIQUE (code)",
		"ALTER TABLE stops ADD UNIQUE (code) DEFERRABLE",
		"ALTER TABLE stops DROP CONSTRAINT stops_pkey, ADD PRIMARY KEY (code)",
		"ALTER TABLE stops ADD twice int GENERATED ALWAYS AS (2 * code) STORED UNIQUE",
		"ALTER TABLE stops DROP note",
		"ALTER TABLE stops ALTER note TYPE varchar(9)",
		"ALTER TABLE stops ALTER code TYPE numeric, DROP note; ALTER TABLE lines ALTER name TYPE varchar(9); CREATE INDEX ON stops (line); ALTER TABLE stops " + addParent,
		"ALTER TABLE stops ALTER visits TYPE numeric",
		"ALTER TABLE stops ADD drawn_odds float8 DEFAULT random()",
		"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; CREATE TABLE copy AS SELECT * FROM stops; CREATE INDEX ON copy (code)",
		"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT sum(visits) INTO copy FROM stops JOIN lines ON lines.id = line",
	} {
		t.Run(change, func(t *testing.T) {
			script(t, func(s *stage) {
				east, central, west := s.withLines()
				longest, stop := s.keepWriting(central, west)
				east.run("BEGIN; %s", change)
				s.runFor(2 * time.Second)
				east.run("INSERT INTO migrations VALUES (1)")
				east.run("COMMIT")
				s.runFor(time.Second)
				stop()
				s.expect(*longest < 700*time.Millisecond, "no writer waits for more than a few round trips, but one took %v", *longest)
				all := east.run("SELECT count(*) || ' ' || sum(code) FROM stops")
				for _, indexed := range []string{"code > 0", "line > 0"} {
					s.expect(east.run("SELECT count(*) || ' ' || sum(code) FROM stops WHERE %s", indexed) == all, "each index has every row")
				}
				s.expect(east.run("SELECT sum(visits) = count(*) FILTER (WHERE id < 0) FROM stops") == "t", "no write is lost")
			}, withSQL)
		})
	}
}

func TestValidationOfAnEnforcedConstraintWatchesNothing(t *testing.T) {
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		east.run("ALTER TABLE stops ADD CONSTRAINT k CHECK (visits >= 0) NOT VALID, ADD CONSTRAINT f FOREIGN KEY (line) REFERENCES lines NOT VALID")
		_, stop := s.keepWriting(central, west)
		east.run("BEGIN; ALTER TABLE stops VALIDATE CONSTRAINT k, VALIDATE CONSTRAINT f")
		s.runFor(time.Second)
		began := s.now
		east.run("COMMIT")
		s.expect(s.now-began < 120*time.Millisecond, "the commit takes one round trip, not %v", s.now-began)
		stop()
	}, withSQL)
}

func TestValidationSucceedsBesideARowLock(t *testing.T) {
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		longest, stop := s.keepWriting(central)
		west.run("BEGIN; SELECT 1 FROM stops WHERE id = 300 FOR UPDATE")
		east.run("BEGIN; ALTER TABLE stops ADD CHECK (visits >= 0)")
		east.run("COMMIT")
		west.send("UPDATE stops SET visits = -1 WHERE id = 300; COMMIT").gets(pgerr.SerializationFailure)
		stop()
		s.expect(*longest < 700*time.Millisecond, "no writer waits for the lock too, but one took %v", *longest)
	}, withSQL)
}

// Each increment is right by its own snapshot. The later one commutes or is run again, while the validation trusts the writers.
func TestDeltaKeepsToAConstraintThatIsBeingValidated(t *testing.T) {
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		central.run("ALTER TABLE stops ADD CONSTRAINT once CHECK (visits <= 1) NOT VALID")
		central.run("BEGIN; ALTER TABLE stops VALIDATE CONSTRAINT once")
		east.send("UPDATE stops SET visits = visits + 1 WHERE id = 5")
		west.send("UPDATE stops SET visits = visits + 1 WHERE id = 5")
		east.gets("")
		west.gets("23514")
		central.run("COMMIT")
	}, withSQL)
}

func TestRollbackToASavepointEndsASurvey(t *testing.T) {
	script(t, func(s *stage) {
		east, _, west := s.withLines()
		east.run("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE stops ADD CHECK (visits >= 0); SAVEPOINT p; ALTER TABLE stops ADD UNIQUE (code); ROLLBACK TO p")
		west.run("UPDATE stops SET code = 6, visits = 1 WHERE id = 5")
		east.run("COMMIT")
		west.send("UPDATE stops SET visits = -1 WHERE id = 5").gets("23514")
	}, withSQL)
}

func TestTransactionThatUsesWhatItHasBuiltConflictsWithWriters(t *testing.T) {
	t.Parallel()
	for _, work := range []string{
		"CREATE INDEX ON stops (visits); UPDATE stops SET note = 'busy' WHERE visits = 7",
		"ALTER TABLE stops ALTER note TYPE varchar(9); UPDATE stops SET visits = visits + 1 WHERE id = 5",
		"CREATE TABLE copy AS SELECT * FROM stops; INSERT INTO migrations SELECT sum(visits) FROM copy",
		"CREATE TABLE copy AS SELECT * FROM stops; DELETE FROM stops WHERE id = 6",
		"CREATE TABLE copy AS SELECT * FROM stops; DROP TABLE stops",
		"CREATE TABLE copy AS SELECT * FROM stops; ALTER TABLE stops RENAME TO old_stops",
		"CREATE TABLE copy AS SELECT * FROM stops; INSERT INTO migrations SELECT sum(visits) FROM stops",
		"CREATE TABLE copy AS SELECT * FROM stops WHERE id = 5; INSERT INTO migrations SELECT visits FROM stops WHERE id = 5",
	} {
		t.Run(strings.ReplaceAll(work, " ", "_"), func(t *testing.T) {
			script(t, func(s *stage) {
				east, _, west := s.withLines()
				east.run("BEGIN; %s", work)
				west.run("UPDATE stops SET visits = 7 WHERE id = 5")
				east.send("COMMIT").gets(pgerr.SerializationFailure)
			}, withSQL)
		})
	}
}

func TestCopyThatChangesNothingOlderSucceedsBesideWriters(t *testing.T) {
	t.Parallel()
	for _, change := range []string{
		"CREATE TABLE copy AS SELECT * FROM stops; CREATE INDEX ON copy (code); DELETE FROM copy WHERE id = 1; GRANT SELECT ON copy TO PUBLIC",
		"SELECT sum(visits) INTO copy FROM stops JOIN lines ON lines.id = line",
		"CREATE SCHEMA archive; CREATE TABLE archive.stops AS TABLE stops",
		"CREATE TEMP TABLE copy AS TABLE stops",
		"CREATE MATERIALIZED VIEW copy AS TABLE stops; REFRESH MATERIALIZED VIEW copy; CREATE VIEW shown AS TABLE copy",
		"CREATE TABLE copy AS TABLE stops; CREATE TABLE whole (LIKE copy) PARTITION BY RANGE (id); ALTER TABLE whole ATTACH PARTITION copy DEFAULT",
	} {
		t.Run(change, func(t *testing.T) {
			script(t, func(s *stage) {
				east, central, west := s.withLines()
				longest, stop := s.keepWriting(central, west)
				east.run("BEGIN; %s", change)
				s.runFor(2 * time.Second)
				east.run("COMMIT")
				stop()
				s.expect(*longest < 700*time.Millisecond, "no writer waits for more than a few round trips, but one took %v", *longest)
			}, withSQL)
		})
	}
}

// Each of these would have kept the other client's row out, or have brought it into the copy.
func TestCopyThatClosesItsSourceMissesNoRow(t *testing.T) {
	t.Parallel()
	for name, closes := range map[string]string{
		"flag":               "UPDATE lines SET name = 'closed' WHERE id = 1",
		"list":               "INSERT INTO migrations VALUES (1)",
		"trigger":            "CREATE TRIGGER mirror AFTER INSERT ON stops FOR EACH ROW EXECUTE FUNCTION mirror()",
		"constraint":         "ALTER TABLE stops ADD CHECK (line <> 1) NOT VALID",
		"function":           "CREATE OR REPLACE FUNCTION is_open() RETURNS boolean LANGUAGE sql AS 'SELECT false'",
		"view":               "CREATE OR REPLACE VIEW open_stops AS TABLE copy",
		"dropped function":   "DROP FUNCTION is_open",
		"restart":            "ALTER SEQUENCE numbers RESTART",
		"owned sequence":     "CREATE SEQUENCE codes OWNED BY stops.code",
		"dropped view":       "DROP VIEW open_stops",
		"dropped schema":     "DROP SCHEMA inbox",
		"replaced table":     "DROP TABLE migrations; CREATE TABLE migrations AS SELECT sum(visits) FROM stops",
		"partition":          "ALTER TABLE closed ATTACH PARTITION copy DEFAULT",
		"new partition":      "CREATE TABLE rest PARTITION OF closed DEFAULT; INSERT INTO closed TABLE copy",
		"foreign key":        "CREATE TABLE pins (line int REFERENCES lines)",
		"overload":           "CREATE FUNCTION is_open(int DEFAULT 0) RETURNS boolean LANGUAGE sql AS 'SELECT false'",
		"hidden table":       "CREATE TABLE inbox.stops AS TABLE copy",
		"database":           "REVOKE CONNECT ON DATABASE tidewater FROM PUBLIC",
		"setting":            "ALTER DATABASE tidewater SET default_transaction_read_only = on",
		"refresh":            "REFRESH MATERIALIZED VIEW closings",
		"concurrent refresh": "REFRESH MATERIALIZED VIEW CONCURRENTLY closings",
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				east, _, west := s.withLines()
				west.run(`CREATE FUNCTION mirror() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO copy VALUES (NEW.*); RETURN NULL; END $$;
					CREATE FUNCTION is_open() RETURNS boolean LANGUAGE sql AS 'SELECT true'; CREATE VIEW open_stops AS TABLE stops;
					CREATE SEQUENCE numbers; CREATE ROLE inbox; CREATE SCHEMA inbox; CREATE TABLE closed (LIKE open_stops) PARTITION BY RANGE (id);
					CREATE MATERIALIZED VIEW closings AS SELECT now(); CREATE UNIQUE INDEX ON closings (now)`)
				east.run("BEGIN; CREATE TABLE copy AS TABLE stops; %s", closes)
				west.run("INSERT INTO stops SELECT 900, id FROM lines WHERE id = 1 AND name <> 'closed' AND is_open() AND NOT EXISTS (TABLE migrations)")
				east.send("COMMIT").gets(pgerr.SerializationFailure)
			}, withSQL)
		})
	}
}

// These cannot be brought up to date. But they read few rows, so a retry has those reserved.
func TestSmallMigrationWinsLikeAnyOtherTransaction(t *testing.T) {
	t.Parallel()
	for _, work := range []string{
		"ALTER TABLE stops DROP note; UPDATE stops SET visits = visits WHERE id = 5",
		"ALTER TABLE stops ALTER note TYPE varchar(9); UPDATE stops SET visits = visits WHERE id = 5",
		"CREATE INDEX ON stops (visits); UPDATE stops SET note = 'busy' WHERE visits = 7",
		"CREATE TABLE copy AS TABLE stops; ALTER TABLE stops ADD CHECK (visits >= 0), " + addParent,
	} {
		for _, oneMessage := range []bool{true, false} {
			t.Run(fmt.Sprint(work, oneMessage), func(t *testing.T) {
				script(t, func(s *stage) {
					east, central, west := s.withLines()
					_, stop := s.keepWriting(east, central)
					defer stop()
					if s.runFor(time.Second); oneMessage {
						west.run("%s", work)
						return
					}
					for try := 1; ; try++ {
						west.run("BEGIN; %s", work)
						s.runFor(300 * time.Millisecond)
						if west.send("COMMIT").await().last.err == nil {
							return
						}
						if try == 5 {
							s.t.Fatalf("the fifth try got %v", west.last)
						}
					}
				}, withSQL)
			})
		}
	}
}

func TestRewriteOfAnySizeSucceedsBesideWriters(t *testing.T) {
	if testing.Short() {
		t.Skip("it commits 17 MiB")
	}
	script(t, func(s *stage) {
		east, central, west := s.withLines()
		for part := range 3 {
			east.run("UPDATE stops SET note = repeat('x', 180000) WHERE id > 200 AND id %% 3 = %d", part)
		}
		_, stop := s.keepWriting(central, west)
		east.run("BEGIN; ALTER TABLE stops ALTER visits TYPE numeric")
		east.run("COMMIT")
		stop()
		s.expect(east.run("SELECT sum(visits) = count(*) FILTER (WHERE id < 0) FROM stops") == "t", "no write is lost")
	}, withSQL)
}

func TestCopyInOneMessageIsWholeAndFresh(t *testing.T) {
	script(t, func(s *stage) {
		_, central, west := s.withLines()
		central.run("INSERT INTO stops SELECT i, 1, i, 0 FROM generate_series(301, 600) i")
		central.run("UPDATE stops SET visits = 1")
		west.run("CREATE TABLE copy AS SELECT * FROM stops")
		s.expect(west.run("SELECT sum(visits) FROM copy") == "600", "the copy has what was acknowledged before it")
	}, withSQL)
}

func TestValidationWatchesAPartitionWhoseWritersAreNotHeldToTheKey(t *testing.T) {
	t.Parallel()
	const attach = "ALTER TABLE passes ATTACH PARTITION old_cards DEFAULT;"
	for _, c := range []struct{ before, with string }{{"", attach}, {attach + "ALTER TABLE old_cards DISABLE TRIGGER ALL", "ALTER TABLE old_cards ENABLE TRIGGER ALL;"}} {
		script(t, func(s *stage) {
			east, west := s.connect(s.east), s.connect(s.west)
			east.run(`CREATE TABLE passes (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE old_cards (id int PRIMARY KEY);
				INSERT INTO old_cards SELECT generate_series(1, 300); CREATE TABLE rides AS TABLE old_cards;
				ALTER TABLE rides ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES passes NOT VALID; %s`, c.before)
			east.run("BEGIN; %s ALTER TABLE rides VALIDATE CONSTRAINT k", c.with)
			west.run("DELETE FROM old_cards WHERE id = 5")
			east.send("COMMIT").gets("23503")
		}, withSQL)
	}
}

func TestWhatAFailedOrUndoneSurveyHasReadIsChecked(t *testing.T) {
	t.Parallel()
	for work, code := range map[string]pgerr.Code{
		"ALTER TABLE stops ADD CHECK (visits >= 0)":                                  "",
		"ALTER TABLE stops ADD CHECK (id <> 5 OR visits <> 0)":                       "23514",
		"ALTER TABLE stops ALTER visits TYPE numeric; SELECT sum(visits) FROM stops": "",
	} {
		script(t, func(s *stage) {
			east, _, west := s.withLines()
			east.run("BEGIN; SAVEPOINT p")
			east.send(work).gets(code)
			east.run("ROLLBACK TO p; INSERT INTO migrations VALUES (1)")
			west.run("UPDATE stops SET visits = -1 WHERE id = 5 AND NOT EXISTS (TABLE migrations)")
			east.send("COMMIT").gets(pgerr.SerializationFailure)
		}, withSQL)
	}
}

func TestValidationWatchesWritersIfItsOwnWritesWentUnchecked(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, west := s.withLines()
		east.run("INSERT INTO lines VALUES (77); ALTER TABLE stops ADD CONSTRAINT f FOREIGN KEY (line) REFERENCES lines NOT VALID")
		east.run("BEGIN; ALTER TABLE stops DISABLE TRIGGER ALL; INSERT INTO stops VALUES (900, 77); ALTER TABLE stops ENABLE TRIGGER ALL; ALTER TABLE stops VALIDATE CONSTRAINT f")
		west.run("DELETE FROM lines WHERE id = 77")
		east.send("COMMIT").gets("23503")
	}, withSQL)
}
