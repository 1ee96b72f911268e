# A statement that met a stall was answered after more than 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestStatementHasOneDeadline` in `internal/harness/sim`, `TestLockTimeoutAndAStallShareOneDeadline` in `internal/sql/session`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, 3 s of work and then a stall took 12 s, and two transactions for one statement 18 s. Just after a restart, an advisory lock with a `lock_timeout` of 5 s got 55P03 after 15.4 s.

**Cause.** A statement had 9 s of waits, which left out its work and began again with each transaction that was run for it. The wait for an advisory lock came on top.

**Fix.** All time since the statement began counts, until it has made progress for 4.5 s. Work alone always leaves a read or a commit 0.4 s. A `lock_timeout` of up to 8 s is cut short by a stall before it.

**Cost.** A statement that has worked for 4 s outlasts a stall of 5 s, and no longer one of 9 s.
