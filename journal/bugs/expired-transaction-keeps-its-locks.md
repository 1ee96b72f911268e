# A transaction that was rolled back for its age kept its table and advisory locks

- **Kind:** hang
- **State:** mended
- **Test:** `TestExpiredTransactionReleasesItsLocks` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** A client fell silent after `BEGIN; LOCK t`. Its transaction was rolled back after 5.5 minutes, but every writer of the
table, at every site, still got 55P03 until that client sent something. So it was with `pg_advisory_xact_lock`.

**Cause.** A rollback only notes that locks may be spare. They were released at the end of a request, and an expiry is none.

**Fix.** The expiry releases them itself. Locks that were taken for the session stay.

**Cost.** None.
