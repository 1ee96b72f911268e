package sim

import (
	"testing"

	"tidewater/internal/base/pgerr"
)

const writesBesideSurvey = "UPDATE stops SET visits = 1 WHERE id = 5; INSERT INTO stops VALUES (900, 1, 900, 0, 'x')"

// Each migration gives all rows one value, and then changes what that value came from.
func TestRowsWrittenMeanwhileAreConvertedAsTheirStatementSaid(t *testing.T) {
	t.Parallel()
	const retype = "ALTER TABLE stops ALTER note TYPE text USING "
	const byZone = retype + "(timestamp '2026-01-01' + length(note) * interval '1 hour')::timestamptz::text"
	for name, migration := range map[string][]string{
		"zone":           {"SET LOCAL timezone = 'America/New_York'", byZone, "RESET timezone"},
		"interval style": {"SET LOCAL intervalstyle = iso_8601", retype + "(length(note) * interval '1 hour')::text", "RESET intervalstyle"},
		"invented":       {"SET LOCAL app.rate = 3", retype + "current_setting('app.rate')", "SET LOCAL app.rate = 7"},
		"clause":         {"CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$BEGIN " + byZone + "; END$$", "SELECT migrate()"},
		"later function": {byZone, "DO $$BEGIN SET LOCAL timezone = 'Asia/Tokyo'; END$$"},
		"statement time": {"SELECT 1", retype + "statement_timestamp()::text"},
		"read only":      {"ALTER TABLE stops ADD number serial", "SET TRANSACTION READ ONLY"},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				east, _, west := s.withLines()
				east.run("BEGIN")
				for _, statement := range migration {
					east.run("%s", statement)
				}
				west.run(writesBesideSurvey)
				east.run("COMMIT")
				got := west.run("SELECT count(*) || ' ' || count(DISTINCT note) FROM stops")
				s.expect(got == "301 1", "301 rows have 1 value, not %s", got)
			}, withSQL)
		})
	}
}

func TestRowWrittenMeanwhileIsCheckedAsItsStatementSaid(t *testing.T) {
	script(t, func(s *stage) {
		east, _, west := s.withLines()
		east.run("BEGIN; ALTER TABLE stops ADD CHECK (to_timestamp(code)::date >= '1970-01-01'); SET LOCAL timezone = 'Asia/Tokyo'")
		west.run("UPDATE stops SET code = -1 WHERE id = 5")
		east.send("COMMIT").gets("23514")
	}, withSQL)
}

func TestRowsWrittenMeanwhileAreNotNumberedFromAMovedSequence(t *testing.T) {
	t.Parallel()
	for later, follows := range map[string]bool{
		"GRANT USAGE ON SEQUENCE counter TO PUBLIC":               true,
		"SELECT nextval('counter')":                               true,
		"ALTER SEQUENCE counter RESTART":                          false,
		"ALTER SEQUENCE counter INCREMENT -1":                     false,
		"DROP SEQUENCE counter CASCADE":                           false,
		"SAVEPOINT a; SELECT setval('counter', 1); ROLLBACK TO a": false,
		"SELECT setval('heir', currval('counter'))":               false,
		"SELECT setval('heir', lastval())":                        false,
		"SELECT setval('heir', last_value) FROM counter":          false,
	} {
		t.Run(later, func(t *testing.T) {
			script(t, func(s *stage) {
				east, _, west := s.withLines()
				east.run("CREATE SEQUENCE counter; CREATE SEQUENCE heir")
				migration := "BEGIN; ALTER TABLE stops ADD number int DEFAULT nextval('counter'); " + later
				east.run("%s", migration)
				west.run(writesBesideSurvey)
				if !follows {
					east.send("COMMIT").gets(pgerr.SerializationFailure)
					east.run("%s", migration)
				}
				east.run("COMMIT")
				s.expect(west.run("SELECT count(DISTINCT number) FROM stops") == "301", "each row has a number of its own")
			}, withSQL)
		})
	}
}
