# After a site is emptied, status can take minutes to say healthy

- **Kind:** promise
- **State:** open
- **Test:** `TestHistoryIsFetchedWithinAMinute` in `internal/commitlog`

**How it showed.** An outside checker emptied each site in turn, after six minutes at 3,000 requests a second. After the third, the cluster
was not healthy within its limit of a minute ([R18](../../bench/checks.md)). No commit was lost.

**Cause.** It came with [the fix that has healthy wait for history](removal-loses-history.md), without which emptying the sites in turn
loses the change feed. The history is fetched at no more than 5 MB a second, and in pieces of 512 KiB that each take a round trip. That this
is what held R18 up is inferred; the test shows only the pace.

**Fix.** [Fetching several logs at a time](history-comes-back-slowly.md) mended the case of many short logs. What is left to try is several
pieces of one log at a time, at a pace that follows the link's room.

**Cost.** None.
