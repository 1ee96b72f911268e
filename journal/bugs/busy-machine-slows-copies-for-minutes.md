# On a busy machine, copies and large reads of the change feed crawled for minutes

- **Kind:** hang
- **State:** mended
- **Test:** `TestCopyIsNotHeldBackForLightCommits` in `internal/transport/datagram`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `TestLargestCommitsCanBeReadBack` once waited a minute for 32 MiB on two overloaded cores. In further runs there, the
limit on that stream was seen to halve again and again, beside commits of 6 KB a second.

**Cause.** Whenever commits had to cut their rate, a copy took the blame, and kept to half of its own for three minutes. A stall of either
machine cuts that rate too.

**Fix.** A copy takes no blame for commits that send under a sixteenth of what it does. It still gives way at once while they queue.

**Cost.** None.
