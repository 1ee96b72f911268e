# A statement whose wait in line ended late was answered after 10.26 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestWaitsInLineAndElsewhereShareTheDeadline` in `internal/txn`
- **Found by:** the simulator

**How it showed.** A request waited for a lock and then for its turn, which came 10.02 s after it began. Its node was cut off by then, and answered 57P03 another 236 ms later.

**Cause.** A statement that has been granted its rows gets at least 200 ms to finish. That time ran from the grant, even if the grant came after the limit of 10 s.

**Fix.** Unless `lock_timeout` is set, those 200 ms run from the limit at the latest.

**Cost.** None.
