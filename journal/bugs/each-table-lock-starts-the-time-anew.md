# A writer that meets two locked tables can wait for over 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestWriterBehindTwoTableLocksIsAnsweredWithinTenSeconds` in `internal/server/pgwire`
- **Found by:** a review of the change before its release

**How it showed.** Under fail-overs, with two clients that each locked a table now and then, some writes were answered after 10.1 to 10.8 s.
With no fault, and two locks that end after 6 and 12 s, a write is answered after 12.2 s. That is older than calls.

**Cause.** A writer waits up to 8 s for a table, and each lock that it gets starts its time anew, since a statement may ask for thousands.
But a writer has asked for none, and is owed an answer within 10 s.

**Fix.** A writer's waits for tables count as time in line, like its waits for rows, and the time does not begin anew after them.

**Cost.** A writer that would have got its second table after 8 s in all gets 55P03.
