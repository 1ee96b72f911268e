# A large `UPDATE` or `MERGE` kept all its rows in memory

- **Kind:** promise
- **State:** mended
- **Test:** `TestRowsThatWaitForTheirWritesSpillInOrder` in `internal/sql/exec`
- **Found by:** a tester of reports

**How it showed.** An `UPDATE` of 1.2 million small rows got 54000 if it had a `FROM`, called an immutable function, or named its table in a subquery.

**Cause.** Such a statement finds all its rows before it writes any, and kept them in a buffer that never spilled.

**Fix.** They go to a scratch file, in their order, as those of a sort do. An `UPDATE … FROM` or a `MERGE` still keeps each row's key in memory, at about 80 bytes.

**Cost.** None.
