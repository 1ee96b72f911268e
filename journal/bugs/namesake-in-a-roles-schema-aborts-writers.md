# A namesake that comes or goes in a role's schema aborts the writers that have no schema of their own

- **Kind:** hang
- **State:** open
- **Test:** `TestWriterDoesNotMeetANewNamesakeInAnotherRolesSchema` in `internal/sql/engine`
- **Found by:** the work on [namesakes](namesake-of-a-table-aborts-its-writers.md), of which it is the rest

**How it showed.** A role without a schema wrote `t`, with `"$user", public` as its path. `CREATE TABLE ann.t`, where `ann` is a role, aborted it. A qualified name, or a path without `"$user"`, is not affected.

**Cause.** Such roles share their plans, so a plan cannot name the one schema whose creation would change its meaning.

**Fix.** None yet. One definition for all roles' schemas would have `CREATE SCHEMA` abort every writer. A plan for each role would multiply the plans.
To try: rely on the role's own schema as the statement runs, and again wherever it acts as another role.

**Cost.** None.
