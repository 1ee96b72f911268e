# A cascade fired the child's statement triggers once for each parent

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Deleting five parents wrote five lines to an audit table, and not one.

**Cause.** The action of a foreign key is a statement of its own, run for each parent.

**Fix.** A statement and its cascades share what has fired, for each table and event. As in PostgreSQL, `BEFORE` triggers fire the
first time, and `AFTER` triggers that still wait move to the end of the queue.

**Cost.** None.
