# now() had another value beside set_config

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `statementsettings.txt`
- **Found by:** an outside review of 8a43593f

**How it showed.** `SELECT set_config('app.at', now()::text, true)` stored the statement's time.

**Cause.** A query that needs no snapshot read the clock for itself.

**Fix.** One method gives the transaction's time, and fixes it at its first call.

**Cost.** None.
