# The runs beside the fixes after 0.1.0

But for the cost, all ran on one machine of 32 cores, whose load was between 30 and 280. So they say little of waits. [The referee's runs](referee.md) and [the last check](last-check.md) are apart.

## What the fixes cost a fare

`bench/run --workload peak --rate 50000 --cards 1000000 --links 70,110,150 --duration 20s`, in turn, on a quiet machine of 32 cores. No cost shows.
Logins, schema changes and bulk statements were not measured in this way.

| commit | µs of CPU a commit | p99 above the floor, ms |
| --- | --- | --- |
| 8a43593f | 167.8, 153.8, 147.4 | 38.0, 23.7, 22.7 |
| 9148885b | 158.4, 150.2, 147.6 | 24.7, 23.2, 23.2 |
| 8a43593f, a second time | 167.5, 145.8, 156.1 | 35.5, 22.7, 24.2 |
| 60e02d7d | 154.0, 158.6, 163.6 | 24.2, 25.2, 25.7 |
| 8a43593f, on a busy host | 171, 177, 158 | 42, 385, 24 |
| 2195ade1, on the same | 183, 165, 164 | 83, 28, 26 |
| 8a43593f, a last time | 162.5, 155.7, 151.9 | 32.4, 24.2, 24.2 |
| **7df2d3cf**, the last change of the program | 156.9, 150.9, 148.6 | 24.7, 23.7, 23.7 |

Nor does one show in the waits. These are the longest of `tidewater drill --rate 20000 --cards 300000 --repair-after 10s --cases kill-adjudicator,kill-home-site --trials 2`, in ms, on that machine, in turn. Every audit passed.

| commit | the adjudicator is killed | it returns | its site is killed | that returns, and takes the role |
| --- | --- | --- | --- | --- |
| 8a43593f, on a busy host | 296, 317, 292 | 163, 139, 149 | 716, 720, 727 | 344, 312, 299 |
| 2195ade1, on the same | 281, 304, 301 | 140, 137, 136 | 696, 718, 721 | 299, 343, 314 |
| 8a43593f | 292, 285, 282 | 138, 139, 141 | 716, 722, 715 | 302, 313, 313 |
| **7df2d3cf** | 289, 290, 283 | 137, 139, 136 | 716, 730, 719 | 307, 311, 295 |

The aim is 300 ms, and 800 for the loss of the site. So nine of these twelve drills **failed**, five of them 0.1.0's.

## Fresh testing of the release

| part | runs | new bugs |
| --- | --- | --- |
| the core | ten of the referee, two of the replayer, and reading | five wrong answers: three of locks, a stale read in a procedure, and unchecked reads of an undone `ALTER TABLE` |
| clients and connectors | about 2,200 queries, 120,000 calls, 7,500 schema changes and 22,000 protocol requests against PostgreSQL; 689 aimed cases | six, all from the aimed cases: a row lost at a subscriber, a stuck subscriber, a false `CHECK`, and three small differences |
| the operator's tools | seven loaded runs of the runbook's steps, of which one was void; 37 restores; 240 statements on privileges | seven: lost temporary tables, forgotten settings, a changed default, three flaws of security, and dumps that did not load |

Not explained: three fail-overs after a commit of 10 million rows; large calls that waited 20 s; a cluster that stayed degraded for 70 s; 40001 beside schema changes in another database. Each came once, on full cores.

## Reviews of the fixes

Each had about half an hour, by a reader who had not written the fix. Most of what they found were regressions that the fixes' own tests had passed. [The journal of bugs](../bugs/README.md) has those that were mended.
The mends that followed have had no review of their own.

The table of rows stood: an aimed test of scans, absent keys, deleted rows and unique values got 502 wrong answers from 0.1.0, and none in 31,409 after the fix.

## Runs that failed

| run | what failed | cause |
| --- | --- | --- |
| `.ci/run` at 7e5c872d | `TestDamagedTailBesideANewVoterDoesNotStopTheSeal` | a fix dropped a `member add` that raced with a removal; mended |
| | `TestRunbook` | the runbook abandoned a site before both emptied nodes were within reach; it now waits for them |
| | three checks of the documents | mended |
| | two packages ran out of their 20 minutes, and a script on tiny pieces out of its minute | probably the load; that script takes 3 s by itself |
| | `TestMeshDeliversAllSizesInOrder` hung under the race detector | the test's peer never says that it hears the sender, so the link hangs up after 5 s and drops its queue. A case takes 2 s. Not mended |
| `.ci/run` at 9148885b | seed 59 ran for over two minutes | the load. It takes 12 s of CPU by itself, against 5 before, partly since copied buckets are now compared |
| | `TestCrashesDisturbNoOtherInput`, `TestRunsOnOneLoad`, `TestClientsLeaveALostSite` | each judges a wait, at a load of 150 |
| | `TestRestoreUndoesAMistakenDelete`, in which 2.4% of requests lost their connections; three packages ran out of their 20 minutes again | probably the load |
| | `TestContract/spread/QueueByIndex`: seven jobs were passed over, with a fail-over every half second | the test was wrong to forbid that: `SKIP LOCKED` skips rows that a commit is waiting to write, as its editor's did, and PostgreSQL would skip them too. The counts and sums were consistent |
| `.ci/run` by itself | `TestPgxCopiesInBinary`, under the race detector | an idle connection's one deadline ran out during the copy, which is as fast as in 0.1.0. It now connects afterwards |
| | `test/e2e` beside PostgreSQL ran out of its 20 minutes | it has grown, and takes 21 even without PostgreSQL. A package now has 40 |

`tidewater simulate --seeds 400` was clean at 1e654e41. So were 470 seeds of four modes, beside the fixes of history.

## Fresh testing of bbaced99

| part | runs | new bugs |
| --- | --- | --- |
| the core | seven of [the referee](referee.md), of which five failed; one of the replayer; and reading | nine: of locks, sequences and starvation |
| clients and connectors | 18,704 commits under faults, 830 sessions of the protocol, 1,198 replicated commits, about 25,000 queries against PostgreSQL | seven, two of which lost rows at a subscriber |
| the operator's tools | fifteen of random steps under load, which passed; five first tries were void | five, three of them from earlier fixes |

Six reviews then tried the fixes that followed. They mended thirteen regressions and three gaps, and [left some open](../open-without-a-test.md). Of 4,136 seeds of the simulator, two failed, both for its own limits.

| run | commit | result |
| --- | --- | --- |
| `.ci/run` | bbaced99 | **failed**: `TestRoughRunsByItselfOnALab` under the race detector, beside packages that made syncs take 0.4 s |
| `TestLimitsHoldAgainstAHostileClient`, beside builds | bbaced99 | **failed**: `/readyz` gave one 503 |
| the same, on quiet cores | eaa12dd3 | passed. One p99 was 0.301 s, which `tidewater check --hostile` would fail |
| `TestPausesKeepTheirLimits` | both | passed |
| `.ci/run`, before the reviews' fixes | | passed, in 37 minutes |
| `.ci/run` | 60e02d7d | **failed**: `TestSweepsNeitherLoseNorBringBackRows` met four sweeps in its 60 rounds, and wants five. No row was wrong. Its simulated crashes drew from the load's generator, in the order of a map. They now have their own, and the 60 rounds stand |
| `.ci/run` | 533e62bc | passed, in 36 minutes |
| the outside scripts of bugs | 60e02d7d | the 17 of lost data passed twice, and the other 90 that 0.1.0 fails passed once |

## Fresh testing of 533e62bc

| part | runs | new bugs |
| --- | --- | --- |
| the core | seven of [the referee](referee.md), of which three failed; the replayer, with no difference in 41,042 commits; reading | eight: two ways to fill every disk, and others of locks and retries |
| clients and connectors | about 10,800 queries and 18,023 transactions against PostgreSQL, with no faults | seven, all of streams, of which two lost rows at a subscriber |
| the operator's tools | five with faults, which lost none of 88,526 transfers; 40 restores | six. One charged twice, and came from an earlier fix |

Not reproduced: one of the core's random transactions differed from its replay on PostgreSQL. By reading, a failed `ALTER` had moved its `start_ts`.
Not followed: a read and then `LOCK TABLE` beside one-message rivals needed up to 8 tries; a backup of format 10 restores into a cluster of mixed releases; dropped sequences leave their counters' rows.

Reviews of the fixes that followed undid two, of `STABLE` triggers and of `member remove`, and mended eight regressions. Two more were left open: [of names](../bugs/unasked-grant-reaches-anothers-names.md), and [of `LATERAL`](../bugs/lateral-lookup-repeats-volatile-calls.md).

| run | commit | result |
| --- | --- | --- |
| the 101 outside scripts of bugs that 0.1.0 had mended | 533e62bc | passed |
| the 21 outside cases of SQL | 533e62bc | 14 agree with PostgreSQL, the same as under 0.1.0 |
| `tidewater check --seed 2 --nodes-per-site 2 --faults adjudicator-away --trials 6 --hold 12s --clients 4 --load 0` | | **failed**: a pause of 5.06 s, with several labs on three cores. It passed on quiet cores |
| `.ci/run` | eb024b17 | **failed**: a new mutant is a `FULL JOIN` for which PostgreSQL has no plan. It is listed with its kind |
| the 107 outside scripts of bugs that 0.1.0 fails | c189eb06 | passed |
| `.ci/run` | 2195ade1 | passed, in 29 minutes |
| `tidewater check --hostile --seed 676927633` | 2195ade1 | **failed**: two nodes called themselves slow on `/readyz` for about a second, during `grants`. No p99 failed |

## Fresh testing of 2195ade1

| part | runs | new bugs |
| --- | --- | --- |
| the core | nine of [the referee](referee.md), of which three failed; sixteen of random transactions that were replayed on PostgreSQL; reading | eight: four ways to repeat an id, three of the order of ids and times, and a false 57P03 |
| clients and connectors | random comparisons with PostgreSQL; copies from streams under faults; 5,700 requests under cancels and timeouts | seven, five of them of streams, of which two reset a subscriber's own columns; and six small differences |
| the operator's tools | five with faults, which lost none of about 97,000 transfers; 118 scripts through restores and upgrades | four, all of the upgrade. One could delete rows |

0.1.0 has about half of those nineteen. The others came with this round's earlier fixes.
Not explained: ten 55P03 near faults, mostly beside large commits; three 40001 beside schema changes in another database; a lock on an absent key that was passed once.

Seven reviews tried the fixes that followed. They undid two: one of [names](../bugs/unasked-grant-reaches-anothers-names.md), which charged a card twice, and one of `ARRAY`'s type, which changed what an index computes.
An earlier fix of aliased rows was undone for that reason too, and that undo broke a view, and has left [a stale key](../bugs/small-differences-from-postgres.md). They also mended several regressions.
No review has tried 722f6deb, bd198527 or 2426a733.

| run | commit | result |
| --- | --- | --- |
| `.ci/run` | 1ef9b79e | **failed**: `alterations.txt`, for that undo; and a new mutant whose `DELETE` meets its rows in another order, which is listed with its kind |
| its tests of packages, of PostgreSQL, of clients and of the package | 320aafdf | **failed** on that mutant alone |

## Seeds

About 29,500 ran, at 533e62bc, c17c7120 and b9dd36fe: 9,000 plain, 9,000 lasting, 8,500 with an operator and 3,000 of SQL. Seventeen failed.

| seeds | cause |
| --- | --- |
| 33009378, 33025215 | a lock of a row that its transaction had written was not taken; both mended |
| 33013438, 33035295 | the simulator's load and its judge; [both mended](../changed-tests.md) |
| 33003456; lasting 33003590, 33009751, 33021841, 33025529, 33025958 | an answer after 10 to 15 s, since [slow pieces count as progress](../bugs/large-commit-that-stalls-is-answered-late.md) |
| 33003195, 33007011 | an answer after 10 to 14 s under `spread`, with no fault. Probably claims of a busy sequence: each takes under a second, and so counts as progress |
| 33025051; lasting 33013501, 33025639, 33029962 | late answers, not traced |
| 33022628, of SQL | 57P03 with no fault under `spread`, as three tables were gathered in turn; not traced |

Another 44,500 ran, 35,500 at 2195ade1 and 9,000 at 851bf771: 13,000 plain, 13,000 lasting, 13,000 with an operator and 5,500 of SQL. That makes **74,000, where 100,000 were wanted**.
Twenty-four of these failed, none on safety. Two batches of SQL are not counted, since a seed took over two minutes on full cores: 44003164, and 44045065, which was not traced.

| seeds | cause |
| --- | --- |
| 44007033 | three damaged stores all refused a row that two had, since a read under large commits [went on to its bad neighbours](../bugs/bad-neighbours-block-repair.md); mended |
| 44003164, of SQL | it passes, and nothing in the product spins. A value of 2 MiB is cut, by reading, into the simulator's fragments of 12 bytes, and the simulator's engine copies all its rows for each batch. The live heap passes `simulate`'s memory limit, and the collector then runs all the time: 195 s of CPU, and 20 s without that limit. Not mended |
| 44003129, 44010328, 44020952, of SQL | an answer after 10 to 16 s, for [claims of sequences](../bugs/claims-outlast-their-statement.md); mended. With that patch alone, each run is the same until that statement gets 53000, and passes |
| lasting 44002404, 44004336, 44014713, 44016126, 44018075, 44019856, 44019871 | an answer after 10 to 16 s, since [slow pieces count as progress](../bugs/large-commit-that-stalls-is-answered-late.md); open |
| 44010484, of SQL | 57P03 with no fault under `spread`, in a run that refuses all reruns: [a claim that is sent back gets no turn](../bugs/claim-that-is-sent-back-starves.md); open |
| 44024507 | 57P03 with no fault under `spread`: three tables were gathered in turn, each voided the attempt, and the fourth had too little time; [open, with no test](../open-without-a-test.md#left-by-reviews-of-the-fixes) |
| 44035115 | 28 bytes of disk stayed reserved: [a `Begin` that failed kept its scratch file](../bugs/failed-begin-keeps-its-scratch-file.md); mended. With that patch alone the seed passes |
| 44033335 | no leak: two stale audits were still running, since [each of their reads went to another site](../bugs/borrowed-rows-cost-a-round-trip-each.md). The ledger balances 5.4 s after the limit; open |
| 44036782, at 851bf771 | no store was repaired, and west did not serve: [a bad piece that the other store had moved](../bugs/bad-piece-that-others-have-moved.md) hid sound rows; open |
| lasting 44040771, at 851bf771 and 2195ade1 | west served only after 65 s, since [it copied its store from the slow site](../bugs/store-is-copied-from-a-slow-site.md); open |
| lasting 44040518, at 851bf771 and 2195ade1 | nothing committed for 70 s: a seal fetched the end of a log from the slow site, one of the run's files of 256 bytes in each round trip; [not mended, with no test](../open-without-a-test.md#left-by-reviews-of-the-fixes) |
| 44040431, at 851bf771 | 57P03 after 8 s with no fault under `spread`, and no table was gathered; not traced |
| 44033207 | 55P03 after 10.6 s under `spread`; not traced |
| lasting 44028832, 44033788, 44035714, 44035745 | an answer after 10.4 to 13.5 s; not traced |

## Planted bugs

`go run ./test/planted -seeds 300` has tried all 264, between f6edf39b and 320aafdf. [Its log](planted.tsv) has the last verdict on each, and all are caught. These were not, at first:

| bug | why | now |
| --- | --- | --- |
| `parent-unchecked-at-snapshot-isolation` | it **escaped** | a new script catches it |
| `summary-misses-its-own-writes` | it **escaped**: since a fix, the stores no longer summarize its test's small table at `SERIALIZABLE` | that test also reads at `REPEATABLE READ` |
| `two-refreshes-mix-their-rows` | it **escaped**: format 10 has a second guard | both are taken out. No test covers the first alone, on which format 9 relies |
| `sorted-rows-go-unchecked`, `query-stops-inside-a-function` | they **escaped** the tests and the seeds | `-only lab` catches them, by `tidewater check --aimed` |
| `stock-goes-before-memory` | it called a function that had long been removed | it is planted in today's code, and seed 3 catches it |
| `logs-forget-an-absent-store` | it did not build, once | caught |

## An hour on one cluster

`bench/soak`: three nodes and 1,500 fares a second, on four cores that other work shared. The figures are the largest node's, in MiB. The heap is the size at which it is next collected.

| minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| heap at 533e62bc | 721 | 832 | 976 | 1142 | 1043 | 1172 |
| its table of rows | 118 | 182 | 211 | 217 | 222 | 228 |
| its data folder | 454 | 436 | 414 | 397 | 387 | 374 |
| cores of all three | 1.19 | 1.31 | 1.34 | 1.36 | 1.36 | 1.26 |
| heap at b9dd36fe | 615 | 642 | 626 | 661 | 594 | 615 |

At 533e62bc **the heap did not level off**, since [statements kept old catalogs](../bugs/kept-statements-keep-old-catalogs.md). The second run has that fix. The table of rows is bounded at 256.
The first run's audit passed at every site, on 4,744,494 entries, and no request failed. Beside it ran 55 rounds of migrations, 422 large commits, 7,748 short connections and a slot's reader, with no error, and 60 partitions were shed.
It was **not held**: p99 was up to 1.2 s, while the generator, short of processors itself, sent up to 1.0 s late.
The second was held, though not on target, with a p99 of 157 to 211 ms. Its audit passed on 4,741,685 entries. Beside it ran 56 rounds of migrations, 422 large commits and 7,853 short connections, with no error. No node took over 1,037 MiB.
