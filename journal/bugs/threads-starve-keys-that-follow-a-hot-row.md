# Transactions whose keys follow from a hot row waited for seconds, once threads decided them

- **Kind:** promise
- **State:** mended
- **Test:** `TestRequestsWhoseKeysFollowAHotRowAllCommit` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** 300 connections each moved one of three counters, and then read a row that the counter named. Half of those rows were not in memory.
One thread committed 10,000 a second, each within 0.2 s. With four kept awake it was 4,400, some waited for 4.9 s, and some got 53000.

**Cause.** Such a transaction retains the counter while it fetches, and the core parks its rivals before it runs them. A thread ran them all the same. Each fetched a row
for a value that was soon gone, until after sixteen times it went back to its gateway. And on any number of threads, a request that had been a call retained
the counter only as a reader, since it had brought no writes. So its rivals retained it too.

**Fix.** A request is left to the core if it has fetched once and what it reads has changed since, or if it retains keys. It retains for itself alone the hot rows that its last rerun wrote.
Four threads then committed 9,000 a second, each within 0.2 s.

**Cost.** Those requests have the use of one thread only.
