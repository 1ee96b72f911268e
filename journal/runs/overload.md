# Overload beside `peak`

The target: offered three times its best throughput for 30 s, a load keeps 80% of its best and is normal within 5 s afterwards, while `peak` at 10,000 a second
stays held, with no 57P03, 40003 or new epoch. `bench/overload/run tpcc caps sysbench peak` makes one pass. [The guide](../../docs/operate/overload.md) tells what the nodes do.

**It has not been shown three times on a quiet machine, nor at all on the last code.** *Quiet* is [the benchmarks' machine](lab.md). *Busy* is four cores
of a machine that had twice as much work as cores, with one node a site. [raw.txt](../../bench/overload/raw.txt) has the commands and their lines. Every audit passed, and none of these runs had a 57P03 or a 40003.

| load | machine, commit | best | offered | commits a second | normal after | `peak` beside it, and its worst p99 over the floor | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tpcc`, 10 warehouses | quiet, near `c58624e`, 13 s | 3,530 | 18,000 | 3,744 | 2 s | 10,000: held, 122, but refused in the warm-up | met, once |
| the same, with a tenth of the rows | busy, `59016d1`, three times | 2,185 | 8,400 | 2,262, 2,742, 2,532 | 2, 1, 2 s | 2,000: **not held**, 293, 606, 467; none refused | throughput met |
| sysbench | busy, `59016d1`, three times | about 10 | 33 | 11.7, 8.9, 9.0 | 1, 2, 1 s | 10,000: held, 58 and 66; in the first its generator gave no result | met |
| `caps`, servers on 8 cores | quiet, `0187adf`, 12 s | 17,825 | 54,000 | **5,792** | 6 s | 10,000: **not held** | **missed** |
| `caps`, servers on 2 cores | busy, `59016d1` | 9,998 | 25,000 | 8,119 | **over 30 s** | 2,000: **not held**, 278; one refused | **missed** |

`caps` is limited by processors, and a refused spend costs nearly as much as one that commits. Since `59016d1` a node pushes such a flood back on its clients, whose backlog then outlasts the surge.
[The journal](../admission.md#when-refusals-are-the-load) has the trade-off.

## `peak` with calls

Surges of 12 s, whose clients drop what is refused, once each. The small labs had three nodes on two busy cores.

| lab | commit | rate, and surge | commits a second in the surge | refusals ended after it |
| --- | --- | --- | --- | --- |
| twelve nodes, quiet | about `a6986c59` | 70,000, 150,000 | 131,800 | 1 s |
| the same | the same | 70,000, 300,000 | 106,300 | **not in 8 s** |
| the same, on a busier host | `ceff13a8` | 70,000, 300,000 | **91,500** | **not in 8 s** |
| small | about `734e07ef` | 12,000, 60,000 | 23,500 | 5 s |
| the same | with [refusals in the loop](../backlog.md) | the same | 28,800 | **7 s** |
| the same | `3c229fab` | 15,000, 45,000 | 23,400 | 1 s |

## `peak` alone

140,000 a second on 12 cores, for 13 to 20 s. Each line is one quiet machine. The first of each pair has the earlier admission control, but on the last line.

| commit | commits a second | worst second | µs of CPU | | commit | commits a second | worst second | µs of CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4d04225` | 91,329 | 73,657 | 120 | | near `ad69aef`, before three voters a site | 81,983 | 68,283 | 135 |
| `c568d8f` | 31,092 | 20,799 | 206 | | near `c58624e`, on that | 37,977 | 24,476 | 255 |
| `f399e2a` | 52,165 | 39,546 | 227 | | `0187adf` | 66,341 | 55,021 | 179 |

So **this row is worse than at `4d04225`**, by about a quarter. The fall to 31,000 came with handing transactions over whenever a store was late, and `a3ecf29` ended most of it.
We have not found how much of the rest is admission control's, and how much that of a costlier commit.
