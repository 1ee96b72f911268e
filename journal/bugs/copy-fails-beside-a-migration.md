# A `COPY FROM` got 0A000 if a column was added or widened while its data arrived

- **Kind:** promise
- **State:** mended
- **Test:** `TestCopyLoadsTheColumnsThatItAnnounced` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** A lone `COPY` in a simple query got "cached plan must not change result type", which no client retries. Nothing was lost.

**Cause.** It is described in one snapshot, so that the client can be asked for its data, and run in a later one, where it had to have the same shape.

**Fix.** It runs with the list of the columns that were announced, [if others have only been added](copy-follows-renamed-columns.md). Text and CSV are read by the types that those have by then, as the literals
of an `INSERT` that came after the change would be. Binary data of a type that has changed is still refused, and so is a `COPY` that was
prepared before the change.

**Cost.** A `COPY` without a list is parsed twice.
