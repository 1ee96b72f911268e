package ddl

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

const objectInUse pgerr.Code = "55006"

// requireNotInUse comes before a statement that PostgreSQL refuses while the transaction has a cursor on the table, or has
// put off a trigger or a check because of one of the table's rows.
func (c *Change) requireNotInUse(t *catalog.Table, action string) {
	if c.run.Env.HasOpenQueryOf(t.OID) {
		fail.With(objectInUse, "cannot %s %q because it is being used by active queries in this session", action, t.Name)
	}
	caused := func(d exec.Deferred) bool { return d.Cause() == t.OID }
	c.refuseDeferred(t, action, c.run.Pending().Checks, caused)
	c.refuseDeferred(t, action, c.run.Pending().Passed, caused)
}

// requireNothingDeferred comes before a change of a table's columns, which a check that the other table of a foreign key
// has caused could not follow either.
func (c *Change) requireNothingDeferred(t *catalog.Table, action string) {
	c.refuseDeferred(t, action, c.run.Pending().Checks, func(d exec.Deferred) bool { return slices.Contains(d.Tables[:], t.OID) })
}

func (c *Change) refuseDeferred(t *catalog.Table, action string, checks *exec.List[exec.Deferred], concerns func(exec.Deferred) bool) {
	for ; checks != nil; checks = checks.Tail {
		c.run.Tick()
		if concerns(checks.Head) {
			fail.With(objectInUse, "cannot %s %q because it has pending trigger events", action, t.Name)
		}
	}
}
