# After `COMMIT`, a procedure went by the settings with which it had been sent

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestProcedureEndsTheSettingsOfItsPipelineWithTheirTransaction` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** In a pipeline, a local `timezone` outlasted the `COMMIT` of the `DO` that followed, and one that an earlier function had set for the session was lost there.
A parameter that the block itself had invented with `SET LOCAL` got 42704 afterwards, where PostgreSQL gives an empty string.

**Cause.** Each of the statement's transactions began from the settings of the first, with only the statement's own changes on top.

**Fix.** Each begins from the session's: `beginNextTransaction`.

**Cost.** The statement keeps the names that it has looked up, so after an earlier statement's local `search_path` its `COMMIT` gets 0A000.
