# Under a short `lock_timeout`, `SKIP LOCKED` and `NOWAIT` got 57P03 from a node that was well

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockTimeoutDoesNotEndATry` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with a `lock_timeout` of 10 ms, when the row was reserved for a retry. The error said that the node was
catching up.

**Cause.** Such a request waits for the end of that reservation, or may need several round trips. That time counted against `lock_timeout`,
and a request that only tries cannot blame its rivals, so it blamed the node.

**Fix.** `lock_timeout` applies only to requests that wait in line, as in PostgreSQL.

**Cost.** Such a statement can take longer than its `lock_timeout`, by the lease of a retry.
