# After `ADD COLUMN`, JDBC committed a named statement without its name, and its outcome was false

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOnlyTheRepeatOfAStaleStatementGetsItsName` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** With autocommit, a prepared `INSERT … RETURNING *` was named, and run after a column had been added. The application saw no
error and the row was stored, but `tidewater.outcome` said `false`.

**Cause.** The statement got "cached plan must not change result type", which spent the name. JDBC then prepares it again and repeats it, unseen.

**Fix.** After that error outside a block, the next statement gets the name if it has the same text and parameters. To give the name back to
whatever comes next would be wrong for drivers that report the error: another request would pass for the one that failed. JDBC also repeats
after 26000, but gets that only if the application has deallocated one of the driver's own statements by name. That still spends the name.

**Cost.** An application that itself repeats such a statement, with no new name, gets 23505 if it has been told `false` meanwhile.

**Repair.** Look for requests that were applied twice just after a migration.
