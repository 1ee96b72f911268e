# The speed of 0.3.1, on 32 cores

19924fdd (*after*) ran in turn with 0e25f433 (*before*) on a quiet machine of 32 cores (AMD EPYC), three times each, with default settings. The lab's nodes and the generators share that machine.
Every run is here, and each table is in the order of its runs. Waits are in ms above the floor, for east/central/west. *Host* is the seconds for which the machine's processors waited for their host, over all commands of that turn.

```
go build -o bin/tidewater ./cmd/tidewater
export TIDEWATER=$PWD/bin/tidewater
```

## Verdicts

| run | must | aim | verdict |
| --- | --- | --- | --- |
| 150,000 a second | on target in every run | p99 of 20 | **missed**: two of three, with p99 of 41, 25 and 25. So were two of three profiled runs |
| CPU a commit there | 60 µs | 45 | **missed**: 76 to 81, from 92 to 98. Clients' sockets take 20 |
| a warm call, on the deciding thread | 3 µs | 2 | **missed**: 4.6 to 4.8 |
| 225,000 a second | held | 300,000 | met, for 12 s. The aim was not tried |
| room for a tenth of the cards | held | on target | met, and the aim too, for 12 s |
| `hotrow` and `uniform` | no worse | | **missed**: `hotrow` takes 7% more CPU, and `uniform` probably does too. Their waits are within 1 ms on a calm host |
| `guarded`, `ledger`, TPC-C | no worse | | met in the two turns with a calm host, with 13 to 25% less CPU. The ledger is still not held |
| the drill at 100,000 | no worse | | met for four cases, on a busy host. A lost adjudicator still costs over 300 ms |

## Peak

`bench/line --workload peak --rate 150000 --cards 6000000 --duration 30s`. Every audit passed.

| run | commits a second | verdict | p50 | p99 | µs a commit | most memory, MiB | host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 149,985 | held | 17/17/15 | 50/47/48 | 98 | 1,747 | 1.1 |
| after 1 | 150,061 | **held, not on target** | 17/16/15 | 39/41/36 | 81 | 2,506 | 1.9 |
| before 2 | 149,724 | held | 16/16/15 | 44/45/42 | 96 | 1,798 | 1.3 |
| after 2 | 149,873 | on target | 16/16/15 | 25/24/23 | 80 | 2,492 | 0.7 |
| before 3 | 149,949 | on target | 16/15/14 | 34/34/33 | 92 | 1,859 | 0.6 |
| after 3 | 150,030 | on target | 16/16/14 | 25/24/23 | 76 | 2,470 | 1.1 |

`bench/line --workload peak --rate 225000 --cards 3000000 --duration 12s`, in the same turns. Every audit passed.

| run | commits a second | verdict | p50 | p99 | µs a commit | most memory, MiB | refusals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 208,901 | not held | 1,142/1,167/98 | 1,994/2,027/408 | 82 | 1,896 | 52,835 |
| after 1 | 224,645 | held | 22/21/19 | 83/74/64 | 71 | 2,542 | 0 |
| before 2 | 204,311 | not held | 1,192/1,167/96 | 2,175/2,142/480 | 84 | 1,821 | 58,417 |
| after 2 | 225,157 | on target | 21/20/18 | 37/35/32 | 70 | 2,405 | 0 |
| before 3 | 204,723 | not held | 1,798/1,314/228 | 3,682/2,470/746 | 83 | 1,841 | 70,864 |
| after 3 | 225,325 | held | 19/19/18 | 54/54/53 | 66 | 2,589 | 0 |

## With room for a tenth of the cards

`bench/line --workload peak --rate 150000 --cards 3000000 --row-memory-mib 26 --duration 12s`. Every audit passed.

| run | commits a second | verdict | p50 | p99 | µs a commit | most memory, MiB | refusals | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 131,657 | not held | 2,306/1,921/390 | 5,304/4,157/849 | 112 | 1,312 | 90,466 | 1.9 |
| after 1 | 149,980 | on target | 23/22/21 | 38/38/35 | 96 | 1,967 | 0 | 13.5 |
| before 2 | 144,063 | not held | 1,159/379/92 | 2,142/622/562 | 103 | 1,375 | 31,204 | 0.6 |
| after 2 | 149,955 | on target | 22/21/20 | 34/34/33 | 98 | 1,969 | 0 | 2.5 |
| before 3 | 142,930 | not held | 1,159/227/92 | 2,142/393/337 | 104 | 1,313 | 30,516 | 4.1 |
| after 3 | 150,010 | on target | 21/21/20 | 36/35/33 | 97 | 2,010 | 0 | 1.7 |

## Where the CPU goes

`FOLDED=folded SERIES=1 STAGES=adjudicator bench/stages --workload peak --rate 150000 --cards 6000000 --duration 15s`, at 19924fdd only. Every audit passed.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commits a second | 150,036 | 150,021 | 150,187 |
| verdict | **held, not on target** | on target | on target |
| p99 | 94/91/93 | 24/24/23 | 25/25/25 |
| host | 13.5 | 2.5 | 1.7 |
| calls a second, with reads | 165,026 | 165,014 | 165,184 |
| stamped in rounds, a second | 140,780 | 127,008 | 75,594 |
| the deciding thread is busy, % | 80 | 77 | 76 |
| **its µs a call, by the clock** | **4.8** | **4.7** | **4.6** |
| its µs a call, by samples | 4.5 | 4.6 | 4.6 |
| **µs a commit** | **91** | **76** | **78** |
| `client_write` | 12.2 | 11.3 | 11.5 |
| `client_read` | 8.8 | 8.7 | 8.9 |
| `adjudicator` | 9.6 | 7.8 | 6.9 |
| `scheduler` | 7.1 | 7.8 | 7.6 |
| `loop` | 5.8 | 5.7 | 5.9 |
| `disk` | 7.8 | 4.9 | 5.0 |
| `send` | 4.6 | 4.4 | 4.5 |
| `receive` | 6.8 | 4.0 | 4.1 |
| `store_merge` | 3.3 | 1.4 | 3.1 |
| `courier` | 3.1 | 3.0 | 3.0 |
| `heirs` | 2.5 | 2.6 | 2.6 |
| `store_write` | 3.7 | 2.2 | 2.5 |
| 14 others, none over 2.2 | 16.4 | 12.5 | 12.8 |

The time by the clock is the thread's busy share over the measured seconds, divided by the calls. The time by samples is that of the stacks under `Adjudicator.Handle` and `Flush`, less the heirs'.
Half or more of the commits were stamped in [rounds](../rounds.md), so other threads did part of the work, which neither figure has. No function of the `adjudicator` stage takes over 0.4 µs.

## Other loads

Each turn ran these five, as `bench/line --duration 10s FLAGS`. Every audit passed.

```
--workload uniform --rate 2000
--workload guarded --rate 100000 --cards 1000000
--workload hotrow --rate 2000 --cards 10000
--workload ledger,rate=40000 --warmup 7s
--workload tpcc,warehouses=10,rate=5000 --warmup 7s
```

A cell has the verdict, the worst site's p99, and the µs a commit. The p99 of the ledger's purchases and of TPC-C's new orders is the whole wait, with the floor. A rate is given where the load was not held.

| run | host | `uniform` | `guarded` | `hotrow` | `ledger` | TPC-C |
| --- | --- | --- | --- | --- | --- | --- |
| before 1 | 10 | on target, 10, 1,580 | held, 55, 109 | on target, 10, 1,257 | not held (35,188), 3,523, 422 | held, 141, 1,759 |
| after 1 | **1,950** | on target, 10, 1,689 | held, 225, 90 | held, 149, 1,973 | **not held** (14,574), 21,758, 531 | **not held** (3,592), 9,765, 2,230 |
| before 2 | **135** | on target, 32, 1,684 | on target, 24, 102 | on target, 9, 1,206 | not held (37,443), 3,326, 332 | held, 148, 1,690 |
| after 2 | 2.5 | on target, 25, 1,522 | on target, 30, 80 | on target, 11, 1,303 | **not held** (41,439), 901, 248 | held, 136, 1,347 |
| before 3 | 1.7 | on target, 9, 1,348 | on target, 31, 95 | on target, 8, 1,127 | not held (35,739), 2,851, 329 | held, 145, 1,611 |
| after 3 | 4.0 | on target, 10, 1,604 | on target, 21, 82 | on target, 9, 1,252 | **not held** (39,743), 1,024, 267 | held, 138, 1,399 |

The host was overrun during *after 1*, so that turn compares with nothing. The ledger had 6,700 to 8,900 refusals in each of the other turns.

The two light loads were then run again by themselves. All were on target, and every audit passed. A cell has the worst p99 and the µs a commit.

| run | host | `uniform` | `hotrow` |
| --- | --- | --- | --- |
| before 4 | 49.1 | 19, 1,829 | 10, 1,346 |
| after 4 | 0.9 | 10, 1,724 | 10, 1,456 |
| before 5 | 0.4 | 10, 1,596 | 9, 1,315 |
| after 5 | 2.7 | 10, 1,650 | 10, 1,405 |
| before 6 | 0.3 | 10, 1,535 | 9, 1,280 |
| after 6 | 0.2 | 10, 1,712 | 10, 1,350 |

## The drill

`tidewater drill --rate 100000 --cards 3000000 --trials 1 --cases kill-adjudicator,pause-adjudicator,stutter-adjudicator,kill-voter`. No other case was run.
Every audit passed, and **every drill missed some limits**. The host was busy throughout. A cell has the longest wait, the requests that waited over 300 ms, and the longest wait at the node's return.

| run | host | adjudicator killed | paused | stuttering | voter killed | lines missed, of 8 |
| --- | --- | --- | --- | --- | --- | --- |
| before 1 | 241 | 1,510; 276,540; 931 | 418; 34,232; 247 | 1,121; 245,630; 241 | 243; 224; 275 | 8 |
| after 1 | 161 | 377; 1,405; 164 | 379; 3,778; 159 | 452; 1,791; 166 | 156; 257; 193 | 7 |
| before 2 | 92 | 410; 22,954; 179 | 305; 2,724; 186 | 986; 245,486; 214 | 155; 17; 218 | 7 |
| after 2 | 79 | 339; 614; 148 | 346; 2,880; 163 | 242; 0; 173 | 152; 44; 172 | 4 |
| before 3 | 50 | 437; 26,121; 201 | 343; 2,946; 187 | 284; 101; 193 | 164; 75; 206 | 7 |
| after 3 | 86 | 333; 716; 142 | 336; 2,353; 152 | 254; 0; 143 | 181; 269; 175 | 3 |
