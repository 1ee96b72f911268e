# A large commit pauses the others for as long as it takes to cross the links

- **Kind:** promise
- **State:** open
- **Test:** `TestSmallEntryDoesNotWaitForALargeOne` in `internal/commitlog`

**How it showed.** One commit of 30 MiB from east, over links of 100 Mbit/s, paused all commits for 26 s. It now pauses central and west for 4 s, and east for 13 s.

**Cause.** A commit is one message to the adjudicator, and one entry of the log. Both are in order with all others, so later commits wait until it has crossed.

**Fix.** A large entry is no longer [waited for when it is lost](large-commit-lost-stops-all-commits.md), and a stream [recovers its rate sooner](stream-stays-at-its-least-rate.md).
What is left to try is to send its bytes ahead in the stream that gives way, or to cut it into fragments that small entries can pass.

**Cost.** None.
