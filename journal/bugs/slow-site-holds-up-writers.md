# Clients of a slow site kept a row from all other sites

- **Kind:** promise
- **State:** mended
- **Test:** `TestClientsOfASlowSiteKeepNoWriterWaiting` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With west 0.8 s late, each write of the row at central took 1.6 s.

**Cause.** West was still heard, so its clients got leases, in which none of them could commit.

**Fix.** A reservation keeps out other locks, but no commit, if at its grant the frontier that its node was last heard to have is 0.5 s older than home's.

**Cost.** While a node lags so, plain writers can cost its clients a 40001.
