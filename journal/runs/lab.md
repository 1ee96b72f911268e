# Runs in a lab

[Ferrolink](../../docs/internals/workloads.md) has the workloads and the rules. This page has every run in a nine-node lab on one
machine. [machines.md](machines.md) has those on real machines, and [links.md](links.md) those over links that lose packets.

**The machine** is a virtual one with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. The load
generator shares its cores, and may open 20,000 files. Links are 70, 110 and 150 ms, clocks are skewed by up to 40 ms,
and every Ferrolink run passed its audit. Waits are in ms **above the floor**, for east/central/west.

Most runs are short and were made once, on a million cards after 4 s of warm-up (`--cards 1000000 --warmup 4s`).
The same run can differ by a fifth in CPU, with how busy the host is, and by a factor of two in p99 near saturation.

## Against 099e3b7

`bench/line --rate 50000 --cards 1000000 --warmup 5s --duration 25s`, in turn with 099e3b7, three times each. These commits have ordered sequences, lasting locks, format 9
and command numbers, and no work on the servers' speed. Waits are east's, above the floor. Every run passed its audit.

| commit | µs a commit | p50 | p99 | 099e3b7: µs | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| f1ca350 | 222, 219, 226 | 15, 15, 15 | 26, 24, 25 | 258, 230, 220 | 17, 16, 15 | 37, 25, 25 |
| 5113b80 | 284, 246, 225 | 20, 18, 17 | 37, 29, 27 | 286, 244, 230 | 18, 16, 16 | 39, 26, 25 |
| cb24477 | 245, 234, 231 | 18, 17, 17 | 34, 28, 29 | 254, 222, 239 | 17, 15, 16 | 37, 26, 26 |

All were on target, but for 099e3b7's first run in each of the last two rows. The CPU is the same within the noise. **The median wait is 1 to 2 ms longer** in those two rows. They
have [the new generator](../load-generator.md), which naps between its turns, and also the last of the changes to locks. We did not find which of them it is.

The same command, with calls, typed programs, sorted runs, one thread, and six copies for four:

| commit | µs a commit | p50 | p99 | 099e3b7: µs | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 9c05255 | 209, 217, 223 | 16, 18, 19 | 27, 30, 34 | 299, 279, 280 | 35, 21, 23 | 142, 45, 60 |

This flatters the gain. The machine's cores waited for the host for 27 to 131 s in the runs of 099e3b7, and for 2 to 16 s in ours. Against the calmer runs above it is about a tenth,
and [at 100,000 a second there is none](../whole-commit.md).

## Targets

Runs are at `9a31090`, or at `072a07d` where they say so. [Two rows were run again](#at-64c85ad) on later code. The first column is the
argument of `bench/targets`.

| row | target | result | |
| --- | --- | --- | --- |
| `long`: 6 million cards, 50,000 a second, 5 minutes, three times | p99 within 40, p50 within 15 | p99 23/22/21, 26/25/23 and 84/84/68; p50 13/12/12, 13/13/12 and 16/15/14 | **2 of 3** |
| the same | 200 µs of CPU a commit | 207, 200 and 230 µs | **missed** |
| the same | 2 GiB a node, and level | at most 1,177, 1,052 and 1,314 MiB, early on; 970, 987 and 991 at the end | met |
| `triangles`: 150,70,110, 150,150,150 and 70,70,70, 20 s each | on target | p99 24 or less; 159, 157 and 169 µs | met |
| `highest`: `peak` against `uniform`, 10 s each | 80% | both held 125,000, and neither 150,000 | met |
| `hot`, 20 s | 10,000 a second held | on target, p99 16/11/8 | met |
| `storms`, and again at `072a07d`: 30 clients on 1 card, 45 s | 5 a second, 5 attempts, 28 to 39% each | 6.9 and 7.0, 2 attempts, 32/35/33% | met |
| 3,000 clients on 2,000 cards, 15 s | 4,000 a second, 5 attempts | 8,575 and 8,633, 2 attempts | met |
| those beside `peak` at 50,000, 20 s | held, and no client starves | held, p99 40/41/36 and 25/26/24; storm 4,813 and 4,991 a second, 3 attempts; the unluckiest client committed twice, and once | met |
| `overload`, on 12 cores, three times | 75% of the held load, fair, bounded, quick to recover | means of 104 to 114%, worst seconds of 74, 76 and 74%; fair; 1,060 MiB; 1 s | met **on average** |
| `slow`: east delayed by 2 s, four times, and once at `072a07d` | p99 of 150 ms in all, at central and west | 131 and 132; 129 and 130; 129 and 129; 133 and 134; 129 and 130 | met |
| east capped at 5 Mbit/s, three times, and once at `072a07d` | the same | 129 and 130, or less | met |
| `operations`: a backup of 6 million cards | on target; the restore passes the audit | p99 21; it passed | met |
| a rolling restart | no failed request, and none over 500 ms | none failed; the slowest took 422 ms in all | met |
| metrics and consoles | under 3% of the CPU | 0.48% | met |

- **The long run.** The machine's processors waited 20, 268 and 619 s for the host's. Between the last two, `3fefd4c` took 231 µs, with a p99 of
  139/159/102 and 590 s of such waiting. So a busy host explains the third run, but not the 207 µs of the first. The profile is flat, and
  [three attempts](../wake-ups.md#third-attempt-nothing-worth-its-price) gained 3% at most.
- **A slow site.** East's requests all succeed afterwards. [The journal](../slow-site.md) has the cause of the earlier misses, and the runs between.
  On a very busy host, where even seconds before the fault had a p99 of up to 174 ms, `109ae43` missed all three times: 156 and 158, and 153 and 151, with
  the delay, and 160 and 162 with the cap. On another, `c2d25f2` had 138 and 140 with the delay.
- **Overload.** Only the second row is exactly twice the held load. East's median wait was 1.3 s or more, nearly all of it in the generator.

| 12 cores held | offered | commits a second | in the worst second | shares, of 45/35/20% | most memory | on target again |
| --- | --- | --- | --- | --- | --- | --- |
| 80,000, and not 90,000 | 140,000 | 82,999 | 59,265 | 44.3/34.6/21.1 | 1,043 MiB | after 1 s |
| the same machine | 160,000 | 90,836 | 60,479 | 44.5/34.2/21.3 | 1,060 MiB | after 1 s |
| 70,000, and not 80,000 | 160,000 | 72,630 | 51,832 | 44.3/34.3/21.3 | 994 MiB | after 1 s |

The highest loads, on a busy host:

| rate | `peak`: worst site's p99 | µs | `uniform`: worst site's p99 | µs |
| --- | --- | --- | --- | --- |
| 100,000 | 88 | 152 | 84 | 166 |
| 125,000 | 111 | 137 | 139 | 149 |
| 150,000 | 463: not held | 124 | 1,487: not held | 132 |

## The targets at `3fefd4c`

Some runs were at `e5e633f`, which has the same code.

| row | target | result | |
| --- | --- | --- | --- |
| `long`: 6 million cards, 50,000 a second, 5 minutes, twice | p99 within 40, p50 within 15 | p99 32/32/29 and 22/22/20; p50 14/14/13 and 12/12/11 | met |
| the same | 200 µs of CPU a commit | 207 and 186 µs | **1 of 2** |
| the same | 2 GiB a node, and level | at most 1,049 and 1,165 MiB; 989 and 1,012 at the end | met |
| `triangles`: 150,70,110, 150,150,150 and 70,70,70, 20 s each | on target | p99 20 or less; 158, 159 and 156 µs | met |
| `highest`: `peak` against `uniform`, 10 s each | 80% | both held 150,000, and nothing higher was tried | met that far |
| `hot`, 20 s | 10,000 a second held | on target, p99 16/10/8 | met |
| `storms`: 30 clients on 1 card, 45 s | 5 a second, 5 attempts, 28 to 39% each | 6.9, 2 attempts, 32/35/33% | met |
| 3,000 clients on 2,000 cards, 15 s | 4,000 a second, 5 attempts | 8,606, 2 attempts | met |
| those beside `peak` at 50,000, 20 s | held, and no client starves | held, p99 32/32/33; storm 4,921 a second, 3 attempts, the unluckiest client committed twice | met |
| `overload`: 140,000 on 12 cores, twice | 75% of the held load, fair, bounded, quick to recover | means 86,842 and 77,245 a second, worst seconds 55,092 and 53,254, against 52,500; fair; 1,029 MiB; 1 s | met, but see below |
| `slow`: east capped at 5 Mbit/s, twice | p99 of 150 ms in all, at central and west | 129 and 129; 130 and 130 | met |
| east delayed by 2 s, four times | the same | 905 and 860; 219 and 170; 130 and 130; 218 and 174 | **1 of 4** |

- **CPU.** In the first long run the machine's processors waited 336 s for the host's, and in the second 20 s. Much of the cost is
  that of waking nine processes, which does not grow with the load: a commit takes about 1,140 µs at 2,000 a second, and 110 at
  150,000. These cards fit in the row cache, and 60 million would not. See [wake-ups.md](../wake-ups.md).
- **Memory.** In the first long run the median node had 764, 808, 835, 829, 840, 849, 844, 853, 850, 860 and 857 MiB, at steps
  of 30 s, and the largest went from 913 to 995. What had kept growing was outside Go's heap. It stopped
  once the block cache was halved and inserts no longer read blocks.
- **Overload.** 12 cores held 70,000 on both machines, and 80,000 only on the first. There 140,000 is less than twice the held load,
  and the worst second was 69% of it. See [overload.md](../overload.md).
- **A slow site.** The medians stay at 120 ms, and east catches up. The one run with a delay whose seconds we
  looked at was the one that passed, with no new epoch. So we did not know [the cause](../slow-site.md) of the other three. A later run on a busy
  machine had no new epoch either, but p99 reached 350 ms about 5 s after the delay began, and 470 as it ended. Another had no such spike in its first 7 s.

The highest loads, with `--connections 19000`:

| rate | `peak`: worst site's p99 | µs | `uniform`: worst site's p99 | µs |
| --- | --- | --- | --- | --- |
| 100,000 | 42 | 146 | 68 | 160 |
| 125,000 | 121 | 133 | 69 | 134 |
| 150,000 | 115 | 110 | 178 | 126 |

## The targets earlier

At `c9a1485`, one run each, unless it says otherwise.

| `bench/run` | target | result | |
| --- | --- | --- | --- |
| `--cards 6000000 --rate 50000 --warmup 10s --duration 5m` | p99 within 40, p50 within 15 | p99 21/21/20, p50 12/12/12 | met |
| the same | 200 µs of CPU a commit | 257 µs | **missed** |
| the same | 2 GiB a node, and level | 1,145 MiB, but still rising | **not level** |
| `--rate 50000 --links 150,70,110`, 15 s | on target | p99 19/19/19 | met |
| the same on `150,150,150` | on target | p99 27/27/25 | met |
| the same on `70,70,70` | on target | p99 25/24/24 | met |
| highest load held, `peak` against `uniform` | 80% | `peak` held 100,000, and `uniform` did not | met |
| `--workload hotrow --rate 10000 --cards 10000`, 10 s | held | on target, p99 14/9/8 | met |
| `--workload storm --storm-clients 30 --storm-cards 1`, 45 s | 5 a second, 5 attempts, 28 to 39% each | 6.9, 2 attempts, 32/35/33% | met |
| `--workload storm --cards 10000`, 10 s | 4,000 a second, 5 attempts | 8,655, 2 attempts | met |
| `--rate 50000 --storm-clients 3000`, 15 s | held, and no client starves | held, p99 68/66/60; storm 5,257 a second, 4 attempts, the unluckiest client committed once | met |
| [overload](../overload.md), on three commits | 75% of the held load, fair, bounded, quick to recover | 66,816, 73,826 and 57,370 a second against 52,500, but 23,713 in the worst second; fair; under 1 GiB; 2 s | met **on average** |
| east capped at 5 Mbit/s | p99 of 150 ms in all | 203 and 170; at `fac0a9d`, 127 and 128 | **1 of 2** |
| east delayed by 2 s | the same | 253 and 220; at `fac0a9d`, 2,490 and 2,572 | **missed** |

- **CPU.** Much of it is the cost of waking nine processes, which does not grow with the load: a commit takes about 1,250 µs at
  2,000 a second, and 174 at 100,000. See [wake-ups.md](../wake-ups.md).
- **Memory.** The largest node had 799, 888, 938, 971, 998, 1056, 1085, 1093, 1127 and 1143 MiB, at steps of 30 s. A block
  cache of 512 MiB that is still filling would explain that, but five minutes do not show it.
- **A slow site** (`--rate 20000 --slow east`, with `--slow-delay 2s` or `--slow-mbit 5`, for 12 or 15 s, on 100,000 cards). In most
  seconds central and west have a p99 of 127 ms, and east catches up afterwards. But a sudden delay looks like a cut. East's nodes
  drop out and return at different moments, and control may move east's follower among them. That ends the
  epoch about 3 s in, and paused everyone for 0.2 s in one run and 2.6 s in the other. Making control wait longer for such
  nodes did not cure it: two runs of three still paused for 0.2 s. We did not find the cause of the
  capped run's miss; its worst wait was 271 ms.

## At 64c85ad

The host was quiet: the machine's processors waited 5 to 16 s for it in each run.

| row | result | |
| --- | --- | --- |
| `long`, three times | p99 21/21/19, 21/20/19 and 21/20/19; p50 12 or less; 185, 178 and 178 µs; at most 1,328 MiB | met |
| `operations`: a backup of 6 million cards | on target, p99 21; the restore passed the audit | met |
| a rolling restart | no request failed; the slowest took 449 ms in all, and 437 at `a497e1a` | met |
| metrics and consoles | 0.49% of the CPU | met |

That `long` now meets its limit on CPU is the host's doing, and no gain of ours: the code that missed it is as cheap. Run alternately at 50,000 a second
on 2 million cards for 50 s, `e1215b9` took 180, 181 and 176 µs and `b3ffa9d` 175, 177 and 168, all with a p99 of 20 to 23.

## Against `baseline`

`baseline` is `fc8617719298b5d1aabdda2eb86f526381ee1144`. There a conflict is tried again from the client's site, though
already by turns. It and each of three commits ran alternately, three times each, on a machine for each pair. `a497e1a` is the last code.

| 30 s each | `baseline` | `a497e1a` | `baseline` | `64c85ad` | `baseline` | `6cf8aa4` |
| --- | --- | --- | --- | --- | --- | --- |
| `--rate 300 --cards 100000`, worst site's p99 | 1036, 696, 569: not held | 8, 8, 8: on target | 1265, 1503, 375 | 8, 8, 8 | 334, 338, 1724 | 8, 8, 8 |
| `--workload uniform --rate 30000`, worst site's p99 | 27, 19, 18 | 23, 22, 24 | 26, 18, 18 | 22, 22, 22 | 23, 21, 20 | 22, 23, 22 |
| the same, east's p50 | 11, 10, 10 | 14, 14, 14 | 12, 10, 10 | 14, 14, 14 | | |
| the same, µs a commit | 517, 506, 528 | 235, 220, 224 | 521, 523, 524 | 235, 218, 213 | 519, 514, 529 | 234, 246, 221 |

Without contention, then, a commit waits about 4 ms longer than it did, for less than half the CPU.

So did it and `072a07d`, and it and `9a31090`.
The host was busier in the first pairing, most of all during `baseline`'s runs.

| | `baseline` | `072a07d` | `baseline` | `9a31090` |
| --- | --- | --- | --- | --- |
| `--rate 300 --cards 100000`, 10 s, worst site's p99 | 630, 319, 1414: not held | 8, 8, 8: on target | 729, 766, 348: not held | 8, 8, 8: on target |
| `--workload uniform --rate 30000`, 8 s, worst site's p99 | 101, 29, 33 | 23, 22, 22 | 37, 18, 18 | 23, 22, 22 |
| the same, p50 | 14, 12, 15 | 15, 14, 14 | 11, 11, 11 | 15, 14, 14 |
| the same, µs a commit | 480, 508, 467 | 241, 212, 195 | 513, 512, 521 | 227, 212, 221 |

So did it and `3fefd4c`.

| | `baseline` | `3fefd4c` |
| --- | --- | --- |
| `--rate 300 --cards 100000`, 10 s, worst site's p99 | 1062, 885, 770: not held | 9, 8, 8: on target |
| `--workload uniform --rate 30000`, 8 s, worst site's p99 | 36, 20, 19 | 23, 23, 22 |
| the same, p50 | 11, 11, 11 | 15, 15, 14 |
| the same, µs a commit | 549, 519, 530 | 223, 245, 209 |

So did it and `c9a1485`. The `peak` runs (15 s, 100,000 cards) ran side by side.

| | `baseline` | `c9a1485` |
| --- | --- | --- |
| `peak` at 100, worst site's p99 | 162, 118, 117: held | |
| `peak` at 150 | 194, 143, 158: held | 8, 8, 8: on target |
| `peak` at 200 | 215, 224, 175: held once | |
| `peak` at 300 | 1110, 340, 447: not held | 8, 8, 8: on target |
| `uniform` at 30,000 for 10 s, p99 | 37, 20, 18 | 19, 19, 18 |
| the same, µs a commit | 523, 515, 505 | 326, 317, 292 |

The search for the highest load took one run of 10 s at each rate, with `--connections 19000` from 100,000 up.

| commit | workload | rate | worst site's p99 | µs | |
| --- | --- | --- | --- | --- | --- |
| `baseline` | `uniform` | 50,000 | 88 | 340 | held |
| `baseline` | `uniform` | 70,000 | 139 | 274 | held |
| `baseline` | `uniform` | 90,000 | 147 | 238 | held, and nothing higher was tried |
| `c9a1485` | `uniform` | 100,000 | 452 | 204 | not held, while the host was busy |
| `c9a1485` | `uniform` | 120,000 | 561 | 174 | not held |
| `87b39b2` | `peak` | 100,000 | 91 | 178 | held |
| `c9a1485` | `peak` | 100,000 | 179 | 174 | held |
| `c1bfdfc` | `peak` | 125,000 | 643 | 136 | not held |

So the highest held load of `peak` rose from **150** a second to 100,000 at `c9a1485`, and to at least **150,000** at `3fefd4c`.
That of `uniform` was at least 90,000 on `baseline`, and at least 150,000 at `3fefd4c`. On a busy host `9a31090` held 125,000 of each.

## Operations

Each command fails if it misses its target. With `--during`, the measured time lasts as long as the chore.
`bench/targets operations` runs all three at 50,000 a second. At `3fefd4c`:

| | result | |
| --- | --- | --- |
| a backup of 6 million cards | on target meanwhile, p99 23; restored into 3 nodes, and passed the audit | met |
| a rolling restart, twice | no request failed; the slowest took 428 and 439 ms in all | met |
| metrics and consoles | 0.57% of the CPU | met |

These earlier runs, at
`322075e`, had 18 cores that other loads shared. [The journal](../operations.md) has earlier ones.

| command | target | result | |
| --- | --- | --- | --- |
| `bench/run --rate 30000 --cards 2000000 --during backup` | held; the restore passes the audit | on target for the 12 s that 2.2 million rows took; restored into 3 nodes in 3.6 s, and passed | met |
| `bench/run --rate 30000 --connections 11400 --cards 300000 --warmup 3s --during restarts` | no failed request, and none over 500 ms | none failed; the slowest took 478, 481 and 517 ms in all | **2 of 3** |
| `bench/watching --rate 30000 --cards 1000000 --duration 15s` | under 3% | 0.57% | met |

The last is a share of CPU profiles. It leaves out the collection of the garbage that watching makes.

## TLS

`--rate 50000 --warmup 3s --duration 8s` at `fac0a9d`, alternately, twice each.

| | µs a commit | worst site's p99 |
| --- | --- | --- |
| plain | 229, 227 | 29, 25 |
| `--secure` | 258, 239 | 32, 31 |

With `--secure`, `c72bb15` took 183, 185 and 191 µs, in turn with `fe591f3`, which took 249, 248 and 245.

## The rebuilt commit path

`bench/line --rate RATE --cards 1000000 --warmup 6s --duration 14s`, in turn, on a quiet host: its cores waited for under 1.5 s in each run. Every audit passed.

| rate | commit | µs a commit | east's p50 above the floor | the worst site's p99 | |
| --- | --- | --- | --- | --- | --- |
| 50,000 | `099e3b7` | 215, 216, 225 | 15, 15, 16 | 27, 26, 26 | on target |
| 50,000 | `d07bbec7` | 134, 134, 149 | 17, 17, 18 | 26, 26, 29 | on target |
| 100,000 | `d07bbec7` | 114, 108, 118 | 23, 22, 23 | 52, 34, 39 | held; the second on target. The third's reads were at 44 |

`099e3b7` did not run at 100,000, since its one generator needed more than 20,000 files.

## Before the release

Old and new ran in turn, three times each, on a machine of 32 cores that did nothing else. These are all the runs, in order, and every audit passed. Waits are in ms above the floor.

`bench/line --rate RATE --cards 1000000 --warmup 6s --duration 14s`, with `--connections 19000` at 100,000. The cores waited for the host's for 0.9 to 4.4 s in each pair of runs.

| rate | commit | µs a commit | east's p50 | the worst site's p99 | that of reads | |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | `099e3b7` | 240, 213, 225 | 16, 15, 16 | 31, 25, 28 | 33, 26, 29 | on target |
| 50,000 | `16c72d4c` | 145, 149, 153 | 15, 15, 16 | 22, 22, 24 | 26, 26, 28 | on target |
| 100,000 | `099e3b7` | 182, 175, 179 | 28, 22, 24 | 124, 109, 112 | 109, 110, 104 | held |
| 100,000 | `16c72d4c` | 129, 140, 136 | 15, 16, 15 | 22, 24, 23 | 27, 29, 28 | on target |

By the medians a commit is 1.5 and 1.3 times cheaper, so **the aim of three to four times is missed**. `d07bbec7`, above, took less CPU and had longer waits, but it was not run in turn with these.

`bench/line --rate 150000 --cards 6000000 --warmup 6s --duration 14s`. Unlike in [the earlier runs](../holding-peak.md#the-runs), the machine's memory had not been touched first.

| commit | waited for the host, s | commits a second | µs a commit | east's p50 | the worst site's p99 | tries refused | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `50aa2915` | 60 | 109,657 | 144 | 7,401 | 18,411 | 931,309 | not held |
| `16c72d4c` | 78 | 127,076 | 130 | 2,846 | 9,498 | 540,068 | **not held** |
| `50aa2915` | 16 | 126,384 | 133 | 3,289 | 11,202 | 638,807 | not held |
| `16c72d4c` | 0.6 | 150,172 | 119 | 30 | 93 | 108,043 | held |
| `50aa2915` | 1.7 | 151,378 | 120 | 57 | 516 | 128,767 | not held |
| `16c72d4c` | 3.9 | 153,701 | 117 | 38 | 458 | 118,006 | **not held** |

The order of the p99s nearly follows that of the waits for the host, so these runs do not show that either commit is better.

## Trade-offs

- [Hot keys](../hot-keys.md): at the origin or beside the adjudicator, and traffic unlike Ferrolink.
- [Placement](../placement.md): gathered or spread, and how many adjudicators.
- [Fresh snapshots](../fresh-snapshots.md): by asking, or by waiting out the clocks.
- [Overload](../overload.md): when to refuse, and [whom](../admission.md).
