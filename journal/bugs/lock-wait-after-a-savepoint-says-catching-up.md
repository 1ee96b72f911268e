# A lock wait after a savepoint ended with 57P03 at a healthy node

- **Kind:** promise
- **State:** mended
- **Test:** `TestTimeoutAfterASavepointIsToldAsOne` in `internal/harness/sim`
- **Found by:** fresh testing of the core

**How it showed.** One query had `BEGIN`, `SAVEPOINT`, `FOR UPDATE` and `COMMIT`, and its row stayed locked for 9 s or more. It was told that the node was catching up. 0.1.0 did not do that.

**Cause.** Such a wait is cut short, to leave time for a handler. If none catches the error, the rest is slept away, since 55P03 must not come early.
But this query is then repeated as an open transaction, so that its client can go back to the savepoint, and no time was left for its snapshot.

**Fix.** Only the run whose answer the client gets sleeps.

**Cost.** A `statement_timeout` between about 9 and 10 s [no longer ends such a wait](repeated-query-starts-its-timeouts-anew.md), which gets 55P03 at 10 s.
