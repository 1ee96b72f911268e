package sqltest

import (
	"testing"

	"tidewater/internal/knownbug"
)

// withLockedFunction gives a connection whose role may read a table and a view, but not call the view's function.
func withLockedFunction(t *testing.T) *client {
	c := withTwoRows(t)
	c.must(`CREATE ROLE low; CREATE FUNCTION locked(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
		CREATE VIEW ranked AS SELECT n, locked(v) FROM t; REVOKE EXECUTE ON FUNCTION locked FROM PUBLIC; GRANT SELECT ON t, ranked TO low`, "SET ROLE low")
	return c
}

func TestCallThatNoRowReachesNeedsExecute(t *testing.T) {
	c := withLockedFunction(t)
	c.gives("SELECT locked(v) FROM t", "ERROR 42501")
	knownbug.Always(t, "unreached-call-needs-no-execute", c.lacks("SELECT locked(v) FROM t WHERE n = 3", "ERROR 42501"))
}

func TestUnusedColumnOfAViewNeedsNoExecute(t *testing.T) {
	knownbug.Always(t, "unused-view-column-needs-execute", withLockedFunction(t).lacks("SELECT n FROM ranked", "SELECT 2"))
}
