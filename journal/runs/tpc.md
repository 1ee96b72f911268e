# TPC-C and tpcb-like

Measured at 5426e81 on [the usual machine](lab.md), with 15 s after the warm-up. Each command is one lab, so its later runs follow its earlier ones.

```
bench/tpc 10 15 functions functions functions tpcb tpcb tpcb
bench/tpc 50 15 functions interactive functions interactive functions interactive
```

The host was busy: the machine's CPUs waited for it for 457 s during the first command, and 192 s during the second. Every audit passed.
Waits are new order's p99 in ms, for east/central/west, whose floors are 70/70/110.

| row | target | run | result | p99 | CPU each |
| --- | --- | --- | --- | --- | --- |
| functions, 10 warehouses, 5,000 a second | held; within 40 ms of the floor; 2 ms of CPU | 1 | **not held**, 78,738 refusals | 11,010/11,076/9,765 | 2.2 ms |
| | | 2 | **not held**, 80,390 refusals | 8,585/287/5,931 | 2.9 ms |
| | | 3 | **not held**, 36,740 refusals | 1,319/893/7,012 | 2.8 ms |
| functions, 50 warehouses, 5,000 a second | the same | 1 | held, with 948 refusals | **152/188/193** | **3.2 ms** |
| | | 2 | held | 100/**111**/141 | **3.2 ms** |
| | | 3 | held | 110/**123/157** | **3.4 ms** |
| interactive, 50 warehouses, 450 clients, `FOR UPDATE` and replay | none fails; 1,200 a second; under 10% retried | 1 | 1,797 a second, 1.0% retried, none failed | 393/363/647 | 6.2 ms |
| | | 2 | 1,784 a second, 1.0% retried, none failed | 387/326/610 | 5.8 ms |
| | | 3 | not measured: our time limit ended it | | |
| pgbench's tpcb-like, two branches, 450 clients, replay | 2,000 a second | 1 | **1,942** a second; 63 of 32,638 retried | | |
| | | 2 | 2,246 a second; 30 of 35,406 retried | | |
| | | 3 | 2,272 a second; 28 of 35,689 retried | | |

pgbench's rate is set by its 450 clients and their two round trips, and not by the branches. Its first run followed the overload of the row above.

With 10 warehouses nearly every new order and every delivery is run again, and in two earlier profiles of this row the adjudicator's one thread was full.
We did not search for the highest rate that it holds.
[The journal](../tpcc.md) has where its time goes.

## Raw results

```
# bench/tpc 10 15 …                site, count, failed, floor, p50, p99, p99.9, max
east new order 11340 0 70.0 3686.4 11010.0 11075.6 11099.1
central new order 11206 0 70.0 3457.0 11075.6 11121.7 11121.7
west new order 11396 0 110.0 2768.9 9764.9 9818.0 9818.0
tpcc 5023.1 commits a second; 100.0000% succeeded; 7.1% were retried, up to 64 attempts; not held
servers 2185 µs of CPU a commit (11.0 cores); peak memory 1086 MiB a node; peak disk 11684 MiB in all (+1126 MiB)

east new order 11393 0 70.0 3506.2 8585.2 11665.4 15160.4
central new order 11107 0 70.0 105.0 286.7 346.1 746.8
west new order 11311 0 110.0 1024.0 5931.0 9895.9 14370.3
tpcc 4995.3 commits a second; 100.0000% succeeded; 28.0% were retried, up to 44 attempts; not held
servers 2863 µs of CPU a commit (14.3 cores); peak memory 1412 MiB a node; peak disk 14671 MiB in all (+995 MiB)

east new order 11253 0 70.0 177.2 1318.9 2007.0 3475.6
central new order 11220 0 70.0 112.1 892.9 1212.4 1335.3
west new order 11340 0 110.0 4112.4 7012.4 9175.0 12535.3
tpcc 5001.6 commits a second; 100.0000% succeeded; 14.3% were retried, up to 28 attempts; not held
servers 2786 µs of CPU a commit (13.9 cores); peak memory 1554 MiB a node; peak disk 14664 MiB in all (+966 MiB)

# bench/tpc 50 15 …, as functions
east new order 11385 0 70.0 82.9 151.6 202.8 232.9
central new order 11247 0 70.0 85.0 188.4 249.9 295.0
west new order 11314 0 110.0 122.9 192.5 297.0 778.1
tpcc 5014.3 commits a second; 100.0000% succeeded; 0.4% were retried, up to 16 attempts; held
servers 3185 µs of CPU a commit (16.0 cores); peak memory 1330 MiB a node; peak disk 25541 MiB in all (+1479 MiB)

east new order 11188 0 70.0 81.4 100.4 110.1 123.5
central new order 11302 0 70.0 81.9 111.1 134.1 167.4
west new order 11239 0 110.0 121.3 141.3 157.7 233.6
tpcc 5008.9 commits a second; 100.0000% succeeded; 0.0% were retried, up to 1 attempts; held
servers 3242 µs of CPU a commit (16.2 cores); peak memory 1675 MiB a node; peak disk 26756 MiB in all (+1290 MiB)

east new order 11115 0 70.0 81.4 109.6 155.6 161.6
central new order 11185 0 70.0 81.9 122.9 156.7 174.3
west new order 11050 0 110.0 121.3 156.7 190.5 274.5
tpcc 4999.6 commits a second; 100.0000% succeeded; 0.0% were retried, up to 1 attempts; held
servers 3378 µs of CPU a commit (16.9 cores); peak memory 1776 MiB a node; peak disk 27784 MiB in all (+94 MiB)

# and interactive
east new order 4364 0 70.0 160.8 393.2 581.6 590.1
central new order 4711 0 70.0 159.7 362.5 512.0 576.3
west new order 3066 0 110.0 239.6 647.2 761.9 817.8
tpcc 1796.6 commits a second; 100.0000% succeeded; 1.0% were retried, up to 2 attempts; not held
servers 6238 µs of CPU a commit (11.2 cores); peak memory 1491 MiB a node; peak disk 25863 MiB in all (+1806 MiB)

east new order 4252 0 70.0 159.7 387.1 479.2 552.8
central new order 4711 0 70.0 158.7 325.6 493.6 554.7
west new order 3042 0 110.0 237.6 610.3 700.4 722.6
tpcc 1783.6 commits a second; 100.0000% succeeded; 1.0% were retried, up to 32 attempts; not held
servers 5789 µs of CPU a commit (10.3 cores); peak memory 1619 MiB a node; peak disk 25447 MiB in all (+351 MiB)
```

In an open loop, "commits a second" counts the requests that were due in the measured time and succeeded, however late. "Held" says whether they were in time.
It asks for a fare's p99, which is not the interactive row's target.
