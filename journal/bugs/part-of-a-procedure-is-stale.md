# The later transactions of a procedure were not fresh

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestEachPartOfAProcedureIsFresh` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** After a `DO` had committed a write, a later transaction of it that only read missed a commit that had been acknowledged before that transaction began.

**Cause.** The earlier commit was passed on as proof of freshness. It proves that only for what came before it.

**Fix.** Each transaction of a procedure begins like any other.

**Cost.** A round trip for each such transaction that only reads, or is at `REPEATABLE READ`.
