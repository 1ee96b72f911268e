# A write of several rows waited for one lock holder after another, and got 53000

- **Kind:** promise
- **State:** mended
- **Test:** `TestCommitDoesNotWaitForChainsOfReservations` in `internal/adjudicator/reservation`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Behind two chains of 14 overlapping locks, an `UPDATE` of 28 rows was refused after 8 s.

**Cause.** A waiting commit stopped only the requests that came after it. And a client that held one of its rows could pass it for the next, again and again.

**Fix.** A request that has nothing else to wait for lets pass, once, the commits that have met two reservations. A client passed those who wait for it for only 2 s, until [locks came to last](../lasting-locks.md): now the commit waits for that client's end in any case.

**Cost.** None.
