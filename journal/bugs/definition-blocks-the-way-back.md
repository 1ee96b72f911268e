# An index that was made during an upgrade stopped the writes of 0.1.0

- **Kind:** promise
- **State:** mended
- **Test:** `TestNothingIsDefinedThatTheLastReleaseCannotRun` in `internal/sql/sqltest`
- **Found by:** a tester of upgrades, on real processes. No release had it

**How it showed.** Before the upgrade was finalized, a new node took an index on `prefix || id`. Every node of 0.1.0 then refused each write of that table with 42P17. `AT TIME ZONE 'IST'` did the same with 22023.

**Cause.** Two fixes let definitions have what 0.1.0 cannot run, whatever the cluster's format.

**Fix.** Until format 10 that operator is stable, as it was, and a definition cannot name one of the new abbreviations.

**Cost.** None. A zone that comes from a row or a function's body [is withheld as it is read](upgrade-trusts-a-caught-zone.md).
