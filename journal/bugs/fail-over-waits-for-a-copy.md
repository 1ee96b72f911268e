# A fail-over waits for a site that catches up over a narrow link

- **Kind:** promise
- **State:** mended
- **Test:** `TestFailOverDoesNotWaitForASiteThatCopiesItsRows` in `internal/harness/sim`
- **Found by:** [a run on real processes](../warm-heirs.md#seen-on-the-way)

**How it showed.** East was emptied, and copied behind a link of 8 Mbit/s. Central was then killed. The next epoch began after 10.6 s, and west's clients lost their row locks.
In the script east has 5 MB to get at 2 Mbit/s. A commit at west gets 40003 after 9 s, and the epoch ends after 29 s. If central is killed within 5 s of east's return, the commit takes under a second.

**Cause.** In the script, east offers the next epoch at once, and then waits until the cut is durable. The old entries that it was being fed went by the connection for commits, up to 8 MB of them at a time, and the log's last entries queued behind those.
Whether the real run waited for the same was not traced.

**Fix.** While a subscriber at another site is over 256 KiB behind, its feeds go by the connection for copies, which gives way to commits. The first feed that is not waits until those have been used.
In the script, that connection shares the narrow link too.

**Cost.** A node that catches up from another site pauses for a round trip and 100 ms as it does. It needs format 12.
