# LOCK TABLE stops no writer

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestLockTableKeepsWritersOut` in `internal/sql/session`

**How it showed.** A rollup that takes `LOCK TABLE` as a barrier, to wait for the writers that are under way, misses their rows with no
error.

**Cause.** The lock excludes only other `LOCK` statements. Its transaction becomes serializable, so it is aborted if it also writes and its
reads have changed, but nothing happens to one that only reads.

**Fix.** None has been tried yet. Every writer would have to read its table's lock as a guard, and wait or abort when that is held. A
barrier by `serial` ids would still miss rows, since nodes hand those out from blocks.

**Cost.** None.
