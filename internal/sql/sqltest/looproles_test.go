package sqltest

import "testing"

// withAgent gives t a function that reads it as a role that has no privileges yet.
func withAgent(t *testing.T) *client {
	c := withTwoRows(t)
	c.must(`CREATE ROLE readers; CREATE ROLE staff; CREATE ROLE agent; GRANT SELECT ON t TO readers; CREATE VIEW seen AS SELECT * FROM t;
		CREATE FUNCTION value(k int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (SELECT v FROM t WHERE n = k); END';
		CREATE FUNCTION viewed(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM seen WHERE n = k); END';
		ALTER FUNCTION value OWNER TO agent; ALTER VIEW seen OWNER TO agent`)
	return c
}

func loopOver(function, body string) string {
	return "DO $$DECLARE k int; BEGIN FOR k IN SELECT " + function + "(g) FROM generate_series(1, 2) g LOOP " + body + "; END LOOP; END$$"
}

func TestLoopsFunctionsLoseARoleThatItsBodyRevokes(t *testing.T) {
	for _, test := range []struct{ given, body, want string }{
		{"GRANT readers TO agent", "REVOKE readers FROM agent", "ERROR 42501"},
		{"GRANT readers TO staff; GRANT staff TO agent", "REVOKE readers FROM staff", "ERROR 42501"},
		{"GRANT readers TO staff; GRANT staff TO agent", "DROP ROLE IF EXISTS staff", "ERROR 42501"},
		{"ALTER ROLE agent SUPERUSER", "ALTER ROLE agent NOSUPERUSER", "ERROR 42501"},
		{"GRANT readers TO agent", "DROP OWNED BY readers", "ERROR 42501"},
		{"ALTER TABLE t OWNER TO agent", "ALTER TABLE t OWNER TO staff", "ERROR 42501"},
		{"GRANT readers TO agent", "ALTER FUNCTION value OWNER TO staff; ALTER VIEW seen OWNER TO staff", "ERROR 42501"},
		{"GRANT readers TO agent", "GRANT staff TO agent", "DO"},
		{"GRANT readers TO agent", "BEGIN REVOKE readers FROM agent; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END", "DO"},
	} {
		for _, function := range []string{"value", "viewed"} {
			c := withAgent(t)
			c.must(test.given)
			if err := c.lacks(loopOver(function, test.body), test.want); err != nil {
				t.Error(err)
			}
			c.must("SELECT " + function + "(1)")
		}
	}
}

// These keep the code that they were compiled to.
func TestLoopsStableFunctionsLoseWhatItsBodyRevokes(t *testing.T) {
	for _, test := range []struct{ given, body, want string }{
		{"GRANT SELECT ON t TO agent", "REVOKE SELECT ON t FROM agent", "ERROR 42501"},
		{"ALTER TABLE t OWNER TO agent", "ALTER TABLE t OWNER TO staff", "ERROR 42501"},
		{"GRANT SELECT ON t TO agent", "ALTER FUNCTION value OWNER TO staff; ALTER VIEW seen OWNER TO staff", "ERROR 55006"},
		{"GRANT SELECT, INSERT ON t TO agent", "REVOKE INSERT ON t FROM agent", "DO"},
	} {
		for _, function := range []string{"value", "viewed"} {
			c := withAgent(t)
			c.must(test.given, "ALTER FUNCTION "+function+" STABLE; CREATE SEQUENCE s")
			if err := c.lacks(loopOver("0 * nextval('s') + "+function, test.body), test.want); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestCursorsFunctionsLoseWhatItsTransactionRevokes(t *testing.T) {
	for _, volatility := range []string{"VOLATILE", "STABLE"} {
		for _, first := range []string{"", "FETCH c"} {
			for _, test := range []struct{ between, want string }{
				{"REVOKE readers FROM agent", "ERROR 42501"},
				{"SAVEPOINT a; REVOKE readers FROM agent; ROLLBACK TO a", "| 0 |"},
				{"GRANT staff TO agent", "| 0 |"},
			} {
				c := withAgent(t)
				c.must("GRANT readers TO agent; ALTER FUNCTION value " + volatility)
				c.must("BEGIN; DECLARE c CURSOR FOR SELECT value(g) FROM generate_series(1, 2) g;"+first, test.between)
				c.gives("FETCH c", test.want)
			}
		}
	}
}

func TestLoopsStableFunctionLosesASequence(t *testing.T) {
	c := withAgent(t)
	c.must(`CREATE SEQUENCE s; GRANT USAGE ON SEQUENCE s TO agent; GRANT readers TO agent;
		CREATE FUNCTION ticket(k int) RETURNS int STABLE LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN RETURN nextval('s'); END$$;
		ALTER FUNCTION ticket OWNER TO agent`)
	c.gives(loopOver("value(g) + ticket", "REVOKE USAGE ON SEQUENCE s FROM agent"), "ERROR 42501")
}

func TestLoopsFunctionsLoseASequenceWithTheRole(t *testing.T) {
	c := withAgent(t)
	c.must(`CREATE SEQUENCE s; GRANT USAGE ON SEQUENCE s TO readers; GRANT readers TO agent; GRANT SELECT ON t TO agent;
		CREATE FUNCTION ticket(k int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN RETURN nextval('s') + (SELECT v FROM t WHERE n = k); END$$;
		ALTER FUNCTION ticket OWNER TO agent`)
	if err := c.lacks(loopOver("ticket", "REVOKE readers FROM agent"), "ERROR 42501"); err != nil {
		t.Error(err)
	}
}
