package sqltest

import "testing"

func TestCallBesideAFunctionOfOneRowIsMadeOnce(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int); CREATE FUNCTION charge() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (1) RETURNING n'")
	for _, list := range []string{
		"charge(), tidewater.last_transaction()", "tidewater.outcome('a'), charge()", "tidewater.last_transaction(), charge(), tidewater.outcome('a')",
	} {
		c.must("SELECT " + list)
		c.gives("DELETE FROM t", "DELETE 1")
	}
}
