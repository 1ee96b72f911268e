# Runs of the outside check

An outside checker, who wrote none of the code, records what clients send and get back while nodes fail under load, and judges the record against
[the list of promises](promise-list.md). This page has every run, the failed ones too. None was repeated until it passed.

Each node was its own process, on one machine. The C runs are `tidewater check`. The R runs are of the *referee*, the checker's own black-box fault tester, which shares no code with
the project and is not part of it. Its clients at three sites work on lists, counters, queues, sequences, foreign keys, advisory locks and notifications. `every` is all its 48 kinds of fault,
and `aimed` the 13 that strike the adjudicator, the standby, slow links and the clocks. *Load* is Ferrolink's requests a second, which ran beside those clients and were audited.

## Latest

### Before the release

Each lab had four cores of a busy machine, which it sometimes shared with another lab or with builds.

The source of the *newer* loads and the *crowd* of R52 to R55 had been lost, so they were written again, and are smaller. There is one stream, of small commits. No other writer
meets a commit in pieces, no row moves between partitions, and a call scans the rows of one card only. The fault `roll` is new. It restarts three nodes in turn with a build that speaks
one more format, and takes one of them back. Once all have that build, it finalizes.

| run | commit | command | verdict |
| --- | --- | --- | --- |
| R57 | 7f70a98 | `referee -faults every -load 1000 -duration 13m -seed 101` | passed: 116,502 succeeded, through 57 faults of all 48 kinds. One allowed wait of 14 s. Ferrolink passed its audit, and 1.4% of its requests did not succeed |
| R58 | 7f70a98 | `GOMAXPROCS=4 referee -faults none -duration 15s -seed 1`, newer and the crowd | passed: 1,420 requests were stamped in parallel |
| R59 | 7f70a98 | `referee -faults roll,roll,adjudicator,power -duration 2m -seed 401`, newer | passed, through 12 restarts and 3 faults among mixed releases. It ended before finalizing |
| B17 | 7f70a98 | `run BINARY`, all 104 | 101 pass. The three of `waits`, which are documented, show as before |
| R60 | 0fa664e | `referee -faults aimed -load 1000 -duration 4m -seed 3161628432` | passed: 42,536 succeeded, through 20 faults |
| R61 | 0fa664e | as R54, which had failed: disks and power, seed 303, newer | passed, through 17 faults: 23,790 rides, all streamed; 49 commits in pieces; 160 partitions detached |
| R62 | 0fa664e | the faults of R53, seed 302, with `GOMAXPROCS=4` and `--row-memory-mib 4 --cache-mib 8`; the crowd, and newer but for builds and streams | passed, through 11 faults: 235,880 calls, 719,515 rows evicted, 7,426 requests stamped in parallel |
| R63 | 0fa664e | as R59, for 3 minutes | passed, through 12 faults, and finalized under load |
| R64 | 0fa664e | as R52 | passed, through 15 faults |
| R65 | 0fa664e | as R57 | **failed**: one `no-recovery`, at the 51st fault. An emptied node committed only after 30.5 s, where the referee allows 30 and the promise is 60. The rest passed |

In R65 the node's snapshot advanced all along, from the cluster's start, so it seems to have replayed all the logs, as in R45. The same fault took 17 s in R57.
Builds and tests at the lowest priority shared R65's cores, and the machine's load was about 60. We did not find out whether that or a change of code made the difference.

One more run at 7f70a98, of `aimed` with the newer loads, was stopped before its first fault, to free its cores for the later build.

**The rewritten checks can fail.** A build with four planted bugs gave `phantom`, `ride-cycle`, `index-wrong` and `stream-wrong` in a calm run of 35 s.
Two of the four were `row-is-routed-by-old-bounds` and `plan-outlives-its-definitions`, and **the load on partitions did not show them**, so its passing says little.
R58's history, with a few answers falsified, gave `partition-row`, `partition-stale`, `torn-commit`, `stale-read`, `dirty-read`, `stream-order` and `stream-missed`. Nobody else has read these checks.

**Planted bugs.** `go run ./test/planted -seeds 100` caught the eight newest at 16c72d4. At about three minutes each, there was no time for the whole list.
Of the older ones tried at 0fa664e, **`R3-answer-with-the-frontier` was caught by no script and by none of 100 seeds**. The tool's default is 1,000 seeds.

### After ranges, pieces, partitions and streams

Up to five labs shared four cores of a busy machine, so the pauses say little. Fixes were landing meanwhile, so **none is of the last commit**. No run lost a commit or gave a wrong answer.

The referee has new loads, for [P77 to P85](promise-list.md#ranges-bulk-work-partitions-and-streams). *Newer* stands for calls that scan, commits in pieces, partitions that come and go, index builds, and two streams.
The *crowd* is 450 connections whose calls wake the adjudicator's threads. `tidewater verify` follows each such run.

| run | commit | command | verdict |
| --- | --- | --- | --- |
| R50 | d1aeb45 | `referee -faults every -load 1000 -duration 13m -seed 101` | passed: 123,247 succeeded, through 58 faults of all 48 kinds. One allowed wait of 14 s |
| R51 | d1aeb45 | `referee -faults aimed -load 1000 -duration 4m -seed 3161628432` | passed: 42,622 succeeded, through 20 faults |
| R52 | c33154f | `referee -faults aimed -duration 4m -seed 301`, newer | passed, through 14 faults: 27,031 calls, 51 commits in pieces, 108 partitions dropped, 18 indexes compared, 79,663 commits in each stream |
| R53 | c33154f | seven faults that end the adjudicator, seed 302; the crowd, and newer but for builds and streams | passed: 30,764 requests were stamped in parallel, 18,558 of them during faults |
| R54 | c33154f | eleven faults, mostly of disks and power, seed 303, newer | **failed**: one `hang`. [A commit of 1.2 MB had no answer after 12 s](../bugs/uneven-syncs-close-the-window-of-pieces.md). The rest passed |
| R55 | 573c85a | `referee -faults every -duration 3m -seed 304`, newer | passed, through 8 faults |
| R56 | 573c85a | as R50 | passed: 104,896 succeeded, through one fault of each kind. The same allowed wait. Its audit [read one snapshot](../bugs/audit-meets-late-commits.md) |
| B16 | d1aeb45 | `run BINARY`, all 104 | **failed**: 99 pass. The three of `waits` show as before. So do two that judge a time: see below |

**The new checks can fail.** Each fails on a history made by hand. A build with five of [the planted bugs](../../test/planted) gave `phantom`, `ride-cycle`, `torn-commit`, `stale-read`, `dirty-read`, `partition-row`, `partition-stale`, `index-wrong` and `copies-differ` within 25 s.
One with `thread-ignores-later-writes-to-its-spans` gave 105 phantoms under the crowd. No bug was planted in the streams.

**A lab of nine nodes has one range unless it has 13 cores,** since it gives each node only its share of them. The crowd therefore sets `GOMAXPROCS=4`. Of these runs only R53 decided on several threads.

`large-commit-stalls-cluster` saw pauses of 2.2 s for its commit and 9.6 s for its 60 readers, of 2 s allowed, beside four other labs. Its `INSERT` used to be refused, and now commits.
Beside one other lab it saw 0.6 and 1.6 s, and its control with 1,000 rows 0.4 and 1.4 s. So it mostly timed 60 logins on full cores.

`report-stops-all-fares` saw a wait of 1.2 s, of 0.8 s allowed. We then ran 573c85a in turn with a build from before these changes. On full cores they saw 1.0 and 5.9 s, against 2.4 and 2.2 s,
and a traced run waited 1.2 s before its report began. With a quarter of the cores idle they saw 0.5, 0.4 and 0.5 s, against 0.6, 0.7 and 0.6 s.

**Two figures are worse than in R45, which had twelve cores, and we did not find out why.** Ferrolink gave up 1.8 and 1.9% of its requests in R50 and R56, after 30 s in its backlog, against 0.04%.
And `wipe-round`, which empties each site in turn, took 61 and 136 s, against 34.

**What these runs left out.** Commits of over 2 MB under faults, list and default partitions, procedures that commit, a stream that falls behind, `spread`, `--hostile`, `tidewater check`, many nodes, and faults at peak.

### After the commit path, the hand-off, the copies and the stores were rebuilt

Up to four labs shared twelve cores of a busy machine with 32, so the pauses say little. *Machine* is its load average during the run. Fixes were landing meanwhile, so **none is of the last commit**.

| run | commit | command | machine | verdict |
| --- | --- | --- | --- | --- |
| R45 | be1c63f | `referee -faults every -load 1000 -duration 13m -seed 101` | 29 to 67 | passed: 130,897 succeeded, through 65 faults of all 48 kinds. One allowed wait of 14 s. **An emptied node served only after 22 s, of 30 allowed** |
| R46 | f9058aa | `referee -faults aimed -load 1000 -duration 7m -seed 5644407` | 40 to 220 | passed: 61,991 succeeded, through 32 faults |
| R47 | d9b0bf6 | `referee -faults node-away,node-then-site,site-then-node,member,chaos,power-all -load 1000 -duration 4m -seed 108 -lab '--repair-after 10s'` | 141 to 197 | passed: 31,806 succeeded, through 12 faults |
| R48 | 4d833ee | `referee -faults every -load 1000 -duration 6m -seed 107 -nodes-per-site 4` | 73 to 188 | passed: 63,432 succeeded, through 27 faults |
| R49 | 4d833ee | `referee -faults every -load 1000 -duration 4m -seed 108 -lab '--placement spread'` | 73 to 188 | passed: 38,372 succeeded, through 13 faults |
| C30 | f9058aa | `tidewater check --aimed --faults aimed,torn-file,corrupt-file,old-disk-alone,second-fault,stutter-node,no-datagrams --trials 1 --seed 201` | up to 220 | passed: 88,253 transactions, through 13 faults |
| B12 | be1c63f | `run BINARY`, all 104 | 29 to 67 | 101 pass. The three of `waits`, which are documented limits, show as before |
| B13 | be1c63f | `cases BINARY` | 29 to 67 | 8 of 21 agree, as in B11 |
| B14 | 4d833ee | `run BINARY`, with three scripts on bad disks and one on restores | 73 to 188 | all 4 pass |
| B15 | 4d833ee | the three scripts that read around a lost node, with `--second-copies nowhere` | 65 to 69 | all 3 pass. The scan of 100 MB took 16 s, against 1 s with two copies |

**An emptied node returns more slowly.** While the logs reach back to the start it replays them all, and [a replay is now paced](../returning-nodes.md#pace). At 32 s of log a second, the 610 s of R45 take 19 s.
Two labs then ran side by side for seven minutes at 1,500 fares a second, and three nodes of each were emptied in turn. They were ready after 5.5, 6.2 and 6.1 s at f9058aa, and after 3.4, 2.8 and 2.8 s before the rebuild.
The pace was not switched off to prove the cause. At its least share, a node that was away for ten minutes at peak would need 150 s, where 60 are promised. No run measured that.

**What no longer tests what it did.**

- The referee's `node-away` lasts 33 s, and `repair_after` is now ten minutes. Only R47 had a lost node's rows taken over for that.
- With two copies in every site, one lost node makes nobody read from another site. So the scripts `scan-fails-while-a-node-is-down`, `backup-crawls-while-a-node-is-down` and `hand-over-empties-index-scan` miss their paths. B15 ran them with one copy.
- `truncates-end-every-node` aims at Pebble's range deletions, and the seeds of `simulator-seeds-fail` now mean other runs. `bad-blocks-erase-every-copy` and `failed-flush-freezes-node` still meet their faults.

**What these runs left out.** No node of the referee logged a void offer, or rebuilt its store because the logs were trimmed. No fault struck at peak, with stores of over a few hundred MB, with a full table of rows,
or without io_uring. Nothing here ran `--hostile`, or converted an old store under faults.

### Before that

These had cores of their own. After R44 the database changed only in a rerun's reading of the clock, and B10 and B11 have that change.

| run | commit | command | verdict |
| --- | --- | --- | --- |
| R44 | e510fff | `referee -faults every -load 1000 -duration 13m -seed 101`, on twelve cores | passed: 136,853 succeeded, through 68 faults of all 48 kinds. It repeats R37, whose cores were overloaded |
| B10 | badd0e8 | `run BINARY open`, and five that had judged a time and shown in B6, on four cores each | all 17 pass |
| B11 | badd0e8 | `cases BINARY` | as B9: 8 agree, and 13 ask for features that are missing |

The next ran earlier, on eight cores in all, with **up to six labs on four cores at once**, while the machine's disk was so busy that nodes often called it slow. So their pauses say little.
Fixes were landing meanwhile, so each has its own commit, and **none is of the last commit**. `run` is the runner of the checker's scripts, and `cases` that of its SQL cases.

| run | commit | command | verdict |
| --- | --- | --- | --- |
| R37 | a8359fc | `referee -faults every -load 1000 -duration 13m -seed 101` | **failed**: `long-pause` of 3.0 s under `node-away`, and `lab-command`, as the cluster was not healthy a minute after the third site was emptied. That ended the run after 33 faults; the rest of its record passed: 64,315 succeeded. One allowed wait |
| R38 | 2876863 | `referee -faults aimed -load 1000 -duration 4m -seed 268108389` | passed: 27,383 succeeded, through 14 faults |
| R39 | 2876863 | `referee -faults all -duration 4m -lab '--placement spread' -seed 139778517` | **failed**: `long-pause` of 2.7 s, for a paused node. The rest passed: 15,826 succeeded, through 13 faults |
| R40 | 2876863 | `referee -faults none -load 1000 -duration 2m -seed 109` | passed: 10,237 succeeded. The epoch changed 26 times, 23 of them for a slow disk |
| R41, R42 | 2876863; 099e3b7, side by side | `referee -faults wipe-round -load 1000 -duration 60s -seed 101` | **both failed**: `lab-command`, as the cluster was not healthy within a minute. The rest of both records passed |
| R43 | 20788be | `referee -faults aimed -load 1000 -duration 2m -seed 3111419935` | passed, alone on four cores: 20,439 succeeded, through 9 faults |
| B6 | a8359fc; 2876863 for 17, most of them about locks | `run BINARY open mended waits`, in three to five parts side by side | **failed**: 94 of 104 pass. Six that judge a time show, and one was too slow to tell: see B7. The three `waits` show, as they are documented to: [small-council-needs-every-seat](../bugs/small-council-needs-every-seat.md), [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) and [answer-takes-over-10-s](../bugs/answer-takes-over-10-s.md) |
| B7 | 2876863 and 099e3b7 | `run BINARY NAME` for those seven, with at most two labs on four cores | **failed** in one, at both commits. See below |
| B8 | a8359fc | `cases BINARY` | **failed**: 7 of 21 agree with PostgreSQL. 13 ask for features that are still missing. In `running-balance-by-id` the balance was right, but two calls came in the other order |
| B9 | 2876863 | `cases BINARY`, alone on four cores | 8 agree, `running-balance-by-id` among them; the same 13 do not |

No run of the referee lost a commit or gave a wrong answer, and no audit of the load failed. `tidewater check`, the simulator and the seeds 107, 108 and 323802542 were not run.

| script | B6 | B7 at 2876863 | B7 at 099e3b7 |
| --- | --- | --- | --- |
| `report-stops-all-fares` | **7.4 s** | 0.3 s, alone | **2.9 s**, beside a small lab |
| `padded-filter-stalls-cluster` | **4.4 s** | 0.7 s | 0.7 s |
| `large-commit-stalls-cluster` | **2.8 s** | 1.5 s | 1.9 s |
| `large-catalog-stalls-cluster` | **2.5 s** | 0.4 s | 0.4 s |
| `healed-link-stays-dead` | **4.3 s** | passed | passed |
| `refusal-53000-comes-late` | **2 late** | **4 late** | **5 late** |
| `fast-clock-forgets-names-early` | too slow to tell | passed | not run |

- As `node-away` began in R37, eight nodes of all three sites called their disks slow, the first of them before it. Around the pause of R39, five had. Neither seed was run at 099e3b7.
- In R37 the emptied sites served after 9, 11 and 22 s, and the first two were healthy within 50 s. What status said of the third was not recorded, and no disk was slow then. The likely cause is
  [the fetching of history](../bugs/long-history-delays-healthy.md) on overloaded cores. That was not shown: R41 and R42 failed alike, but afterwards status named a slow disk in both.
- The late 53000s came after 6.6 s in each run. They look like [line-slows-and-refuses-late](../bugs/line-slows-and-refuses-late.md), with turns that take longer than was estimated.
- `running-balance-by-id` gives a client 0.4 s to start, and on those cores that took over a second. With 1.5 s, the second call came second in six tries of six.
- The referee does not judge the order of sequences, or who holds a lock, so the records of R37 to R41 and R43 were checked for both (`H` in the list). None of 6,093 transactions drew a value below one that was committed before its
  start or its snapshot; in R42, at 099e3b7, 283 of 437 did. None of 8,169 locks had a second holder, or let a write past. That check is weak: the referee's holders are quick, and it finds nothing in R42 either.

## Before 099e3b7

These began at 0e60cf2. They ran one at a time on ten cores of their own, while the machine's other cores and its disk were busy.
Fixes were still landing, so each has its own commit, and **none is of the last commit**.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| B5 | 0e60cf2 | the 91 scripts that had shown bugs at 0f3ed47 | | **failed**: 89 pass. [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) still shows. So does [answer-takes-over-10-s](../bugs/answer-takes-over-10-s.md), which asks for more than the contract does |
| R36 | a55f505 | `every`, 13, 1,000 | auto 4, 107 | passed: 142,065 succeeded, through 68 faults. One allowed wait |
| C29 | 70204ce | `tidewater check --hostile`, 35 attacks | auto 2, 1191798254 | **failed**: harm 5 times. [The p99 on hot rows](../bugs/hot-rows-are-at-the-hostile-limit.md) was 0.41 s under `catalog`, 0.36 s under `long-calls`, 0.33 s under `functions` and 0.302 s under `table-ids`. The others' was 0.303 s under `catalog`. No bystander waited over 0.55 s, and the stated limits held |
| T5 | many, from 93ae83e to 591ef19 | the simulator: 96,000 plain, 12,000 `--lasting` and 12,000 `--operator` | 120,000 seeds from 42000000 | **failed** in six. Three were slow or stopped recoveries, and are mended: 42024682, 42031653 and 42099158. In 42085718 the simulator had missed a record that a power loss left whole. [42107090](../bugs/node-stays-behind-while-a-site-is-away.md) and [42074350](../bugs/refusal-after-a-preload-comes-late.md) are open |
| T6 | f2bf615; 5e7c829 for the lab | all 87 planted bugs, each until a check caught it | | **failed** in two: the simulator or a script caught 76, and `tidewater check` 9. `cut-below-a-fragment` and `snapshot-moves-and-keeps-old-rows` got through, and now have scripts that catch them |

No run lost a commit or gave a wrong answer, and no audit of the load failed. B5, T5 and T6 were started by one of those who wrote the fixes.
In those four attacks of C29, 65 one-message requests took over 0.3 s. Most of them ran as the check dropped or built an index.
An *allowed wait* lasted as long as its fault, 14 s: one site was lost just as all of another had restarted, and status said so.

## Before 0e60cf2

These began at 93ae83e. The R and C runs ran one at a time on ten cores of their own, while the machine's other cores and its disk were very busy. The others ran on those busy cores.
Fixes were landing meanwhile, so each has its own commit, and **none is of the last commit**.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| R32 | 93ae83e | `every`, 13, 3,000 | auto 3, 101 | passed: 132,913 succeeded, through 64 faults. One allowed wait |
| C27 | 3bc98a4 | `tidewater check`, 10, 500 | spread 3, 202 | passed: 86,248 commits, through 39 faults. That does not close [the bug](../bugs/pauses-exceed-their-limits.md) that this seed showed in C24 |
| R33 | c6b18c6 | `aimed`, 7, 1,000 | auto 3, 5644407 | passed: 75,256 succeeded, through 36 faults |
| B4 | aa4ba62 | the first 77 of the 91 scripts that had shown bugs at 0f3ed47 | | those passed. There was no time for the rest, among them the two that B3 failed |
| R34 | e22cf7f | `every`, 13, 1,000 | spread 3, 108 | passed: 117,711 succeeded, through 63 faults. One allowed wait |
| C28 | 7b5e5f9 | `tidewater check --aimed`, 4, 500 | auto 3, 428194271 | passed: 40,792 commits, through 12 faults |
| R35 | ab4bf97 | none, 2, 1,000 | auto 3, 109 | passed: 30,360 succeeded |

No run lost a commit or gave a wrong answer, and no audit of the load failed. `--hostile` was not run, nor were the seeds 107, 201 and 323802542.

### Against PostgreSQL, and the promises that those runs do not reach

In the S runs, clients at all nodes sent random transactions in every form, replays included. They had joins, cursors, savepoints, upserts, cascades, triggers, functions, row locks and schema changes.
The record was then run in PostgreSQL 15, one transaction at a time in the order of the timestamps. Each answer had to be the same, and so had the small tables that the change feed gave
after each commit, the notifications, and the last rows at every node. As a control, that judge failed a run under `REPEATABLE READ`, as it should.
The faults were power losses, pauses, cuts and SIGTERM, and but for S4 wrong clocks too.

| run | commit | what was tried | verdict |
| --- | --- | --- | --- |
| S1 | 93ae83e | 1,332 transactions; auto 2; no fault | passed |
| S2 | 93ae83e | 13,408; auto 2 | differed twice, as `CREATE INDEX` beside an open cursor on its table is accepted, [where PostgreSQL refuses](../../docs/use/differences.md). Later runs change no schema beside a cursor |
| S3 | 93ae83e | 13,631; spread 2. Meanwhile 17 dumps were taken and loaded into PostgreSQL, and 8 backups, of which 3 were restored | passed. Each of those 20 copies was the state after one commit, and fresh |
| S4 | 3bc98a4 | 5,009; auto 3; with scans, writes and index builds on 12,000 rows, and empty or old disks | passed |
| S5 | c6b18c6 | 14,731; spread 2; with those 12,000 rows, and empty disks | passed |
| O4 | 93ae83e | no fault, with TLS and a password: 100,000 rows and 32 MiB; six transactions open for 288 s; 11 kinds of statement cancelled and timed out; 12 pairs of a read and a write; 8 revocations; the order of turns; a replay's values; two databases; logins; new certificates | passed. Over round trips of 70 and 110 ms, the median commit took 78 and 118 ms, also on a hot row |
| O5 | 3bc98a4 | faults piled up at random, and 50 times a further loss that `status` said the cluster would survive | passed: commits went on each time |

## Before 93ae83e

These began at e44cd9a. But where it says otherwise, they ran one at a time on ten cores of their own, while the machine's other cores and its disk were busy.
Fixes were landing meanwhile, so each has its own commit, and **none is of the last commit**.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| B3 | e44cd9a | the 91 scripts that had shown bugs at 0f3ed47 | | **failed**: 89 pass. [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) still shows. So does [answer-takes-over-10-s](../bugs/answer-takes-over-10-s.md), which asks for more than the contract does |
| R31 | e44cd9a | `every`, 13, 3,000 | auto 3, 101 | no verdict: it was cut off before its end |
| T4 | e44cd9a | `go test ./...` on two cores, 18 | | passed |
| C26 | e44cd9a | `tidewater check --hostile`, 35 attacks, on 22 cores of its own | auto 2, 1191798254 | **failed**: harm 3 times. [The p99 on hot rows](../bugs/hot-rows-are-at-the-hostile-limit.md) was 0.45 s under `grants`, 0.40 s under `catalog` and 0.31 s under `long-calls`. The others' was 0.28 s at most, and the stated limits held |

No run lost a commit or gave a wrong answer, and no audit of the load failed. B3, T4 and C26 were started by one of those who wrote the fixes.

## Before e44cd9a

These began at 6d3e994. From R26 on, but for C21, they ran one at a time on ten cores of their own, while the machine's other cores and its disk were busy.
Fixes were landing meanwhile, so each has its own commit, and **none is of the last commit**. A seed that appears twice was run again only after a fix for its failure.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| R25 | 6d3e994 | `every`, 13, 3,000 | auto 3, 101 | passed: 135,086 succeeded, through 66 faults. One allowed wait |
| T2 | 6d3e994 | the simulator | 2,500 seeds from 31000000 | passed |
| R26 | 6d3e994 | `every`, 13, 1,000 | auto 4, 107 | passed: 142,970 succeeded, through 68 faults. One allowed wait |
| C18 | fe7761b | `tidewater check`, 10, 500 | spread 3, 202 | **failed**: short pauses twice in 41 faults, both on hot rows. One waited 2.5 s for [a row that nobody wanted](../bugs/slow-lease-goes-to-another-transaction.md). One waited 2.4 s through three epochs: a hand-back, the gathering of a table, and the loss of a node |
| C19 | a8fbab2 | `tidewater check`, 10, 500 | auto 3, 201 | passed: 115,006 commits, through 41 faults |
| B2 | 62f3294 | the 15 scripts that had shown hangs at 0f3ed47 | | passed |
| R27 | fa7ea00 | `every`, 13, 1,000 | auto 4, 323802542 | passed: 142,101 succeeded, through 59 faults. Three allowed waits |
| C20 | b5d5aff | `tidewater check --faults empty-disk --trials 8`, 1, 500 | auto 2, 311 | passed. The longest wait was 1.2 s; the 2.3 s that this fault once gave before 0f3ed47 did not recur |
| R28 | b5d5aff | none, 2, 1,000 | auto 3, 109 | passed: 30,072 succeeded, and no fail-over |
| R29 | b5d5aff | `every`, 13, 1,000 | spread 3, 108 | passed: 121,030 succeeded, through 63 faults. One allowed wait |
| C22 | 78edb19 | `tidewater check --hostile`, 35 attacks | auto 2, 1191798254 | **failed**: harm 20 times. The p99 on hot rows was 0.30 to 0.45 s under 19 attacks, and 0.24 s with none. The others' p99 was 0.31 s under `long-calls`. No bystander waited over 0.54 s, and the stated limits held |
| C21 | 5e04def, with the change of 67a02ce | `tidewater check --hostile`, 35 attacks | auto 2, 1191798254 | **failed**: harm 3 times. [The p99 on hot rows](../bugs/hot-rows-are-at-the-hostile-limit.md) was 0.45 s under `long-calls`, 0.37 s under `catalog` and 0.32 s under `table-ids`. The others' was 0.29 s at most, and the stated limits held. Whoever wrote those two changes started this run |
| C23 | 5e04def | `tidewater check --aimed`, 3, 500 | auto 3, 948224668 | passed: 27,660 commits, through 7 faults |
| R30 | 727ad53 | `every`, 13, 1,000 | auto 3, 415131423 | passed: 129,586 succeeded, through 66 faults. Two allowed waits |
| C24 | 2e09a3e | `tidewater check`, 10, 500 | spread 3, 202 | **failed**, with the fix for the first wait of C18: [short pauses](../bugs/pauses-exceed-their-limits.md) once in 42 faults. The load waited 2.04 s, through the gathering of a table, a `slow-link`, and the move to one adjudicator. Hot rows kept their limits |
| C25 | 10fb1a8 | `tidewater check --hostile`, 35 attacks | auto 2, 1191798254 | **failed**, with the fixes for C22: harm twice. The p99 on hot rows was 0.36 s under `long-calls`, and the others' 0.33 s under `table-ids`. The stated limits held |
| T3 | 15 commits, from 6d3e994 to 6aa6e22 | the simulator: 44,000 plain, 7,200 `--lasting` and 6,800 `--operator` | 58,000 seeds, from 40000000 and from 41000000 | **failed** in three, which all pass at e44cd9a. At 5388c73, [a site committed nothing for a minute](../bugs/seal-is-given-up-before-a-slow-site-answers.md) in 40007707, and [status did not name a wait](../bugs/wait-for-another-log-is-not-reported.md) in 40009325. At 5520763, a node did not serve 30 s after the faults in 40018501, as a seal waited for a torn write |

No run lost a commit or gave a wrong answer, and no audit of the load failed.

## Before 6d3e994

These began at f0eaf6c. But where it says otherwise, they ran one at a time on ten cores of their own, while the machine's other cores and its disk were very busy.
Fixes were landing meanwhile, so each has its own commit, and **none is of the last commit**. A seed that appears twice was run again only after a fix for its failure.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| C9 | f0eaf6c | `tidewater check`, 10, 500 | auto 3, 201 | passed: 119,685 commits, through 41 faults |
| R19 | f0eaf6c | `every`, 13, 1,000 | auto 4, 323802542 | passed: 154,805 succeeded, through 51 faults. One allowed wait of 14 s, as in R14 |
| C10 | 5a46fa4 | `tidewater check`, 10, 500 | spread 3, 202 | **failed**: short pauses 3 times, in 2 of 39 faults. The load waited 5.9 s under `site-then-node`; hot rows 5.0 s and the load 3.6 s under `slow-node` |
| C11 | 497ac08 | `tidewater check --aimed`, 5, 100, on busy cores | spread 2, 302 | **failed**: short pauses once in 14 faults. The load waited 3.4 s for the loss of a node |
| R20 | 3c1511f | `every`, 13, 3,000 | auto 3, 101 | **failed**: `hang` once in 65 faults, as [an advisory lock was answered after 14 s](../bugs/advisory-lock-answers-late-in-a-stall.md). The history of R18 was no trouble |
| R21 | 22dd8eb | `every`, 13, 1,000 | spread 3, 108 | **failed**: the same `hang`, once in 57 faults |
| C12 | 0419c2c | `tidewater check --aimed`, 5, 500 | auto 3, 301 | **failed**: in 14 faults, [one transaction that began with `SKIP LOCKED` got 40001](../bugs/skip-locked-got-a-conflict.md) |
| R22 | 1d42b17 | none, 2, 1,000 | auto 3, 109 | **failed**: `error-code` 13 times. A new fix answered a slow transaction's conflict with 54000, and not 40001. b4a42e1 took that back |
| C13 | 1d42b17 | `tidewater check --hostile`, 35 attacks | auto 2, 1191798254 | **failed**: harm 23 times. The others' p99 was 0.37 s under `locks` and 0.31 s under `padded-commit`, and on hot rows 0.31 to 0.44 s under 21 attacks. No bystander waited over 0.5 s, and the stated limits held |
| C14 | f71d908 | `tidewater check --aimed`, 3, 500 | spread 3, 303 | **failed**: in 7 faults, one advisory lock was granted after 10.7 s, under `slow-disks-stay` |
| C15 | 360c389 | `tidewater check`, 10, 500 | auto 3, 201 | no verdict: stopped after 3 minutes, to make room for R23 and R24 |
| R23 | 28d1a36 | none, 2, 1,000 | auto 3, 109 | passed, with the fix for R22: 30,886 succeeded |
| R24 | f168223 | `every`, 13, 1,000 | spread 3, 108 | passed, with the fix for R20 and R21: 121,296 succeeded, through 62 faults, among them the one that had failed. One allowed wait of 14 s |
| C16 | 57d78ac | `tidewater check --aimed`, 3, 500, on busy cores | spread 3, 303 | **failed**: with that fix no answer was late, but under `slow-disks-stay` it gave two `FOR UPDATE`s 55P03 after 9 s, and not 10. |
| C17 | a697b51 | `tidewater check --aimed`, 3, 500, on busy cores | spread 3, 303 | passed, with [the fix for C16](../bugs/stall-in-a-lock-queue-blamed-on-rivals.md). Whoever wrote that fix started this run |
| B1 | cc90c7c | the 91 scripts that had shown bugs at 0f3ed47 | | **failed**: 89 pass. [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) and [answer-takes-over-10-s](../bugs/answer-takes-over-10-s.md) still show |

No run lost a commit or gave a wrong answer, and no audit of the load failed. The seeds 101, 107 and 202 were run again only [later](#before-e44cd9a).
Whoever mended the pauses ran 202 [five times, as those fixes went in](../bugs/pauses-exceed-their-limits.md); the last passed.
C13 was judged as C8 was. Its commit had a judge that left out the time for which an honest client had a row reserved, and that found 3 of the 23. It has been taken back.

### The promises that those runs do not reach

For these the checker wrote clients of its own, against a lab of nine nodes with TLS and a password. Beside them 18 clients made named transfers, which were audited. In most parts
a node lost power or was paused every 8 s. They ran on busy cores.

| promise | what was tried |
| --- | --- |
| P38 | 25 kinds of long statement, each with a cancel request and with a timeout; 120 cancel requests that race a commit; waits at a site that is cut off |
| P48 | two databases with the same names, made and dropped six times: rows, sequences, locks, notifications and changes. Temporary tables, after a goodbye, a dropped socket and a crash |
| P49 | a schema with most types and kinds of object, from PostgreSQL in and out again; and a dump under load |
| P52, P62 | wrong logins, other methods, no TLS, HTTP pages, the peer port; 128 relations searched for a verifier; three renewals of the certificates |
| P53 | about 190 random grants and revocations, and after them 2,800 statements of three roles, each compared with PostgreSQL 15 |
| P54 | ten kinds of revocation, against 144 open connections and transactions at three sites |
| P55 | four backups under those faults; one whose node dies; four damaged files; a restore that loses its node twice, while a client watches for a part |
| P59 | two old disks of an abandoned site, before and after its return on an empty one; the release of format 4 on a newer folder |

| run | commit | verdict |
| --- | --- | --- |
| O1 | f0eaf6c | **failed**: at a site that was cut off, a cancelled wait for an advisory lock ended only after 3.5 s (P38). `set_config` did not refuse a role, though the next statement did; `RETURNING 1` and `DROP OWNED` needed more rights than in PostgreSQL (P41) |
| O2 | 6066f41 | **failed**: `FOR SHARE` of a view went by the caller's rights on its table, and not the owner's; a schema's owner could not drop a view in it, nor a member `DROP OWNED` (P41, P53) |
| O3 | 28d1a36 | passed, with the fixes for those |

Six more alarms in O1 and O2 were the checker's own mistakes. Its clients were corrected, and those parts run again or left to the next run. It allowed no time for a node to read new certificates, which takes up to a second;
only 20 s for a crashed node's temporary tables to go, which took under 80; and no 40003 for a cancelled commit. It revoked an owner's own privileges, which [cannot be done](../../docs/use/roles.md). It compared with a dump that
PostgreSQL itself does not load unchanged. And it searched the changes for a name that a random key can contain, which is its likely but unproved reason for one alarm about P48.

`demo` worked on two cores at 1d42b17. At 01924d4e it was held there in three runs of three, by `go run`, `go install` and the package, with p99s of 139 to 195 ms on a machine with a load of over 80. None was on target. The runs that showed [what `--aimed` can find](simulator.md#planted-bugs) had planted bugs; without them, its four faults of disks passed at c02dbbe with the same flags.
Its very first trial failed on a mistake of its own, as it closed a portal of the protocol from SQL.

## Earlier, while the first fixes went in

These ran one at a time on eleven cores of their own, while other cores of the machine, and its disk, were busy. Fixes were landing meanwhile, so each has its own commit, and
**none is of the last commit**. The seeds are those of the runs at 0f3ed47. The labs had the default cache and history.

| run | commit | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- | --- |
| R13 | f14c3f7 | none, 2, 1,000 | auto 3, 109 | passed: 32,947 transactions succeeded, and no fail-over |
| R14 | 2afc350 | `every`, 13, 1,000 | auto 4, 107 | passed: 160,718 succeeded, through 63 faults. One wait of 14 s that the contract allows, when one site was lost just as all of another had restarted |
| C6 | a559e40 | `tidewater check`, 10, 500 | auto 3, 201 | **failed**: short pauses twice in 41 faults, 2.7 s under `cut-node` and 3.8 s under `slow-node` |
| R15 | 7503ef8 | `every`, 13, 1,000 | spread 3, 108 | **failed**: `lab-command`, as the cluster was not healthy a minute after a site was emptied. That ended the run after 37 faults and 9 minutes; the rest of its record passed |
| C7 | c0d9f33 | `tidewater check`, 10, 500 | spread 3, 202 | **failed**: short pauses 10 times, in 7 of 35 faults, up to 9.9 s |
| R16 | 4a6921f | `every`, 13, 3,000 | auto 3, 101 | no verdict: stopped after 2 minutes, to make room for R17 |
| R17 | 0d09787 | `every`, 13, 1,000 | spread 3, 108 | passed, with the fix for R15: 115,570 succeeded, through 52 faults. One allowed wait of 14 s, as in R14 |
| C8 | 2de2868 | `tidewater check --hostile` | auto 2, 1191798254 | **failed**: harm 5 times. Under `large-commits` the others' p99 was 0.65 s, and 0.90 s on hot rows; under three other attacks it was 0.30 to 0.33 s on hot rows. The stated limits held |
| R18 | 26f6161 | `every`, 13, 3,000 | auto 3, 101 | **failed**: `lab-command`, as in R15. That ended the run after 33 faults; the rest of its record passed. One of those who wrote the fixes started this run |
| T1 | f69c157 | | | passed: the tests that the list names for P36, P39, P52 and P62; `TestTransactionsStayOpenForFiveMinutes`; seeds 1 to 1,000 of the simulator; `demo` for 20 s on two cores |

No run lost a commit or gave a wrong answer, and no audit of the load failed. There was no time for the seed 323802542.

- In C6 both pauses were of a pipeline that wrote two hot rows. It waited while interactive transactions that had lost on those rows tried again, and later writers passed it.
  That run was before [a fix for such waits](../bugs/write-waits-behind-chain-of-locks.md).
- In C7, after that fix, four pauses were again of one-message transactions on hot rows, of 2.0 to 3.5 s. Six were of the load, of 2.7 to 9.9 s, while uncontended writes waited at most 1.5 s.
  Its backlog grew while a fault lasted: with central away, from 1.5 to 4.4 s in 45 s. Probably its connections, which suffice for waits of 300 ms, were all in use. That was not shown.
- In R15 the emptied site served after 7 s, but took 85 s to [fetch the history of changes](../bugs/history-comes-back-slowly.md). The minute is the referee's limit; no promise names one.
  In R17 that still took about 50 s a site, and in R18 [a longer history](../bugs/long-history-delays-healthy.md) failed it again.

## At 0f3ed47

But for R12 and C3 to C5, two labs shared eight cores, which were busy: that may lengthen a pause, and explains nothing else.
The referee's labs had `--cache-mib 128`, and those with faults `--history-mib 256`. R1, R2 and R4 used an earlier referee, with fewer kinds of client and without the `aimed` faults.

| run | faults, minutes, load | placement, nodes a site, seed | verdict |
| --- | --- | --- | --- |
| R1, R4, R2 | `every`, 11, 3,000 | auto 3, 101; auto 4, 104; spread 3, 102 | failed only on `overlap`, which was the referee's mistake: a `FOR UPDATE` had moved each snapshot |
| R3 | none, 0.7, none | auto 3, 103 | passed |
| R5 | `aimed`, 10, 2,000 | auto 3, 105 | passed, once the referee knew the 57P01 of objects.md |
| R6 | `aimed`, 10, 1,000 | spread 3, 106 | passed |
| R7 | `every`, 13, 1,000 | auto 4, 107 | **failed**: `job-hidden` 3 times, and `unavailable` for 13.4 s under `slow-site` |
| R8 | `every`, 13, 1,000 | spread 3, 108 | passed, once the referee let a listener end with 57P01 after its site was emptied |
| R9, R10 | none, 1.5, 1,000 | auto 3, 109; spread 3, 110 | R9 **failed**: `job-hidden` once. R10 passed |
| R11 | `site-nap,adjudicator-naps,standby`, 4, 3,000 | auto 4, 111 | passed |
| R12 | `every`, 13, 1,000, on twelve cores of its own | auto 4, 323802542 | **failed**: `hang`, as an advisory lock got its 55P03 after 15.4 s; `unavailable` for 9.9 s under `slow-site` |
| C1 | `tidewater check`, 10, 500 | auto 3, 201 | **failed**: short pauses 5 times, up to 6.1 s; one 57P01, just after its node's pause of 9 s |
| C2 | the same | spread 3, 202 | **failed**: short pauses 15 times, up to 13.3 s |
| C3 | `tidewater check`, 8, 500, on ten cores of its own | auto 3, 201 | **failed**: short pauses 4 times, up to 8.4 s; two late 53000s |
| C4 | the same | spread 3, 202 | **failed**: short pauses 6 times, up to 10.5 s |
| C5 | `tidewater check --hostile`, on twenty cores | auto 2, 1191798254 | **failed**: harm 12 times, with waits of up to 8.5 s; 14 errors at good nodes; a lost turn; a late 53000 |

`job-hidden` means that `SKIP LOCKED` found no job though one was free, `unavailable` that a site which the fault spared committed nothing for too long, and `hang` that an answer took over 10 s.

## Earlier verdicts

The list of promises had these until it was cut down to the present ones. *Held* at 0f3ed47 means in every run at that commit that has the promise's check; after *broken* come the runs or the
cases that showed it. The last column is the same for the runs from 6d3e994 to 099e3b7, and for the bugs that were then open. A run that it calls *earlier* is of a commit before 6d3e994.
Most bugs at 0f3ed47 were found by cases that aimed at them, and by no run.

| id | at 0f3ed47 | up to 099e3b7 |
| --- | --- | --- |
| P1 | held | held |
| P2 | **broken**: [stores-discard-rows-while-logs-are-away](../bugs/stores-discard-rows-while-logs-are-away.md), [bad-byte-in-log-drops-later-commits](../bugs/bad-byte-in-log-drops-later-commits.md), [portal-undoes-committed-writes](../bugs/portal-undoes-committed-writes.md), [nested-ddl-erases-table](../bugs/nested-ddl-erases-table.md) | held |
| P3 | **broken**: R7, R9 (`job-hidden`), [skip-locked-misses-acknowledged-commit](../bugs/skip-locked-reads-too-little.md), [hand-over-empties-index-scan](../bugs/hand-over-empties-index-scan.md) | held |
| P4 | **broken** as worded, in R6 to R8 and R11; P5 stands for it | **broken** as worded, in each run of the referee with faults: [read-sees-unacknowledged-commit](../bugs/read-sees-unacknowledged-commit.md) |
| P5 | **broken**: [foreign-store-is-served](../bugs/foreign-store-is-served.md) | held |
| P6 | held | held |
| P7 | **broken**: [abandoned-disk-comes-back](../bugs/foreign-store-is-served.md) | held |
| P8 | held | held |
| P9 | held | held |
| P10 | **broken**: [slow-transaction-never-commits](../bugs/slow-transaction-never-commits.md) | held in the runs; **broken** by [transaction-without-a-lease-never-commits](../bugs/transaction-without-a-lease-never-commits.md), [scans-outlast-the-logs](../bugs/scans-outlast-the-logs.md) |
| P11 | **broken**: [failed-fetch-misplaces-savepoint](../bugs/portal-undoes-committed-writes.md) | held |
| P12 | **broken**: [closed-portal-allows-write-skew](../bugs/portal-undoes-committed-writes.md) | held |
| P13 | **broken**: [for-update-of-view-locks-nothing](../bugs/for-update-of-view-locks-nothing.md) | held |
| P14 | **broken**: [moved-snapshot-passes-a-write](../bugs/undone-change-passes.md) | held |
| P15 | **broken**: [replay-commits-other-than-notice](../bugs/discarded-attempts-leave-traces.md) | held |
| P16 | **broken**: [discarded-attempts-leave-traces](../bugs/discarded-attempts-leave-traces.md) | held |
| P17 | **broken**: [error-after-commit](../bugs/portal-undoes-committed-writes.md) | held |
| P18 | **broken**: [outcome-false-after-prepare](../bugs/outcome-false-after-prepare.md), [fast-clock-forgets-names-early](../bugs/fast-clock-forgets-names-early.md) | held |
| P19 | **broken**: [removal-loses-history](../bugs/removal-loses-history.md) | held |
| P20 | held | held in the runs; **broken** by [timestamps-stay-ahead](../bugs/timestamps-stay-ahead.md) |
| P21 | held | held in the runs; **broken** by [slow-clock-stretches-staleness](../bugs/slow-clock-stretches-staleness.md) |
| P22 | **broken**: [bad-byte-in-log-drops-later-commits](../bugs/bad-byte-in-log-drops-later-commits.md), [bad-blocks-erase-every-copy](../bugs/bad-blocks-erase-every-copy.md), [abandoned-disk-comes-back](../bugs/foreign-store-is-served.md) | held in the runs; **broken** by [two-spoiled-disks-lose-a-commit](../bugs/two-spoiled-disks-lose-a-commit.md) |
| P23 | **broken**: R12, [alter-sequence-hangs-nextval](../bugs/alter-sequence-hangs-nextval.md) | held. A request that makes progress [can take longer](../bugs/answer-takes-over-10-s.md), as in B3 and B5; **broken** by [refusal-after-a-preload-comes-late](../bugs/refusal-after-a-preload-comes-late.md) |
| P24 | **broken**: C1, [deferred-lock-closes-connection](../bugs/deferred-lock-closes-connection.md) | held in the runs; **broken** by [many-large-commits-stall-narrow-links](../bugs/many-large-commits-stall-narrow-links.md) |
| P25 | **broken**: [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) | held in the R and C runs; **broken** by [copy-query-gets-40001](../bugs/copy-query-gets-40001.md), as in B3 and B5 |
| P26 | held | held in the runs; **broken** by [retry-that-commits-at-once-needs-a-sixth-try](../bugs/retry-that-commits-at-once-needs-a-sixth-try.md) |
| P27 | **broken**: [old-place-aborts-for-update](../bugs/old-place-aborts-for-update.md) | held |
| P28 | **broken**: R7, R9 (`job-hidden`), [for-update-of-view-locks-nothing](../bugs/for-update-of-view-locks-nothing.md) | held |
| P29 | held | held |
| P30 | held | held |
| P31 | **broken**: [stuck-council-is-not-reported](../bugs/stuck-council-is-not-reported.md) | held, but for one seed of T3, which is mended |
| P32 | **broken**: C1 to C4, R7, [healed-link-stays-dead](../bugs/healed-link-stays-dead.md) | held under `auto`, in C19, C20, C23 and C28; **broken** under `spread`, in C18 and C24, though not in C27; **broken** by [pauses-exceed-their-limits](../bugs/pauses-exceed-their-limits.md) |
| P33 | **broken**: [power-loss-recovery-waits-for-one-node](../bugs/power-loss-recovery-waits-for-one-node.md) | held in the runs, but for two seeds of T3, which now pass; **broken** by [small-council-needs-every-seat](../bugs/small-council-needs-every-seat.md) and [node-stays-behind-while-a-site-is-away](../bugs/node-stays-behind-while-a-site-is-away.md) |
| P34 | not checked | held: R28, R35, T2 and T3 |
| P35 | **broken**: [refusal-53000-comes-late](../bugs/refusal-53000-comes-late.md) | held in the runs; **broken** by [overload-reaches-bystanders](../bugs/overload-reaches-bystanders.md), [line-slows-and-refuses-late](../bugs/line-slows-and-refuses-late.md) |
| P36 | not checked | held in O4, for 288 s |
| P37 | **broken**: R7, R12 (`slow-site`) | held for a slow site, and for the round trip in O4; for hot rows under faults see P32 |
| P38 | **broken**: [one-call-holds-every-slot](../bugs/one-call-holds-every-slot.md) | held: O4 |
| P39 | not checked | held: O4 |
| P40 | held | held |
| P41 | **broken**: 44 cases of one client's SQL | held for the statements of S1 to S5; the rest not checked; **broken** by [small-differences-from-postgres](../bugs/small-differences-from-postgres.md) |
| P42 | **broken**: [hand-over-empties-index-scan](../bugs/hand-over-empties-index-scan.md) | held |
| P43 | **broken**: [add-primary-key-undoes-other-changes](../bugs/add-primary-key-undoes-other-changes.md) | held in the runs; **broken** by [copy-fails-beside-a-migration](../bugs/copy-fails-beside-a-migration.md) |
| P44 | held | held |
| P45 | **broken**: [rolled-back-alter-repeats-sequence](../bugs/rolled-back-alter-repeats-sequence.md) | held |
| P46 | held | held |
| P47 | **broken**: [read-only-lock-keeps-old-snapshot](../bugs/read-only-lock-keeps-old-snapshot.md) | held |
| P48 | **broken**: [nested-ddl-reaches-other-database](../bugs/nested-ddl-erases-table.md) | held: O4 |
| P49 | **broken**: [dump-zeroes-intervals](../bugs/dump-changes-definitions.md) | held for the rows, in S3; for definitions earlier, in O2 and O3 |
| P50 | **broken**: C5, [truncates-end-every-node](../bugs/truncates-end-every-node.md), [one-call-holds-every-slot](../bugs/one-call-holds-every-slot.md) | **broken** in C21, C22, C25, C26 and C29; **broken** by [hot-rows-are-at-the-hostile-limit](../bugs/hot-rows-are-at-the-hostile-limit.md), [indexed-commit-delays-others](../bugs/indexed-commit-delays-others.md), [many-large-commits-stall-narrow-links](../bugs/many-large-commits-stall-narrow-links.md), [some-large-commits-cross-whole](../bugs/some-large-commits-cross-whole.md), [handshake-flood-from-own-address](../bugs/handshake-flood-from-own-address.md) |
| P51 | **broken**: [do-block-exhausts-memory](../bugs/do-block-exhausts-memory.md) | held: C21, C22, C25, C26 and C29 |
| P52 | not checked | held: O4 |
| P53 | **broken**: [stored-expression-hijack](../bugs/stored-expression-hijack.md) | held earlier, in O3. The published flaws were not checked |
| P54 | **broken**: [revoke-from-view-owner-ignored](../bugs/revoke-from-view-owner-ignored.md) | held: O4 |
| P55 | **broken**: [backup-keeps-dangling-temp-references](../bugs/backup-keeps-dangling-temp-references.md) | held for whole backups, in S3; for failures earlier, in O1 to O3. Over links of 5 Mbit/s a restore [can give up](../bugs/many-large-commits-stall-narrow-links.md) |
| P56 | **broken**: [removal-loses-history](../bugs/removal-loses-history.md) | held for a change of members, and for SIGTERM in S2 to S5 |
| P57 | held | held |
| P58 | **broken**: [failed-flush-freezes-node](../bugs/failed-flush-freezes-node.md) | held |
| P59 | **broken**: [abandoned-disk-comes-back](../bugs/foreign-store-is-served.md) | held earlier, in O1 to O3 |
| P60 | **broken**: [status-would-survive-is-false](../bugs/status-would-survive-is-false.md) | held for *healthy*, and in O5 for what it would survive; `/readyz` not checked |
| P61 | in doubt: C1 and C2 had waits of 2.9 to 3.6 s on hot rows, under noise | held, to the 2 s of P32 |
| P62 | not checked | held: O4 |
| P63 | held for `lab`; the rest not checked | held for `lab`, `demo` and the README; for `go test ./...` on two cores in T4 |

Those verdicts are of this wording, where it has changed since:

| id | promise |
| --- | --- |
| P10 | Retries do not livelock, and favour no site for ever. |
| P23 | No request waits for ever: a node that cannot make progress answers within 10 s. *Limit: slow links, large builds.* |
| P26 | A retry on its connection wins within 5 attempts at any site, if each takes under 1 s and the line is under a minute. *Limit: no fault.* |
| P27 | `FOR UPDATE` is served oldest first, and gets 55P03 after 10 s. Quick clients that begin so get no 40001 but by a fault. *Limit: hand-offs under `spread`.* |
| P28 | `SKIP LOCKED` skips and `NOWAIT` refuses a reserved row while its transaction is open, unless a fault loses it. |
| P38 | A cancel request or `statement_timeout` stops a statement, with 57014. *Limit: one call of a function, up to 8 s.* |
| P45 | No fault makes a sequence repeat. `setval` is transactional, and `last_value` is never behind. |
| P58 | A corrupt block costs no connection. A full or failing disk does not cost the store. |
| P59 | An abandoned node's disks are refused for good. So is another format, with nothing changed. |
