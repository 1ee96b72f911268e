# A few very slow connections had a row all of the time, if its other writers began with FOR UPDATE

- **Kind:** promise
- **State:** mended
- **Test:** `TestVerySlowClientsLeaveLockersMostOfTheTime` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, beside five clients that took 15 s each. One that had had 67 turns in 30 s had 5 in the next three
minutes, and otherwise 55P03.

**Cause.** [Long leases](very-slow-transaction-never-commits.md) are to have a fifth of the time, but were charged only for the commits that
they held up. A client that locks first never gets as far as its commit.

**Fix.** A long lease is charged for a lock request that waits for it too.

**Cost.** Very slow clients rest beside such writers, as they do beside others.
