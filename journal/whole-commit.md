# Where a whole commit's CPU goes

## The problem

[The clients' loop](clients-loop.md), [the table of rows](table-of-rows.md), [typed programs](typed-programs.md), [sorted runs](sorted-runs.md) and [one thread](one-thread.md)
each gained by itself. Together, at 100,000 a second, they gained nothing: 185 to 195 µs a commit, against 176 to 192 before them.

## The cause

**At that rate most fares were not calls.** The adjudicator offered room to 0 to 25% of the clients, and 3 to 14% of the commits were calls.
A call took 10 to 16 µs of its thread, and a request about 6. So requests alone took 60% of the thread, and what was left below its limit went to few calls.

These are three runs of `f9058aae` on a quiet machine of 32 cores (AMD Zen 3), with a million cards, for 10 s after 5 s. The nodes' profiles were sorted by `bench/stages`, on the branch `trials/tune`.

| stage | µs a commit |
| --- | --- |
| sessions, with their first attempts | 60, 53, 56 |
| their reads of the stores | 17, 15, 16 |
| writing clients' sockets | 15, 14, 14 |
| reading and polling them | 12, 13, 13 |
| the gateway's core, and the clients' loop | 10, 10, 10 |
| the adjudicator | 7, 8, 7 |
| its heirs | 2, 2, 2 |
| sending and receiving between nodes | 14, 15, 15 |
| the lab's courier | 4, 5, 4 |
| voters, feeds and frontiers | 10, 9, 10 |
| applying, writing and merging six copies | 14, 11, 11 |
| Go's scheduler | 9, 12, 12 |
| the collector, stacks, control and the rest | 14, 12, 14 |
| not seen by Go's profiler, such as io_uring's workers | 15, 13, 13 |
| **all** | **201, 191, 196** |
