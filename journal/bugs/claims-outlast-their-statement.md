# Claims of a sequence's values put off their statement's answer

- **Kind:** promise
- **State:** mended
- **Test:** `TestClaimsEndWithTheDeadlineOfTheirStatement` and `TestBriefClaimsDoNotPutOffALockTimeout` in `internal/harness/sim`
- **Found by:** the simulator, with SQL

**How it showed.** Under `spread`, with no fault, a message that drew from busy sequences and waited for a hot row was answered after 13.5 s (seed 33003195 at 533e62bc), or got 55P03 after 10.4 s (33007011).

**Cause.** There were two. A claim had a deadline of its own, so one that began after 9.3 s in line ran on. And a claim of under a second counted as work: nine of them made the statement a long one, whose work is not charged, and so its wait in line began with all 10 s.

**Fix.** The wait for a claim ends with its statement's deadline. Brief claims make a statement a long one only after 7.5 s, so one with very many still ends well (`TestStatementWithManyBriefClaimsIsALongOne`). With this patch both seeds pass at 533e62bc.
A first try charged the claims of an attempt that had lost. That missed a commit which waits for a lock, and has not lost.

**Cost.** Such a statement gets 53000 or 55P03 in time, where it might have succeeded late. Its claim goes on, and leaves a gap.
A claim that begins after the deadline is refused at once, as a read is: 7 s in line and 3.6 s of work now end with 53000 after `BEGIN`, where they succeeded.
