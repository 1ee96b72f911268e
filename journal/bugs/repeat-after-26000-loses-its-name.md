# A driver's repeat after 26000 committed without its name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRepeatOfAMissingStatementKeepsItsNameOrFails` in `internal/sql/session`
- **Found by:** a tester of 0.3.0

**How it showed.** pgjdbc bound a statement that had been deallocated, got 26000, and prepared and sent it again unasked. The charge committed, and `tidewater.outcome` said `false`.

**Cause.** Only [the repeat after a changed result type](repeated-statement-loses-its-name.md) kept its name.

**Fix.** A connection remembers a hash of the last statements that SQL has deallocated, so the repeat is known by its text and its parameters. Behind a pooler the connection may never have had the statement. To go by the parameters alone would give the name to another driver's next statement, which would then pass for the payment. So that statement gets 26000 and is not run, and the driver, which repeats once, tells its application.

**Cost.** After a named request has failed so, an unrelated next statement with the very same parameters fails once. A connection keeps up to 256 pairs of hashes.
