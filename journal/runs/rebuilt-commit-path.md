# The rebuilt commit path under faults

A tester who wrote none of it recorded clients on real processes, and judged the records. **No run showed a lost commit, a stale or dirty read, a wrong order, or a spot check that differed.**
**All five runs of the referee failed on waits,** and so did `tidewater check --aimed` and `--large`. Up to six labs shared six cores with other work, and the machine's load was 70 to 175. So these runs cannot show that the promises of time hold.
[Three later runs](#eight-more-faults-on-quieter-cores), of other faults and on quieter cores, had no failure on waits.

## The promises

| promise | verdict | by |
| --- | --- | --- |
| an acknowledged commit survives power losses, and the loss of a site | held | all |
| a read sees all that was acknowledged, and nothing that never commits | held | the referee, the check, the counters |
| no lost update; one order, which respects real time; serializability | held | the referee, the check, the replayer |
| a request commits once at most, an error commits nothing, and an answer goes to its own request | held | the counters, the referee |
| a site that is cut off, or has a wrong clock, misorders nothing | held | the referee |
| answers within 10 s; short pauses; only the listed errors; refusals at the door; recovery; fairness | **failed** on this machine | the referee, the check |

## The referee and the check

| run | commit | nodes, shortcuts | seed | result |
| --- | --- | --- | --- | --- |
| `referee -faults every,back` | 9e6dde02 | 9, forced | 101 | **failed**: `error-code` 2, `hang` 2. It ended after 6 faults, since the cluster was not healthy a minute after `wipe-round`, [as once before](last-check.md) |
| `back`, `aimed` and the five power losses | 9e6dde02 | 3, random | 102 | **failed**: `error-code` 24, `hang` 33, in 29 faults |
| some of `all` and `more`, with `-load 500` | 4a0d1767 | 3, usual | 103 | **failed** in 19 faults: `hang` 115, `held-up` 81, `not-stopped` 28, `error-code` 21, `refused-late` 10, `wait-wrong` 7, `writer-stopped` 4, `needless-failover` 3, `long-pause` 2, `lock-stale` 2, `unfair` 1, `no-recovery` 1 |
| `back`, the adjudicator's faults, power losses, `member`, `lost-rolling` | 4a0d1767 | 9, forced | 104 | **failed** in 13 faults: `hang` 87, `error-code` 31, `held-up` 7, `refused-late` 2, and one each of `deadlock-unseen`, `long-pause` and `wait-wrong` |
| `check`, with power losses, spoiled files, old disks and `adjudicator-away` | 9e6dde02 | 3, random | 201 | passed, through 12 faults |
| `check --aimed --trials 1` | 9e6dde02 | 9, forced | 202 | **failed**: a contended request waited 9.6 s in `late-node` |
| `check --aimed --faults late-node --trials 2`, side by side | 54cd292a, 9e6dde02 | 3, usual | 202 | **both failed**, with 9.6 s and 8.4 s |
| `check --aimed --faults none`, for 20 s | 9e6dde02 | 3, usual | 202 | passed. Two more were stopped for their stacks |
| `check --large` | 9e6dde02 | 3, random | 203 | **failed**: a read of the feed waited 7.2 s, and a large commit 9.7 s |

`tidewater verify` found all copies equal after each of those four of the referee.

- The `no-recovery` is a node that was emptied, and served only after 83 s. It was rebuilding its store of about 240,000 rows and entries. Why that took so long was not traced.
- Both of `lock-stale` are 57P03 from that node, and had no rows.
- The printed examples of `error-code` are 55P03 after 10 s. Most of those of `hang` are transactions with ballast.
- The wait in `late-node` [is older than this change](last-check.md). It is the first fetch of `skewThroughPortal`, or its commit, and comes outside faults too. One such client alone waits for 1.4 s at most.
  Each of its rounds ends in 40001, so the suspect is the place in line that the next round inherits. That was not shown.

To tell the machine from the program, both versions then ran side by side, with nothing else of these runs: `referee -faults wipe -nodes-per-site 1 -load 500 -duration 70s -seed 103`. That is one pair, and a short one.

| commit | result | requests that succeeded | until an emptied node served |
| --- | --- | --- | --- |
| 54cd292a | passed | 11,036 | 2.9 to 14.8 s, in 5 faults |
| 1ba9a49e | **failed**: a rewrite of a busy table got 55P03. Nothing hung | 11,522 | 2.7 to 6.9 s, in 7 faults |

## Eight more faults, on quieter cores

A second tester, who wrote none of it either, ran the referee with faults that those runs had not reached: `kill`, `kill-all`, `clock`, `clock-many`, `rollback`, `full-disk`, `slow-disk` and `node-away`.
By then entries left every 4 ms, and rounds took 2. One lab at a time ran on 12 cores, and the machine's load was 8 to 16 as runs began and ended.

| faults | commit | nodes, shortcuts | seed | commits | result |
| --- | --- | --- | --- | --- | --- |
| all eight, for 170 s | a8813375 | 9, usual | 401 | 141,005 | **failed**: `copies-differ` 1, in 15 faults. `tidewater verify` was interrupted |
| all eight, for 110 s | a8813375 | 9, forced | 402 | 90,806 | passed, through 9 faults |
| `rollback`, `full-disk` and `kill-all`, three times each, with `-load 500` | 33621584 | 3, usual | 403 | 88,366 | passed |

- The tester had given the first run 330 s in all. That ended `tidewater verify` about 15 s after the last read, before it had printed anything, and the referee counts that as `copies-differ`.
  So that run's copies were never compared, and it was not repeated. Its other checks passed. In the other two runs all copies agreed.
- Every node committed within 3.6 s of each repair. Where the referee timed a spared site's silence, it was 0.5 s at most on nine nodes. On three, a full disk cost 1.5 to 1.7 s.
- No node logged an error.
- The faults of the five failed runs were not run again, nor was 54cd292a. So it is still not shown that the machine alone caused those waits.

## The replayer

Each ran on six nodes, for 40 or 45 s, with pauses, kills, cuts or wrong clocks, mostly of the adjudicator. None found a difference from PostgreSQL.

| operations | commit | shortcuts | seed | commits |
| --- | --- | --- | --- | --- |
| ops.txt, some named | 9e6dde02 | forced | 301 | 38,064 |
| ops2.txt | 9e6dde02 | random | 302 | 38,609 |
| ops3.txt, with emptied nodes | 9e6dde02 | usual | 303 | 53,521 |
| ops4.txt, `-ddl`, with 4 MiB for the table of rows | 4a0d1767 | usual | 304 | 4,164 |
| ops5.txt, `-rare` | 4a0d1767 | forced | 305 | 7,671. Three large ones took 14 to 24 s |

## Counters, aimed at calls and the redo file

The referee sends no named statement, so a program was written for these runs, and is not kept. Its clients repeat prepared reads and writes of 400 counters, and a trigger gives each write a receipt.
Each answer repeats its request's number, and the version of a function that keeps being replaced. One function writes in only one call of 23. Clients time out, cancel, hang up and pipeline, and another holds locks on the hot rows.
A read must show all that any client had been told before it began, and a writer that has a receipt at the end.

For the redo file, one site is cut off, and the other two commit and lose power. One of those then has its file removed, cut, zeroed, flipped, put back, or mixed with old pages, with or without its watermark.

| faults | commit | nodes, clients | requests | wrong |
| --- | --- | --- | --- | --- |
| pauses, cuts and power losses of the adjudicator, its site and all | 9e6dde02 | 3, 120 | 50,289 | 0 |
| 14 such faults. The site that missed the commits is met first | 9e6dde02 | 3, 90 | 75,893 | 0 |
| 9 more, 3 of which left the redo file whole. The other site that had the commits returns empty | 9e6dde02 | 3, 90 | 86,914 | 0 |
| as the first, under overload: 12% were refused | 9e6dde02 | 6, 3,000 | 987,749 | 0 |
| an upgrade from 54cd292a by power losses, back, forward, and a power loss as soon as it is finalized | 5d5676aa | 3, 120 | 64,651 | 0 |
| a mix, with random shortcuts | 4a0d1767 | 9, 450 | 141,070 | 0 |
| a mix, under overload: 20% were refused | ea65aa78 | 3, 2,400 | 235,517 | 0 |
| a mix, with forced shortcuts | 1ba9a49e | 3, 1,200 | 370,995 | 0 |
| cuts and a pause, **with a planted bug**: a read that was given up counts as fresh | 5d5676aa | 3, 120 | 25,387 | 5, as it should |

Beside the empty site, the cluster went on five times, and lost nothing. Four times it waited until that site had its disk back: for a file that was old, removed, zeroed or mixed.

## Spot checks

The counters' runs made about 80,000, and none differed. No log of the referee's or the replayer's nodes has one that did, nor any of a check that kept its lab.

- 448 expressions that may depend on the session were read and written by prepared statements, under six sets of roles and settings, and compared with the same in a block. Only the time, random values and the log's position differed.
  That took three runs, since the first two asked for settings that are refused. Shortcuts were forced in those, and usual in the last.
- 3,500 statements of SQL's scripts ran on a lab with forced shortcuts, each query and write four times: 1,317 checks, and no false alarm. A first try with other scripts made only 12.

## The outside scripts of bugs

All 17 of those for lost data passed at 9e6dde02. Two of them ran at 4a0d1767 too, and passed.
