# After a planned move, one late node kept every row from being locked for 2.5 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestLateWordOfOneLockHoldsUpOnlyItsRow` in `internal/harness/sim`
- **Found by:** a review of [an earlier fix](late-word-loses-row-locks.md)

**How it showed.** The link from a node whose client had one lock was crowded. No `FOR UPDATE` of any row was granted until its word came, which can be longer than the promised pause.

**Cause.** The new adjudicator held back all requests, though the last one had told it which locks it was waiting for.

**Fix.** Once the old leases have run out, only requests that meet one of those locks wait. A lock that a request has been let past is never reasserted.

**Cost.** None. All still wait if there were more locks than can be passed on, and so do one-message transactions that ask which rows are locked.
