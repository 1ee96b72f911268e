# After `DISCARD ALL`, the connection's own next transaction could get 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestDiscardHasDroppedTheTemporaryObjectsWhenItAnswers` in `internal/sql/sqltest`
- **Found by:** a run of CI

**How it showed.** `TestScripts` failed once in `endings.txt`, at a `COMMIT` with no other client.

**Cause.** The temporary objects were dropped in the background, and that is a schema change. It aborted an open transaction that relied on the whole catalog.

**Fix.** The request that discards them ends when they have been dropped, or after 2 s.

**Cost.** On a connection that has temporary objects, `DISCARD ALL` and `DISCARD TEMP` take a commit.
