# FOR UPDATE of the head of a queue starves the far site

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockOnTheHeadOfAQueueComesToEverySite` and `TestSlowWorkersTakeTurnsAtTheHeadOfAQueue` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** A worker at each site took jobs by `ORDER BY id LIMIT 1 FOR UPDATE`, and deleted them. In 45 s east and central did about 280, and west 1 to 3.
Its other tries each waited 10 s, and got 55P03. If they lock one fixed row instead, each site gets a third.

**Cause.** The line is for one row (`Locking` and `take` in `txn/forupdate.go`). By its grant that row is deleted, so the statement asks for the next, a round trip later.
A nearer site has that by then. The statement's age wins it nothing, and 55P03 leaves no reservation.

**Fix.** A statement that has twice been granted rows which it no longer wants waits for [a wider reservation](../widening.md), and picks its rows under that.
A rerun that misses in the same way keeps new locks off the table while it runs.

**Cost.** Such a statement keeps the writers of its range waiting for about two round trips.
