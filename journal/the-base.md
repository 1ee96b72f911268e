# What was taken from the unreleased work

**The problem.** Much was built after 0.3.0, and never landed, since tests failed now and then. It had fixes, a faster commit path, and features. Release 0.3.1 adds no features.
Only its last tree was left, with none of its commits: 32,000 new lines in 950 files. That tree is the commit d5e55d8c, which is in the history of main.

| option | what it takes |
| --- | --- |
| revert the features from that tree | With no commits there is nothing to revert. `READ COMMITTED` runs through `txn`, and domains, row security and collations through 62 files of the planner. It also changes format 11 in place, which is released. Every fix of lost data would have waited for that |
| merge it with `-s ours`, and pick | The fixes are small and apart. The speed work must be carried over by hand, onto files that the fixes have changed |

We chose the second.

## Taken

| fix | |
| --- | --- |
| [a narrowing cast was left out](bugs/widened-cast-is-left-out.md) | Its page said that no release had it. We tried, and 0.3.0 has |
| [a long block stopped its node](bugs/long-block-stops-its-node.md), [timers waited for the collector](bugs/timers-wait-for-the-collector.md), [seeds depended on the real clock](bugs/sql-seeds-depend-on-the-real-clock.md) | each had made a test fail now and then |
| [a role was taken for starvation](bugs/own-role-is-taken-for-starvation.md), and [the rest of that rule](debt.md) | |
| [a slower node never won a row](bugs/slower-node-never-wins-a-busy-row.md), [a large retry reserved a total](bugs/large-retry-reserves-a-hot-total.md) | |
| [first transactions gave way to logins](bugs/first-transactions-give-way-to-logins.md), [returning clients counted as a surge](bugs/returning-clients-count-as-a-surge.md), and a part of [the lenient window](bugs/lenient-window-keeps-a-queue.md) | the last has been run only in the model |
| [activity dropped a comment](bugs/activity-drops-a-leading-comment.md) | |
| speed: [rounds](rounds.md), [fused programs](fused-programs.md), [cheap misses](misses.md), [merges in turns](merges.md), [the short hand-off](short-hand-off.md), [one budget](background-work.md), [the loop](cost-of-a-fare.md) and [the thread's priority](deciding-thread.md) | 63ebde95 and its neighbours. What it changed in format 11 needs 12 here. Those pages keep that tree's figures, and name commits that are lost |
| the fixes that rest on that: [a backlog near peak](bugs/fault-near-peak-leaves-a-backlog.md), [a fail-over beside a copy](bugs/fail-over-waits-for-a-copy.md), [a cold adjudicator that is full](bugs/full-adjudicator-stays-cold.md) | |
| two open bugs, with their tests: [a client that does not retry](bugs/client-that-does-not-retry-reserves-a-table.md), [a retry that blames a lock](bugs/retry-over-a-slow-link-blames-a-lock.md) | |

Its fixes of names, streams, locks and the redo file were read, and those bugs were mended with the rest of their kinds.

## Left in d5e55d8c

| what | where to begin | why |
| --- | --- | --- |
| speed: forecasts for correlated subqueries, calls of functions whose rare branches need the gateway, and a faster load of dumps | its journal's `forecasts`, `unreached-branches` and `loading-a-dump` | they are not on the main job's path, and run through the planner with its features |
| the loads `uuids` and `workload age` | its `harness/workload` | they are new tools |
| a rolling restart that waits for a warm standby, and a standby that trades places | its `journal/bugs` and `control/heirs.go` | they belong with the other moves of roles, which are yet to be mended. The last did not show here, in 24 timings of its test |
| features: `READ COMMITTED`, transaction ids, domains, composite types, row security, collations, inverted indexes, `bit`, `ctid`, client encodings, replication origins | its changelog | they wait for a release that adds features, and so do the fixes of their bugs |
| the manual, reordered and shortened | its `docs` | it describes those features |
