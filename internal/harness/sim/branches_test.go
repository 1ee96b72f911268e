package sim

import "testing"

// withBranch makes a function that counts in one row. It takes a branch only where it finds the count at its argument.
func (s *stage) withBranch(branch string) (east, central *terminal) {
	east, central = s.connect(s.east), s.connect(s.central)
	east.run("CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0)")
	east.run(`CREATE FUNCTION count_up(rare int) RETURNS int AS $$ DECLARE was int; BEGIN
		SELECT n INTO was FROM tally WHERE id = 1;
		IF was = rare OR EXISTS (SELECT FROM pg_proc WHERE proname = 'none') THEN %s; END IF;
		UPDATE tally SET n = was + 1 WHERE id = 1;
		RETURN was;
	END $$ LANGUAGE plpgsql`, branch)
	return east, central
}

func TestBranchThatNeverRunsKeepsNothingAtTheGateway(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{
		"EXECUTE 'SELECT 1' INTO was", "PERFORM pg_advisory_xact_lock(1)", "PERFORM set_config('my.flag', 'on', false)",
		"CREATE TABLE made (id int); INSERT INTO made VALUES (1)",
	} {
		script(t, func(s *stage) {
			east, central := s.withBranch(branch)
			s.race(30, east, central, "SELECT count_up($1)", -1, -1)
			s.expect(s.race(20, east, central, "SELECT count_up($1)", -1, -1) >= 8, "a function with %s becomes a call", branch)
			s.expect(east.run("SELECT n FROM tally") == "100", "each has counted")
		}, withSQL)
	}
}

// The rival commits while east's attempt is on its way. So that attempt sees one count, and the run that counts sees the next.
func TestBranchCountsOnlyWhereItsRunDoes(t *testing.T) {
	t.Parallel()
	const set = "set_config('my.flag', 'on', false)"
	for _, branch := range []string{"PERFORM " + set, "EXECUTE 'SET my.flag = on'", "EXECUTE 'SELECT 1'; SET my.flag = on"} {
		for _, inLastRun := range []bool{false, true} {
			script(t, func(s *stage) {
				east, central := s.withBranch(branch)
				s.race(2, east, central, "SELECT count_up($1)", -1, -1)
				s.runFor(300 * ms)
				rare := 4
				if inLastRun {
					rare++
				}
				central.call("SELECT count_up($1)", -1)
				s.runFor(10 * ms)
				was := east.run("SELECT count_up(%d) AS was", rare) // A new statement is first attempted at its gateway.
				central.gets("")
				s.expect(was == "5", "east counts second, but got %v", was)
				flag := east.aside("SELECT current_setting('my.flag', true) IS NOT DISTINCT FROM 'on'").value()
				s.expect((flag == "t") == inLastRun, "after %s, with the branch in the last run %v, the setting is %s", branch, inLastRun, flag)
			}, withSQL)
		}
	}
}
