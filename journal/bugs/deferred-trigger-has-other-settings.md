# A deferred trigger ran with the role, the time zone or the search path of another moment

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts` (endings.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `BEGIN; INSERT …; SET LOCAL TIME ZONE …; COMMIT` it had the zone of the `INSERT` if that came as one message, and that
of the `COMMIT` if not. So it was with `RESET ROLE`. And when a `SECURITY DEFINER` function with a path of its own ran `SET CONSTRAINTS ALL
IMMEDIATE`, the trigger had that function's privileges and its caller's search path.

**Cause.** A program ended as its last statement, and `SET` is none of those. A deferred trigger was compiled when it was queued.

**Fix.** What is deferred runs with the settings of the commit. A program tells an adjudicator if they differ from its own, and comes back
to its gateway if anything is deferred then. `SET CONSTRAINTS` compiles a trigger anew if its search path is another. At `COMMIT`, where
nobody lends privileges, the path remains that of the statement.

**Cost.** A flag in the program, which earlier releases ignore. Any schema change aborts a transaction in which `SET CONSTRAINTS` has
compiled a trigger anew.
