# A transaction that was run again sent its signals again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestTransactionThatIsRunAgainSignalsOnce` in `internal/sql/session`
- **Found by:** a reading of what discarded runs leave behind

**How it showed.** After a conflict, or a wait for the next row's lock, `pg_terminate_backend` gave false for a connection that it had just ended. `pg_cancel_backend` could cancel a second statement.

**Cause.** No run knew what the earlier ones had sent.

**Fix.** The transaction counts its signals, and a later run that comes to the same call finds it done. To hold them until the run is sure to count would stall
`SELECT pg_terminate_backend(…); LOCK …`, which waits for its target to go.

**Cost.** A signal stood if its run then conflicted, although the next run might not come to that call. It is now [held back where it can be](discarded-run-leaves-its-signal.md).
