# `DISCARD ALL` at the head of a pipeline was answered, and then taken back

- **Kind:** security
- **State:** mended
- **Test:** `TestAsPostgreSQL` in `internal/server/pgwire`, with the end of `settings.txt`
- **Found by:** a tester of clients

**How it showed.** A pool sent its reset in one pipeline with the next user's first statement. If that failed, the last user's role and
settings were back. Advisory locks stayed held even if it did not. So too a `CREATE DATABASE` was undone by a later failure in its pipeline.
And `DISCARD TEMP` was not undone when its transaction failed, so later statements reached a lasting table of the same name.

**Cause.** A statement that may not be part of a block was refused after others, but others could still join its transaction.

**Fix.** Such a statement commits at once, as in PostgreSQL. `DISCARD TEMP` sets the objects aside until its transaction ends.

**Cost.** None.
