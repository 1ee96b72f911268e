# The runs beside the fixes after 0.1.0

But for the cost, all ran on one machine of 32 cores, whose load was between 30 and 155. So they say little of waits. [The referee's runs](referee.md) are apart.

## What the fixes cost a fare

`bench/run --workload peak --rate 50000 --cards 1000000 --links 70,110,150 --duration 20s`, in turn, on a quiet machine of 32 cores. No cost shows.
The wait at a fail-over, logins, schema changes and bulk statements were not measured in this way.

| commit | µs of CPU a commit | p99 above the floor, ms |
| --- | --- | --- |
| 8a43593f | 167.8, 153.8, 147.4 | 38.0, 23.7, 22.7 |
| 9148885b | 158.4, 150.2, 147.6 | 24.7, 23.2, 23.2 |
| 8a43593f, a second time | 167.5, 145.8, 156.1 | 35.5, 22.7, 24.2 |
| 60e02d7d | 154.0, 158.6, 163.6 | 24.2, 25.2, 25.7 |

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
