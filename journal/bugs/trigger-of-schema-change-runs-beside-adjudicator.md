# A trigger of `TRUNCATE` could crash or stall an adjudicator

- **Kind:** security
- **State:** mended
- **Test:** `TestSchemaChangeThatLooksAtTheNodeIsSentBack` and `TestSchemaChangeThatWouldCompileAsItRunsIsSentBack` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A rerun of `TRUNCATE` whose trigger read `pg_stat_activity` or `pg_settings` met a nil pointer. One whose function ran `EXECUTE` compiled SQL beside the adjudicator, unmetered.

**Cause.** The plan of a schema change does not tell what its triggers and expressions need, so it was not kept at its gateway.

**Fix.** Each of those sends the rerun back to its gateway at the moment when it is used.

**Cost.** Such a schema change takes a round trip more after a conflict.
