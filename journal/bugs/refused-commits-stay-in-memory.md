# Every commit that a long lease had had refused stayed in the adjudicator's memory until that ended

- **Kind:** promise
- **State:** mended
- **Test:** `TestReservationForgetsThoseWhoGiveUp` in `internal/adjudicator/reservation`
- **Found by:** a developer who read the code

**How it showed.** Read from the code. With a [lease of 5 minutes](very-slow-transaction-never-commits.md) on one row, a client could send
commits of 32 MiB that also wrote it, one every few seconds, and no bound counted them.

**Cause.** A reservation's list of waiters kept those who had left. That was harmless while leases lasted for seconds.

**Fix.** A request leaves the list when its wait ends.

**Cost.** None.
