# SKIP LOCKED on a nearly empty queue takes seconds at the far site, and can fail

- **Kind:** promise
- **State:** mended
- **Test:** `TestSkipLockedAnswersSoonAtTheFarSite` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** Workers at all sites kept up with 80 new jobs a second. At west the query ran for up to 9 s, and then got 57P03 or 55P03. PostgreSQL gives a job or no row at once.
The test shows the wait, and not the errors.

**Cause.** A pass offers the jobs of its snapshot (`Locking` and `take` in `txn/forupdate.go`). Nearer workers have taken them all by the time that it asks.
The snapshot then moves on to new jobs, and so on: it never settles for no row.

**Fix.** After three such misses the statement keeps its snapshot, and takes rows that others have written since for locked. In PostgreSQL those writers would have had them locked
while it ran. `NOWAIT` had the same bug, and has the same fix.

**Cost.** On a nearly empty queue the far site often gets no row, since nearer workers see each job first.
