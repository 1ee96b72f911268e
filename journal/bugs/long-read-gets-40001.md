# A long one-message read got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestLostSnapshot` in `internal/server/pgwire`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The other nodes were restarted in turn while a `COPY TO` ran, after it had sent some rows.

**Cause.** A store that restarts keeps no old snapshots, and a query that has sent rows cannot start again. It passed on the error that is meant for an interactive transaction.

**Fix.** It gets 72000, which says what happened. One that has sent nothing still starts again unseen.

**Cost.** The read still fails, and its client must repeat it.
