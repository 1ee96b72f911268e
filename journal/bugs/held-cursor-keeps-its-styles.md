# A cursor WITH HOLD kept the time zone of its DECLARE

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHeldCursorGivesWhatItsQueryWould` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** `FETCH` ignored a later `TimeZone` or `IntervalStyle`. In the binary format it failed for a `regclass` or a record.

**Cause.** The cursor kept its rows as text.

**Fix.** It keeps the values of those types whole, and each `FETCH` formats them.

**Cost.** None.
