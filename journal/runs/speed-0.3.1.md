# The speed of 0.3.1, on 32 cores

19924fdd (*after*) ran in turn with 0e25f433 (*before*) on a quiet machine of 32 cores (AMD EPYC), three times each, with default settings. The lab's nodes and the generators share that machine.
Every run is here, in the order in which it was made. Waits are in ms above the floor, for east/central/west. *Host* is the seconds for which the machine's processors waited for their host, over all commands of that turn.

```
go build -o bin/tidewater ./cmd/tidewater
export TIDEWATER=$PWD/bin/tidewater
```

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
| 14 others, none over 2.2 | 16.4 | 12.5 | 13.0 |

The time by the clock is the thread's busy share over the measured seconds, divided by the calls. The time by samples is that of the stacks under `Adjudicator.Handle` and `Flush`, less the heirs'.
Half or more of the commits were stamped in [rounds](../rounds.md), so other threads did part of the work, which neither figure has. No function of the `adjudicator` stage takes over 0.4 µs.
