# Where a site lacks rows, a statement pays a round trip between sites for each that it reads in turn

- **Kind:** promise
- **State:** open
- **Test:** `TestSiteThatLacksRowsAnswersManyScansInTime` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Seed 1259 at 612bc961 had no fault, and a pipeline of four calls was not answered within 10 s. Its machines were so busy that each node kept finding its partner's store late, and read from another site.
In a run that we traced, the first attempt spent 6.7 s on such reads, and the whole 17.6 s, of which 2.8 were waits. The test has a node down, and 250 reads by key took 14 s.
Seed 810573 of SQL at c3cf61fb needed no other site for that. Under `spread`, its attempts spent 5.9 s on reads of under 40 ms, and it waited for 9 s besides.
Seed 44033335 at 2195ade1 looks like a leak of memory, and is none. Two stale audits began just before their site's store was replaced, and made all their 139 and 177 reads at other sites.
They took 14 and 18 s, and so still had their memory when the ledgers were checked. They gave it back when they ended.

**Cause.** Such a transaction used to be finished beside the adjudicator. That was [given up for second copies](../late-stores.md). A site still lacks rows if both of their nodes are away, or one where `second_copies` or its disks allow only one copy.
Short reads count as progress, so the statement is not given up either. The contract allows that, but the seeds of SQL do not.

**Fix.** In part: reads by key now [bring their neighbours](../refilling.md#borrowed-rows). A subquery's or a join's lookups are [fetched together](../forecasts.md). Neither helps a function's loop over keys that lie far apart or short scans, or a site whose store is only late. Keep `second_copies` at `everywhere`.
