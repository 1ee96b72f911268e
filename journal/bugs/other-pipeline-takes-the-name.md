# Another request could commit under the name of one that had failed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOnlyALoneStatementIsTakenForARepeat` and `TestOnlyTheRepeatOfAStaleStatementGetsItsName` in `internal/sql/session`
- **Found by:** a tester of a fix

**How it showed.** A named pipeline got "cached plan must not change result type". The next had no name and did other work, but began with
the same statement. `tidewater.outcome` then said `true` of a charge that was never stored. So it did after a `SET search_path`.

**Cause.** [The fix for JDBC's repeats](repeated-statement-loses-its-name.md) knew a transaction by its first statement alone.

**Fix.** A name passes only from a statement that was alone in its request, to the same one alone in the next, with no `SET` between.

**Cost.** None.
